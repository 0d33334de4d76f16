package dev.shunter.segments.read;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.LongVector;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.Constraint;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A scan and the filter directly above it, prepared for evaluation on chunks. Thread-safe. */
final class FilteredScan {
  private final PlanNode.Scan scan;
  private final PlanNode.@Nullable Filter filter;
  private final BitSet columns = new BitSet();
  private final List<KeyCondition> conditions = new ArrayList<>();
  private final List<KeyCondition> correlatedConditions = new ArrayList<>();
  private final List<Integer> residualColumnIndexes;
  private final @Nullable CompiledExpression residual;
  private final boolean isCorrelated;
  private final boolean discoversFields;
  private final boolean isResidualRepeatable;
  private volatile boolean isNarrowed;
  private volatile int usedPartCount = 1;

  /** {@code correlatedIndexes} are the parameters that lateral joins within the fragment set. */
  FilteredScan(
      PlanNode.Scan scan, PlanNode.@Nullable Filter filter, Set<Integer> correlatedIndexes) {
    this.scan = scan;
    this.filter = filter;
    discoversFields = InferredSchema.readsAllFields(scan);
    scan.columnIndexes().forEach(columns::set);
    Predicate<Expression> isCorrelation =
        node ->
            node instanceof Expression.Parameter(int index, _) && correlatedIndexes.contains(index);
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct :
        filter == null ? List.<Expression>of() : Expressions.splitConjuncts(filter.predicate())) {
      KeyCondition condition = KeyCondition.findCondition(scan, conjunct);
      if (condition != null) {
        (Expressions.containsMatch(conjunct, isCorrelation) ? correlatedConditions : conditions)
            .add(condition);
      }
      if (condition == null || !condition.isExact()) {
        remaining.add(conjunct);
      }
    }
    Expression predicate = Expressions.combineConjuncts(remaining);
    List<Column> inputs = List.copyOf(Expressions.collectColumns(predicate));
    residualColumnIndexes = inputs.stream().map(this::getColumnIndex).toList();
    residual = remaining.isEmpty() ? null : ExpressionCompiler.compile(predicate, inputs);
    isCorrelated = filter != null && Expressions.containsMatch(filter.predicate(), isCorrelation);
    isResidualRepeatable = !isCorrelated && !ExpressionProperties.isVolatile(predicate);
  }

  /** Tests whether the scan must see fields that are no columns yet, which no segment has. */
  boolean discoversFields() {
    return discoversFields;
  }

  /** Tests whether the filter's latest parameters have limited a barrier to some partitions. */
  boolean isNarrowed() {
    return isNarrowed;
  }

  void setNarrowed(boolean newIsNarrowed) {
    // A write would invalidate the cache line in all other queries' cores.
    if (isNarrowed != newIsNarrowed) {
      isNarrowed = newIsNarrowed;
    }
  }

  /** Returns how many parts with rights of their own the latest execution has read; at least 1. */
  int getUsedPartCount() {
    return usedPartCount;
  }

  void setUsedPartCount(int count) {
    if (usedPartCount != count) {
      usedPartCount = count;
    }
  }

  Table getTable() {
    return scan.table();
  }

  /** Returns the table columns that the scan reads. The caller must not modify them. */
  BitSet getColumns() {
    return columns;
  }

  int getColumnIndex(Column column) {
    return scan.columnIndexes().get(scan.columns().indexOf(column));
  }

  /** Returns the filter, unless it needs a parameter of a lateral join. */
  PlanNode.@Nullable Filter findUncorrelatedFilter() {
    return isCorrelated ? null : filter;
  }

  /** Tests whether the filter selects the same rows throughout one execution of the fragment. */
  boolean isRepeatable() {
    return isResidualRepeatable;
  }

  /** Returns a new list of the constraints that hold throughout one execution of the fragment. */
  List<Constraint> createConstraints(EvaluationContext context) {
    List<Constraint> constraints = new ArrayList<>(conditions.size() + 1);
    conditions.forEach(condition -> condition.createConstraint(context).addTo(constraints));
    return constraints;
  }

  boolean hasCorrelatedConstraints() {
    return !correlatedConditions.isEmpty();
  }

  List<Constraint> addCorrelatedConstraints(
      List<Constraint> constraints, EvaluationContext context) {
    List<Constraint> combined = new ArrayList<>(constraints.size() + 1);
    correlatedConditions.forEach(condition -> condition.createConstraint(context).addTo(combined));
    constraints.forEach(constraint -> constraint.addTo(combined));
    return combined;
  }

  /** Removes the entries of {@code rows} that fail the conjuncts which no constraint decides. */
  void applyResidual(Chunk chunk, IntArrayList rows, EvaluationContext context) {
    if (residual == null || rows.isEmpty()) {
      return;
    }
    int[] elements = rows.elements();
    int count = 0;
    int start = 0;
    while (start < rows.size()) {
      Batch batch = chunk.gatherBatch(residualColumnIndexes, rows, start);
      WorkMeter.chargeLoop(batch.estimateByteCount() / 16);
      LongVector passed = (LongVector) residual.evaluate(batch, context);
      for (int index = 0; index < batch.rowCount(); index++) {
        if (!passed.isNull(index) && passed.values()[index] != 0) {
          elements[count++] = elements[start + index];
        }
      }
      start += batch.rowCount();
    }
    rows.size(count);
  }

  void produceRows(Chunk chunk, IntArrayList rows, BatchSink sink) {
    int start = 0;
    while (start < rows.size()) {
      Batch batch = chunk.gatherBatch(scan.columnIndexes(), rows, start);
      start += batch.rowCount();
      sink.accept(batch);
    }
  }
}
