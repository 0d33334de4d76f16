package dev.shunter.catalog.backend;

import com.google.common.base.Throwables;
import dev.shunter.core.concurrent.WorkMeter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Waits for background tasks under the timeout and cancellation of this thread's statement. */
final class StatementWaits {
  private static final int CANCELLATION_POLL_MILLIS = 20;

  private StatementWaits() {}

  static void waitForAll(Stream<? extends CompletableFuture<?>> tasks) {
    waitInStatement(combineTasks(tasks));
  }

  /** As {@link #waitForAll}, but returns normally after {@code timeout}. */
  static void waitForRuns(Stream<CompletableFuture<?>> runs, Duration timeout) {
    waitInStatement(
        combineTasks(runs).completeOnTimeout(null, timeout.toMillis(), TimeUnit.MILLISECONDS));
  }

  private static CompletableFuture<?> combineTasks(Stream<? extends CompletableFuture<?>> tasks) {
    return CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new));
  }

  /** Throws if this thread's statement, if it has one, is cancelled or times out meanwhile. */
  static void waitInStatement(CompletableFuture<?> task) {
    WorkMeter meter = WorkMeter.getCurrent();
    meter.runBlocking(
        () -> {
          while (!task.isDone()) {
            meter.checkLimits();
            task.handle((_, _) -> true)
                .completeOnTimeout(false, CANCELLATION_POLL_MILLIS, TimeUnit.MILLISECONDS)
                .join();
          }
        });
    if (task.isCompletedExceptionally()) {
      Throwables.throwIfUnchecked(task.exceptionNow());
    }
  }
}
