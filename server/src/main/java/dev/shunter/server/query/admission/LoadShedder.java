package dev.shunter.server.query.admission;

import java.time.Duration;

/**
 * Detects that a node is saturated, and then limits its running queries. By Little's law, their
 * number divided by the completion rate is the latency, wherever the bottleneck is. Not
 * thread-safe.
 *
 * <p>There are two signs of saturation. With many connections the backlog grows quickly. With a
 * fixed pool it stops at the pool's size, and the excess waits in the client, so a smaller backlog
 * counts if it persists while the node works at its full rate and no connection is idle.
 */
final class LoadShedder {
  static final double NO_LIMIT = Double.POSITIVE_INFINITY;

  /** A stall fills a pool of 640 connections, which stays below this even on half of the nodes. */
  private static final int CLUSTER_SURGE_COUNT = 1400;

  private static final double SURGE_SECONDS = 0.4;
  private static final long SURGE_PERSISTENCE_NANOS = Duration.ofMillis(500).toNanos();
  private static final int CLUSTER_STANDING_COUNT = 450;
  private static final double STANDING_RATIO = 1.5;
  private static final double BACK_TO_BACK_GAIN = 0.02;
  private static final double EXHAUSTED_POOL_SHARE = 0.6;
  private static final long STANDING_PERSISTENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** At this latency, any backlog above {@link #MINIMUM_BACKLOG_COUNT} is a standing one. */
  private static final double EXCESSIVE_SECONDS = 2;

  private static final int MINIMUM_BACKLOG_COUNT = 48;
  private static final int CLUSTER_LIMIT_COUNT = 100;
  private static final int MINIMUM_LIMIT_COUNT = 10;

  /** The latency while shedding is this multiple of the typical query's cost, within the bounds. */
  private static final double TARGET_COST_RATIO = 8;

  private static final double SHORTEST_TARGET_SECONDS = 0.06;
  private static final double LONGEST_TARGET_SECONDS = 0.3;

  /** Random arrivals would often exceed a small limit even at a sustainable rate. */
  private static final double HEADROOM_DEVIATIONS = 3;

  private static final double EXIT_REFUSED_SHARE = 0.03;

  /** Until its code is compiled and its plans are cached, a node's rate says little. */
  private static final int WARM_UP_QUERY_COUNT = 3000;

  private static final double PEAK_RATE_DECAY = 0.95;
  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  private int memberCount = 1;
  private long completedCount;
  private long windowStartNanos;
  private int windowCompletedCount;
  private int windowRefusedCount;
  private double backToBackShare;
  private double lastRate;
  private double peakRate;
  private long surgeStartNanos;
  private long standingStartNanos;
  private boolean isShedding;

  void setMemberCount(int newMemberCount) {
    memberCount = Math.max(1, newMemberCount);
  }

  /**
   * Returns the limit on running queries that applies to an arrival, or {@link #NO_LIMIT}.
   *
   * @param isBackToBack whether the arrival's connection was hardly idle before it
   */
  double computeLimit(
      long nowNanos, int runningCount, double typicalCostNanos, boolean isBackToBack) {
    updateWindow(nowNanos);
    backToBackShare += BACK_TO_BACK_GAIN * ((isBackToBack ? 1 : 0) - backToBackShare);
    double targetCount =
        peakRate
            * Math.clamp(
                TARGET_COST_RATIO * typicalCostNanos / 1e9,
                SHORTEST_TARGET_SECONDS,
                LONGEST_TARGET_SECONDS);
    boolean isBacklog =
        completedCount >= WARM_UP_QUERY_COUNT
            && runningCount >= Math.max(MINIMUM_BACKLOG_COUNT, STANDING_RATIO * targetCount);
    if (!isBacklog
        || runningCount < Math.max(CLUSTER_SURGE_COUNT / memberCount, SURGE_SECONDS * peakRate)) {
      surgeStartNanos = nowNanos;
    }
    if (!isBacklog
        || runningCount
            < Math.min(CLUSTER_STANDING_COUNT / memberCount, EXCESSIVE_SECONDS * peakRate)
        || lastRate < peakRate / 2
        || backToBackShare < EXHAUSTED_POOL_SHARE) {
      standingStartNanos = nowNanos;
    }
    isShedding |=
        nowNanos - surgeStartNanos >= SURGE_PERSISTENCE_NANOS
            || nowNanos - standingStartNanos >= STANDING_PERSISTENCE_NANOS;
    if (!isShedding) {
      return NO_LIMIT;
    }
    double floorCount = Math.min(CLUSTER_LIMIT_COUNT / memberCount, SURGE_SECONDS * peakRate);
    double meanCount = Math.max(floorCount, targetCount);
    return Math.max(MINIMUM_LIMIT_COUNT, meanCount + HEADROOM_DEVIATIONS * Math.sqrt(meanCount));
  }

  void recordRefusal() {
    windowRefusedCount++;
  }

  void recordCompletion() {
    completedCount++;
    windowCompletedCount++;
  }

  private void updateWindow(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (completedCount == 0) {
      windowStartNanos = nowNanos;
    } else if (elapsedNanos >= WINDOW_NANOS) {
      lastRate = 1e9 * windowCompletedCount / elapsedNanos;
      peakRate = Math.max(PEAK_RATE_DECAY * peakRate, lastRate);
      isShedding &= windowRefusedCount > EXIT_REFUSED_SHARE * windowCompletedCount;
      windowStartNanos = nowNanos;
      windowCompletedCount = 0;
      windowRefusedCount = 0;
    }
  }
}
