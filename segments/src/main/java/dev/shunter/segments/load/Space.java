package dev.shunter.segments.load;

/**
 * What the budget offers one table at present.
 *
 * @param byteLimit the limit of its backend
 * @param freeByteCount what it could take without displacing another table
 * @param isContended whether the tables in demand do not all fit. Free space then only shows that
 *     their ranges have yet to be loaded
 * @param isWarmUp whether no client has sent a query yet
 */
record Space(long byteLimit, long freeByteCount, boolean isContended, boolean isWarmUp) {
  static final Space NONE = new Space(0, 0, false, false);

  private static final int LARGE_TABLE_DIVISOR = 8;
  private static final int SCANNED_RANGE_DIVISOR = 32;

  /** Tests whether a whole table of {@code byteCount} will probably displace nothing. */
  boolean isAmpleFor(double byteCount) {
    return byteCount < freeByteCount / 2.0 && !isScarceFor(byteCount);
  }

  /** Tests whether a whole table of {@code byteCount} would be a large part of a full budget. */
  boolean isScarceFor(double byteCount) {
    return isContended && byteCount > (double) byteLimit / LARGE_TABLE_DIVISOR;
  }

  /** Returns the size to which a range may grow if its load scans the table. */
  long getScannedRangeByteLimit() {
    return byteLimit / SCANNED_RANGE_DIVISOR;
  }
}
