package dev.shunter.planner.experiment;

import java.util.concurrent.TimeUnit;

/** A non-negative number that decays exponentially toward zero. Thread-safe. */
final class DecayingValue {
  private static final double LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(4);

  private double value;
  private long updateNanos;

  synchronized double getValue(long nowNanos) {
    return value * Math.exp(Math.min(0, updateNanos - nowNanos) / LIFETIME_NANOS);
  }

  synchronized void addValue(double difference, long nowNanos) {
    value = Math.max(0, getValue(nowNanos) + difference);
    updateNanos = nowNanos;
  }
}
