package dev.shunter.executor.operator;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.CompiledExpression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.type.TypeKind.Storage;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.batch.Columns;
import dev.shunter.executor.runtime.CompiledNode;
import dev.shunter.executor.runtime.Operator;
import dev.shunter.executor.runtime.Scope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Computes columns, and accounts for each before the next one. */
public final class ProjectOperator implements Operator {
  private record Output(CompiledExpression expression, boolean isComputed) {}

  private final CompiledNode input;
  private final List<Output> outputs = new ArrayList<>();
  private final int rowLimit;

  /** The input columns that are boxed and that computed columns depend on. */
  private final int[] boxedInputIndexes;

  public ProjectOperator(Project project, CompiledNode input) {
    this.input = input;
    Set<Column> boxedInputs = new HashSet<>();
    for (Assignment assignment : project.assignments()) {
      boolean isComputed = !(assignment.expression() instanceof ColumnReference);
      outputs.add(
          new Output(
              ExpressionCompiler.compile(assignment.expression(), input.columns()), isComputed));
      if (isComputed) {
        boxedInputs.addAll(Expressions.collectColumns(assignment.expression()));
      }
    }
    boxedInputs.removeIf(column -> column.type().kind().getStorage() != Storage.OBJECT);
    boxedInputIndexes = Columns.findIndexes(List.copyOf(boxedInputs), input.columns());
    rowLimit = Batch.getTargetRowCount(outputs.size());
  }

  @Override
  public void produceRows(Scope scope, BatchSink sink) {
    input.run(scope, batch -> projectBatch(scope, batch, sink));
  }

  /** Halves a batch of wide rows first, such as a sort or a join can produce. */
  private void projectBatch(Scope scope, Batch batch, BatchSink sink) {
    int rowCount = batch.rowCount();
    if (rowCount > 2 * rowLimit
        || (rowCount > 1
            && boxedInputIndexes.length > 0
            && Batches.selectColumns(batch, boxedInputIndexes).estimateByteCount()
                > 2L * Batch.TARGET_BYTE_COUNT)) {
      projectBatch(scope, Batches.sliceRows(batch, 0, rowCount / 2), sink);
      projectBatch(scope, Batches.sliceRows(batch, rowCount / 2, rowCount), sink);
      return;
    }
    WorkMeter meter = WorkMeter.getCurrent();
    long byteCount = 0;
    try {
      List<Vector> columns = new ArrayList<>(outputs.size());
      for (Output output : outputs) {
        columns.add(output.expression.evaluate(batch, scope.context()));
        if (output.isComputed) {
          long columnByteCount = columns.getLast().estimateRetainedByteCount();
          byteCount += columnByteCount;
          meter.chargeBytes(columnByteCount);
        }
      }
      sink.accept(new Batch(columns, rowCount));
    } finally {
      meter.releaseBytes(byteCount);
    }
  }
}
