package dev.shunter.scheduler.queue;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * One node's part of a site.
 *
 * @param connectionCount a hard limit, parallel ranges included
 * @param concurrency the limit of {@link StartRule}
 * @param hasReserve whether {@code connectionCount} never falls below 2, so that one connection can
 *     be reserved for requests that are not held
 */
public record QueueLimits(int connectionCount, int concurrency, boolean hasReserve) {
  public QueueLimits {
    checkArgument(
        connectionCount > 0, "connectionCount must be positive, but is %s", connectionCount);
    checkArgument(concurrency > 0, "concurrency must be positive, but is %s", concurrency);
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
