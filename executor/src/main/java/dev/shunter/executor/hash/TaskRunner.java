package dev.shunter.executor.hash;

import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs tasks that are independent of one another. */
@FunctionalInterface
public interface TaskRunner {
  TaskRunner SEQUENTIAL = (taskCount, task) -> IntStream.range(0, taskCount).forEach(task);

  /** Calls {@code task} with each index below {@code taskCount}, and waits for all calls. */
  void runTasks(int taskCount, IntConsumer task);
}
