package dev.shunter.segments.load;

import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.type.Type;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.RangedLoad;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentMap;
import dev.shunter.segments.table.TableCopy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The recent misses of one table, by the regions that would have served them. Not thread-safe. */
final class TableDemand {

  private static final double MINIMUM_MISS_COUNT = 4;

  /** A miss without a measured duration is reported again if its statement completes. */
  private static final double ESTIMATED_MISS_COUNT = 0.25;

  /** A table is observed for this multiple of a load's duration, unless it misses often. */
  private static final int OBSERVATION_RATIO = 3;

  private static final int OBSERVED_MISS_COUNT = 64;
  private static final long LONGEST_OBSERVATION_NANOS = Duration.ofSeconds(10).toNanos();

  /**
   * A whole table that displaces nothing stays for long, so sustained misses justify a load of this
   * multiple of their recent time.
   */
  private static final int AMPLE_PAYBACK_RATIO = 64;

  private static final int SUSTAINED_MISS_COUNT = 16;

  /**
   * A load of ranges that takes longer delays those of other ranges, and is felt by the backend.
   */
  static final long LONG_LOAD_NANOS = Duration.ofMillis(300).toNanos();

  /** A larger table is loaded by several statements. A first range has about half as many rows. */
  static final int MAXIMUM_UNDIVIDED_ROW_COUNT = 1 << 19;

  private static final int MAXIMUM_REGION_COUNT = 1 << 15;

  /** A column is loaded if its scans have at least this share of the table's backend time. */
  private static final double MINIMUM_COLUMN_SHARE = 0.005;

  /** Includes the indexes, which are built later. */
  private static final double PRIOR_BYTES_PER_VALUE = 2.5;

  private static final double INDEX_OVERHEAD = 1.15;
  private static final long MINIMUM_BYTE_COUNT = 2048;

  /** The largest load from a table that the model has not measured. */
  private static final long MAXIMUM_UNMEASURED_BYTE_COUNT = 1 << 19;

  /** Even a segment without rows took a statement. */
  private static final long MINIMUM_ADOPTED_BENEFIT_NANOS = Duration.ofMillis(1).toNanos();

  private static final long SIZE_REQUEST_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  /** The latest misses decay this many times faster than demand. */
  private static final int LATEST_DECAY_RATIO = 6;

  private static final class Demand {
    double nanos;
    double missCount;

    /** The share of the table that the region has in a sample, or NaN before the first. */
    double sampledShare = Double.NaN;
  }

  private final BackendCopies backend;
  private final TableCopy copy;
  private final int targetRowCount;
  private final MissCosts missCosts;
  private final ResetPause resetPause = new ResetPause();
  private final double[] columnNanos;
  private final Map<Region, Demand> demands = new HashMap<>();
  private final Map<Integer, RegionEstimator> estimators = new HashMap<>();

  /** The sizes of evicted segments, and lower bounds from loads that exceeded their limit. */
  private final Map<Region, Long> knownByteCounts = new HashMap<>();

  /** The latest load of the whole table by ranges, which may be unfinished. */
  private @Nullable RangedLoad rangedLoad;

  private long observationStartNanos = System.nanoTime();
  private long nextSizeRequestNanos = System.nanoTime();
  private boolean needsSize;
  private Space space = Space.NONE;
  private double latestMissNanos;
  private double totalNanos;
  private long missCount;
  private double tableRowCount = Double.NaN;
  private double bytesPerValue = PRIOR_BYTES_PER_VALUE;

