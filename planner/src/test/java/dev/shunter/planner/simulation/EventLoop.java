package dev.shunter.planner.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;

/** A simulated clock that runs tasks in the order of their due times. */
final class EventLoop {
  private record Event(long nanos, long sequence, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private long nowNanos;
  private long sequence;

  long getNanoTime() {
    return nowNanos;
  }

  void scheduleTask(double delayNanos, Runnable task) {
    events.add(new Event(nowNanos + (long) Math.ceil(Math.max(0, delayNanos)), sequence++, task));
  }

  void runUntil(long endNanos) {
    while (!events.isEmpty() && events.peek().nanos() <= endNanos) {
      Event event = events.poll();
      nowNanos = event.nanos();
      event.task().run();
    }
    nowNanos = endNanos;
  }
}
