package dev.shunter.segments.load;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.type.Type;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.SearchKeys;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentMap;
import dev.shunter.segments.table.TableCopy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The recent misses of one table, by the regions that would have served them. Not thread-safe. */
final class TableDemand {

  private static final double MINIMUM_MISS_COUNT = 4;

  /** A table is observed for this multiple of a load's duration, so that small regions go first. */
  private static final int OBSERVATION_RATIO = 3;

  private static final int MAXIMUM_REGION_COUNT = 1 << 15;

  /** A column is loaded if its scans have at least this share of the table's backend time. */
  private static final double MINIMUM_COLUMN_SHARE = 0.005;

  /** Includes the indexes, which are built later. */
  private static final double PRIOR_BYTES_PER_VALUE = 2.5;

  private static final double INDEX_OVERHEAD = 1.15;
  private static final long MINIMUM_BYTE_COUNT = 2048;

  /** The largest load from a table that the model has not measured. */
  private static final long MAXIMUM_UNMEASURED_BYTE_COUNT = 1 << 19;

  private static final class Demand {
    double nanos;
    double missCount;
  }

  private final BackendCopies backend;
  private final TableCopy copy;
  private final int targetRowCount;
  private final BitSet leadingColumns = new BitSet();
  private final double[] columnNanos;
  private final Map<Region, Demand> demands = new HashMap<>();
  private final Map<Integer, RegionEstimator> estimators = new HashMap<>();

  /** The sizes of evicted segments, and lower bounds from loads that exceeded their limit. */
  private final Map<Region, Long> knownByteCounts = new HashMap<>();

  private final long creationNanos = System.nanoTime();
  private double totalNanos;
  private double tableRowCount = Double.NaN;
  private double bytesPerValue = PRIOR_BYTES_PER_VALUE;
  private int resetCount;

  /** The copy's saved time at which the loads since its last reset have paid. */
  private long breakEvenNanos;

  TableDemand(BackendCopies backend, TableCopy copy, int targetRowCount) {
    this.backend = backend;
    this.copy = copy;
    this.targetRowCount = targetRowCount;
    Table table = copy.getTable();
    columnNanos = new double[table.columns().size()];
    Stream.concat(Stream.of(table.primaryKey()), table.accessPaths().stream())
        .filter(path -> !path.isEmpty())
        .forEach(path -> leadingColumns.set(path.getFirst()));
  }

  BackendCopies getBackend() {
    return backend;
  }

  TableCopy getCopy() {
    return copy;
  }

  boolean isIdle() {
    return demands.isEmpty() && copy.isEmpty();
  }

  void recordMiss(Miss miss) {
    tableRowCount = miss.tableRowCount();
    totalNanos += miss.nanos();
    miss.columns().stream().forEach(index -> columnNanos[index] += miss.nanos());
    if (!miss.columns().stream().allMatch(this::isColumnLoaded)) {
      return;
    }
    addDemand(Region.WHOLE_TABLE, miss.nanos());
    List<Constraint> ordered = new ArrayList<>(miss.constraints());
    ordered.removeIf(constraint -> !SearchKeys.isOrdered(getType(constraint.columnIndex())));
    // A range of another column takes a full scan, unless the statement has no better path either.
    if (ordered.stream().anyMatch(constraint -> leadingColumns.get(constraint.columnIndex()))) {
      ordered.removeIf(constraint -> !leadingColumns.get(constraint.columnIndex()));
    }
    for (Constraint constraint : ordered) {
      int columnIndex = constraint.columnIndex();
      List<Region> regions =
          MissingRegions.findRegions(
              copy.getSegmentMap(),
              constraint,
              getType(columnIndex),
              miss.columns(),
              getEstimator(columnIndex).getShift());
      regions.forEach(region -> addDemand(region, (double) miss.nanos() / regions.size()));
    }
  }

  /** Multiplies all recorded demand and benefit by {@code factor}. */
  void decayDemand(double factor) {
    totalNanos *= factor;
    estimators.values().forEach(estimator -> estimator.decayFailures(factor));
    Arrays.setAll(columnNanos, index -> factor * columnNanos[index]);
    for (Demand demand : demands.values()) {
      demand.nanos *= factor;
      demand.missCount *= factor;
    }
    demands.values().removeIf(demand -> demand.missCount < 0.5);
    knownByteCounts
        .keySet()
        .removeIf(region -> !region.isWholeTable() && !demands.containsKey(region));
    for (Segment segment : copy.getSegmentMap().getSegments()) {
      segment.addBenefit((long) ((factor - 1) * segment.getBenefitNanos()));
    }
  }

