package dev.shunter.segments.load;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.RangedLoad;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The load of {@code candidates}, which are regions on the same column of a table.
 *
 * @param rangedLoad null if one statement reads them
 * @param victims the segments that they displace once their rows arrive
 */
record PlannedLoad(
    TableDemand table,
    List<Candidate> candidates,
    SegmentLoad load,
    @Nullable RangedLoad rangedLoad,
    double tableRowCount,
    Set<Segment> victims,
    long startNanos) {

  /** Blocks until the segments are added, or throws. */
  void loadSegments() {
    try {
      if (rangedLoad != null) {
        rangedLoad.loadTable(load, tableRowCount);
      } else if (candidates.getFirst().region().isWholeTable()
          && tableRowCount > TableDemand.MAXIMUM_UNDIVIDED_ROW_COUNT) {
        table.getCopy().loadLargeTable(load);
      } else {
        table.getCopy().loadSegments(load);
      }
    } finally {
      table.getCopy().discardUnlessHeld(load.segments());
    }
  }

  /** Tests whether {@code candidate} would read the same rows again, or replace them. */
  boolean conflictsWith(Candidate candidate) {
    Region region = candidate.region();
    return table.equals(candidate.table())
        && ((rangedLoad != null && rangedLoad.getColumnIndex() == region.columnIndex())
            || candidates.stream().anyMatch(each -> each.region().conflictsWith(region)));
  }

  /** Drops what the ended load has added. */
  void dropSegments() {
    table.getCopy().dropSegments(load.segments(), DropCause.EVICTION);
    if (rangedLoad != null) {
      table.getCopy().dropSegments(rangedLoad.listRanges(), DropCause.EVICTION);
    }
  }

  void cancelLoad(String reason) {
    load.progress().getCancellation().cancel(new SqlException(SqlState.QUERY_CANCELED, reason));
  }

  long estimateNanos() {
    return candidates.getFirst().scanNanos()
        + candidates.stream().mapToLong(Candidate::loadNanos).sum();
  }

  long estimateByteCount() {
    return candidates.stream().mapToLong(Candidate::byteCount).sum();
  }

  /** Returns the estimated bytes that it has yet to add. */
  long getMissingByteCount() {
    return rangedLoad == null
        ? candidates.stream().mapToLong(Candidate::addedByteCount).sum()
        : Math.clamp(
            candidates.getFirst().byteCount()
                - rangedLoad.listRanges().stream().mapToLong(Segment::getByteCount).sum(),
            0,
            candidates.getFirst().addedByteCount());
  }
}
