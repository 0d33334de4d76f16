package dev.shunter.scheduler.fallback;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.util.concurrent.TimeUnit;

/**
 * Decides when one query alternates between its primary plan and a fallback. Not thread-safe.
 *
 * <p>Let B be the latency of the best-known plan. A primary run that is stopped proves a lower
 * bound of B. A fallback ends before the query's age reaches twice that bound, and the best-known
 * plan then runs again. The query therefore takes at most 2B + B.
 */
public final class FallbackSchedule {
  /** A primary run times out after this many times its expected duration. */
  public static final int TIMEOUT_RATIO = 12;

  /** A run is stopped only for a fallback that is expected to be this many times shorter. */
  public static final int FALLBACK_RATIO = 2;

  /**
   * Replaces {@link #TIMEOUT_RATIO} if no other statement shows that the run's operator still
   * works.
   */
  private static final double UNCONFIRMED_TIMEOUT_RATIO = 2.5;

  /** Shorter delays are common on a busy machine, and a cancellation can cost a connection. */
  private static final long MINIMUM_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A first run also pays for connections, compilation and cold caches. */
  private static final long MINIMUM_FIRST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A fallback is due at least this long before its bound, for the delay of the caller's timer. */
  public static final long TIMER_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Keeps sums and small multiples of durations within a {@code long}. */
  private static final long MAXIMUM_TIMEOUT_NANOS = Long.MAX_VALUE / 16;

  private final long startNanos;
  private long runStartNanos;
  private long timeoutNanos;
  private double latencyRatio;
  private long lowerBoundNanos;
  private long timerDelayNanos;
  private boolean isFallbackRunning;

  /** {@code latencyRatio} is the first plan's measured latency over the best-known plan's. */
  public FallbackSchedule(long timeoutNanos, double latencyRatio, long nowNanos) {
    checkArgument(
        latencyRatio >= 1 && latencyRatio <= 1.5,
        "latencyRatio %s is not in [1, 1.5]",
        latencyRatio);
    this.timeoutNanos = timeoutNanos;
    this.latencyRatio = latencyRatio;
    startNanos = nowNanos;
    runStartNanos = nowNanos;
  }

  /** Returns the timeout of a query's first run; {@code isMeasured} is false for a prediction. */
  public static long computeTimeout(double expectedNanos, boolean isMeasured) {
    return Math.clamp(
        (long) (TIMEOUT_RATIO * expectedNanos),
        isMeasured ? MINIMUM_TIMEOUT_NANOS : MINIMUM_FIRST_TIMEOUT_NANOS,
        MAXIMUM_TIMEOUT_NANOS);
  }

  /**
   * Returns the timeout of a measured plan whose operator has completed nothing since the run
   * began.
   */
  public static long computeUnconfirmedTimeout(double expectedNanos) {
    return computeTimeout(expectedNanos * UNCONFIRMED_TIMEOUT_RATIO / TIMEOUT_RATIO, true);
  }

  public void shortenTimeout(long newTimeoutNanos) {
    checkState(lowerBoundNanos == 0, "a run of the query has already timed out");
    timeoutNanos = Math.min(timeoutNanos, newTimeoutNanos);
  }

  /**
   * Sets the longest recent delay of the caller's timer. A fallback that starts later is due twice
   * this long before its bound, and does not start if that leaves it too little time.
   */
  public void setTimerDelay(long delayNanos) {
    if (!isFallbackRunning) {
      timerDelayNanos = delayNanos;
    }
  }

  public boolean isFallbackRunning() {
    return isFallbackRunning;
  }

  /** Returns the execution time at which the current or next primary run times out. */
  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  /** Returns the time, waits included, from the start of the query to that of its current run. */
  public long getDiscardedNanos() {
    return runStartNanos - startNanos;
  }

  /** Returns a lower bound of the best-known plan's latency; 0 before any timeout. */
  public long getLowerBoundNanos() {
    return lowerBoundNanos;
  }

  /**
   * Returns the least time until the current run is due to stop; it is due if that is not positive.
   *
   * @param executionNanos the duration of the run without its waits in queues
   */
  public long getRemainingNanos(long executionNanos, long nowNanos) {
    return isFallbackRunning
        ? computeAllowance(lowerBoundNanos, nowNanos)
        : timeoutNanos - executionNanos;
  }

  /**
   * Replaces the first run by a fallback, because other queries have measured its plan's timeout.
   * Returns false if the fallback would be due before {@code fallbackNanos}, its expected duration.
   */
  public boolean trySkipPrimaryRun(double fallbackNanos, long nowNanos) {
    checkState(lowerBoundNanos == 0, "a run of the query has already timed out");
    long boundNanos = (long) (Math.max(timeoutNanos, nowNanos - startNanos) / latencyRatio);
    if (fallbackNanos > computeAllowance(boundNanos, nowNanos)) {
      return false;
    }
    startFallback(boundNanos, nowNanos);
    return true;
  }

  /**
   * Replaces a primary run that is due by a fallback, or else extends its timeout.
   *
   * @param fallbackNanos the expected duration of the fallback; infinite if there is none
   */
  public boolean tryStartFallback(long executionNanos, double fallbackNanos, long nowNanos) {
    checkState(!isFallbackRunning && executionNanos >= timeoutNanos, "no primary run is due");
    long boundNanos = Math.max(lowerBoundNanos, (long) ((nowNanos - runStartNanos) / latencyRatio));
    if (FALLBACK_RATIO * fallbackNanos > executionNanos
        || fallbackNanos > computeAllowance(boundNanos, nowNanos)) {
      timeoutNanos =
          (long)
              Math.clamp(
                  FALLBACK_RATIO * fallbackNanos, 1.25 * executionNanos, 3.0 * executionNanos);
      return false;
    }
    startFallback(boundNanos, nowNanos);
    return true;
  }

  private void startFallback(long boundNanos, long nowNanos) {
    lowerBoundNanos = boundNanos;
    runStartNanos = nowNanos;
    isFallbackRunning = true;
    checkState(
        getDiscardedNanos() <= 2 * lowerBoundNanos,
        "the discarded time of %s ns exceeds twice the lower bound of %s ns",
        getDiscardedNanos(),
        lowerBoundNanos);
  }

  /** Records other evidence that the best-known plan would take over {@code ageNanos}. */
  public void raiseLowerBound(long ageNanos) {
    lowerBoundNanos = Math.max(lowerBoundNanos, ageNanos);
  }

  /** Replaces a fallback that is due or has failed by the best-known plan. */
  public void startRetry(long nowNanos) {
    checkState(isFallbackRunning, "no fallback is running");
    isFallbackRunning = false;
    runStartNanos = nowNanos;
    latencyRatio = 1;
    // The next fallback then gets as much time as has been discarded so far.
    timeoutNanos = Math.clamp(2 * getDiscardedNanos(), timeoutNanos, MAXIMUM_TIMEOUT_NANOS);
  }

  private long computeAllowance(long boundNanos, long nowNanos) {
    // A lack of CPU, which raises the bound, also delays the timer.
    long marginNanos =
        TIMER_MARGIN_NANOS
            + Math.max(2 * timerDelayNanos, (boundNanos - MINIMUM_TIMEOUT_NANOS) / 4);
    return 2 * boundNanos - marginNanos - (nowNanos - startNanos);
  }
}
