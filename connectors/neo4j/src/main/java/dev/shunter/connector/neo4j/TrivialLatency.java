package dev.shunter.connector.neo4j;

import java.util.Arrays;

/** The recent latency of statements that read nothing. Thread-safe. */
final class TrivialLatency {
  private static final int WINDOW_SAMPLE_COUNT = 15;

  private final long[] recentNanos = new long[WINDOW_SAMPLE_COUNT];
  private long sampleCount;
  private long lowestNanos = Long.MAX_VALUE;
  private volatile long medianNanos;

  synchronized void addSample(long durationNanos) {
    lowestNanos = Math.min(lowestNanos, durationNanos);
    recentNanos[(int) (sampleCount++ % WINDOW_SAMPLE_COUNT)] = durationNanos;
    long[] sortedNanos =
        Arrays.copyOf(recentNanos, Math.clamp(sampleCount, 1, WINDOW_SAMPLE_COUNT));
    Arrays.sort(sortedNanos);
    medianNanos = sortedNanos[sortedNanos.length / 2];
  }

  long getMedianNanos() {
    return medianNanos;
  }

  /** Returns the part of the median that a cold or busy server causes, and not its distance. */
  synchronized long getDelayNanos() {
    return Math.max(0, medianNanos - lowestNanos);
  }
}
