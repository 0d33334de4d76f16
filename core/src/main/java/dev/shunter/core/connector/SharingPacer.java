package dev.shunter.core.connector;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;

/**
 * Decides how long queries gather for a statement or request that they can share, as in a group
 * commit. They gather only while load slows it, so the work per query falls when the backend is
 * short of capacity, and otherwise no latency is added. Thread-safe.
 */
public final class SharingPacer {
  /** Up to this multiple of its lowest duration, a statement is taken to have met no queue. */
  private static final double UNCONTENDED_RATIO = 3;

  /** Executions gather for this multiple of the queueing delay. */
  private static final double GATHER_RATIO = 5;

  /** Gathering for this multiple of a statement's duration keeps a query within the 3x bound. */
  private static final double LONGEST_GATHER_RATIO = 1.5;

  /** A queueing delay that was measured longer ago says nothing about the present load. */
  private static final long DELAY_LIFETIME_NANOS = Duration.ofSeconds(1).toNanos();

  public static final long LONGEST_GATHER_NANOS = Duration.ofMillis(50).toNanos();

  private static final double SMOOTHING = 0.1;

  /** One pause, such as a garbage collection, counts as at most this multiple of the usual time. */
  private static final double OUTLIER_RATIO = 3;

  /** Lets the lowest duration follow a lasting change within some thousand statements. */
  private static final double FLOOR_GROWTH = 1.0005;

  private static final int SIZE_CLASS_COUNT = 8;

  private final double[] floorNanos = new double[SIZE_CLASS_COUNT];
  private double meanExcessNanos;
  private volatile long gatherNanos;
  private volatile long lastStatementNanos;
  private volatile boolean wasShared;

  public SharingPacer() {
    Arrays.fill(floorNanos, Double.POSITIVE_INFINITY);
  }

  /** Returns how long executions should gather: 0 unless statements are delayed by load. */
  public long getGatherNanos(long nowNanos) {
    return nowNanos - lastStatementNanos < DELAY_LIFETIME_NANOS ? gatherNanos : 0;
  }

  /** Tests whether the last statement served several queries. */
  public boolean wasShared() {
    return wasShared;
  }

  /** For statements that run one at a time: blocks for the gathering time after a shared one. */
  public void waitForTurn() {
    long endNanos = lastStatementNanos + gatherNanos;
    while (wasShared && endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }

  /** Records a statement, whose duration is compared with those of the same {@code sizeIndex}. */
  public synchronized void recordStatement(long nanos, int sizeIndex, int queryCount) {
    int sizeClass = Math.min(sizeIndex, SIZE_CLASS_COUNT - 1);
    double floor = Math.min(floorNanos[sizeClass] * FLOOR_GROWTH, nanos);
    floorNanos[sizeClass] = floor;
    double excessNanos =
        Math.min(
            nanos - UNCONTENDED_RATIO * floor,
            OUTLIER_RATIO * (Math.max(0, meanExcessNanos) + floor));
    meanExcessNanos += SMOOTHING * (excessNanos - meanExcessNanos);
    gatherNanos =
        Math.clamp(
            (long) Math.min(GATHER_RATIO * meanExcessNanos, LONGEST_GATHER_RATIO * nanos),
            0,
            LONGEST_GATHER_NANOS);
    lastStatementNanos = System.nanoTime();
    wasShared = queryCount > 1;
  }
}
