package dev.shunter.core.concurrent;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The platform threads that keep copies current. The queries of all planners wait for them, so they
 * must not queue behind this planner's queries, as a virtual thread does.
 */
public final class UpkeepThreads {
  private static final Executor THREADS = Executors.newCachedThreadPool(UpkeepThread::new);

  private static final class UpkeepThread extends Thread {
    UpkeepThread(Runnable task) {
      super(null, task, "copy-upkeep", 0, false);
      setDaemon(true);
    }
  }

  private UpkeepThreads() {}

  public static void startTask(Runnable task) {
    THREADS.execute(task);
  }

  public static boolean isCurrent() {
    return Thread.currentThread() instanceof UpkeepThread;
  }

  /** Runs {@code task} on an upkeep thread if the caller is one, and otherwise on a virtual one. */
  public static void forkTask(Runnable task) {
    if (isCurrent()) {
      startTask(task);
    } else {
      Thread.startVirtualThread(task);
    }
  }
}
