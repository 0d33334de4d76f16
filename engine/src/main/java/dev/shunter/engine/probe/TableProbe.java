package dev.shunter.engine.probe;

import static dev.shunter.core.connector.Connector.SAMPLE_RUN_COUNT;
import static dev.shunter.engine.probe.ProbeExecutor.tryMethod;
import static dev.shunter.planner.probe.ProbeQueries.countRows;
import static dev.shunter.planner.probe.ProbeQueries.createScan;
import static dev.shunter.planner.probe.ProbeQueries.filterRange;
import static dev.shunter.planner.probe.ProbeQueries.limitRows;
import static dev.shunter.planner.probe.ProbeQueries.sortRows;

import com.google.common.base.Suppliers;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.Batch;
import dev.shunter.engine.probe.ProbeExecutor.Result;
import dev.shunter.model.Hashes;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.TableStatistics.ColumnStatistics;
import dev.shunter.planner.estimation.ColumnOrigin;
import dev.shunter.planner.estimation.ValueHasher;
import dev.shunter.planner.probe.ColumnSample;
import dev.shunter.planner.probe.KeyDistribution;
import dev.shunter.planner.probe.ProbeQueries;
import dev.shunter.planner.probe.TableSize;
import dev.shunter.planner.staging.TableSamples;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the size and the columns of one table, at a cost that does not grow with the table. It
 * prefers the connector's physical sampling, then ranges of an indexed key, then the first rows.
 * Used once.
 */
final class TableProbe {
  static final Duration COLUMN_LIFETIME = Duration.ofMinutes(15);
  static final int SAMPLE_ROW_COUNT = 20_000;

  /** A table that cannot be sampled is counted up to this many rows. */
  static final int MAXIMUM_COUNTED_ROW_COUNT = 1_000_000;

  /** Counting this many rows costs less than the statements of a {@link KeyDistribution}. */
  private static final int SMALL_ROW_COUNT = 5_000;

  private static final double RESAMPLING_LOG_RATIO = Math.log(1.2);

  private static final int WIDTH_ROW_COUNT = 16;
  private static final int TIMED_ROW_COUNT = 500;
  private static final Duration SAMPLE_DURATION = Duration.ofSeconds(1);

  private final ProbeExecutor executor;
  private final Table table;
  private final @Nullable TableStatistics known;
  private final Scan scan;
  private final TableSamples samples;
  private final ValueHasher hasher;
  private final Supplier<Optional<KeyDistribution>> keys =
      Suppliers.memoize(() -> Optional.ofNullable(tryMethod(this::measureKeys)));

  TableProbe(
      ProbeExecutor executor,
      Table table,
      @Nullable TableStatistics known,
      ValueHasher hasher,
      TableSamples samples) {
    this.samples = samples;
    this.known = known;
    this.executor = executor;
    this.table = table;
    this.hasher = hasher;
    scan = createScan(table, ProbeQueries.listProbedColumns(table));
  }

  /** Returns statistics without columns if the known ones still apply. */
  TableStatistics measureTable(LongSupplier modelClock) {
    TableSize size = measureSize(known == null || known.rowCount() < SMALL_ROW_COUNT);
    if (known != null && size.isLowerBound() && size.rowCount() <= known.rowCount()) {
      size = new TableSize(known.rowCount(), known.logDeviation());
    }
    long sizeMillis = executor.getBusyTime().toMillis();
    long rowCount = size.rowCount();
    boolean isRequested = samples.isRequested(table);
    List<ColumnStatistics> columns =
        known == null || isRequested || needsNewSample(known, rowCount, modelClock.getAsLong())
            ? tryMethod(() -> sampleColumns(rowCount))
            : null;
    if (isRequested && columns == null) {
      // An empty sample ends the requests until it expires.
      samples.putSample(table, List.of(), List.of());
    }
    long time = modelClock.getAsLong();
    return new TableStatistics(
        table.getQualifiedName(),
        rowCount,
        size.logDeviation(),
        0,
        rowCount,
        time,
        sizeMillis,
        columns == null ? List.of() : columns,
        time,
        time);
  }

