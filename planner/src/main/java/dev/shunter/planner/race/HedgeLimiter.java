package dev.shunter.planner.race;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits the rate of one node's losing hedges by lengthening the hedge delay. Unlike an empty token
 * bucket, that never leaves a stalled query without a hedge. Thread-safe.
 */
public final class HedgeLimiter {
  /** This many running or recently lost hedges do not lengthen the delay. */
  private static final int BURST_COUNT = 4;

  private final AtomicInteger runningCount = new AtomicInteger();
  private final DecayingValue netLossCount = new DecayingValue();

  /** Returns the factor on hedge delays, which doubles with each further {@link #BURST_COUNT}. */
  double getDelayFactor(long nowNanos) {
    double count = runningCount.get() + netLossCount.getValue(nowNanos);
    return Math.pow(2, Math.max(0, count / BURST_COUNT - 1));
  }

  void recordStart() {
    runningCount.incrementAndGet();
  }

  void recordEnd(boolean hasWon, long nowNanos) {
    runningCount.decrementAndGet();
    netLossCount.addValue(hasWon ? -1 : 1, nowNanos);
  }
}
