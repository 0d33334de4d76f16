package dev.shunter.segments.table;

import java.util.List;

/**
 * A request to read rows for some segments of one table with one statement.
 *
 * @param byteLimit the packed size beyond which the load fails with 54000
 * @param deadlineNanos the {@link System#nanoTime} at which it fails
 * @param idleTimeoutNanos how long it may wait for a slot, a division of parts or its next rows
 */
public record SegmentLoad(
    List<Segment> segments, long byteLimit, long deadlineNanos, long idleTimeoutNanos) {
  /** Creates a load without an idle timeout. */
  public SegmentLoad(List<Segment> segments, long byteLimit, long deadlineNanos) {
    this(segments, byteLimit, deadlineNanos, Long.MAX_VALUE);
  }

  /** Returns the {@link System#nanoTime} at which a wait that starts now fails. */
  long computeIdleDeadlineNanos() {
    long nowNanos = System.nanoTime();
    return nowNanos + Math.min(idleTimeoutNanos, deadlineNanos - nowNanos);
  }

  boolean hasWholeTable() {
    return segments.stream().anyMatch(segment -> segment.getRegion().isWholeTable());
  }
}
