package dev.shunter.connector.mongodb;

import com.mongodb.MongoException;
import com.mongodb.MongoExecutionTimeoutException;
import dev.shunter.core.connector.BackendUnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs a read of metadata, which normally takes milliseconds, under a timeout of its own. A read
 * without a response is also sent on another connection, because its own may have been dropped.
 */
final class BoundedRead {
  static final Duration TIMEOUT = Duration.ofMillis(4500);
  private static final Duration ATTEMPT_INTERVAL = Duration.ofSeconds(1);

  private BoundedRead() {}

  /**
   * Returns the result of the first {@code attempt} that ends.
   *
   * @param subject what is read, for the error message
   * @param cancellationCheck throws to end the wait
   * @throws BackendUnavailableException after {@link #TIMEOUT}
   */
  static <T> T runAttempts(
      String backend, String subject, Runnable cancellationCheck, Supplier<T> attempt) {
    CompletableFuture<T> result = new CompletableFuture<>();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    try {
      for (long remainingNanos = TIMEOUT.toNanos();
          remainingNanos > 0;
          remainingNanos = deadlineNanos - System.nanoTime()) {
        Futures.startTask(attempt, result);
        Duration timeout = Duration.ofNanos(Math.min(remainingNanos, ATTEMPT_INTERVAL.toNanos()));
        if (Futures.waitUntilDone(result, timeout, cancellationCheck)) {
          return Futures.getResult(result);
        }
      }
    } catch (MongoExecutionTimeoutException _) {
      // The server's maxTimeMS is this timeout, not the statement's.
    } catch (MongoException exception) {
      throw MongoErrors.translate(backend, null, exception);
    }
    throw new BackendUnavailableException(backend, "reading " + subject + " timed out", null);
  }
}
