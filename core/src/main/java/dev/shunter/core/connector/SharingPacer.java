package dev.shunter.core.connector;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the rounds of a request that waiting queries share, as in a group commit. A round is
 * delayed only if the previous one was shared and load had slowed it, so the work per query falls
 * when the backend is short of capacity, and otherwise no latency is added. Not thread-safe.
 */
public final class SharingPacer {
  private static final long LONGEST_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  private final UnloadedDuration unloadedDuration = new UnloadedDuration();
  private long previousExcessNanos;
  private long endNanos;
  private long delayNanos;

  /** Blocks until the next round should start. */
  public void waitForTurn() {
    while (getDelayNanos(System.nanoTime()) > 0) {
      LockSupport.parkNanos(getDelayNanos(System.nanoTime()));
    }
  }

  /** Returns how long a round that is requested at {@code nowNanos} should wait for others. */
  long getDelayNanos(long nowNanos) {
    return delayNanos == 0 ? 0 : Math.max(0, endNanos + delayNanos - nowNanos);
  }

  /** Records a round that served {@code requestCount} requests. */
  public void recordRound(long startNanos, long roundEndNanos, int requestCount) {
    unloadedDuration.addSample(roundEndNanos - startNanos);
    long excessNanos = roundEndNanos - startNanos - unloadedDuration.getNanos();
    // One slow round, as after a garbage collection, does not show load.
    long loadNanos = Math.min(excessNanos, previousExcessNanos);
    previousExcessNanos = excessNanos;
    endNanos = roundEndNanos;
    delayNanos =
        Math.clamp(
            (long) (loadNanos * Math.log(requestCount) / Math.log(2)), 0, LONGEST_DELAY_NANOS);
  }
}
