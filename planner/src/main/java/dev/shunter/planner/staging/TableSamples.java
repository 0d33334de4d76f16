package dev.shunter.planner.staging;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.core.vector.Vector;
import dev.shunter.model.RowSample;
import dev.shunter.model.TableStatistics;
import dev.shunter.planner.PlanningSubject;
import dev.shunter.planner.estimation.ColumnOrigin;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.estimation.Quantity;
import dev.shunter.planner.estimation.RowEstimator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows that this node's probes have sampled, on which a long query evaluates its filters. That
 * covers what column statistics cannot: functions, and correlated columns. The rows stay in this
 * node's memory. Thread-safe.
 */
public final class TableSamples {
  private static final long MAXIMUM_BYTE_COUNT =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);
  private static final long MAXIMUM_TABLE_BYTE_COUNT = 4 << 20;
  private static final Duration LIFETIME = Duration.ofHours(1);

  private record Sample(List<Integer> columnIndexes, List<Batch> batches) {
    int getRowCount() {
      return batches.stream().mapToInt(Batch::rowCount).sum();
    }

    long getByteCount() {
      return batches.stream().mapToLong(Batch::estimateByteCount).sum();
    }
  }

  private final Cache<Table, Sample> samples =
      Caffeine.newBuilder()
          .maximumWeight(MAXIMUM_BYTE_COUNT)
          .weigher((Table _, Sample sample) -> (int) sample.getByteCount())
          .expireAfterWrite(LIFETIME)
          .build();
  private final Set<Table> requestedTables = ConcurrentHashMap.newKeySet();

  /** Keeps evenly spaced rows of {@code batches}, which hold the table's {@code columnIndexes}. */
  public void putSample(Table table, List<Integer> columnIndexes, List<Batch> batches) {
    int stride =
        1 + (int) (new Sample(columnIndexes, batches).getByteCount() / MAXIMUM_TABLE_BYTE_COUNT);
    List<Batch> kept = new ArrayList<>();
    BatchWriter writer =
        new BatchWriter(
            columnIndexes.stream().map(index -> table.columns().get(index).type()).toList(),
            kept::add);
    int position = 0;
    for (Batch batch : batches) {
      for (int row = 0; row < batch.rowCount(); row++) {
        if (position++ % stride == 0) {
          for (int column = 0; column < columnIndexes.size(); column++) {
            writer.getColumn(column).appendFrom(batch.getColumn(column), row);
          }
          writer.endRow();
        }
      }
    }
    writer.finish();
    samples.put(table, new Sample(columnIndexes, kept));
    requestedTables.remove(table);
  }

  /** Tests whether a query has missed the sample of a table. */
  public boolean isRequested(Table table) {
    return requestedTables.contains(table);
  }

  /** Returns the row counts that the samples imply for the table filters of a query. */
  public List<RowSample> estimateFilters(PlanningSubject subject, EvaluationContext context) {
    EstimationContext estimation = subject.estimation();
    RowEstimator estimator = new RowEstimator(estimation, subject.query().plan());
    List<RowSample> rowCounts = new ArrayList<>();
    for (Filter filter : FilterCount.listFilters(subject.query())) {
      if (filter.input() instanceof Scan scan
          && estimation.findStatistics(scan.table()) instanceof TableStatistics table) {
        Sample sample = samples.getIfPresent(scan.table());
        if (sample == null) {
          requestedTables.add(scan.table());
        } else if (countMatches(sample, scan, filter.predicate(), context)
            instanceof Integer matchCount) {
          Quantity estimate = estimator.estimateRows(filter).getRows();
          double scale = (double) table.rowCount() / sample.getRowCount();
          double error = Math.sqrt((matchCount + 0.5) * Math.max(0, 1 - 1 / scale));
          // For a column that follows the storage order, a few runs give only a lower bound.
          double rowCount =
              scale > 1
                      && (table.isLowerBound()
                          || readsClusteredColumn(scan, filter.predicate(), table))
                  ? Math.max(estimate.getValue(), matchCount)
                  : Math.clamp(
                      estimate.getValue(),
                      scale * (matchCount - error),
                      scale * (matchCount + error));
          if (rowCount != estimate.getValue()) {
            rowCounts.add(estimate.createSample(estimation, Math.round(rowCount), false));
          }
        }
      }
    }
    return rowCounts;
  }

  private static boolean readsClusteredColumn(
      Scan scan, Expression predicate, TableStatistics table) {
    return Expressions.collectColumns(predicate).stream()
        .map(column -> ColumnOrigin.create(scan.table(), getColumnIndex(scan, column)).nameHash())
        .map(table::findColumn)
        .anyMatch(column -> column == null || column.isClustered());
  }

  /** Returns null if the sample lacks a column, or the predicate fails on one of its rows. */
  private static @Nullable Integer countMatches(
      Sample sample, Scan scan, Expression predicate, EvaluationContext context) {
    List<Column> inputs = List.copyOf(Expressions.collectColumns(predicate));
    if (sample.batches.isEmpty()
        || !inputs.stream()
            .allMatch(column -> sample.columnIndexes.contains(getColumnIndex(scan, column)))) {
      return null;
    }
    try {
      CompiledExpression compiled = ExpressionCompiler.compile(predicate, inputs);
      int matchCount = 0;
      for (Batch batch : sample.batches) {
        List<Vector> vectors =
            inputs.stream()
                .map(
                    column ->
                        batch.getColumn(sample.columnIndexes.indexOf(getColumnIndex(scan, column))))
                .toList();
        matchCount += compiled.filter(new Batch(vectors, batch.rowCount()), context).rowCount();
      }
      return matchCount;
    } catch (SqlException _) {
      return null;
    }
  }

  private static int getColumnIndex(Scan scan, Column column) {
    return scan.columnIndexes().get(scan.columns().indexOf(column));
  }
}
