package dev.shunter.scheduler.queue;

import static com.google.common.base.Preconditions.checkArgument;

/** One node's part of a site's connections and concurrency. */
public record QueueLimits(int connectionCount, int concurrency) {
  public QueueLimits {
    checkArgument(
        connectionCount > 0, "connectionCount must be positive, but is %s", connectionCount);
    checkArgument(concurrency > 0, "concurrency must be positive, but is %s", concurrency);
  }
}
