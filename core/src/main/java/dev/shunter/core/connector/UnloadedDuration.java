package dev.shunter.core.connector;

/**
 * Estimates how long recurring work takes without queueing: the estimate falls to a lower sample at
 * once, and rises slowly. Thread-safe.
 */
public final class UnloadedDuration {
  private static final double GROWTH_PER_SAMPLE = 1.03;

  private long nanos;

  /** Returns 0 before the first sample. */
  public synchronized long getNanos() {
    return nanos;
  }

  public synchronized void addSample(long sampleNanos) {
    nanos =
        nanos == 0
            ? sampleNanos
            : Math.min(sampleNanos, (long) Math.ceil(nanos * GROWTH_PER_SAMPLE));
  }
}
