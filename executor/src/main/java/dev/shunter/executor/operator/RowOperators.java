package dev.shunter.executor.operator;

import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.batch.Columns;
import dev.shunter.executor.runtime.CompiledNode;
import dev.shunter.executor.runtime.Dispatcher;
import dev.shunter.executor.runtime.Operator;
import dev.shunter.executor.runtime.SharedRelation;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The operators that keep no state of their own between batches. */
public final class RowOperators {
  private RowOperators() {}

  public static Operator createValues(Values values) {
    List<Type> types = Columns.getTypes(values.columns());
    List<List<ScalarValue>> rows =
        values.rows().stream().map(row -> row.stream().map(ScalarValue::compile).toList()).toList();
    return (scope, sink) -> {
      BatchWriter writer = new BatchWriter(types, sink);
      for (List<ScalarValue> row : rows) {
        for (int column = 0; column < row.size(); column++) {
          writer.getColumn(column).appendValue(row.get(column).evaluate(scope.context()));
        }
        writer.endRow();
      }
      writer.finish();
    };
  }

  public static Operator createFilter(Filter filter, CompiledNode input) {
    CompiledExpression predicate = ExpressionCompiler.compile(filter.predicate(), input.columns());
    return (scope, sink) ->
        input.run(scope, batch -> sink.accept(predicate.filter(batch, scope.context())));
  }

  /** Passes on one row at a time, each after the pipeline has processed the previous one. */
  public static Operator createRowByRow(CompiledNode input) {
    return (scope, sink) -> {
      Lock lock = new ReentrantLock();
      input.run(
          scope,
          batch -> {
            if (!lock.tryLock()) {
              scope.run().runIdle(lock::lock);
            }
            try {
              for (int row = 0; row < batch.rowCount(); row++) {
                scope.checkRunning();
                sink.accept(Batches.sliceRows(batch, row, row + 1));
              }
            } finally {
              lock.unlock();
            }
          });
    };
  }

  /** Streams some columns of a relation that has no other reader. */
  public static Operator createSelection(CompiledNode input, int[] columnIndexes) {
    return (scope, sink) ->
        input.run(scope, batch -> sink.accept(Batches.selectColumns(batch, columnIndexes)));
  }

  /** Runs {@code body} in a scope that has {@code definition} as a shared relation. */
  public static Operator createWith(int relationKey, CompiledNode definition, Operator body) {
    return (scope, sink) -> {
      try (SharedRelation relation = new SharedRelation(relationKey, scope, definition)) {
        body.produceRows(scope.withRelation(relation), sink);
      }
    };
  }

  public static Operator createReference(int relationKey, int[] columnIndexes, boolean isOrdered) {
    return (scope, sink) ->
        Dispatcher.replayBuffer(
            scope,
            isOrdered,
            scope.findRelation(relationKey).awaitRows(),
            batch -> sink.accept(Batches.selectColumns(batch, columnIndexes)));
  }
}
