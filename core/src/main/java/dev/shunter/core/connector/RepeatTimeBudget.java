package dev.shunter.core.connector;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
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
  private final CompletableFuture<Boolean> firstCharge = new CompletableFuture<>();

  /** The budgets of the queries that share this one's statement, and are charged with it. */
  private List<RepeatTimeBudget> members = List.of();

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

  /**
   * Creates the budget of a statement that the queries of {@code members} share. It starts with the
   * most that any of them has left.
   */
  public static RepeatTimeBudget createShared(List<RepeatTimeBudget> members) {
    RepeatTimeBudget shared = new RepeatTimeBudget();
    shared.members = members.stream().distinct().toList();
    shared.spentNanos = Long.MAX_VALUE;
    shared.shortRepeatNanos = Long.MAX_VALUE;
    shared.shortRepeatCount = Integer.MAX_VALUE;
    for (RepeatTimeBudget member : shared.members) {
      synchronized (member) {
        shared.limitNanos = Math.max(shared.limitNanos, member.limitNanos);
        shared.spentNanos = Math.min(shared.spentNanos, member.getSpentNanos());
        shared.shortRepeatNanos = Math.min(shared.shortRepeatNanos, member.shortRepeatNanos);
        shared.shortRepeatCount = Math.min(shared.shortRepeatCount, member.shortRepeatCount);
      }
    }
    return shared;
  }

  /** Identifies the query. A shared statement has the key of its first member. */
  public Object getQueryKey() {
    return members.isEmpty() ? this : members.getFirst();
  }

  /** Returns a stage that completes once a read of the query has overlapped a commit. */
  public CompletionStage<Boolean> getFirstCharge() {
    return firstCharge;
  }

  /** Each call needs one call of {@link #stopCharge}. */
  public synchronized void startCharge() {
    if (chargeCount++ == 0) {
      chargeStartNanos = clock.getAsLong();
      firstCharge.complete(true);
      members.forEach(RepeatTimeBudget::startCharge);
    }
  }

  public synchronized void stopCharge() {
    if (--chargeCount == 0) {
      spentNanos += clock.getAsLong() - chargeStartNanos;
      members.forEach(RepeatTimeBudget::stopCharge);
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
    members.forEach(member -> member.raiseLimit(minimumNanos));
  }

  public synchronized void recordShortRepeat(long durationNanos) {
    shortRepeatCount++;
    shortRepeatNanos += durationNanos;
    members.forEach(member -> member.recordShortRepeat(durationNanos));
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
