package dev.shunter.segments.table;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.segments.chunk.SearchKeys;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a large table as ranges of one column, each in its own snapshot, and then joins them. A
 * range serves queries and follows the feed as soon as it is loaded, so a failed load resumes with
 * the missing ones. The highest keys come first, since they tend to be the most read.
 *
 * <p>Only one thread at a time may load.
 */
public final class RangedLoad {
  /** A range grows to this multiple of the first one's rows, which nearly fills a file. */
  private static final int MAXIMUM_GROWTH = 15;

  /** A failure wastes about this much. */
  public static final long TARGET_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long RANGE_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int MAXIMUM_WIDTH_CHANGE = 4;

  /** Outliers among the keys make ranges nearly empty, and new bounds exclude them. */
  private static final int MAXIMUM_BOUNDS_COUNT = 4;

  /** A change can cost a range, if it moves a row into it without all its values. */
  private static final int MAXIMUM_LOSS_COUNT = 3;

  private final TableCopy copy;
  private final int columnIndex;
  private final Type type;
  private final boolean isNullable;
  private final BitSet columns;
  private final int firstRowCount;

  /** The loaded ranges, by their greatest key. */
  private final NavigableMap<Long, Segment> ranges = new ConcurrentSkipListMap<>();

  /** The rows of the first range of an attempt. */
  private double attemptRowCount;

  /** The backend may have values that no range would select, so one statement is tried next. */
  private boolean hasFailedBounds;

  /** {@code columns} must include {@code columnIndex}, and are never modified. */
  public RangedLoad(TableCopy copy, int columnIndex, BitSet columns, int firstRowCount) {
    this.copy = copy;
    this.columnIndex = columnIndex;
    this.columns = columns;
    this.firstRowCount = firstRowCount;
    attemptRowCount = firstRowCount;
    type = copy.getTable().columns().get(columnIndex).type();
    isNullable = copy.getTable().columns().get(columnIndex).isNullable();
  }

  /**
   * Returns the column by which the backend can read ranges, or -1. Parts stay readable while the
   * table changes, and a table without a feed would lose its ranges, so those load at once.
   */
  public static int findRangeColumn(TableCopy copy) {
    Table table = copy.getTable();
    return copy.getTracking() instanceof ChangeTracking.Rows
        ? Stream.concat(Stream.of(table.primaryKey()), table.accessPaths().stream())
            .flatMap(path -> path.stream().limit(1))
            .filter(index -> SearchKeys.isOrdered(table.columns().get(index).type()))
            .findFirst()
            .orElse(-1)
        : -1;
  }

  public int getColumnIndex() {
    return columnIndex;
  }

  public BitSet getColumns() {
    return columns;
  }

  /** Lists the loaded ranges that the copy still holds, in ascending order. */
  public List<Segment> listRanges() {
    return ranges.values().stream().filter(range -> !range.isDropped()).toList();
  }

  /** Loads the only segment of {@code load}, which is the whole table with these columns. */
  public void loadTable(SegmentLoad load, double tableRowCount) {
    if (hasFailedBounds) {
      hasFailedBounds = false;
      copy.loadSegments(load);
      return;
    }
    try {
      loadRanges(load, tableRowCount);
    } catch (SqlException failure) {
      attemptRowCount = Math.max(1, attemptRowCount / 2);
      throw failure;
    }
    if (isNullable) {
      // In a document store, no comparison selects a value of another type. This fails on one that
      // exists, and the feed drops the ranges when one is written.
      var _ = readBounds(new Region(columnIndex, Long.MIN_VALUE, Long.MAX_VALUE), load);
    }
    Segment whole = load.segments().getFirst();
    List<Segment> loaded = listRanges();
    if (findGap(loaded) != null || !copy.joinSegments(loaded, whole)) {
      throw new SnapshotChangedException(copy.getTable().backend());
    }
    loaded.forEach(range -> whole.addBenefit(range.getBenefitNanos()));
    ranges.clear();
  }

