package dev.shunter.server;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs file operations in order on one platform thread, so that a hung file system blocks their
 * callers only for a timeout. The thread ends when it is idle. Thread-safe.
 */
public final class FileWorker {
  /** An access to a file. */
  @FunctionalInterface
  public interface Operation {
    void run() throws IOException;
  }

  private static final long IDLE_TIMEOUT_SECONDS = 10;

  private final ThreadPoolExecutor executor;
  private final Duration timeout;

  /** Completes when the thread has passed the operations that timed out. */
  private volatile Future<?> recovery = CompletableFuture.completedFuture(true);

  public FileWorker(String threadName, Duration timeout) {
    this.timeout = timeout;
    executor =
        new ThreadPoolExecutor(
            0,
            1,
            IDLE_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(threadName).daemon().factory());
  }

  /** Tests whether an operation has timed out, and has not returned since. */
  public boolean isStalled() {
    return !recovery.isDone();
  }

  /**
   * Runs {@code operation}, or fails at once while {@link #isStalled}. After a timeout, an
   * operation that has started may still take effect.
   */
  public void runOperation(Operation operation) throws IOException {
    if (isStalled()) {
      throw createTimeout();
    }
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              operation.run();
              return true;
            });
    executor.execute(task);
    try {
      Uninterruptibles.getUninterruptibly(task, timeout.toNanos(), NANOSECONDS);
    } catch (TimeoutException _) {
      task.cancel(false);
      recovery = executor.submit(() -> {});
      throw createTimeout();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof Throwable cause) {
        Throwables.throwIfInstanceOf(cause, IOException.class);
        Throwables.throwIfUnchecked(cause);
      }
      throw new IllegalStateException("a file operation failed", exception);
    }
  }

  private IOException createTimeout() {
    return new IOException("the file system has not responded for " + timeout.toSeconds() + " s");
  }
}
