package dev.shunter.engine.probe;

import static dev.shunter.planner.probe.ProbeQueries.countRows;
import static dev.shunter.planner.probe.ProbeQueries.createScan;
import static dev.shunter.planner.probe.ProbeQueries.filterRange;
import static dev.shunter.planner.probe.ProbeQueries.limitRows;
import static dev.shunter.planner.probe.ProbeQueries.sortRows;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.TableStatistics.ColumnStatistics;
import dev.shunter.model.WorkSample;
import dev.shunter.planner.estimation.ColumnOrigin;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.estimation.Quantity;
import dev.shunter.planner.estimation.RowEstimator;
import dev.shunter.planner.estimation.ValueHasher;
import dev.shunter.planner.estimation.Work;
import dev.shunter.planner.estimation.WorkCounter;
import dev.shunter.planner.probe.ProbeQueries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times each operator of a backend on a few rows of one table, so that no query has to discover
 * that an operator is slow. An operator's input grows until its time is measurable. Used once.
 */
final class CostProbe {
  /** The time beyond that of its smallest input at which an operator's series ends. */
  private static final long MEASURABLE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A faster statement runs twice, since compilation or scheduling may be most of its time. */
  private static final long REPEATED_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final int[] KEY_COUNTS = {2, 16, 128, 1024, 8192};
  private static final int[] RANGE_ROW_COUNTS = {16, 512, 2048, 8192, 32_768, 131_072};

  /** A column store reads whole blocks, so a lower limit would not shorten its scan. */
  private static final int[] SCANNED_ROW_COUNTS = {32_000, 256_000};

  /** An engine prefers a scan to an index that selects a larger share of a table. */
  private static final double MAXIMUM_RANGE_SHARE = 0.125;

  private static final int MAXIMUM_ROWS_PER_KEY = 8;

  /** The keys from {@code low} to {@code high}, inclusive. */
  private record KeyRange(long low, long high, long rowCount) {}

  private final ProbeExecutor executor;
  private final Table table;
  private final TableStatistics statistics;
  private final ValueHasher hasher;
  private final List<WorkSample> samples = new ArrayList<>();

  CostProbe(ProbeExecutor executor, Table table, TableStatistics statistics, ValueHasher hasher) {
    this.executor = executor;
    this.table = table;
    this.statistics = statistics;
    this.hasher = hasher;
  }

  /** Returns the samples of the operators that the backend ran before the deadline. */
  List<WorkSample> measureOperators() {
    ProbeQueries.listKeyColumns(table).stream()
        .filter(this::isSelectiveKey)
        .findFirst()
        .ifPresent(this::measureIndexedOperators);
    Scan scan = createScan(table, streamColumns().limit(1).toList());
    measureSeries(
        listSizes(SCANNED_ROW_COUNTS, Math.max(SCANNED_ROW_COUNTS[0], statistics.rowCount())),
        rowCount -> {
          PlanNode rows = limitRows(scan, rowCount);
          PlanNode groups = groupByLastColumn(rows);
          return timeFragment(
              executor.canPush(groups) ? groups : rows,
              createEstimator(scan),
              List.of(),
              List.of());
        });
    return samples;
  }

  /** Zone maps, unlike a sorted index, find a range only if it follows the storage order. */
  private boolean isSelectiveKey(int columnIndex) {
    Scan scan = createScan(table, List.of(columnIndex));
    return findColumn(columnIndex) instanceof ColumnStatistics column
        && column.maximum() > column.minimum()
        && MAXIMUM_ROWS_PER_KEY * column.distinctCount() > statistics.rowCount()
        && (column.isClustered()
            || executor.canPush(sortRows(scan, scan.columns().getFirst(), false)));
  }

