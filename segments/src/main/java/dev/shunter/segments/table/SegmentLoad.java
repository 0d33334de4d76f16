package dev.shunter.segments.table;

import java.util.List;

/**
 * A request to read rows for some segments of one table with one statement.
 *
 * @param byteLimit the packed size beyond which the load fails with 54000
 * @param deadlineNanos the {@link System#nanoTime} at which it fails even if rows still arrive
 */
public record SegmentLoad(
    List<Segment> segments, long byteLimit, long deadlineNanos, LoadProgress progress) {
  public SegmentLoad(List<Segment> segments, long byteLimit, long deadlineNanos) {
    this(segments, byteLimit, deadlineNanos, new LoadProgress());
  }

  SegmentLoad withSegments(List<Segment> newSegments) {
    return new SegmentLoad(newSegments, byteLimit, deadlineNanos, progress);
  }

  SegmentLoad withByteLimit(long newByteLimit) {
    return new SegmentLoad(segments, newByteLimit, deadlineNanos, progress);
  }

  boolean hasWholeTable() {
    return segments.stream().anyMatch(segment -> segment.getRegion().isWholeTable());
  }
}
