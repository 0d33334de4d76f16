package dev.shunter.segments.table;

import dev.shunter.core.concurrent.Timeouts;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/** Runs upkeep on platform threads, so that it never queues behind the queries that await it. */
public enum SystemScheduler implements TaskScheduler {
  INSTANCE;

  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("copy-upkeep").daemon().factory());

  @Override
  public long getNanos() {
    return System.nanoTime();
  }

  @Override
  public Future<?> scheduleAction(Runnable action, long delayNanos) {
    return Timeouts.scheduleAction(action, delayNanos);
  }

  @Override
  public void startTask(Runnable task) {
    THREADS.execute(task);
  }

  @Override
  public void pauseTask(long nanos) {
    LockSupport.parkNanos(nanos);
  }

  @Override
  public void waitForSignal(CompletableFuture<?> signal) {
    signal.join();
  }
}
