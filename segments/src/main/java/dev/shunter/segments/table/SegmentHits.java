package dev.shunter.segments.table;

/**
 * The recent hits of one segment. A read of several segments is divided among them.
 *
 * @param savedNanos what their statements would have taken, as far as the replica knows. A local
 *     plan has none, and reports the table's shortest
 */
public record SegmentHits(long savedNanos, double count) {
  public SegmentHits addHits(SegmentHits other) {
    return new SegmentHits(savedNanos + other.savedNanos, count + other.count);
  }
}
