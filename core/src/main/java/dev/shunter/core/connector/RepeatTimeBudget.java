package dev.shunter.core.connector;

import java.time.Duration;

/**
 * The time that one query may spend on repeating reads that overlapped a commit, in all its retries
 * and challengers together. Time that several of them spend at once counts once. Thread-safe.
 */
public final class RepeatTimeBudget {
  public static final long LIMIT_NANOS = Duration.ofSeconds(5).toNanos();

  private int chargeCount;
  private long chargeStartNanos;
  private long spentNanos;

  /** Each call needs one call of {@link #stopCharge}. */
  public synchronized void startCharge() {
    if (chargeCount++ == 0) {
      chargeStartNanos = System.nanoTime();
    }
  }

  public synchronized void stopCharge() {
    if (--chargeCount == 0) {
      spentNanos += System.nanoTime() - chargeStartNanos;
    }
  }

  public synchronized boolean isExhausted() {
    return spentNanos + (chargeCount == 0 ? 0 : System.nanoTime() - chargeStartNanos)
        >= LIMIT_NANOS;
  }
}
