package dev.shunter.server.query.admission;

import dev.shunter.server.query.execution.SessionProfile;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Slows bulk queries down for as long as interactive ones are slower than they were before. It
 * needs no knowledge of the contended resource, and no coordination: nodes that share a backend see
 * the same delays. Not thread-safe.
 *
 * <p>The pressure integrates the share of late interactive queries above a target. A little
 * pressure takes parallel ranges from bulk queries; more runs them one at a time, with pauses.
 */
final class BulkThrottle {
  private static final int BASELINE_SAMPLE_COUNT = 1024;
  private static final int MINIMUM_BASELINE_SAMPLE_COUNT = 200;
  private static final double BASELINE_QUANTILE = 0.99;
  private static final double LATE_RATIO = 1.5;
  private static final double TARGET_LATE_SHARE = 0.004;
  private static final double PRESSURE_PER_LATE_QUERY = 0.5;
  private static final double SERIAL_PRESSURE = 0.25;

  /** Above this, a pause lasts the excess times the duration of the last bulk query. */
  private static final double PAUSE_PRESSURE = 1;

  private static final double MAXIMUM_PRESSURE = 6;
  private static final long MAXIMUM_WAIT_NANOS = Duration.ofSeconds(4).toNanos();

  /** The time without a query of one kind after which that kind of traffic has ended. */
  private static final long IDLE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long BULK_IDLE_NANOS = Duration.ofSeconds(2).toNanos();

  private final long[] baselineNanos = new long[BASELINE_SAMPLE_COUNT];
  private long baselineCount;
  private double lateNanos = Double.NaN;
  private double pressure;
  private @Nullable Long lastBulkNanos;
  private @Nullable SessionProfile lastInteractiveSession;
  private long lastInteractiveNanos;
  private int bulkCount;
  private long lastBulkElapsedNanos;
  private long lastBulkEndNanos;

  /** Tests whether a bulk query of {@code session} must yield to other sessions. */
  boolean isThrottling(SessionProfile session, long nowNanos) {
    return pressure >= SERIAL_PRESSURE
        && !session.equals(lastInteractiveSession)
        && nowNanos - lastInteractiveNanos < IDLE_NANOS;
  }

  /**
   * Counts a bulk query as running, unless it has to wait longer. Under pressure it waits until no
   * other one runs on this node, and for a pause after the last one.
   */
  boolean tryStartBulkQuery(SessionProfile session, long waitedNanos, long nowNanos) {
    lastBulkNanos = nowNanos;
    double pauseRatio = pressure - PAUSE_PRESSURE;
    boolean mustWait =
        isThrottling(session, nowNanos)
            && pauseRatio > 0
            && waitedNanos < MAXIMUM_WAIT_NANOS
            && (bulkCount > 0
                || (lastBulkElapsedNanos > 0
                    && nowNanos - lastBulkEndNanos < pauseRatio * lastBulkElapsedNanos));
    bulkCount += mustWait ? 0 : 1;
    return !mustWait;
  }

  void finishBulkQuery(long elapsedNanos, long nowNanos) {
    lastBulkElapsedNanos = elapsedNanos;
    lastBulkEndNanos = nowNanos;
    bulkCount--;
    lastBulkNanos = nowNanos;
  }

  void addInteractiveQuery(SessionProfile session, long elapsedNanos, long nowNanos) {
    lastInteractiveSession = session;
    lastInteractiveNanos = nowNanos;
    boolean hasBulkTraffic =
        bulkCount > 0 || (lastBulkNanos != null && nowNanos - lastBulkNanos < BULK_IDLE_NANOS);
    boolean isLate = false;
    if (hasBulkTraffic && baselineCount >= MINIMUM_BASELINE_SAMPLE_COUNT) {
      if (Double.isNaN(lateNanos)) {
        lateNanos = LATE_RATIO * computeBaselineNanos();
      }
      isLate = elapsedNanos > lateNanos;
    } else {
      baselineNanos[(int) (baselineCount++ % BASELINE_SAMPLE_COUNT)] = elapsedNanos;
      lateNanos = Double.NaN;
    }
    double error = (isLate ? 1 : 0) - TARGET_LATE_SHARE;
    pressure = Math.clamp(pressure + PRESSURE_PER_LATE_QUERY * error, 0, MAXIMUM_PRESSURE);
  }

  private long computeBaselineNanos() {
    long[] sorted =
        Arrays.copyOf(baselineNanos, (int) Math.min(baselineCount, BASELINE_SAMPLE_COUNT));
    Arrays.sort(sorted);
    return sorted[(int) (BASELINE_QUANTILE * (sorted.length - 1))];
  }
}