  private void measureIndexedOperators(int keyIndex) {
    ColumnStatistics column = Objects.requireNonNull(findColumn(keyIndex));
    Scan keyScan = createScan(table, List.of(keyIndex));
    Column key = keyScan.columns().getFirst();
    double maximumRowCount = MAXIMUM_RANGE_SHARE * statistics.rowCount();
    measureSeries(
        listSizes(KEY_COUNTS, maximumRowCount),
        count -> timeLookups(scanColumns(keyIndex, 2), column, count));
    Map<Integer, KeyRange> ranges = new HashMap<>();
    List<ToLongFunction<KeyRange>> operators =
        List.of(
            range -> timeRange(keyScan, range, rows -> rows),
            range -> timeRange(scanColumns(keyIndex, 6), range, rows -> rows),
            range -> timeRange(scanColumns(keyIndex, 2), range, CostProbe::groupByLastColumn),
            range ->
                timeRange(
                    scanColumns(keyIndex, 2),
                    range,
                    rows -> limitRows(sortRows(rows, rows.columns().getLast(), false), 1)),
            range ->
                timeRange(keyScan, range, rows -> countRows(groupByLastColumn(rows), List.of())),
            range -> timeJoin(keyScan, range, true),
            range -> timeJoin(keyScan, range, false));
    for (ToLongFunction<KeyRange> operator : operators) {
      measureSeries(
          listSizes(RANGE_ROW_COUNTS, maximumRowCount),
          rowCount ->
              operator.applyAsLong(
                  ranges.computeIfAbsent(
                      rowCount, _ -> findRange(filterRange(keyScan, key), column, rowCount))));
    }
  }

  /** Returns the indexes of the columns, those with the fewest values first. */
  private Stream<Integer> streamColumns() {
    return ProbeQueries.listProbedColumns(table).stream()
        .sorted(
            Comparator.comparingDouble(
                index ->
                    findColumn(index) instanceof ColumnStatistics column
                        ? column.distinctCount()
                        : Double.MAX_VALUE));
  }

  private Scan scanColumns(int keyIndex, int columnCount) {
    return createScan(
        table,
        Stream.concat(Stream.of(keyIndex), streamColumns()).distinct().limit(columnCount).toList());
  }

  private static PlanNode groupByLastColumn(PlanNode rows) {
    return countRows(rows, List.of(rows.columns().getLast()));
  }

  private static int[] listSizes(int[] sizes, double maximumSize) {
    return Arrays.stream(sizes).filter(size -> size <= maximumSize).toArray();
  }

  /** A series also ends when the backend rejects its statement. */
  private void measureSeries(int[] sizes, IntToLongFunction timer) {
    for (int size : sizes) {
      Long nanos = ProbeExecutor.tryMethod(() -> timer.applyAsLong(size));
      long fixedNanos = samples.stream().mapToLong(WorkSample::nanos).min().orElse(0);
      if (nanos == null || nanos > 2 * fixedNanos + MEASURABLE_NANOS) {
        return;
      }
    }
  }

  /** Narrows a range until it has at most twice {@code rowCount} rows, as keys can be skewed. */
  private KeyRange findRange(PlanNode rangeRows, ColumnStatistics key, int rowCount) {
    PlanNode count = executor.pushDown(countRows(limitRows(rangeRows, 2L * rowCount), List.of()));
    long low = (long) key.minimum();
    for (double width = (key.maximum() - low) * rowCount / statistics.rowCount();
        width >= 1 && executor.canPush(rangeRows);
        width /= 8) {
      long high = (long) (low + width);
      long foundCount = executor.runPlan(count, low, high).readNumbers()[0];
      if (foundCount < 2L * rowCount) {
        return new KeyRange(low, high, Math.max(1, foundCount));
      }
    }
    throw new PushdownRejectedException(table.backend(), "no key range has " + rowCount + " rows");
  }

  private long timeLookups(Scan scan, ColumnStatistics column, int keyCount) {
    ColumnReference key = new ColumnReference(scan.columns().getFirst());
    double spacing = (column.maximum() - column.minimum()) / keyCount;
    List<Long> keys =
        IntStream.range(0, keyCount)
            .mapToObj(index -> (long) (column.minimum() + index * spacing))
            .toList();
    Parameter array = new Parameter(0, Type.createArray(key.type().withoutModifiers()));
    RowEstimator estimator = createEstimator(scan);
    Quantity count = Quantity.createConstant(keyCount);
    estimator.addKeys(array.index(), count, key);
    PlanNode lookups =
        new Filter(scan, new ArrayComparison(ComparisonOperator.EQUAL, false, key, array));
    return timeFragment(lookups, estimator, List.of(count), List.of(), keys);
  }