  TableDemand(BackendCopies backend, TableCopy copy, int targetRowCount) {
    this.backend = backend;
    this.copy = copy;
    this.targetRowCount = targetRowCount;
    columnNanos = new double[copy.getTable().columns().size()];
    missCosts = new MissCosts(copy);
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

  double getTableRowCount() {
    return tableRowCount;
  }

  /** Ignores NaN. */
  void setTableRowCount(double rowCount) {
    tableRowCount = Double.isNaN(rowCount) ? tableRowCount : rowCount;
  }

  /**
   * Returns true, at most once in a while, if only its unknown size keeps the table from loading.
   */
  boolean takeSizeRequest() {
    boolean isDue = needsSize && System.nanoTime() - nextSizeRequestNanos >= 0;
    needsSize = false;
    if (isDue) {
      nextSizeRequestNanos = System.nanoTime() + SIZE_REQUEST_INTERVAL_NANOS;
    }
    return isDue;
  }

  void setSpace(Space newSpace) {
    space = newSpace;
  }

  /** Estimates the size of the table with every column that is read; NaN if that is unknown. */
  double estimateTableByteCount() {
    long readColumnCount = Arrays.stream(columnNanos).filter(nanos -> nanos > 0).count();
    return Math.max(
        copy.getByteCount(),
        tableRowCount * bytesPerValue * (readColumnCount + copy.getKeyColumnIndexes().size()));
  }

  /** Returns the time of the recent misses that no load has served since. */
  double getMissedNanos() {
    return demands.values().stream().mapToDouble(demand -> demand.nanos).max().orElse(0);
  }

  void recordMiss(Miss miss) {
    setTableRowCount(miss.tableRowCount());
    totalNanos += miss.nanos();
    missCount++;
    resetPause.recordMiss(miss.nanos());
    miss.columns().stream().forEach(index -> columnNanos[index] += miss.nanos());
    // Under load, many statements end after the load that would have served them.
    if (!miss.columns().stream().allMatch(this::isColumnLoaded)
        || copy.getSegmentMap().findCover(miss.constraints(), miss.columns()) != null) {
      return;
    }
    double count = miss.isMeasured() ? 1 : ESTIMATED_MISS_COUNT;
    addDemand(Region.WHOLE_TABLE, miss.nanos(), count);
    latestMissNanos += miss.nanos();
    missCosts.recordMiss(miss);
    for (Constraint constraint : miss.constraints()) {
      int columnIndex = constraint.columnIndex();
      List<Region> regions =
          MissingRegions.findRegions(
              copy.getSegmentMap(),
              constraint,
              getType(columnIndex),
              miss.columns(),
              getEstimator(columnIndex).getShift());
      regions.forEach(region -> addDemand(region, (double) miss.nanos() / regions.size(), count));
    }
  }

  /** Credits each held segment with {@code nanosPerByte}, or at least with the time of its load. */
  void adoptSegments(double nanosPerByte) {
    for (Segment segment : copy.getSegmentMap().getSegments()) {
      long nanos =
          Math.max((long) (nanosPerByte * segment.getByteCount()), estimateReloadNanos(segment));
      segment.addBenefit(
          Math.max(0, Math.max(nanos, MINIMUM_ADOPTED_BENEFIT_NANOS) - segment.getBenefitNanos()));
      recordRowCount(segment.getRegion(), segment.getRowCount());
    }
  }

  /** Multiplies all recorded demand and benefit by {@code factor}. */
  void decayDemand(double factor) {
    totalNanos *= factor;
    latestMissNanos *= Math.pow(factor, LATEST_DECAY_RATIO);
    missCosts.decayMisses(factor);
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
      priceHits(segment);
    }
  }

  /** Observes the table anew before a long load, since its earlier misses are not typical. */
  void restartObservation() {
    observationStartNanos = System.nanoTime();
    missCount = 0;
  }

  /** Lists the regions whose recent misses justify their load. */
  List<Candidate> listCandidates() {
    resetPause.updateResetCount(copy.getResetCount(), copy.getSavedNanos(), System.nanoTime());
    if (resetPause.isPaused(System.nanoTime())) {
      return List.of();
    }
    boolean isScarce = space.isScarceFor(estimateTableByteCount());
    if (isScarce && demands.get(Region.WHOLE_TABLE) instanceof Demand whole) {
      // Ranges that were loaded since would have served the earlier misses.
      whole.nanos = Math.min(whole.nanos, LATEST_DECAY_RATIO * latestMissNanos);
    }
    List<Candidate> candidates = new ArrayList<>();
    double rangeBytesPerRow = estimateBytesPerRow(false);
    demands.forEach(
        (region, demand) -> {
          double bytesPerRow = region.isWholeTable() ? estimateBytesPerRow(true) : rangeBytesPerRow;
          if (findCandidate(region, demand, bytesPerRow) instanceof Candidate candidate) {
            candidates.add(candidate);
          }
        });
    if (isScarce && demands.size() > 1) {
      boolean hasRangeCandidates = candidates.size() > 1;
      candidates.removeIf(each -> isPremature(each, hasRangeCandidates));
    }
    return candidates;
  }

