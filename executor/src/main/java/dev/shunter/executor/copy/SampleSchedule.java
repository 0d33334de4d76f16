package dev.shunter.executor.copy;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Selects the few occasions on which an avoided operation runs anyway, to measure it. Thread-safe.
 */
final class SampleSchedule {
  private static final int LONGEST_INTERVAL = 1024;

  private final AtomicLong occasionCount = new AtomicLong();

  /** Counts an occasion, and tests whether its number is a power of two or a multiple of 1,024. */
  boolean isSampleDue() {
    long count = occasionCount.incrementAndGet();
    return Long.bitCount(count) == 1 || count % LONGEST_INTERVAL == 0;
  }
}
