package dev.shunter.connector.mongodb;

import java.time.Duration;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Limits parallel ranges while they overlap other commands. MongoDB may admit as few as four reads
 * at once, and a look-up then queues behind every range; see journal/mongodb-cpu.md. Thread-safe.
 */
final class RangeLimiter {
  private static final int CONTENDED_RANGE_COUNT = 2;
  private static final long CONTENTION_NANOS = Duration.ofSeconds(10).toNanos();

  private final LongSupplier nanoClock;
  private int runningRangeCount;
  private long contentionEndNanos;

  RangeLimiter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    contentionEndNanos = nanoClock.getAsLong();
  }

  /** Calls {@code read} with its number of ranges, from 1 to {@code desiredCount}. */
  void runRead(int desiredCount, IntConsumer read) {
    int rangeCount = startRanges(desiredCount);
    try {
      read.accept(Math.max(1, rangeCount));
    } finally {
      synchronized (this) {
        runningRangeCount -= rangeCount;
      }
    }
  }

  /** Returns 0 for a read that is too small to be split. */
  private synchronized int startRanges(int desiredCount) {
    long nowNanos = nanoClock.getAsLong();
    if (desiredCount == 1) {
      if (runningRangeCount > 0) {
        contentionEndNanos = nowNanos + CONTENTION_NANOS;
      }
      return 0;
    }
    int rangeCount =
        nowNanos - contentionEndNanos < 0
            ? Math.clamp((long) CONTENDED_RANGE_COUNT - runningRangeCount, 1, desiredCount)
            : desiredCount;
    runningRangeCount += rangeCount;
    return rangeCount;
  }
}
