package dev.shunter.segments.table;

import java.util.List;

/** The segments of a {@link TableCopy} or of a load. */
public final class SegmentMap extends RegionMap<Segment> {
  static final SegmentMap EMPTY = new SegmentMap(List.of());

  SegmentMap(List<Segment> segments) {
    super(segments);
  }
}
