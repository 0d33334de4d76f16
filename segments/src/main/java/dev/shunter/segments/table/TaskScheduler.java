package dev.shunter.segments.table;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** The clock, timers and threads of copies, which a simulation replaces. Thread-safe. */
public interface TaskScheduler {
  long getNanos();

  /** Runs {@code action}, which must not block, after {@code delayNanos} unless it is cancelled. */
  Future<?> scheduleAction(Runnable action, long delayNanos);

  /** Runs {@code task}, which may block, concurrently with the caller. */
  void startTask(Runnable task);

  /** Blocks the calling task for about {@code nanos}. */
  void pauseTask(long nanos);

  /** Blocks until {@code signal}, which never fails, is complete. */
  void waitForSignal(CompletableFuture<?> signal);

  /**
   * Blocks until {@code result} is complete, for at most {@code timeoutNanos}.
   *
   * @return whether it is complete
   * @throws SqlException the reason of {@code cancellation}
   */
  default boolean waitForResult(
      CompletableFuture<?> result, long timeoutNanos, CancellationToken cancellation) {
    if (result.isDone() || timeoutNanos <= 0) {
      return result.isDone();
    }
    CompletableFuture<Boolean> signal = new CompletableFuture<>();
    Consumer<SqlException> listener = _ -> signal.complete(false);
    var _ = result.whenComplete((_, _) -> signal.complete(true));
    cancellation.addListener(listener);
    Future<?> timeout = scheduleAction(() -> signal.complete(false), timeoutNanos);
    waitForSignal(signal);
    timeout.cancel(false);
    cancellation.removeListener(listener);
    cancellation.throwIfCancelled();
    return result.isDone();
  }
}
