package dev.shunter.connector.neo4j;

/** The recent latency of statements that read nothing. Thread-safe. */
final class TrivialLatency {
  private static final int WINDOW_SAMPLE_COUNT = 16;

  private long lowestNanos = Long.MAX_VALUE;
  private long meanNanos;
  private int sampleCount;

  synchronized void addSample(long durationNanos) {
    lowestNanos = Math.min(lowestNanos, durationNanos);
    sampleCount = Math.min(sampleCount + 1, WINDOW_SAMPLE_COUNT);
    meanNanos += (durationNanos - meanNanos) / sampleCount;
  }

  synchronized long getMeanNanos() {
    return meanNanos;
  }

  /** Returns the part of the mean that a cold or busy server causes, as opposed to its distance. */
  synchronized long getDelayNanos() {
    return Math.max(0, meanNanos - lowestNanos);
  }
}
