package dev.shunter.segments.load;

import dev.shunter.core.type.Types;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.file.DamagedFileException;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.TableCopy;
import java.util.List;

/** Estimates the share of a table that a region has, from the rows that are held. */
final class RegionSampler {
  private static final int SAMPLE_ROW_COUNT = 1 << 14;

  private RegionSampler() {}

  /**
   * Measures a skewed key or an open range in the segments of the table's other columns. Those tend
   * to be recent, and so are no sample of a time column.
   *
   * @return 0 if the estimator must do, and NaN if too few rows are held
   */
  static double sampleShare(TableCopy copy, Region region, boolean hasAccessPath) {
    boolean isOpen = region.low() == Long.MIN_VALUE || region.high() == Long.MAX_VALUE;
    if (region.isWholeTable()
        || !(region.value() != null
            || Types.isInteger(copy.getTable().columns().get(region.columnIndex()).type()))
        || (isOpen ? hasAccessPath : region.low() != region.high())) {
      return 0;
    }
    List<Constraint> constraints =
        List.of(
            new Constraint(
                region.columnIndex(), KeyRanges.createRange(region.low(), region.high())));
    long rowCount = 0;
    long matchCount = 0;
    try {
      for (Segment segment : copy.getSegmentMap().getSegments()) {
        Region held = segment.getRegion();
        boolean isSample =
            held.columnIndex() != region.columnIndex()
                && held.low() != held.high()
                && segment.getColumns().get(region.columnIndex());
        ChunkList chunks = segment.getChunks();
        for (int index = 0;
            isSample && index < chunks.size() && rowCount < SAMPLE_ROW_COUNT;
            index++) {
          rowCount += chunks.get(index).getRowCount();
          matchCount += chunks.get(index).findRows(constraints).size();
        }
      }
    } catch (DamagedFileException _) {
      return Double.NaN;
    }
    return rowCount < SAMPLE_ROW_COUNT / 8 ? Double.NaN : (double) matchCount / rowCount;
  }
}
