package dev.shunter.segments.table;

import com.google.common.base.Throwables;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs the concurrent statements of one load. Used by the load's thread. */
final class LoadThreads<T> implements AutoCloseable {
  /** On a virtual thread, each batch of rows would queue behind all runnable queries. */
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().daemon().name("segment-load").factory());

  private final CompletionService<T> results = new ExecutorCompletionService<>(threads);
  private int openTaskCount;

  /** Returns the number of tasks whose result has not been taken. */
  int getOpenTaskCount() {
    return openTaskCount;
  }

  void startTask(Callable<T> task) {
    openTaskCount++;
    var _ = results.submit(task);
  }

  /** Waits for any open task, and returns its result or throws its failure. */
  T takeResult() {
    openTaskCount--;
    try {
      return results.take().get();
    } catch (ExecutionException failure) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(failure.getCause()));
      throw new IllegalStateException(failure);
    } catch (InterruptedException interruption) {
      throw new IllegalStateException("the thread of a load was interrupted", interruption);
    }
  }

  /** Waits for the running tasks. */
  @Override
  public void close() {
    threads.close();
  }
}
