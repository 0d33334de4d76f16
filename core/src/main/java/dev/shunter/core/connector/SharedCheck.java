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

  /** One execution of the check. {@code outage} is set before {@code completion} is signalled. */
  private static final class CheckRun {
    final CountDownLatch completion = new CountDownLatch(1);
    volatile @Nullable BackendUnavailableException outage;
  }

  /** A lock would make covered sessions queue behind the one that starts the next check. */
  private final AtomicReference<@Nullable CheckRun> runningCheck = new AtomicReference<>();

  private volatile @Nullable Reading latestCheck;

  /**
   * Runs {@code check} unless a successful one covers {@code reading}. A {@link
   * BackendUnavailableException} of a check is thrown to all sessions that wait for it. Any other
   * failure may be specific to its session, so a waiter then runs its own check. {@code check}
   * needs a timeout of its own, since it delays all waiters.
   *
   * @param cancellationCheck throws to end the wait for another session's check
   */
  public void runUnlessCovered(Reading reading, Runnable cancellationCheck, Runnable check) {
    while (!isCovered(reading)) {
      cancellationCheck.run();
      CheckRun run = new CheckRun();
      if (runningCheck.compareAndExchange(null, run) instanceof CheckRun other) {
        while (!waitForCheck(other.completion)) {
          cancellationCheck.run();
        }
        if (other.outage instanceof BackendUnavailableException outage) {
          throw outage;
        }
        continue;
      }
      try {
        if (!isCovered(reading)) {
          long startNanos = System.nanoTime();
          check.run();
          latestCheck = new Reading(reading.state, startNanos);
        }
        return;
      } catch (BackendUnavailableException exception) {
        run.outage = exception;
        throw exception;
      } finally {
        runningCheck.set(null);
        run.completion.countDown();
      }
    }
  }

  private static boolean waitForCheck(CountDownLatch completion) {
    try {
      return completion.await(CANCELLATION_POLL_MILLIS, TimeUnit.MILLISECONDS);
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
