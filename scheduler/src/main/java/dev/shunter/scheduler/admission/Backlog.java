package dev.shunter.scheduler.admission;

import static dev.shunter.scheduler.queue.SlotRequest.LONG_NANOS;

import java.time.Duration;

/**
 * Decides when one user's waiting queries are an overload, which only refusals can end. A burst
 * drains, and a fixed set of clients that wait for their answers sends no more than is served. So a
 * backlog must persist, and either keep growing or fill a pool that had idle connections, behind
 * which it grows in the client. Not thread-safe.
 */
final class Backlog {
  /** A user with at most this many unfinished queries is never refused. */
  static final int GUARANTEED_QUERY_COUNT = 16;

  private static final long PERSISTENCE_NANOS = 2 * LONG_NANOS;

  /** The queries that a growing backlog gains in a second. */
  private static final int GROWTH_COUNT = 8;

  /** A backlog of this many waiters need not grow. */
  private static final int LARGE_WAITER_COUNT = 1000;

  /** The mean wait that a large backlog must reach, or one whose load has never been served. */
  private static final long MAXIMUM_WAIT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long MAXIMUM_GRACE_NANOS = Duration.ofSeconds(30).toNanos();

  private boolean hasBeenServed;
  private long servedSinceNanos;

  /** The connections of which half were idle while the user's load was served. */
  private int poolSize;

  /** The fewest connections since {@link #servedSinceNanos}. */
  private int leastConnectionCount = Integer.MAX_VALUE;

  private long arrivalNanos;

  /** The last completion, or the end of the last time without a query. */
  private long progressNanos;

  private long startNanos;
  private long sampleNanos;
  private int sampledCount;
  private boolean isShrinking;
  private long growingSinceNanos;
  private long graceEndNanos;
  private long overloadEndNanos;

  Backlog(long nowNanos) {
    servedSinceNanos = nowNanos;
    arrivalNanos = nowNanos;
    graceEndNanos = nowNanos;
    overloadEndNanos = nowNanos;
  }

  /** Precedes the counting of the new query in {@code user}. */
  void recordArrival(UserState user, long nowNanos) {
    if (user.waiterCount > 0
        || user.getUnfinishedCount() >= user.getTargetCount()
        || nowNanos - arrivalNanos > LONG_NANOS) {
      servedSinceNanos = nowNanos;
      leastConnectionCount = user.connectionCount;
    }
    leastConnectionCount = Math.min(leastConnectionCount, user.connectionCount);
    poolSize = Math.min(poolSize, user.connectionCount);
    if (nowNanos - servedSinceNanos >= PERSISTENCE_NANOS) {
      hasBeenServed = true;
      poolSize = leastConnectionCount;
      servedSinceNanos = nowNanos;
      leastConnectionCount = user.connectionCount;
    }
    arrivalNanos = nowNanos;
    if (user.getUnfinishedCount() == 0) {
      progressNanos = nowNanos;
    }
    if (user.waiterCount == 0) {
      startNanos = nowNanos;
      sampleNanos = nowNanos;
      growingSinceNanos = nowNanos;
      sampledCount = user.getUnfinishedCount();
    }
  }

  /** A stall leaves a backlog that is no overload, and gets twice its duration to drain it. */
  void recordCompletion(long nowNanos) {
    long stallNanos = nowNanos - progressNanos;
    progressNanos = nowNanos;
    if (stallNanos > LONG_NANOS) {
      graceEndNanos =
          nowNanos
              + Math.min(
                  MAXIMUM_GRACE_NANOS, Math.max(0, graceEndNanos - nowNanos) + 2 * stallNanos);
    }
  }

  void recordRefusal(long nowNanos) {
    overloadEndNanos = nowNanos + LONG_NANOS;
  }

  boolean isRefusing(long nowNanos) {
    return nowNanos - overloadEndNanos < 0;
  }

  /** Tests for an overload while {@code user} has waiters. It lasts while refusals continue. */
  boolean isOverload(UserState user, long nowNanos) {
    if (isRefusing(nowNanos)) {
      return true;
    }
    if (nowNanos - sampleNanos >= LONG_NANOS) {
      if (user.getUnfinishedCount() < sampledCount + GROWTH_COUNT) {
        growingSinceNanos = nowNanos;
      }
      isShrinking = user.getUnfinishedCount() <= sampledCount - GROWTH_COUNT;
      sampleNanos = nowNanos;
      sampledCount = user.getUnfinishedCount();
    }
    // If nothing completes, a refusal helps no other query.
    if (nowNanos - startNanos < PERSISTENCE_NANOS
        || progressNanos - startNanos <= 0
        || nowNanos - graceEndNanos < 0) {
      return false;
    }
    if (2 * poolSize > user.connectionCount
        && (user.isPoolFull() || user.isCrowdedByLongQueries(nowNanos))) {
      return true;
    }
    boolean isGrowing = sampleNanos - growingSinceNanos >= PERSISTENCE_NANOS;
    return (isGrowing || (user.waiterCount > LARGE_WAITER_COUNT && !isShrinking))
        && user.computeMeanWaitNanos(nowNanos)
            > (isGrowing && hasBeenServed ? LONG_NANOS / 2 : MAXIMUM_WAIT_NANOS);
  }
}
