package dev.shunter.connector.mongodb;

import com.google.common.base.Throwables;
import dev.shunter.core.concurrent.UpkeepThreads;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Runs calls of the driver on other threads, so that the caller can stop waiting for them. */
final class Futures {
  private static final long CANCELLATION_POLL_NANOS = Duration.ofMillis(20).toNanos();

  private Futures() {}

  static <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, UpkeepThreads::forkTask);
  }

  /** Completes {@code result} with the outcome of {@code task}, unless it is complete by then. */
  static <T> void startTask(Supplier<T> task, CompletableFuture<T> result) {
    var _ =
        startTask(task)
            .handle(
                (value, failure) ->
                    failure == null
                        ? result.complete(value)
                        : result.completeExceptionally(failure));
  }

  /** Returns false after {@code timeout}. {@code cancellationCheck} throws to end the wait. */
  static boolean waitUntilDone(
      CompletableFuture<?> future, Duration timeout, Runnable cancellationCheck) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!future.isDone() && deadlineNanos - System.nanoTime() > 0) {
      try {
        future.get(CANCELLATION_POLL_NANOS, TimeUnit.NANOSECONDS);
      } catch (ExecutionException | TimeoutException _) {
        cancellationCheck.run();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw MongoStatement.createCancellation();
      }
    }
    return future.isDone();
  }

  /** Waits for {@code future}, and throws the exception of its task unwrapped. */
  static <T> T getResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof Throwable cause) {
        Throwables.throwIfUnchecked(cause);
      }
      throw exception;
    }
  }
}
