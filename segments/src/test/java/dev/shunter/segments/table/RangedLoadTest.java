package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.load.SegmentStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Loads a table {@code (id, period, amount)} as ranges of its nullable period. */
@Timeout(300)
final class RangedLoadTest {
  private static final int ROW_COUNT = 20_000;
  private static final int PERIOD_INDEX = 1;
  private static final BitSet ALL_COLUMNS = BitSet.valueOf(new long[] {0b111});
  private static final Table TABLE =
      new Table(
          "b",
          "s",
          "t",
          Stream.of(false, true, false)
              .map(isNullable -> new TableColumn("c", Type.BIGINT, isNullable))
              .toList(),
          List.of(0),
          List.of(),
          null);

  private record BoundsFragment(PlanNode.Aggregate plan) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "bounds";
    }
  }

  /** Also computes bounds, and reports each load to {@link #loadListener} before it starts. */
  private final class BoundedFeed extends MemoryFeed {
    @Override
    public int getLoadConcurrency() {
      return concurrency;
    }

    @Override
    public PreparedFragment prepareFragment(PlanNode fragment) {
      if (fragment instanceof PlanNode.Aggregate aggregate) {
        return canAggregate ? new BoundsFragment(aggregate) : null;
      }
      return super.prepareFragment(fragment);
    }

    @Override
    public StateSession openLoadSession(SessionOptions options, Table table) {
      loadListener.accept(countLoad());
      return openSession(options, List.of(table));
    }

    @Override
    public BackendSession openSession(SessionOptions options) {
      return new BackendSession() {
        @Override
        public void executeFragment(
            PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
          if (boundsFailure != null) {
            throw boundsFailure;
          }
          sink.accept(computeBounds(((BoundsFragment) fragment).plan.input()));
        }

        @Override
        public void cancel() {}

        @Override
        public void close() {}
      };
    }
  }

  private final BoundedFeed feed = new BoundedFeed();
  private final BackendCopies copies = feed.createCopies();
  private final TableCopy copy = copies.findCopy(TABLE);
  private final RangedLoad load = new RangedLoad(copy, PERIOD_INDEX, ALL_COLUMNS, 260);
  private volatile boolean canAggregate = true;
  private volatile SqlException boundsFailure;
  private volatile IntConsumer loadListener = _ -> {};
  private volatile int concurrency = 1;
  private int loadCount;

  RangedLoadTest() {
    feed.rows =
        new CopyOnWriteArrayList<>(
            LongStream.range(0, ROW_COUNT)
                .mapToObj(id -> createRow(id, id % 100 == 0 ? null : id / 4 - 1000))
                .toList());
  }

  @Test
  void joinsRangesThatFollowedTheFeed() {
    loadListener =
        number -> {
          if (number > 1) {
            assertThat(copy.getSegmentMap().getSegments()).hasSize(number - 1);
          }
          // These rows move into, out of and between the ranges, of which the highest are held.
          moveRows(number, null, 5000L, -5000L, 3900L);
        };

    loadTable(ALL_COLUMNS);
    moveRows(100, 7L, null, 9000L, null);
    copy.advanceTo(feed.position);

    assertThat(loadCount).isBetween(4, 12);
    assertThat(copy.getSegmentMap().getSegments()).hasSize(1);
    assertThat(readWholeTable()).isEqualTo(feed.rows);
  }

  @Test
  void readsSeveralRangesAtATime() {
    concurrency = 4;
    Phaser firstLoads = new Phaser(4);
    loadListener =
        number -> {
          if (number <= 4) {
            firstLoads.arriveAndAwaitAdvance();
          }
        };

    loadTable(ALL_COLUMNS);

    assertThat(loadCount).isBetween(8, 40);
    assertThat(readWholeTable()).isEqualTo(feed.rows);
  }

  @Test
  void keepsTheRangesThatRanBesideAFailedOne() {
    concurrency = 4;
    loadListener =
        number -> {
          if (number == 1) {
            throw SqlException.createStatementTimeout();
          }
        };

    assertThatThrownBy(() -> loadTable(ALL_COLUMNS)).isInstanceOf(SqlException.class);
    List<Segment> ranges = load.listRanges();
    assertThat(ranges).hasSize(loadCount - 1).hasSizeGreaterThanOrEqualTo(3);
    loadTable(ALL_COLUMNS);

    assertThat(readWholeTable()).isEqualTo(feed.rows);
    ranges.forEach(
        range ->
            assertThat(copy.getSegmentMap().findWholeTable().getChunks())
                .containsAll(range.getChunks()));
  }

  @Test
  void resumesWithTheMissingRanges() {
    loadListener =
        number -> {
          if (number == 4) {
            throw SqlException.createStatementTimeout();
          }
        };
    assertThatThrownBy(() -> loadTable(ALL_COLUMNS)).isInstanceOf(SqlException.class);
    List<Segment> ranges = load.listRanges();
    assertThat(ranges).hasSize(3);
    copy.dropSegments(List.of(ranges.get(1)), DropCause.EVICTION);

    loadTable(ALL_COLUMNS);

    assertThat(readWholeTable()).isEqualTo(feed.rows);
    assertThat(copy.getSegmentMap().findWholeTable().getChunks())
        .containsAll(ranges.getFirst().getChunks())
        .containsAll(ranges.getLast().getChunks());
  }

  @Test
  void repeatsTheRangesThatAGapOfTheFeedHasDropped() {
    loadListener =
        number -> {
          if (number == 3) {
            moveRows(number, 3999L);
            feed.changes = () -> TableChanges.Gap.RESET;
          }
        };

    loadTable(ALL_COLUMNS);

    assertThat(copy.getResetCount()).isOne();
    assertThat(readWholeTable()).isEqualTo(feed.rows);
  }

  @Test
  void keepsTheRowsOfARangeWhileTheFeedIsLate() {
    loadListener =
        number -> {
          if (number > 1) {
            assertThat(load.listRanges()).hasSize(number - 1);
          }
          moveRows(number, 5000L, -5000L);
          Supplier<TableChanges> changes = feed.changes;
          AtomicInteger callCount = new AtomicInteger();
          feed.changes =
              () -> callCount.incrementAndGet() < 3 ? TableChanges.Gap.LATE : changes.get();
        };

    loadTable(ALL_COLUMNS);

    assertThat(readWholeTable()).isEqualTo(feed.rows);
  }

  @Test
  void keepsUsingRangesAfterATimeoutOfTheBounds() {
    boundsFailure = SqlException.createStatementTimeout();
    assertThatThrownBy(() -> loadTable(ALL_COLUMNS)).isSameAs(boundsFailure);
    boundsFailure = null;

    loadTable(ALL_COLUMNS);

    assertThat(loadCount).isGreaterThan(3);
  }

  @Test
  void dividesTheRowsBesideAnOutlier() {
    feed.rows.set(1, createRow(1, Long.MAX_VALUE));
    List<Long> rowCounts = new ArrayList<>();
    loadListener = _ -> load.listRanges().forEach(range -> rowCounts.add(range.getRowCount()));

    loadTable(ALL_COLUMNS);

    assertThat(rowCounts).hasSizeGreaterThan(3).allMatch(count -> count < ROW_COUNT / 4);
    assertThat(readWholeTable()).isEqualTo(feed.rows);
  }

  @Test
  void readsTheBoundsFromRowsIfTheBackendCannotAggregate() {
    canAggregate = false;

    loadTable(ALL_COLUMNS);

    assertThat(copy.getSegmentMap().findWholeTable().getChunks().getFiles()).hasSizeGreaterThan(3);
    assertThat(readWholeTable()).isEqualTo(feed.rows);
  }

  @Test
  void usesOneStatementAfterTheBoundsHaveFailed() {
    boundsFailure = new SqlException(SqlState.DATATYPE_MISMATCH, "a value does not fit");
    assertThatThrownBy(() -> loadTable(ALL_COLUMNS)).isInstanceOf(SqlException.class);

    loadTable(ALL_COLUMNS);

    assertThat(loadCount).isOne();
    assertThat(readWholeTable()).isEqualTo(feed.rows);
  }

  @Test
  void servesAWholeTableWhileRangesAddAColumn() {
    BitSet narrowColumns = BitSet.valueOf(new long[] {0b001});
    copy.loadSegments(createLoad(narrowColumns));
    loadListener =
        number -> {
          assertThat(copy.findVersion().readRows(List.of(), narrowColumns).chunkLists())
              .singleElement()
              .extracting(ChunkList::getRowCount)
              .isEqualTo((long) ROW_COUNT);
          moveRows(number, null, 5000L, -5000L);
        };

    loadTable(ALL_COLUMNS);

    assertThat(loadCount).isGreaterThan(4);
    assertThat(readWholeTable()).isEqualTo(feed.rows);
  }

  /** The load's estimate is 150 s, far more than these misses have taken. */
  @Test
  void holdsALargeTableWholeIfItFits() throws InterruptedException {
    copies.setByteLimit(Long.MAX_VALUE);
    SegmentStore store = new SegmentStore(100L << 30, _ -> {});

    for (int count = 0; count < 500; count++) {
      store.recordMiss(
          copies, new Miss(copy, List.of(), ALL_COLUMNS, Duration.ofMillis(20).toNanos(), 1e8));
    }
    while (copy.getSegmentMap().findWholeTable() == null) {
      Thread.sleep(10);
    }

    assertThat(loadCount).isGreaterThan(1);
    assertThat(readWholeTable()).isEqualTo(feed.rows);
  }

  private synchronized int countLoad() {
    return ++loadCount;
  }

  private void loadTable(BitSet columns) {
    load.loadTable(createLoad(columns), ROW_COUNT);
  }

  private static SegmentLoad createLoad(BitSet columns) {
    return new SegmentLoad(
        List.of(new Segment(Region.WHOLE_TABLE, columns)),
        Long.MAX_VALUE,
        System.nanoTime() + Duration.ofMinutes(5).toNanos());
  }

  /** Commits new periods for rows throughout the table. */
  private void moveRows(int offset, Long... periods) {
    List<RowChange> changes = new ArrayList<>();
    for (long id = offset; id < ROW_COUNT; id += 997) {
      List<Object> row = createRow(id, periods[(int) (id % periods.length)]);
      feed.rows.set((int) id, row);
      changes.add(new RowChange(List.of(id), row));
    }
    feed.changes = () -> new TableChanges.Rows(changes);
    feed.position = new MemoryFeed.Sequence(feed.position.number() + 1);
  }

  private static List<Object> createRow(long id, Long period) {
    return Arrays.asList(id, period, 3 * id);
  }

  private Batch computeBounds(PlanNode input) {
    PlanNode.Scan scan =
        (PlanNode.Scan) (input instanceof PlanNode.Filter filter ? filter.input() : input);
    long[] values =
        feed.rows.stream()
            .map(row -> (Long) row.get(scan.columnIndexes().getFirst()))
            .filter(Objects::nonNull)
            .mapToLong(Long::longValue)
            .toArray();
    Vector matches =
        input instanceof PlanNode.Filter filter
            ? ExpressionCompiler.compile(filter.predicate(), scan.columns())
                .evaluate(
                    new Batch(List.of(createVector(values)), values.length),
                    FragmentArguments.NONE.context())
            : null;
    LongSummaryStatistics bounds =
        IntStream.range(0, values.length)
            .filter(row -> matches == null || (Boolean) matches.getValue(row))
            .mapToLong(row -> values[row])
            .summaryStatistics();
    return new Batch(List.of(createVector(bounds.getMin()), createVector(bounds.getMax())), 1);
  }

  private static Vector createVector(long... values) {
    return new LongVector(values, null, values.length, false);
  }

  private List<List<Object>> readWholeTable() {
    List<List<Object>> rows = new ArrayList<>();
    for (VisibleRows visible : copy.findVersion().readRows(List.of(), ALL_COLUMNS).listChunks()) {
      IntArrayList numbers = visible.findRows(List.of());
      List<Vector> vectors =
          ALL_COLUMNS.stream()
              .mapToObj(
                  index -> visible.chunk().gatherColumn(index, numbers.elements(), numbers.size()))
              .toList();
      IntStream.range(0, numbers.size())
          .forEach(row -> rows.add(vectors.stream().map(each -> each.getValue(row)).toList()));
    }
    rows.sort((first, second) -> Long.compare((Long) first.getFirst(), (Long) second.getFirst()));
    return rows;
  }
}