  /**
   * Hits do not show which rows of a whole table are used, so it never shrinks to its ranges. In a
   * contended budget, the ranges of clients' queries therefore come first.
   */
  private boolean isPremature(Candidate candidate, boolean hasRangeCandidates) {
    return candidate.region().isWholeTable()
        && (space.isWarmUp()
            || System.nanoTime() - observationStartNanos < LONGEST_OBSERVATION_NANOS
            || (hasRangeCandidates && candidate.byteCount() < space.freeByteCount()));
  }

  private @Nullable Candidate findCandidate(Region region, Demand demand, double bytesPerRow) {
    RegionEstimator estimator = getEstimator(region.columnIndex());
    // The first, narrow regions of a column measure its density, and may never be missed twice.
    Demand counted =
        estimator.hasMeasuredDensity() ? demand : demands.getOrDefault(Region.WHOLE_TABLE, demand);
    if (counted.missCount < MINIMUM_MISS_COUNT || estimator.isPaused()) {
      return null;
    }
    if (Double.isNaN(demand.sampledShare) && demand.missCount >= MINIMUM_MISS_COUNT) {
      demand.sampledShare =
          RegionSampler.sampleShare(copy, region, missCosts.hasAccessPath(region.columnIndex()));
    }
    double rowCount = estimateRowCount(region, bytesPerRow);
    if (demand.sampledShare * tableRowCount > rowCount && !knownByteCounts.containsKey(region)) {
      rowCount = demand.sampledShare * tableRowCount;
    }
    long byteCount =
        MINIMUM_BYTE_COUNT
            + (long)
                (rowCount
                    * Math.max(
                        bytesPerRow, region.isWholeTable() ? measureResumedBytesPerRow() : 0));
    double missingRowCount = rowCount - (region.isWholeTable() ? countResumedRows() : 0);
    long loadNanos =
        copy.getStatementDuration().getNanos()
            + (long) (Math.max(0, missingRowCount) * estimator.getNanosPerRow());
    long scanNanos = estimateScanNanos(region.columnIndex());
    // The load of the whole table takes only a few such scans, and ends them all.
    if (scanNanos > LONG_LOAD_NANOS && hasAmpleSpace()) {
      return null;
    }
    boolean isLasting =
        region.isWholeTable() && demand.missCount >= SUSTAINED_MISS_COUNT && hasAmpleSpace();
    int paybackRatio = isLasting ? AMPLE_PAYBACK_RATIO : Segment.PAYBACK_RATIO;
    // A scan costs as much for a region of no rows, so it must pay sooner.
    if (paybackRatio * (demand.nanos - scanNanos) <= loadNanos) {
      return null;
    }
    if (Double.isNaN(tableRowCount) && byteCount > MAXIMUM_UNMEASURED_BYTE_COUNT) {
      needsSize = true;
      return null;
    }
    List<Segment> replaced = copy.getSegmentMap().findConflicting(region);
    if (!replaced.stream().allMatch(segment -> region.containsRegion(segment.getRegion()))
        || (!region.isWholeTable() && copy.getSegmentMap().findWholeTable() != null)) {
      return null;
    }
    long observationNanos =
        missCount < OBSERVED_MISS_COUNT
            ? OBSERVATION_RATIO * loadNanos
            // Once the misses have cost the load, a second one for a rare column is the lesser
            // risk.
            : demand.nanos > loadNanos ? 0 : Math.min(LONGEST_OBSERVATION_NANOS, loadNanos / 2);
    return new Candidate(
        this,
        region,
        demand.nanos,
        // Ranges can serve the recent misses as well, but not those of other keys that will follow.
        demand.nanos - (double) loadNanos / paybackRatio + (isLasting ? getMissedNanos() : 0),
        counted.nanos * (1 - MINIMUM_MISS_COUNT / counted.missCount),
        loadNanos,
        scanNanos,
        byteCount,
        Math.max(
            MINIMUM_BYTE_COUNT,
            byteCount - replaced.stream().mapToLong(Segment::getByteCount).sum()),
        replaced,
        System.nanoTime() - observationStartNanos > observationNanos);
  }

  /** Tests whether regions on a column are predictable enough to be loaded together. */
  boolean allowsBatches(int columnIndex) {
    return getEstimator(columnIndex).hasMeasuredDensity();
  }

  /** Returns the time that a load on a column takes however few regions it has; 0 if unknown. */
  long getFixedLoadNanos(int columnIndex) {
    return getEstimator(columnIndex).getFixedNanos();
  }

