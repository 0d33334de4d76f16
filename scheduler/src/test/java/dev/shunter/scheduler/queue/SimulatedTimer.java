package dev.shunter.scheduler.queue;

import java.util.Comparator;
import java.util.PriorityQueue;

/** The clock and the timer of queues under test. */
public final class SimulatedTimer {
  private record Task(long dueNanos, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));

  /** Overflows during a test, as {@link System#nanoTime} may. */
  private static final long ORIGIN_NANOS = Long.MAX_VALUE - 3_000_000_000L;

  private long elapsedNanos;

  SiteQueue createQueue(QueueLimits limits) {
    return new SiteQueue("site", limits, this::getNanoTime, this::scheduleAction);
  }

  public void scheduleAction(Runnable action, long delayNanos) {
    tasks.add(new Task(elapsedNanos + delayNanos, action));
  }

  public long getNanoTime() {
    return ORIGIN_NANOS + elapsedNanos;
  }

  public void advanceTime(long nanos) {
    elapsedNanos += nanos;
    while (!tasks.isEmpty() && tasks.peek().dueNanos <= elapsedNanos) {
      tasks.poll().action.run();
    }
  }
}