  private static boolean needsNewSample(TableStatistics known, long rowCount, long time) {
    return known.columns().isEmpty()
        || time - known.columnTime() > COLUMN_LIFETIME.toMillis()
        || Math.abs(Math.log1p(rowCount) - Math.log1p(known.rowCount()))
            > RESAMPLING_LOG_RATIO + known.logDeviation();
  }

  private TableSize measureSize(boolean mayBeSmall) {
    List<Supplier<@Nullable TableSize>> methods =
        List.of(
            this::estimatePhysically,
            () -> mayBeSmall ? countFirstRows(SMALL_ROW_COUNT) : null,
            () -> keys.get().map(KeyDistribution::estimateSize).orElse(null),
            () -> countFirstRows(MAXIMUM_COUNTED_ROW_COUNT));
    long lowerBound = 0;
    for (Supplier<@Nullable TableSize> method : methods) {
      if (tryMethod(method) instanceof TableSize size) {
        if (!size.isLowerBound()) {
          return size;
        }
        lowerBound = Math.max(lowerBound, size.rowCount());
      }
    }
    return TableSize.createLowerBound(lowerBound);
  }

  private @Nullable TableSize estimatePhysically() {
    PreparedFragment prepared = executor.getConnector().prepareRowEstimate(table);
    if (prepared == null) {
      return null;
    }
    PlanNode count = countRows(createScan(table, List.of()), List.of());
    long[] estimates =
        executor.runPlan(executor.createRemote(count, prepared, List.of())).readNumbers();
    TableSize size = TableSize.combineEstimates(estimates);
    // Sampled parts that are all empty do not show that the table is.
    return estimates.length > 1 && size.rowCount() == 0 ? null : size;
  }

  private TableSize countFirstRows(int rowLimit) {
    PlanNode count = countRows(limitRows(createScan(table, List.of()), rowLimit), List.of());
    long rowCount = executor.runPlan(executor.pushDown(count)).readNumbers()[0];
    return rowCount < rowLimit ? new TableSize(rowCount, 0) : TableSize.createLowerBound(rowCount);
  }

  private @Nullable KeyDistribution measureKeys() {
    List<Integer> keyColumns = ProbeQueries.listKeyColumns(table);
    if (keyColumns.isEmpty() || !executor.getConnector().canSortByIndex()) {
      return null;
    }
    Scan keyScan = createScan(table, keyColumns.subList(0, 1));
    PlanNode range = filterRange(keyScan, keyScan.columns().getFirst());
    long[] lowest = readIndexEnd(keyScan, false);
    long[] highest = readIndexEnd(keyScan, true);
    return lowest.length == 0 || highest.length == 0 || lowest[0] > highest[0]
        ? null
        : new KeyDistribution(
            (low, high, isDescending) ->
                readIndex(range, isDescending, KeyDistribution.RUN_LENGTH, low, high),
            lowest[0],
            highest[0]);
  }

  /** Searches beyond the known end first, which spares an engine with zone maps most of a block. */
  private long[] readIndexEnd(Scan keyScan, boolean isHighest) {
    Column key = keyScan.columns().getFirst();
    if (known != null
        && known.findColumn(Hashes.hashText(key.name())) instanceof ColumnStatistics column
        && column.maximum() > column.minimum()) {
      long knownEnd = (long) (isHighest ? column.maximum() : column.minimum());
      long[] end =
          readIndex(
              new Filter(keyScan, ProbeQueries.createBound(key, isHighest, 0)),
              isHighest,
              1,
              knownEnd);
      if (end.length > 0) {
        return end;
      }
    }
    return readIndex(ProbeQueries.removeNulls(keyScan), isHighest, 1);
  }

  private long[] readIndex(PlanNode input, boolean isDescending, int rowLimit, Object... bounds) {
    PlanNode query = limitRows(sortRows(input, input.columns().getFirst(), isDescending), rowLimit);
    if (!executor.canPush(query)) {
      throw new PushdownRejectedException(table.backend(), "it cannot sort by the key of " + table);
    }
    return executor.runPlan(executor.pushDown(query), bounds).readNumbers();
  }