  long estimateReloadNanos(Segment segment) {
    return (long)
        (segment.getRowCount() * getEstimator(segment.getRegion().columnIndex()).getNanosPerRow());
  }

  /**
   * Returns the load by ranges that {@code candidate} needs, if any. An unfinished one is resumed
   * with its columns, since others would start it anew.
   */
  @Nullable RangedLoad prepareRangedLoad(Candidate candidate) {
    int columnIndex = RangedLoad.findRangeColumn(copy);
    if (!candidate.region().isWholeTable()
        || columnIndex < 0
        || !(tableRowCount > MAXIMUM_UNDIVIDED_ROW_COUNT)) {
      return null;
    }
    if (rangedLoad == null
        || (countResumedRows() == 0 && !hasCandidateColumns(rangedLoad, candidate))) {
      BitSet columns = selectColumns(candidate);
      columns.set(columnIndex);
      rangedLoad = new RangedLoad(copy, columnIndex, columns, MAXIMUM_UNDIVIDED_ROW_COUNT / 2);
    }
    return rangedLoad;
  }

  /** Creates the empty segment of a candidate. */
  Segment createSegment(Candidate candidate, @Nullable RangedLoad load, FileStorage storage) {
    Segment segment =
        new Segment(
            candidate.region(),
            load == null ? selectColumns(candidate) : load.getColumns(),
            storage);
    segment.addBenefit((long) candidate.benefitNanos());
    priceHits(segment);
    return segment;
  }

