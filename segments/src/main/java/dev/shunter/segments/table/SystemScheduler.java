package dev.shunter.segments.table;

import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.concurrent.UpkeepThreads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/** The real clock, with tasks on {@link UpkeepThreads}. */
public enum SystemScheduler implements TaskScheduler {
  INSTANCE;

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
    UpkeepThreads.startTask(task);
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