  private long timeRange(Scan scan, KeyRange range, UnaryOperator<PlanNode> operator) {
    RowEstimator estimator = createEstimator(scan);
    return timeFragment(
        operator.apply(selectRange(scan, range, estimator)),
        estimator,
        List.of(),
        List.of(),
        range.low,
        range.high);
  }

  /**
   * Joins a range with itself; with {@code isSent}, one copy makes a round trip through Shunter.
   */
  private long timeJoin(Scan scan, KeyRange range, boolean isSent) {
    Column key = scan.columns().getFirst();
    Column otherKey = new Column(ProbeQueries.MAXIMUM_COLUMN_COUNT, key.name(), key.type());
    RowEstimator estimator = createEstimator(scan);
    PlanNode rows = selectRange(scan, range, estimator);
    PlanNode otherRows =
        selectRange(new Scan(table, List.of(otherKey), scan.columnIndexes()), range, estimator);
    PlanNode other = isSent ? new SentTable(0, List.of(otherKey)) : otherRows;
    Join join =
        new Join(
            JoinKind.INNER,
            other,
            rows,
            new Comparison(
                ComparisonOperator.EQUAL, new ColumnReference(otherKey), new ColumnReference(key)));
    estimator.assignEstimate(other, estimator.estimateRows(rows));
    estimator.assignEstimate(
        join,
        estimator.estimateRows(join).withRows(Quantity.createConstant((double) range.rowCount)));
    return timeFragment(
        countRows(join, List.of()),
        estimator,
        List.of(),
        isSent ? List.of(executor.pushDown(otherRows)) : List.of(),
        range.low,
        range.high);
  }

  private PlanNode selectRange(Scan scan, KeyRange range, RowEstimator estimator) {
    Filter rows = filterRange(scan, scan.columns().getFirst());
    estimator.assignSelectivity(rows, (double) range.rowCount / statistics.rowCount());
    return rows;
  }

  /** Adds the samples of a fragment, and returns its lowest time. */
  private long timeFragment(
      PlanNode fragment,
      RowEstimator estimator,
      List<Quantity> keyCounts,
      List<PlanNode> sentTables,
      Object... parameters) {
    PreparedFragment prepared = executor.getConnector().prepareFragment(fragment);
    if (prepared == null) {
      throw new PushdownRejectedException(table.backend(), "it lacks an operator");
    }
    PlanNode plan = executor.createRemote(fragment, prepared, sentTables);
    ProbeExecutor.Result result = executor.runPlan(plan, parameters);
    Quantity returnedRows = Quantity.createConstant(Math.max(1, result.getRowCount()));
    Work work =
        new WorkCounter(estimator)
            .countStatement(table.backend(), fragment, keyCounts, returnedRows);
    long nanos = result.backendNanos();
    if (nanos < REPEATED_NANOS || samples.isEmpty()) {
      long secondNanos = executor.runPlan(plan, parameters).backendNanos();
      samples.add(work.createSample(createEstimationContext(), secondNanos, false));
      nanos = Math.min(nanos, secondNanos);
    }
    samples.add(work.createSample(createEstimationContext(), result.backendNanos(), false));
    return nanos;
  }

  private RowEstimator createEstimator(Scan scan) {
    return new RowEstimator(createEstimationContext(), scan);
  }

  /** Omits the learned factors, since the probe's row counts are known. */
  private EstimationContext createEstimationContext() {
    ModelDelta delta = ModelDelta.createEmpty();
    delta.tables().put(Hashes.hashText(statistics.name()), statistics);
    return new EstimationContext(Model.EMPTY.applyDelta(delta), List.of(), hasher);
  }

  private @Nullable ColumnStatistics findColumn(int columnIndex) {
    return statistics.findColumn(ColumnOrigin.create(table, columnIndex).nameHash());
  }
}
