package dev.shunter.segments.table;

import java.util.BitSet;

/**
 * A segment without its rows.
 *
 * @param id unique among the segments of one {@link VersionName#incarnation}
 */
public record SegmentHeader(long id, Region region, BitSet columns) implements SegmentShape {
  @Override
  public Region getRegion() {
    return region;
  }

  @Override
  public BitSet getColumns() {
    return columns;
  }
}
