package dev.shunter.scheduler.queue;

/**
 * What one node would use of a site without limits.
 *
 * @param longLoad the part of the concurrency for its long statements
 * @param upkeepCount those of the connections that are for the upkeep of copies
 */
record SiteDemand(int connectionCount, int longLoad, int upkeepCount) {
  static final SiteDemand NONE = new SiteDemand(0, 0, 0);

  /** Keeps the connections of an {@code earlier} demand, since short statements come in bursts. */
  SiteDemand retainPeak(SiteDemand earlier) {
    return new SiteDemand(
        Math.max(connectionCount, earlier.connectionCount),
        longLoad,
        Math.max(upkeepCount, earlier.upkeepCount));
  }
}