  /** Lists the regions whose recent misses justify their load. */
  List<Candidate> listCandidates() {
    pauseAfterEarlyReset();
    List<Candidate> candidates = new ArrayList<>();
    double bytesPerRow = bytesPerValue * Math.max(1, selectColumns().cardinality());
    long statementNanos = copy.getStatementDuration().getNanos();
    long ageNanos = System.nanoTime() - creationNanos;
    demands.forEach(
        (region, demand) -> {
          RegionEstimator estimator = getEstimator(region.columnIndex());
          // The first, narrow regions of a column measure its density, and may never be missed
          // twice.
          Demand counted =
              estimator.hasMeasuredDensity()
                  ? demand
                  : demands.getOrDefault(Region.WHOLE_TABLE, demand);
          if (counted.missCount < MINIMUM_MISS_COUNT) {
            return;
          }
          double rowCount = estimateRowCount(region, bytesPerRow);
          long loadNanos = statementNanos + (long) (rowCount * estimator.getNanosPerRow());
          if (Segment.PAYBACK_RATIO * demand.nanos >= loadNanos
              && ageNanos > OBSERVATION_RATIO * loadNanos
              && !estimator.isPaused()) {
            long byteCount = MINIMUM_BYTE_COUNT + (long) (rowCount * bytesPerRow);
            if (Double.isNaN(tableRowCount) && byteCount > MAXIMUM_UNMEASURED_BYTE_COUNT) {
              return;
            }
            List<Segment> replaced = copy.getSegmentMap().findConflicting(region);
            long addedByteCount =
                Math.max(
                    MINIMUM_BYTE_COUNT,
                    byteCount - replaced.stream().mapToLong(Segment::getByteCount).sum());
            if (replaced.stream().allMatch(segment -> region.containsRegion(segment.getRegion()))) {
              candidates.add(
                  new Candidate(
                      this, region, demand.nanos, loadNanos, byteCount, addedByteCount, replaced));
            }
          }
        });
    return candidates;
  }

  /** Tests whether regions on a column are predictable enough to be loaded together. */
  boolean allowsBatches(int columnIndex) {
    return getEstimator(columnIndex).hasMeasuredDensity();
  }

  /** Creates the empty segment of a candidate, with the columns of those that it replaces too. */
  Segment createSegment(Candidate candidate) {
    BitSet columns = selectColumns();
    if (!candidate.region().isWholeTable()) {
      columns.set(candidate.region().columnIndex());
    }
    candidate.replacedSegments().forEach(replaced -> columns.or(replaced.getColumns()));
    Segment segment = new Segment(candidate.region(), columns);
    segment.addBenefit((long) candidate.benefitNanos());
    candidate
        .replacedSegments()
        .forEach(replaced -> segment.addBenefit(replaced.getBenefitNanos()));
    return segment;
  }

  void recordLoad(List<Segment> segments, long nanos) {
    int columnIndex = segments.getFirst().getRegion().columnIndex();
    double valueCount = 0;
    double byteCount = 0;
    for (Segment segment : segments) {
      valueCount += (double) segment.getRowCount() * segment.getColumns().cardinality();
      byteCount += segment.getByteCount();
      if (demands.remove(segment.getRegion()) instanceof Demand served
          && demands.get(Region.WHOLE_TABLE) instanceof Demand whole) {
        whole.nanos = Math.max(0, whole.nanos - served.nanos);
      }
      recordRowCount(segment.getRegion(), segment.getRowCount());
    }
    // A wider range would read the same rows again; later misses will name what it adds.
    SegmentMap held = copy.getSegmentMap();
    demands
        .keySet()
        .removeIf(
            region ->
                !region.isWholeTable()
                    && !Collections.disjoint(segments, held.findConflicting(region)));
    long rowCount = segments.stream().mapToLong(Segment::getRowCount).sum();
    if (rowCount >= segments.size() * (targetRowCount / 4L) && valueCount > 0) {
      bytesPerValue = (bytesPerValue + INDEX_OVERHEAD * byteCount / valueCount) / 2;
    }
    if (rowCount >= targetRowCount / 2) {
      getEstimator(columnIndex)
          .recordDuration(rowCount, Math.max(0, nanos - copy.getStatementDuration().getNanos()));
    }
    breakEvenNanos = Math.max(breakEvenNanos, copy.getSavedNanos()) + nanos;
  }

