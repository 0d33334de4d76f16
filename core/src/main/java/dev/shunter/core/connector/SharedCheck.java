package dev.shunter.core.connector;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A check of a backend that sessions share: it runs at most once per committed state, and never
 * concurrently. Thread-safe.
 */
public final class SharedCheck {
  private static final long CANCELLATION_POLL_MILLIS = 20;

  /**
   * What a session needs checked.
   *
   * @param state identifies the committed state that it read; null if the backend names none
   * @param nanos a check that started after this {@link System#nanoTime} also covers the session
   */
  public record Reading(@Nullable Object state, long nanos) {}

  /** A lock would make covered sessions queue behind the one that starts the next check. */
  private final AtomicReference<@Nullable CountDownLatch> runningCheck = new AtomicReference<>();

  private volatile @Nullable Reading latestCheck;

  /**
   * Runs {@code check} unless a successful one covers {@code reading}.
   *
   * @param cancellationCheck throws to end the wait for another session's check
   */
  public void runUnlessCovered(Reading reading, Runnable cancellationCheck, Runnable check) {
    while (!isCovered(reading)) {
      cancellationCheck.run();
      CountDownLatch completion = new CountDownLatch(1);
      if (runningCheck.compareAndExchange(null, completion) instanceof CountDownLatch other) {
        waitForCheck(other);
        continue;
      }
      try {
        if (!isCovered(reading)) {
          long startNanos = System.nanoTime();
          check.run();
          latestCheck = new Reading(reading.state, startNanos);
        }
        return;
      } finally {
        runningCheck.set(null);
        completion.countDown();
      }
    }
  }

  private static void waitForCheck(CountDownLatch completion) {
    try {
      var _ = completion.await(CANCELLATION_POLL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "the statement was interrupted", exception);
    }
  }

  public boolean isCovered(Reading reading) {
    Reading check = latestCheck;
    return check != null
        && (check.nanos - reading.nanos > 0
            || (reading.state != null && reading.state.equals(check.state)));
  }
}
