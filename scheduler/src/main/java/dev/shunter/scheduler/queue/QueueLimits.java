package dev.shunter.scheduler.queue;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * One node's part of a site.
 *
 * @param connectionCount a hard limit, parallel ranges included
 * @param concurrency its part of {@code clusterConcurrency}, for long statements and ranges
 * @param hasReserve whether {@code connectionCount} never falls below 2, so that one connection can
 *     be reserved for requests that are not held
 * @param upkeepCount those of the connections that were leased for the upkeep of copies
 */
public record QueueLimits(
    int connectionCount,
    int concurrency,
    boolean hasReserve,
    int upkeepCount,
    int clusterConcurrency) {
  public QueueLimits {
    checkArgument(
        connectionCount > 0, "connectionCount must be positive, but is %s", connectionCount);
    checkArgument(concurrency > 0, "concurrency must be positive, but is %s", concurrency);
  }

  public QueueLimits(int connectionCount, int concurrency, boolean hasReserve) {
    this(connectionCount, concurrency, hasReserve, 0, concurrency);
  }

  /** Returns the least lease that has {@code unreservedCount} connections outside its reserve. */
  static int addReserve(int unreservedCount) {
    return Math.ceilDiv(4 * unreservedCount, 3);
  }

  /** Creates the limits of a site that no other node uses, and that only connections limit. */
  public static QueueLimits createUnshared(int connectionCount) {
    return new QueueLimits(connectionCount, Integer.MAX_VALUE, connectionCount > 1);
  }

  /** Returns the connections outside the quarter that is reserved for short statements. */
  int getUnreservedCount() {
    return Math.max(1, connectionCount - Math.ceilDiv(connectionCount, 4));
  }
}