  void recordLoad(List<Candidate> candidates, List<Segment> segments, long nanos) {
    int columnIndex = segments.getFirst().getRegion().columnIndex();
    long rowCount = segments.stream().mapToLong(Segment::getRowCount).sum();
    getEstimator(columnIndex).recordFixedDuration(rowCount, nanos);
    double valueCount = 0;
    double byteCount = 0;
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      Candidate candidate = candidates.get(index);
      valueCount += (double) segment.getRowCount() * segment.getColumns().cardinality();
      byteCount += segment.getByteCount();
      candidate.replacedSegments().forEach(each -> segment.addBenefit(each.getBenefitNanos()));
      if (demands.remove(segment.getRegion()) instanceof Demand served) {
        // The misses during a long load can be most of the demand.
        segment.addBenefit((long) Math.max(0, served.nanos - candidate.benefitNanos()));
        if (demands.get(Region.WHOLE_TABLE) instanceof Demand whole) {
          whole.nanos = Math.max(0, whole.nanos - served.nanos);
        }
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
    if (rowCount >= segments.size() * (targetRowCount / 4L) && valueCount > 0) {
      bytesPerValue = (bytesPerValue + INDEX_OVERHEAD * byteCount / valueCount) / 2;
    }
    if (rowCount >= targetRowCount / 2) {
      long fixedNanos = copy.getStatementDuration().getNanos() + estimateScanNanos(columnIndex);
      getEstimator(columnIndex).recordDuration(rowCount, Math.max(0, nanos - fixedNanos));
    }
    resetPause.recordLoad(nanos, copy.getSavedNanos());
  }

  /**
   * Records that {@code candidates} together were over {@code factor} times as large as assumed.
   */
  void recordOversizedLoad(List<Candidate> candidates, double factor) {
    for (Candidate candidate : candidates) {
      Region region = candidate.region();
      knownByteCounts.put(region, (long) (factor * candidate.byteCount()));
      RegionEstimator estimator = getEstimator(region.columnIndex());
      // One skewed key says nothing about the others.
      if (!estimator.hasMeasuredDensity() || region.low() != region.high()) {
        recordRowCount(region, factor * estimator.estimateRowCount(region));
      }
    }
  }

  void recordFailedLoad(int columnIndex, long nanos, long expectedNanos) {
    getEstimator(columnIndex).raiseDuration((double) nanos / Math.max(1, expectedNanos));
    getEstimator(columnIndex).pauseAfterFailure(nanos);
  }

  /** Drops the segments that have a damaged file. The misses that follow cause a new load. */
  void dropDamagedSegments() {
    copy.dropSegments(
        copy.getSegmentMap().getSegments().stream()
            .filter(segment -> segment.getChunks().hasDamagedFile())
            .toList(),
        DropCause.DAMAGED_FILE);
  }

  /** Pauses the loads of segments like {@code segment}, which could not be kept. */
  void recordLostSegment(Segment segment) {
    getEstimator(segment.getRegion().columnIndex()).pauseAfterFailure(estimateReloadNanos(segment));
  }

  void evictSegments(List<Segment> segments) {
    for (Segment segment : segments) {
      knownByteCounts.put(segment.getRegion(), segment.getByteCount());
      // Ranges will take over most of a whole table's benefit, so it must earn its demand anew.
      if (!segment.getRegion().isWholeTable()
          && segment.getBenefitNanos() > copy.getStatementDuration().getNanos()) {
        addDemand(segment.getRegion(), segment.getBenefitNanos(), 1);
      }
    }
    copy.dropSegments(segments, DropCause.EVICTION);
  }

  private void recordRowCount(Region region, double rowCount) {
    if (getEstimator(region.columnIndex())
        .recordRowCount(region, rowCount, computeRangeRowCount(region.columnIndex()))) {
      demands.keySet().removeIf(other -> other.columnIndex() == region.columnIndex());
    }
  }

  private void priceHits(Segment segment) {
    segment.setNanosPerHit(
        missCosts.estimateMissNanos(segment.getRegion().columnIndex(), tableRowCount));
  }

  private long estimateScanNanos(int columnIndex) {
    return missCosts.estimateScanNanos(columnIndex, tableRowCount, getFixedLoadNanos(columnIndex));
  }

  /**
   * A scan costs the same for any number of rows, so a range has as many as take that long again,
   * within its part of the budget.
   */
  double computeRangeRowCount(int columnIndex) {
    long scanNanos = estimateScanNanos(columnIndex);
    return scanNanos <= LONG_LOAD_NANOS
        ? targetRowCount
        : Math.max(
            targetRowCount,
            Math.min(
                scanNanos / getEstimator(columnIndex).getNanosPerRow(),
                space.getScannedRangeByteLimit() / estimateBytesPerRow(false)));
  }

  /** Returns the rows that an unfinished load of the whole table has added. */
  private long countResumedRows() {
    return rangedLoad == null
        ? 0
        : rangedLoad.listRanges().stream().mapToLong(Segment::getRowCount).sum();
  }

  /** Returns the size of a row in an unfinished load of the whole table, or 0. */
  private double measureResumedBytesPerRow() {
    long rowCount = countResumedRows();
    return rangedLoad == null || rowCount < targetRowCount
        ? 0
        : INDEX_OVERHEAD
            * rangedLoad.listRanges().stream().mapToLong(Segment::getByteCount).sum()
            / rowCount;
  }

  private boolean hasCandidateColumns(RangedLoad load, Candidate candidate) {
    BitSet missingColumns = selectColumns(candidate);
    missingColumns.andNot(load.getColumns());
    return missingColumns.isEmpty();
  }

  /**
   * Tests whether the table follows its changes, and fits easily with every column that is read.
   */
  private boolean hasAmpleSpace() {
    return copy.getTracking() != ChangeTracking.Coarse.VERSION
        && space.isAmpleFor(estimateTableByteCount());
  }

  private double estimateBytesPerRow(boolean isWholeTable) {
    return bytesPerValue * Math.max(1, selectColumns(isWholeTable).cardinality());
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

  private void addDemand(Region region, double nanos, double count) {
    if (demands.size() < MAXIMUM_REGION_COUNT || demands.containsKey(region)) {
      Demand demand = demands.computeIfAbsent(region, _ -> new Demand());
      demand.nanos += nanos;
      demand.missCount += count;
    }
  }

  private boolean isColumnLoaded(int columnIndex) {
    return columnNanos[columnIndex] > MINIMUM_COLUMN_SHARE * totalNanos;
  }

  /** Includes the columns of the segments that {@code candidate} replaces. */
  private BitSet selectColumns(Candidate candidate) {
    BitSet columns = selectColumns(candidate.region().isWholeTable());
    if (!candidate.region().isWholeTable()) {
      columns.set(candidate.region().columnIndex());
    }
    candidate.replacedSegments().forEach(replaced -> columns.or(replaced.getColumns()));
    return columns;
  }

  /** A further column would take another load of the whole table, so rare ones are included. */
  private BitSet selectColumns(boolean isWholeTable) {
    boolean hasRareColumns = isWholeTable && hasAmpleSpace();
    BitSet columns = new BitSet();
    IntStream.range(0, columnNanos.length)
        .filter(index -> hasRareColumns ? columnNanos[index] > 0 : isColumnLoaded(index))
        .forEach(columns::set);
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
