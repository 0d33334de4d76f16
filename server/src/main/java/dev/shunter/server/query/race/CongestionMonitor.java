package dev.shunter.server.query.race;

import java.time.Duration;

/**
 * Tells when most of a node's queries are late. Lateness then says nothing about any one plan, and
 * changing plans would only add work. Thread-safe; a lost update merely drops one sample.
 */
public final class CongestionMonitor {
  /** A slowdown that lasts longer is the new normal, which the plans must be measured under. */
  static final Duration LONGEST_CONGESTION = Duration.ofSeconds(15);

  private static final double LATE_RATIO = 3;
  private static final double LATE_ALLOWANCE_NANOS = 5e6;
  private static final double GAIN = 0.04;
  private static final double ENTRY_SHARE = 0.6;
  private static final double EXIT_SHARE = 0.3;

  private static final double STEADY_SHARE = 0.15;

  private volatile double lateShare;
  private volatile boolean isMostlyLate;
  private volatile long startNanos;

  public void addCompletion(long elapsedNanos, double expectedNanos, long nowNanos) {
    boolean isLate = elapsedNanos > LATE_RATIO * expectedNanos + LATE_ALLOWANCE_NANOS;
    double share = (1 - GAIN) * lateShare + (isLate ? GAIN : 0);
    lateShare = share;
    if (!isMostlyLate && share > ENTRY_SHARE) {
      startNanos = nowNanos;
      isMostlyLate = true;
    } else if (isMostlyLate && share < EXIT_SHARE) {
      isMostlyLate = false;
    }
  }

  /** Tests whether so few queries are late that a late one points to its plan. */
  public boolean isSteady() {
    return lateShare < STEADY_SHARE;
  }

  public boolean isCongested(long nowNanos) {
    return isMostlyLate && nowNanos - startNanos < LONGEST_CONGESTION.toNanos();
  }
}