  private void loadRanges(SegmentLoad load, double tableRowCount) {
    ranges.values().removeIf(Segment::isDropped);
    KeyBounds bounds = null;
    double width = 0;
    int boundsCount = 0;
    int lossCount = 0;
    boolean needsBounds = true;
    while (findGap(List.copyOf(ranges.values())) instanceof Region gap) {
      if (needsBounds && boundsCount++ < MAXIMUM_BOUNDS_COUNT) {
        bounds = readBounds(gap, load);
        double missingRowCount =
            tableRowCount - ranges.values().stream().mapToLong(Segment::getRowCount).sum();
        width =
            bounds == null
                ? 0
                : ((double) bounds.maximum() - bounds.minimum() + 1)
                    * attemptRowCount
                    / Math.max(attemptRowCount, missingRowCount);
      }
      long startNanos = System.nanoTime();
      long rowCount = loadRange(cutRange(gap, bounds, width), load, tableRowCount).getRowCount();
      double factor =
          Math.min(
              MAXIMUM_GROWTH * firstRowCount / (rowCount + 1.0),
              TARGET_NANOS / (System.nanoTime() - startNanos + 1.0));
      width *= Math.clamp(factor, 1.0 / MAXIMUM_WIDTH_CHANGE, MAXIMUM_WIDTH_CHANGE);
      needsBounds = rowCount < attemptRowCount / (MAXIMUM_WIDTH_CHANGE * MAXIMUM_WIDTH_CHANGE);
      if (ranges.values().removeIf(Segment::isDropped) && ++lossCount > MAXIMUM_LOSS_COUNT) {
        // The store decides whether the table is still worth loading.
        throw new SnapshotChangedException(copy.getTable().backend());
      }
    }
  }

  private Segment loadRange(Region region, SegmentLoad load, double tableRowCount) {
    Segment whole = load.segments().getFirst();
    Segment range = new Segment(region, columns, whole.getStorage());
    range.addBenefit((long) (whole.getBenefitNanos() * Math.min(1, firstRowCount / tableRowCount)));
    long heldByteCount = ranges.values().stream().mapToLong(Segment::getByteCount).sum();
    try {
      copy.loadSegments(
          new SegmentLoad(
              List.of(range),
              load.byteLimit() - heldByteCount,
              System.nanoTime() + RANGE_TIMEOUT_NANOS,
              load.progress()));
    } finally {
      copy.discardUnlessHeld(List.of(range));
    }
    ranges.put(region.high(), range);
    return range;
  }

  private @Nullable KeyBounds readBounds(Region region, SegmentLoad load) {
    try {
      return KeyBounds.readBounds(
          copy,
          new Region(columnIndex, region.low(), region.high()),
          System.nanoTime() + RANGE_TIMEOUT_NANOS,
          load.progress().getCancellation());
    } catch (SqlException failure) {
      hasFailedBounds = !FeedCopy.isBusyOrUnavailable(failure);
      throw failure;
    }
  }

  /** Returns the highest region that none of {@code ascendingRanges} has. */
  private @Nullable Region findGap(List<Segment> ascendingRanges) {
    long high = Long.MAX_VALUE;
    for (Segment range : ascendingRanges.reversed()) {
      Region region = range.getRegion();
      if (region.high() < high) {
        return new Region(columnIndex, region.high() + 1, high);
      } else if (region.low() == Long.MIN_VALUE) {
        return null;
      }
      high = region.low() - 1;
    }
    return new Region(columnIndex, Long.MIN_VALUE, high, null, isNullable);
  }

  /** Returns the highest part of {@code gap} that has about {@code width} possible keys. */
  private Region cutRange(Region gap, @Nullable KeyBounds bounds, double width) {
    if (bounds == null) {
      return gap;
    }
    long top = Region.clampBound(Math.min(gap.high(), bounds.maximum()), type);
    long low = Math.min(top, (long) (top - width + 1));
    return low > Math.max(gap.low(), bounds.minimum())
            && low == Region.clampBound(low, type)
            && low <= gap.high()
        ? new Region(columnIndex, low, gap.high())
        : gap;
  }
}
