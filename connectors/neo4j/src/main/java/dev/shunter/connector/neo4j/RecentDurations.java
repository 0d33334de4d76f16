package dev.shunter.connector.neo4j;

import java.util.Arrays;

/** The median of the latest durations. Thread-safe. */
final class RecentDurations {
  private static final int WINDOW_SAMPLE_COUNT = 15;

  private final long[] recentNanos = new long[WINDOW_SAMPLE_COUNT];
  private long sampleCount;
  private volatile long medianNanos;

  synchronized void addSample(long durationNanos) {
    recentNanos[(int) (sampleCount++ % WINDOW_SAMPLE_COUNT)] = durationNanos;
    long[] sortedNanos =
        Arrays.copyOf(recentNanos, Math.clamp(sampleCount, 1, WINDOW_SAMPLE_COUNT));
    Arrays.sort(sortedNanos);
    medianNanos = sortedNanos[sortedNanos.length / 2];
  }

  long getMedianNanos() {
    return medianNanos;
  }
}
