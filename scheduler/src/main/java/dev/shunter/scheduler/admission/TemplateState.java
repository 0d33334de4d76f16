package dev.shunter.scheduler.admission;

import static dev.shunter.scheduler.queue.SlotRequest.LONG_NANOS;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** One user's queries of one template, and their measured times. Not thread-safe. */
final class TemplateState {
  private static final double BACKLOG_DISCOUNT = 16;
  private static final int MEAN_SAMPLE_COUNT = 8;

  final AdaptiveLimit limit = new AdaptiveLimit();

  /** In the order of their arrival. */
  final SequencedSet<Ticket> waiters = new LinkedHashSet<>(2);

  /** In the order of their start. */
  final SequencedSet<Ticket> running = new LinkedHashSet<>(2);

  private final boolean isMixed;
  private int sampleCount;
  private double meanServiceNanos;
  private double meanQueuedNanos;

  /** The latest start of a query that has completed. */
  private long sampleStartNanos;

  private long latestStartNanos;
  private long latestEndNanos;

  /** If {@code isMixed}, the queries have different templates, so none predicts the next. */
  TemplateState(boolean isMixed, long nowNanos) {
    this.isMixed = isMixed;
    latestStartNanos = nowNanos;
    latestEndNanos = nowNanos;
  }

  int getUnfinishedCount() {
    return waiters.size() + running.size();
  }

  /** Returns the recent mean time outside queues, or the age of a running query if that is more. */
  double computeSizeNanos(long nowNanos) {
    for (Ticket ticket : running) {
      // The age of a query says nothing about the next one once a later query has completed.
      if (sampleCount == 0 || ticket.startNanos - sampleStartNanos >= 0) {
        return Math.max(meanServiceNanos, nowNanos - ticket.startNanos) + 1;
      }
    }
    return meanServiceNanos + 1;
  }

  /**
   * Returns the ratio of the oldest waiter's wait to its size. The wait before the latest start
   * counts little, so that a backlog hardly delays other templates, but is served in the end.
   */
  double computePriority(long nowNanos) {
    long waitNanos = nowNanos - waiters.getFirst().arrivalNanos;
    return (Math.min(waitNanos, nowNanos - latestStartNanos) + waitNanos / BACKLOG_DISCOUNT + 1)
        / computeSizeNanos(nowNanos);
  }

  boolean isLate() {
    return AdaptiveLimit.computeLateness(meanServiceNanos, meanQueuedNanos) > 1;
  }

  /**
   * One query may run under any limit; during refusals, after a pause as long as the recent delays.
   * Another starts at growing intervals, to show whether a lock or a slowdown has ended.
   */
  boolean allowsStart(boolean isRefusing, long nowNanos) {
    if (limit.allowsStart()) {
      return true;
    }
    if (running.isEmpty()) {
      return !isRefusing || nowNanos - latestEndNanos >= meanQueuedNanos;
    }
    return nowNanos - latestStartNanos
        >= Math.max(LONG_NANOS, isMixed ? 0 : computeSizeNanos(nowNanos) / 2);
  }

  void recordStart(Ticket ticket) {
    running.add(ticket);
    limit.recordStart();
    latestStartNanos = ticket.startNanos;
  }

  void recordCompletion(long startNanos, long serviceNanos, long queuedNanos, long nowNanos) {
    latestEndNanos = nowNanos;
    if (sampleCount == 0 || startNanos - sampleStartNanos > 0) {
      sampleStartNanos = startNanos;
    }
    sampleCount = Math.min(sampleCount + 1, MEAN_SAMPLE_COUNT);
    meanServiceNanos += (serviceNanos - meanServiceNanos) / sampleCount;
    meanQueuedNanos += (queuedNanos - meanQueuedNanos) / sampleCount;
  }
}
