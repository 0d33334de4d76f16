package dev.shunter.core.concurrent;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Runs numbered tasks on the calling thread and on those of {@link UpkeepThreads#forkTask}. */
public final class ParallelTasks {
  private ParallelTasks() {}

  /**
   * Runs tasks 0 to {@code taskCount - 1} and returns when none is running. The first failure
   * propagates unchanged.
   *
   * @param abortAction runs after the first failure, and makes the running tasks end promptly
   */
  public static void runTasks(
      int taskCount, int threadCount, Runnable abortAction, IntConsumer task) {
    AtomicInteger nextIndex = new AtomicInteger();
    AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    Runnable worker =
        () -> {
          try {
            for (int index = nextIndex.getAndIncrement();
                index < taskCount && firstFailure.get() == null;
                index = nextIndex.getAndIncrement()) {
              task.accept(index);
            }
          } catch (RuntimeException | Error e) {
            if (firstFailure.compareAndSet(null, e)) {
              abortAction.run();
            }
          }
        };
    WorkMeter meter = WorkMeter.getCurrent();
    List<CompletableFuture<Void>> workers = new ArrayList<>();
    for (int index = 1; index < Math.min(taskCount, threadCount); index++) {
      workers.add(
          CompletableFuture.runAsync(() -> meter.runForked(worker), UpkeepThreads::forkTask));
    }
    worker.run();
    workers.forEach(CompletableFuture::join);
    switch (firstFailure.get()) {
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      case null, default -> {}
    }
  }
}
