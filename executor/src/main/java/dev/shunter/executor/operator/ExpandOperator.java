package dev.shunter.executor.operator;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.ValueBudget;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.batch.Columns;
import dev.shunter.executor.runtime.CompiledNode;
import dev.shunter.executor.runtime.Dispatcher;
import dev.shunter.executor.runtime.Operator;
import dev.shunter.executor.runtime.Scope;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends the rows of set-returning functions to each input row. */
public final class ExpandOperator implements Operator {
  private static final int CALL_STEP_COUNT = 256;

  private final Expand expand;
  private final CompiledNode input;
  private final boolean isOrdered;
  private final List<Type> outputTypes;
  private final List<List<CompiledExpression>> arguments = new ArrayList<>();

  public ExpandOperator(Expand expand, CompiledNode input, boolean isOrdered) {
    this.expand = expand;
    this.input = input;
    this.isOrdered = isOrdered;
    outputTypes = Columns.getTypes(expand.columns());
    List<Column> layout = input.columns();
    for (Generator generator : expand.generators()) {
      arguments.add(
          generator.arguments().stream()
              .map(argument -> ExpressionCompiler.compile(argument, layout))
              .toList());
    }
  }

  @Override
  public void produceRows(Scope scope, BatchSink sink) {
    input.run(
        scope,
        batch ->
            Dispatcher.dispatchTasks(
                scope,
                isOrdered,
                dispatcher ->
                    expandBatch(
                        batch, scope.context(), output -> dispatcher.submitBatch(output, sink))));
  }

  private void expandBatch(Batch batch, EvaluationContext context, BatchSink sink) {
    try (ValueBudget budget = new ValueBudget()) {
      List<List<Vector>> argumentColumns = new ArrayList<>();
      for (List<CompiledExpression> expressions : arguments) {
        List<Vector> columns = new ArrayList<>();
        for (CompiledExpression expression : expressions) {
          columns.add(expression.evaluate(batch, context));
          if (!batch.columns().contains(columns.getLast())) {
            budget.chargeBytes(columns.getLast().estimateRetainedByteCount());
          }
        }
        argumentColumns.add(columns);
      }
      generateRows(batch, argumentColumns, context, sink);
    }
  }

  private void generateRows(
      Batch batch, List<List<Vector>> argumentColumns, EvaluationContext context, BatchSink sink) {
    BatchWriter writer =
        new BatchWriter(
            outputTypes,
            output -> {
              WorkMeter.getCurrent().checkLimits();
              sink.accept(output);
            });
    for (int row = 0; row < batch.rowCount(); row++) {
      List<Iterator<@Nullable Object[]>> iterators = new ArrayList<>();
      for (List<Vector> columns : argumentColumns) {
        @Nullable Object[] values = new Object[columns.size()];
        for (int index = 0; index < values.length; index++) {
          values[index] = columns.get(index).getValue(row);
        }
        Generator generator = expand.generators().get(iterators.size());
        iterators.add(generator.function().generateRows(values, context));
      }
      WorkMeter.chargeLoop(CALL_STEP_COUNT);
      long ordinal = 0;
      while (hasNextRow(iterators)) {
        writeRow(writer, batch, row, iterators, ++ordinal);
      }
      if (ordinal == 0 && expand.isOuter()) {
        writeRow(writer, batch, row, iterators, 0);
      }
    }
    writer.finish();
  }

  /** Writes the next row of each generator; {@code ordinal} 0 writes the NULL padding. */
  private void writeRow(
      BatchWriter writer,
      Batch batch,
      int row,
      List<Iterator<@Nullable Object[]>> iterators,
      long ordinal) {
    int column = 0;
    for (; column < batch.columns().size(); column++) {
      writer.getColumn(column).appendFrom(batch.getColumn(column), row);
    }
    for (int index = 0; index < iterators.size(); index++) {
      Iterator<@Nullable Object[]> iterator = iterators.get(index);
      @Nullable Object[] values = iterator.hasNext() ? iterator.next() : null;
      int outputCount = expand.generators().get(index).outputs().size();
      for (int output = 0; output < outputCount; output++) {
        writer.getColumn(column++).appendValue(values == null ? null : values[output]);
      }
    }
    if (expand.ordinality() != null) {
      writer.getColumn(column).appendValue(ordinal == 0 ? null : ordinal);
    }
    writer.endRow();
  }

  private static boolean hasNextRow(List<Iterator<@Nullable Object[]>> iterators) {
    for (int index = 0; index < iterators.size(); index++) {
      if (iterators.get(index).hasNext()) {
        return true;
      }
    }
    return false;
  }
}
