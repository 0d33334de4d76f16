package dev.shunter.connector.neo4j;

/** The recent latency of statements that read nothing. Thread-safe. */
final class TrivialLatency {
  private final RecentDurations durations = new RecentDurations();
  private long lowestNanos = Long.MAX_VALUE;

  synchronized void addSample(long durationNanos) {
    lowestNanos = Math.min(lowestNanos, durationNanos);
    durations.addSample(durationNanos);
  }

  long getMedianNanos() {
    return durations.getMedianNanos();
  }

  /** Returns the part of the median that a cold or busy server causes, and not its distance. */
  synchronized long getDelayNanos() {
    return Math.max(0, getMedianNanos() - lowestNanos);
  }
}
