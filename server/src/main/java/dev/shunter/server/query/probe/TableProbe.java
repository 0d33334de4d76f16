package dev.shunter.server.query.probe;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.type.TypeKind.Storage;
import dev.shunter.core.vector.Batch;
import dev.shunter.executor.FragmentControl;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.TableStatistics.ColumnStatistics;
import dev.shunter.model.WorkSample;
import dev.shunter.planner.estimation.ColumnOrigin;
import dev.shunter.planner.estimation.Valuation;
import dev.shunter.planner.probe.ColumnSample;
import dev.shunter.planner.probe.ProbeQueries;
import dev.shunter.planner.search.LogicalQuery;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.server.query.execution.PlanRunner;
import dev.shunter.server.query.execution.RunTrace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Measures one table within one permit's deadline. Used once. */
final class TableProbe {
  private static final Duration COLUMN_LIFETIME = Duration.ofMinutes(15);
  private static final double RESAMPLING_LOG_RATIO = Math.log(1.2);

  /** A table that cannot be counted in time is taken to hold this many rows per second waited. */
  private static final long ASSUMED_ROWS_PER_SECOND = 30_000_000;

  /** Reported as the duration of a count that timed out, which makes the next one rare. */
  static final Duration TIMED_OUT_COUNT_DURATION = Duration.ofMinutes(10);

  /** The share of the remaining time that reading the ends of indexes, or look-ups, may take. */
  private static final double INDEX_TIME_SHARE = 0.3;

  /**
   * The rows whose keys are looked up. The first run of a statement is cold, so each is repeated.
   */
  private static final int[] LOOKUP_ROW_COUNTS = {200, 200, 5000, 5000};

  private static final int MAXIMUM_LOOKUP_COLUMN_COUNT = 2;
  private static final long LOOKUP_ROW_CAP = 100_000;

  /** The rows from which the width of a table with text columns is estimated. */
  private static final int WIDTH_ROW_COUNT = 16;

  private final ProbeExecutor executor;
  private final Table table;
  private final Valuation valuation;
  private final long deadlineNanos;
  private final LongSupplier modelClock;
  private final List<WorkSample> workSamples = new ArrayList<>();
  private int sampleRowLimit = ProbeQueries.SAMPLE_ROW_COUNT;

  TableProbe(
      PlanRunner runner,
      Table table,
      Valuation valuation,
      long deadlineNanos,
      LongSupplier modelClock) {
    this.modelClock = modelClock;
    executor = new ProbeExecutor(runner, valuation);
    this.table = table;
    this.valuation = valuation;
    this.deadlineNanos = deadlineNanos;
  }

  List<RunTrace> getTraces() {
    return executor.getTraces();
  }

  /**
   * Returns the times of the probe's full scan and of its look-ups of many keys, which teach a
   * backend's costs per row and per key before any query has to. A count would mislead, since
   * several engines answer it from metadata.
   */
  List<WorkSample> getWorkSamples() {
    return workSamples;
  }

  TableStatistics measureTable() {
    TableStatistics known = valuation.findStatistics(table);
    List<ColumnSample> samples = known == null ? sampleColumns() : List.of();
    long startNanos = System.nanoTime();
    List<Batch> count = executor.runQuery(ProbeQueries.createCount(table), deadlineNanos);
    Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
    long rowCount;
    if (count != null && count.getFirst().getColumn(0).getValue(0) instanceof Long counted) {
      rowCount = counted;
    } else {
      double assumedCount = ASSUMED_ROWS_PER_SECOND * (1.0 + duration.toSeconds());
      rowCount =
          known == null
              ? (long)
                  samples.stream()
                      .mapToDouble(ColumnSample::getRowCountBound)
                      .reduce(assumedCount, Math::min)
              : known.rowCount();
      duration = known == null ? TIMED_OUT_COUNT_DURATION : duration;
    }
    if (known != null && count != null && needsNewSample(known, rowCount)) {
      samples = sampleColumns();
    }
    if (count != null && rowCount > sampleRowLimit) {
      samples.stream().filter(ColumnSample::needsFrequencies).forEach(this::measureFrequencies);
      executor.assumeStatistics(createStatistics(rowCount, duration, samples));
      long lookupDeadlineNanos = getIndexDeadlineNanos();
      samples.stream()
          .filter(
              sample ->
                  sampleRowLimit >= LOOKUP_ROW_COUNTS[LOOKUP_ROW_COUNTS.length - 1]
                      && sample.isSelectiveKey(rowCount))
          .limit(MAXIMUM_LOOKUP_COLUMN_COUNT)
          .forEach(sample -> measureLookups(sample.getColumnIndex(), lookupDeadlineNanos));
      measureExtremes(samples.stream().filter(ColumnSample::needsExtremes).toList());
    }
    return createStatistics(rowCount, duration, samples);
  }

  private TableStatistics createStatistics(
      long rowCount, Duration countDuration, List<ColumnSample> samples) {
    List<ColumnStatistics> columns =
        samples.stream().map(sample -> sample.buildStatistics(rowCount)).toList();
    long time = modelClock.getAsLong();
    return new TableStatistics(
        table.getQualifiedName(),
        rowCount,
        0,
        rowCount,
        time,
        countDuration.toMillis(),
        columns,
        time,
        time);
  }

