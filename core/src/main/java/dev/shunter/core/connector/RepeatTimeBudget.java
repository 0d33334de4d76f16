package dev.shunter.core.connector;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * The time that one query may spend on repeating reads that overlapped a commit, in all its retries
 * and challengers together. Time that several of them spend at once counts once. Thread-safe.
 */
public final class RepeatTimeBudget {
  public static final long LIMIT_NANOS = Duration.ofSeconds(5).toNanos();

  /** A read of up to this duration is repeated {@link #MINIMUM_SHORT_REPEAT_COUNT} times. */
  public static final long SHORT_READ_NANOS = Duration.ofMillis(150).toNanos();

  public static final int MINIMUM_SHORT_REPEAT_COUNT = 30;

  private final LongSupplier clock;
  private long limitNanos = LIMIT_NANOS;
  private int shortRepeatCount;
  private long shortRepeatNanos;
  private int chargeCount;
  private long chargeStartNanos;
  private long spentNanos;

  public RepeatTimeBudget() {
    this(System::nanoTime);
  }

  public RepeatTimeBudget(LongSupplier nanoClock) {
    clock = nanoClock;
  }

  /** Each call needs one call of {@link #stopCharge}. */
  public synchronized void startCharge() {
    if (chargeCount++ == 0) {
      chargeStartNanos = clock.getAsLong();
    }
  }

  public synchronized void stopCharge() {
    if (--chargeCount == 0) {
      spentNanos += clock.getAsLong() - chargeStartNanos;
    }
  }

  public boolean isExhausted() {
    return getRemainingNanos() <= 0;
  }

  public synchronized long getRemainingNanos() {
    return limitNanos - getSpentNanos();
  }

  public synchronized long getSpentNanos() {
    return spentNanos + (chargeCount == 0 ? 0 : clock.getAsLong() - chargeStartNanos);
  }

  /** Sets the limit to at least {@code minimumNanos} for the rest of the query. */
  public synchronized void raiseLimit(long minimumNanos) {
    limitNanos = Math.max(limitNanos, minimumNanos);
  }

  public synchronized void recordShortRepeat(long durationNanos) {
    shortRepeatCount++;
    shortRepeatNanos += durationNanos;
  }

  /**
   * Returns the number of short repeats that may run even if the budget is exhausted. It is 0 once
   * the repeats have run so long, or so far beyond the budget, that their mean duration cannot be
   * {@link #SHORT_READ_NANOS}.
   */
  public synchronized int getGuaranteedRepeatCount() {
    return Math.max(shortRepeatNanos, -getRemainingNanos())
            > MINIMUM_SHORT_REPEAT_COUNT * SHORT_READ_NANOS
        ? 0
        : Math.max(0, MINIMUM_SHORT_REPEAT_COUNT - shortRepeatCount);
  }
}