  /**
   * Records that {@code candidates} together were over {@code factor} times as large as assumed.
   */
  void recordOversizedLoad(List<Candidate> candidates, double factor) {
    for (Candidate candidate : candidates) {
      Region region = candidate.region();
      knownByteCounts.put(region, (long) (factor * candidate.byteCount()));
      RegionEstimator estimator = getEstimator(region.columnIndex());
      if (!estimator.hasMeasuredDensity()) {
        recordRowCount(region, factor * estimator.estimateRowCount(region));
      }
    }
  }

  void recordFailedLoad(int columnIndex, long nanos, long expectedNanos) {
    getEstimator(columnIndex).raiseDuration((double) nanos / Math.max(1, expectedNanos));
    getEstimator(columnIndex).pauseAfterFailure(nanos);
  }

  void evictSegments(List<Segment> segments) {
    for (Segment segment : segments) {
      knownByteCounts.put(segment.getRegion(), segment.getByteCount());
      // Ranges will take over most of a whole table's benefit, so it must earn its demand anew.
      if (!segment.getRegion().isWholeTable()
          && segment.getBenefitNanos() > copy.getStatementDuration().getNanos()) {
        addDemand(segment.getRegion(), segment.getBenefitNanos());
      }
    }
    copy.dropSegments(segments, DropCause.EVICTION);
  }

  private void recordRowCount(Region region, double rowCount) {
    if (getEstimator(region.columnIndex()).recordRowCount(region, rowCount)) {
      demands.keySet().removeIf(other -> other.columnIndex() == region.columnIndex());
    }
  }

  /** A table that changes before its loads have paid is loaded only now and then. */
  private void pauseAfterEarlyReset() {
    if (resetCount != copy.getResetCount()) {
      resetCount = copy.getResetCount();
      long wastedNanos = breakEvenNanos - copy.getSavedNanos();
      breakEvenNanos = 0;
      if (wastedNanos > 0) {
        estimators.values().forEach(estimator -> estimator.pauseAfterWaste(wastedNanos));
      }
    }
  }

  private double estimateRowCount(Region region, double bytesPerRow) {
    if (knownByteCounts.get(region) instanceof Long byteCount) {
      double rowCount = byteCount / bytesPerRow;
      return region.isWholeTable() && tableRowCount > 2 * rowCount ? tableRowCount : rowCount;
    }
    if (region.isWholeTable()) {
      return Double.isNaN(tableRowCount) ? targetRowCount : tableRowCount;
    }
    double rowCount = getEstimator(region.columnIndex()).estimateRowCount(region);
    return tableRowCount < rowCount ? tableRowCount : rowCount;
  }

  private void addDemand(Region region, double nanos) {
    if (demands.size() < MAXIMUM_REGION_COUNT || demands.containsKey(region)) {
      Demand demand = demands.computeIfAbsent(region, _ -> new Demand());
      demand.nanos += nanos;
      demand.missCount++;
    }
  }

  private boolean isColumnLoaded(int columnIndex) {
    return columnNanos[columnIndex] > MINIMUM_COLUMN_SHARE * totalNanos;
  }

  private BitSet selectColumns() {
    BitSet columns = new BitSet();
    IntStream.range(0, columnNanos.length).filter(this::isColumnLoaded).forEach(columns::set);
    copy.getKeyColumnIndexes().forEach(columns::set);
    return columns;
  }

  private Type getType(int columnIndex) {
    return copy.getTable().columns().get(columnIndex).type();
  }

  private RegionEstimator getEstimator(int columnIndex) {
    return estimators.computeIfAbsent(
        columnIndex,
        _ -> new RegionEstimator(columnIndex < 0 ? null : getType(columnIndex), targetRowCount));
  }
}