  private boolean needsNewSample(TableStatistics known, long rowCount) {
    return known.columns().isEmpty()
        || modelClock.getAsLong() - known.columnTime() > COLUMN_LIFETIME.toMillis()
        || Math.abs(Math.log1p(rowCount) - Math.log1p(known.rowCount())) > RESAMPLING_LOG_RATIO;
  }

  /** Returns the row count of a sample that fits in {@link ProbeExecutor#MAXIMUM_BYTE_COUNT}. */
  private int chooseSampleRowLimit() {
    boolean hasBoxedColumn =
        ProbeQueries.listProbedColumns(table).stream()
            .anyMatch(
                index -> table.columns().get(index).type().kind().getStorage() == Storage.OBJECT);
    List<Batch> batches =
        hasBoxedColumn ? tryQuery(ProbeQueries.createSample(table, WIDTH_ROW_COUNT)) : null;
    long byteCount =
        batches == null ? 0 : batches.stream().mapToLong(Batch::estimateByteCount).sum();
    return Math.clamp(
        ProbeExecutor.MAXIMUM_BYTE_COUNT * WIDTH_ROW_COUNT / (byteCount + 1),
        1,
        ProbeQueries.SAMPLE_ROW_COUNT);
  }

  private List<ColumnSample> sampleColumns() {
    sampleRowLimit = chooseSampleRowLimit();
    List<Batch> batches =
        executor.runQuery(ProbeQueries.createSample(table, sampleRowLimit), deadlineNanos);
    List<ColumnSample> samples = new ArrayList<>();
    if (batches != null) {
      for (int columnIndex : ProbeQueries.listProbedColumns(table)) {
        ColumnSample sample =
            new ColumnSample(ColumnOrigin.create(table, columnIndex), valuation.hasher());
        batches.forEach(
            batch -> sample.addValues(batch.getColumn(samples.size()), batch.rowCount()));
        samples.add(sample);
      }
      if (batches.stream().mapToInt(Batch::rowCount).sum() == sampleRowLimit) {
        long endNanos = getIndexDeadlineNanos();
        samples.stream()
            .filter(sample -> sample.isIndexed() && sample.needsExtremes())
            .forEach(sample -> readIndexEnds(sample, endNanos));
      }
    }
    return samples;
  }

  /** Finds a range without a scan, which a large table would not finish within the permit. */
  private void readIndexEnds(ColumnSample sample, long endNanos) {
    List<@Nullable Object> ends = new ArrayList<>();
    for (boolean isHighest : new boolean[] {false, true}) {
      LogicalQuery query = ProbeQueries.createIndexEnd(table, sample.getColumnIndex(), isHighest);
      PhysicalPlan plan = executor.pushQuery(query);
      boolean isSortPushed = plan.getLargestTransfer() < 2;
      List<Batch> batches =
          isSortPushed ? executor.tryPlan(query, plan, endNanos, FragmentControl.NO_CAP) : null;
      if (batches == null || batches.isEmpty()) {
        return;
      }
      ends.add(batches.getFirst().getColumn(0).getValue(0));
    }
    sample.setExtremes(ends.getFirst(), ends.getLast());
  }

  private void measureExtremes(List<ColumnSample> samples) {
    List<Integer> columnIndexes = samples.stream().map(ColumnSample::getColumnIndex).toList();
    if (samples.isEmpty()) {
      return;
    }
    List<Batch> extremes = tryQuery(ProbeQueries.createExtremes(table, columnIndexes));
    workSamples.addAll(executor.getLastWorkSamples());
    for (int index = 0; extremes != null && index < samples.size(); index++) {
      Batch row = extremes.getFirst();
      samples
          .get(index)
          .setExtremes(
              row.getColumn(2 * index).getValue(0), row.getColumn(2 * index + 1).getValue(0));
    }
  }

  private void measureFrequencies(ColumnSample sample) {
    List<Batch> batches = tryQuery(ProbeQueries.createFrequencies(table, sample.getColumnIndex()));
    for (Batch batch : batches == null ? List.<Batch>of() : batches) {
      for (int row = 0; row < batch.rowCount(); row++) {
        Object value = batch.getColumn(0).getValue(row);
        if (value != null && batch.getColumn(1).getValue(row) instanceof Long rowCount) {
          sample.addFrequency(value, rowCount);
        }
      }
    }
  }

  private void measureLookups(int columnIndex, long endNanos) {
    for (int rowCount : LOOKUP_ROW_COUNTS) {
      LogicalQuery query = ProbeQueries.createLookups(table, columnIndex, rowCount);
      PhysicalPlan plan = executor.buildPlan(query, ProbeQueries.LOOKUP_PLACEMENT);
      if (plan == null || executor.tryPlan(query, plan, endNanos, LOOKUP_ROW_CAP) == null) {
        return;
      }
      workSamples.addAll(executor.getLastWorkSamples());
    }
  }

  private long getIndexDeadlineNanos() {
    return deadlineNanos - (long) ((1 - INDEX_TIME_SHARE) * (deadlineNanos - System.nanoTime()));
  }

  private @Nullable List<Batch> tryQuery(LogicalQuery query) {
    return executor.tryPlan(
        query, executor.pushQuery(query), deadlineNanos, FragmentControl.NO_CAP);
  }
}
