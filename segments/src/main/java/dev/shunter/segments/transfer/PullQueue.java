package dev.shunter.segments.transfer;

import dev.shunter.segments.table.TaskScheduler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Limits the concurrent pulls, and starts the smallest first. Small files, for which queries may be
 * waiting, never queue behind large ones. A pull that other replicas wait for never queues behind
 * one that waits for them. Thread-safe.
 */
final class PullQueue {
  private static final int MAXIMUM_SMALL_BYTE_COUNT = 4 << 20;
  private static final int SMALL_TASK_LIMIT = 4;
  private static final int LARGE_TASK_LIMIT = 2;

  private record LaneKey(boolean isSmall, boolean isRelayed) {}

  private record Pull(int byteCount, Runnable task) {}

  private static final class Lane {
    final Queue<Pull> pulls = new PriorityQueue<>(Comparator.comparingInt(Pull::byteCount));
    int taskCount;
  }

  private final TaskScheduler scheduler;
  private final Map<LaneKey, Lane> lanes = new HashMap<>();

  PullQueue(TaskScheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * @param isRelayed whether {@code task} waits for another replica's pull
   * @param task must not throw
   */
  synchronized void addPull(int byteCount, boolean isRelayed, Runnable task) {
    boolean isSmall = byteCount <= MAXIMUM_SMALL_BYTE_COUNT;
    Lane lane = lanes.computeIfAbsent(new LaneKey(isSmall, isRelayed), _ -> new Lane());
    lane.pulls.add(new Pull(byteCount, task));
    if (lane.taskCount < (isSmall ? SMALL_TASK_LIMIT : LARGE_TASK_LIMIT)) {
      lane.taskCount++;
      scheduler.startTask(
          () -> {
            while (takePull(lane) instanceof Pull pull) {
              pull.task.run();
            }
          });
    }
  }

  private synchronized @Nullable Pull takePull(Lane lane) {
    if (lane.pulls.isEmpty()) {
      lane.taskCount--;
    }
    return lane.pulls.poll();
  }
}
