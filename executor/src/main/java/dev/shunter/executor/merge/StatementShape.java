package dev.shunter.executor.merge;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.vector.Batch;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.compiler.PlanCompiler;
import dev.shunter.executor.compiler.PlanCompiler.Compilation;
import dev.shunter.executor.compiler.PlanProperties;
import dev.shunter.executor.runtime.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A fragment as the subject of merging: which executions it can share a statement with, and how it
 * gets its own rows from such a statement. Compared by identity. Thread-safe.
 */
public final class StatementShape {
  /** Executions with equal keys can share a statement; {@code group} is a merger or a shape. */
  record Key(Object group, List<@Nullable Object> values) {}

  /** Larger key sets gain little from sharing a statement's fixed cost. */
  private static final int MAXIMUM_KEY_COUNT = 256;

  private static final int MAXIMUM_HEAVY_ROW_COUNT = 50_000;
  private static final int INITIAL_UNMERGED_STATEMENT_COUNT = 3;
  private static final int LARGE_UNMERGED_STATEMENT_COUNT = 1000;
  private static final double SMOOTHING = 0.1;

  private final Remote remote;
  private final Collection<Integer> parameterIndexes;
  private final @Nullable LookupSplit split;
  private final @Nullable KeyTest tableKeyTest;
  private final @Nullable LookupMerger merger;
  private final List<Column> mergedColumns;
  private final StatementTimes times;
  private volatile @Nullable Compilation upperPart;

  /** A lost update merely drops one sample. */
  private volatile double meanRowCount;

  private volatile long lastRowCount;

  /** The rows that this fragment last needed from a merged scan. */
  private volatile long mergedRowCount;

  /** How many more statements run before the fragment is merged with others. */
  private volatile int unmergedStatementCount;

  StatementShape(
      Remote remote,
      Function<TableKeyMerger.TableKey, TableKeyMerger> tableMergers,
      Function<Table, ScanMerger> scanMergers) {
    this.remote = remote;
    parameterIndexes = List.copyOf(PlanProperties.collectParameterIndexes(remote.fragment()));
    split =
        LookupSplit.hasCollatedColumn(remote.fragment())
            ? null
            : LookupSplit.findSplit(remote.fragment());
    if (split == null) {
      tableKeyTest = null;
      merger = null;
      mergedColumns = List.of();
      times = new StatementTimes();
      return;
    }
    PlanNode lowerPart = split.lowerPart().apply(split.predicate());
    if (lowerPart instanceof Filter(Scan scan, Expression predicate)
        && ScanMerger.accepts(scan, predicate)) {
      tableKeyTest = null;
      merger = scanMergers.apply(scan.table());
      // A fragment that does not recur could be a large scan, and would fail its whole statement.
      unmergedStatementCount = INITIAL_UNMERGED_STATEMENT_COUNT;
    } else if (lowerPart instanceof Filter(Scan scan, Expression predicate)
        && TableKeyMerger.findSufficientTest(scan, predicate) instanceof KeyTest test) {
      tableKeyTest = test;
      merger = tableMergers.apply(TableKeyMerger.createKey(scan, test));
    } else {
      tableKeyTest = null;
      merger = new FragmentMerger(remote.fragment(), split);
    }
    mergedColumns = merger.mapColumns(lowerPart);
    times = merger.getTimes();
  }

  /** Records a statement that had the values of one execution. */
  public void recordStatement(long nanos, long rowCount) {
    times.recordStatement(nanos, 1);
    int remainingCount = unmergedStatementCount;
    unmergedStatementCount = Math.max(0, remainingCount - 1);
    recordRowCount(rowCount);
  }

  void recordRowCount(long rowCount) {
    lastRowCount = rowCount;
    double mean = meanRowCount;
    meanRowCount = mean + SMOOTHING * (Math.min(rowCount, 4L * Batch.TARGET_ROW_COUNT) - mean);
  }

  /** Returns whether {@code rowCount} is too large for the fragment to be merged again soon. */
  boolean recordMergedRowCount(long rowCount) {
    mergedRowCount = rowCount;
    boolean isLarge = rowCount > Batch.TARGET_ROW_COUNT;
    if (isLarge) {
      unmergedStatementCount = LARGE_UNMERGED_STATEMENT_COUNT;
    }
    return isLarge;
  }

  PlanNode getLowerPart() {
    return requireNonNull(split).lowerPart().apply(split.predicate());
  }

  double getMeanRowCount() {
    return Math.max(meanRowCount, (double) mergedRowCount);
  }

  Remote getRemote() {
    return remote;
  }

  @Nullable LookupMerger getMerger() {
    return merger;
  }

  /** Returns null unless the merger is a {@link TableKeyMerger}. */
  @Nullable KeyTest getTableKeyTest() {
    return tableKeyTest;
  }

  /** Returns the columns that this fragment needs from a merged statement. */
  List<Column> getMergedColumns() {
    return mergedColumns;
  }

  StatementTimes getTimes() {
    return times;
  }

  /** Returns null if this execution should run by itself. Heavy ones share only equal values. */
  @Nullable Key createKey(EvaluationContext context, boolean isShort, long nowNanos) {
    if (isShort ? meanRowCount > Batch.TARGET_ROW_COUNT : lastRowCount > MAXIMUM_HEAVY_ROW_COUNT) {
      return null;
    }
    for (int index : parameterIndexes) {
      if (context.parameters().get(index) instanceof List<?> keys
          && keys.size() > MAXIMUM_KEY_COUNT) {
        return null;
      }
    }
    return isShort
            && merger != null
            && unmergedStatementCount == 0
            && times.isMergingAllowed(nowNanos)
        ? new Key(merger, selectValues(context, merger.getSharedParameterIndexes()))
        : createExactKey(context);
  }

  /** Returns a key that only executions with the same result have. */
  Key createExactKey(EvaluationContext context) {
    return new Key(this, selectValues(context, parameterIndexes));
  }

  /** Computes the fragment's result, for the parameters of {@code scope}, from merged rows. */
  List<Batch> extractResult(List<Batch> mergedRows, List<Column> columns, Scope scope) {
    int[] indexes = new int[mergedColumns.size()];
    Arrays.setAll(indexes, index -> columns.indexOf(mergedColumns.get(index)));
    List<Batch> ownColumns = new ArrayList<>(mergedRows.size());
    mergedRows.forEach(batch -> ownColumns.add(Batches.selectColumns(batch, indexes)));
    Compilation plan = upperPart;
    if (plan == null) {
      plan = compileUpperPart(requireNonNull(split));
      upperPart = plan;
    }
    List<Batch> result = plan.root().evaluateOver(ownColumns, scope, plan.nodeCount());
    long rowCount = 0;
    for (Batch batch : result) {
      rowCount += batch.rowCount();
    }
    recordRowCount(rowCount);
    return result;
  }

  private Compilation compileUpperPart(LookupSplit lookupSplit) {
    Expression predicate = lookupSplit.predicate();
    PlanNode lowerPart = lookupSplit.lowerPart().apply(predicate);
    Remote source =
        new Remote(0, remote.backend(), lowerPart, remote.prepared(), List.of(), List.of());
    return PlanCompiler.compilePlan(lookupSplit.upperPart().apply(new Filter(source, predicate)));
  }

  private static List<@Nullable Object> selectValues(
      EvaluationContext context, Collection<Integer> indexes) {
    List<@Nullable Object> values = new ArrayList<>(indexes.size() + 1);
    for (int index : indexes) {
      values.add(context.parameters().get(index));
    }
    values.add(context.timeZone());
    return values;
  }
}
