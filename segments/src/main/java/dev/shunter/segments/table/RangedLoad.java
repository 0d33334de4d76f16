package dev.shunter.segments.table;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.segments.chunk.SearchKeys;
import java.time.Duration;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a large table as ranges of one column, several at a time and each in its own snapshot, and
 * then joins them. A range serves queries and follows the feed as soon as it is loaded, so a failed
 * load resumes with the missing ones. The highest keys come first, since they tend to be the most
 * read.
 *
 * <p>Only one thread at a time may load.
 */
public final class RangedLoad {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangedLoad.class);

  /** A range grows to this multiple of the first one's rows, which nearly fills a file. */
  private static final int MAXIMUM_GROWTH = 15;

  /** A failure wastes about this much. */
  public static final long TARGET_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long RANGE_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();

  /** A change can cost a range, if it moves a row into it without all its values. */
  private static final int MAXIMUM_LOSS_COUNT = 3;

  private record Outcome(RangeCutter.Cut cut, long rowCount, long nanos) {}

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
    if (findGap(loaded, Set.of()) != null || !copy.joinSegments(loaded, whole)) {
      throw new SnapshotChangedException(copy.getTable().backend());
    }
    loaded.forEach(range -> whole.addBenefit(range.getBenefitNanos()));
    ranges.clear();
  }

  /** After a failure, the running ranges end first, so that the next attempt has them. */
  private void loadRanges(SegmentLoad load, double tableRowCount) {
    ranges.values().removeIf(Segment::isDropped);
    RangeCutter cutter = new RangeCutter(type, attemptRowCount, MAXIMUM_GROWTH * firstRowCount);
    Set<Region> runningRegions = new HashSet<>();
    int lossCount = 0;
    try (var threads = new LoadThreads<Outcome>()) {
      while (true) {
        int concurrency = copy.backend.getLoadConcurrency();
        while (runningRegions.size() < concurrency
            && findGap(ranges.values(), runningRegions) instanceof Region gap) {
          if (cutter.needsBounds()) {
            cutter.setBounds(
                readBounds(gap, load),
                tableRowCount - ranges.values().stream().mapToLong(Segment::getRowCount).sum());
          }
          RangeCutter.Cut cut = cutter.cutRange(gap, concurrency);
          runningRegions.add(cut.region());
          threads.startTask(() -> loadCut(cut, load, tableRowCount));
        }
        if (runningRegions.isEmpty()) {
          return;
        }
        Outcome outcome = threads.takeResult();
        runningRegions.remove(outcome.cut.region());
        cutter.recordRange(outcome.cut, outcome.rowCount, outcome.nanos);
        if (ranges.values().removeIf(Segment::isDropped) && ++lossCount > MAXIMUM_LOSS_COUNT) {
          // The store decides whether the table is still worth loading.
          throw new SnapshotChangedException(copy.getTable().backend());
        }
      }
    }
  }

  private Outcome loadCut(RangeCutter.Cut cut, SegmentLoad load, double tableRowCount) {
    long startNanos = System.nanoTime();
    long rowCount = loadRange(cut.region(), load, tableRowCount).getRowCount();
    long nanos = System.nanoTime() - startNanos;
    LOGGER.debug(
        "Loaded {} rows of {} for {} in {} ms",
        rowCount,
        copy.getTable(),
        cut.region(),
        TimeUnit.NANOSECONDS.toMillis(nanos));
    return new Outcome(cut, rowCount, nanos);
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

  /** Returns the highest region that is neither loaded nor running. */
  private @Nullable Region findGap(Collection<Segment> loaded, Set<Region> runningRegions) {
    long high = Long.MAX_VALUE;
    for (Region region :
        Stream.concat(loaded.stream().map(Segment::getRegion), runningRegions.stream())
            .distinct()
            .sorted(Comparator.comparingLong(Region::high).reversed())
            .toList()) {
      if (region.high() < high) {
        return new Region(columnIndex, region.high() + 1, high);
      } else if (region.low() == Long.MIN_VALUE) {
        return null;
      }
      high = region.low() - 1;
    }
    return new Region(columnIndex, Long.MIN_VALUE, high, null, isNullable);
  }
}