  private List<ColumnStatistics> sampleColumns(long rowCount) {
    int rowLimit = chooseSampleRowLimit(rowCount);
    List<Batch> spreadRows =
        rowCount > rowLimit ? tryMethod(() -> readSpreadRows(rowLimit, rowCount)) : null;
    List<Batch> batches = spreadRows == null ? readFirstRows(rowLimit).batches() : spreadRows;
    samples.putSample(table, scan.columnIndexes(), batches);
    List<ColumnStatistics> columns = new ArrayList<>();
    for (int columnIndex : scan.columnIndexes()) {
      ColumnSample sample =
          new ColumnSample(ColumnOrigin.create(table, columnIndex), hasher, spreadRows != null);
      batches.forEach(batch -> sample.addValues(batch.getColumn(columns.size()), batch.rowCount()));
      columns.add(sample.buildStatistics(rowCount));
    }
    return columns;
  }

  /** Returns the row count of a sample that fits the limits on its bytes and on its time. */
  private int chooseSampleRowLimit(long rowCount) {
    Result few = readHead(WIDTH_ROW_COUNT, rowCount);
    long byteCount = few.batches().stream().mapToLong(Batch::estimateByteCount).sum();
    int rowLimit =
        Math.clamp(
            ProbeExecutor.MAXIMUM_BYTE_COUNT * WIDTH_ROW_COUNT / (byteCount + 1),
            1,
            SAMPLE_ROW_COUNT);
    if (Math.min(rowLimit, rowCount) <= 2 * TIMED_ROW_COUNT) {
      return rowLimit;
    }
    long nanos =
        Math.max(1, readHead(TIMED_ROW_COUNT, rowCount).backendNanos() - few.backendNanos());
    return Math.clamp(
        TIMED_ROW_COUNT * SAMPLE_DURATION.toNanos() / nanos, 2 * TIMED_ROW_COUNT, rowLimit);
  }

  private Result readHead(int rowLimit, long rowCount) {
    return rowCount >= SMALL_ROW_COUNT && findSampledKeys() instanceof KeyDistribution distribution
        ? readKeyRange(distribution, 0, rowLimit, rowCount)
        : readFirstRows(rowLimit);
  }

  private Result readFirstRows(int rowLimit) {
    return executor.runPlan(executor.pushDown(limitRows(scan, rowLimit)));
  }

  /** Returns null if the table has no ranges to sample, or most of them are empty. */
  private @Nullable List<Batch> readSpreadRows(int rowLimit, long rowCount) {
    List<Batch> batches = new ArrayList<>();
    if (findSampledKeys() instanceof KeyDistribution distribution) {
      for (int index = 0; index < SAMPLE_RUN_COUNT; index++) {
        batches.addAll(
            readKeyRange(
                    distribution,
                    index / (SAMPLE_RUN_COUNT - 1.0),
                    Math.ceilDiv(rowLimit, SAMPLE_RUN_COUNT),
                    rowCount)
                .batches());
      }
    } else if (executor.getConnector().prepareSample(scan, rowLimit)
        instanceof PreparedFragment prepared) {
      batches.addAll(executor.runPlan(executor.createRemote(scan, prepared, List.of())).batches());
    }
    return batches.stream().mapToInt(Batch::rowCount).sum() > rowLimit / 4 ? batches : null;
  }

  private @Nullable KeyDistribution findSampledKeys() {
    return executor.getConnector().prepareSample(scan, SAMPLE_ROW_COUNT) == null
        ? keys.get().orElse(null)
        : null;
  }

  /** Reads about {@code runLength} rows at a {@code position} from 0 to 1, in key order. */
  private Result readKeyRange(
      KeyDistribution distribution, double position, int runLength, long rowCount) {
    int keyIndex = ProbeQueries.listKeyColumns(table).getFirst();
    Column key = scan.columns().get(scan.columnIndexes().indexOf(keyIndex));
    // The range should end before the limit, which keeps the rows that the backend stores first.
    PlanNode run = limitRows(filterRange(scan, key), runLength + runLength / 4);
    double runShare = (double) runLength / rowCount;
    double startShare = position * (1 - runShare);
    return executor.runPlan(
        sortRows(executor.pushDown(run), key, false),
        distribution.findQuantile(startShare),
        distribution.findQuantile(startShare + runShare));
  }
}
