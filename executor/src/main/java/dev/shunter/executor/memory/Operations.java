package dev.shunter.executor.memory;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.concurrent.WorkMeter;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;

/** Waits for I/O that cannot be interrupted, and that therefore runs on another thread. */
public final class Operations {
  private static final Duration CANCELLATION_POLL_INTERVAL = Duration.ofMillis(10);

  private Operations() {}

  /** Waits until {@code operation} has ended, or the current thread's statement must end. */
  public static void awaitCompletion(Future<?> operation) {
    while (true) {
      try {
        Uninterruptibles.getUninterruptibly(operation, CANCELLATION_POLL_INTERVAL);
        return;
      } catch (TimeoutException _) {
        WorkMeter.getCurrent().throwIfCancelled();
      } catch (ExecutionException exception) {
        Throwables.throwIfUnchecked(Objects.requireNonNull(exception.getCause()));
        throw new IllegalStateException(exception);
      }
    }
  }
}
