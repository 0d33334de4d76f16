package dev.shunter.server.query.execution;

import dev.shunter.planner.search.BackendOperator;
import java.util.concurrent.TimeUnit;

/**
 * This node's circuit breaker for one operator of one backend. It opens when several statements
 * with the operator stall and none completes in between, and closes when one completes. While it is
 * open, only occasional probe queries use the operator. Thread-safe.
 */
public final class OperatorBreaker {
  static final int OPENING_STALL_COUNT = 3;

  /** Without a further stall, as when no plan uses the operator any more, the breaker closes. */
  static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long SHORTEST_PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long LONGEST_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int AGE_PER_PROBE_INTERVAL = 4;

  private final BackendOperator operator;
  private volatile int stallCount;
  private volatile long lastStallNanos;
  private volatile long longestWaitNanos;
  private long openingNanos;
  private long nextProbeNanos;

  OperatorBreaker(BackendOperator operator) {
    this.operator = operator;
  }

  public BackendOperator getOperator() {
    return operator;
  }

  public boolean isOpen(long nowNanos) {
    return stallCount >= OPENING_STALL_COUNT && nowNanos - lastStallNanos < EXPIRY_NANOS;
  }

  /** Returns the longest time for which a stalled statement was awaited in vain. */
  public long getLongestWaitNanos() {
    return longestWaitNanos;
  }

  /** A statement without rows, or as slow as the stalled ones, does not close an open breaker. */
  public void recordCompletion(long rowCount, long durationNanos) {
    int count = stallCount;
    if (count != 0
        && (count < OPENING_STALL_COUNT || (rowCount > 0 && durationNanos < longestWaitNanos))) {
      stallCount = 0;
    }
  }

  public synchronized void recordStall(long waitNanos, long nowNanos) {
    int previousCount = nowNanos - lastStallNanos < EXPIRY_NANOS ? stallCount : 0;
    longestWaitNanos = previousCount == 0 ? waitNanos : Math.max(longestWaitNanos, waitNanos);
    lastStallNanos = nowNanos;
    if (previousCount < OPENING_STALL_COUNT) {
      stallCount = previousCount + 1;
      openingNanos = nowNanos;
      nextProbeNanos = nowNanos + SHORTEST_PROBE_INTERVAL_NANOS;
    }
  }

  /** Tests whether the caller may use the operator as a probe. Probes become rarer over time. */
  public synchronized boolean tryAcquireProbe(long nowNanos) {
    if (nowNanos - nextProbeNanos < 0) {
      return false;
    }
    nextProbeNanos =
        nowNanos
            + Math.clamp(
                (nowNanos - openingNanos) / AGE_PER_PROBE_INTERVAL,
                SHORTEST_PROBE_INTERVAL_NANOS,
                LONGEST_PROBE_INTERVAL_NANOS);
    return true;
  }
}
