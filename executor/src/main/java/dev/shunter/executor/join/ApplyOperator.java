package dev.shunter.executor.join;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Correlation;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.ObjectVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.batch.BatchCoalescer;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.batch.Columns;
import dev.shunter.executor.memory.BatchBuffer;
import dev.shunter.executor.memory.Reservation;
import dev.shunter.executor.runtime.CompiledNode;
import dev.shunter.executor.runtime.Operator;
import dev.shunter.executor.runtime.Scope;
import dev.shunter.executor.runtime.StopFlag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs its right input for each left row. The left input is buffered first, because the right one
 * may wait for a backend, which a sink must not do.
 */
public final class ApplyOperator implements Operator {
  private static final int MEMO_ENTRY_BYTE_COUNT = 256;

  private final JoinKind kind;
  private final CompiledNode left;
  private final CompiledNode right;
  private final boolean isDeterministic;
  private final int[] columnIndexes;
  private final int[] parameterIndexes;
  private final @Nullable PairPredicate test;
  private final JoinOutput output;

  /** If {@code isDeterministic}, the right input's rows are reused for equal parameter values. */
  public ApplyOperator(
      Apply apply, CompiledNode left, CompiledNode right, boolean isDeterministic) {
    this.left = left;
    this.right = right;
    // The memo's keys ignore the field names of records.
    this.isDeterministic =
        isDeterministic
            && apply.correlation().stream()
                .noneMatch(each -> each.column().type().containsMixedFieldNames());
    kind = apply.kind();
    columnIndexes =
        Columns.findIndexes(
            apply.correlation().stream().map(Correlation::column).toList(), left.columns());
    parameterIndexes = apply.correlation().stream().mapToInt(Correlation::parameterIndex).toArray();
    Mark mark = apply.mark();
    test =
        PairPredicate.compile(
            mark == null ? Literal.TRUE : mark.test(), left.columns(), right.columns());
    output = new JoinOutput(kind, left.columns(), right.columns());
  }

  @Override
  public void produceRows(Scope scope, BatchSink sink) {
    // Java equality is finer than SQL's, as it must be here: 1.0 and 1.00 print differently.
    Map<List<@Nullable Object>, BatchBuffer> memo = new HashMap<>();
    long memoLimit = scope.getResources().getMemoryLimit() / 4;
    try (BatchBuffer leftRows = scope.getResources().createBuffer();
        Reservation reservation = scope.getResources().createReservation(memoLimit)) {
      left.run(scope, leftRows::addBatch);
      BatchCoalescer coalescer = new BatchCoalescer(sink);
      for (Batch batch : leftRows) {
        for (int row = 0; row < batch.rowCount(); row++) {
          scope.checkRunning();
          joinRow(scope, Batches.sliceRows(batch, row, row + 1), memo, reservation, coalescer);
        }
      }
      coalescer.flushBatches();
    } finally {
      memo.values().forEach(BatchBuffer::close);
    }
  }

  private void joinRow(
      Scope scope,
      Batch leftRow,
      Map<List<@Nullable Object>, BatchBuffer> memo,
      Reservation memoReservation,
      BatchSink sink) {
    List<@Nullable Object> values = new ArrayList<>(columnIndexes.length);
    for (int index : columnIndexes) {
      values.add(leftRow.getColumn(index).getValue(0));
    }
    BatchBuffer rightRows = memo.get(values);
    if (rightRows != null) {
      emitRows(scope, leftRow, rightRows, sink);
      return;
    }
    rightRows = scope.getResources().createBuffer();
    boolean isMemoized = false;
    try {
      collectRightRows(scope.withParameters(parameterIndexes, values), rightRows);
      long byteCount = rightRows.getByteCount() + ObjectVector.estimateValueByteCount(values);
      isMemoized = isDeterministic && memoReservation.tryGrow(byteCount + MEMO_ENTRY_BYTE_COUNT);
      if (isMemoized) {
        memo.put(values, rightRows);
      }
      emitRows(scope, leftRow, rightRows, sink);
    } finally {
      if (!isMemoized) {
        rightRows.close();
      }
    }
  }

  private void collectRightRows(Scope scope, BatchBuffer rightRows) {
    StopFlag stopFlag = scope.createChildFlag();
    right.runUntilStopped(
        scope,
        stopFlag,
        batch -> {
          rightRows.addBatch(batch);
          if (kind == JoinKind.SINGLE && rightRows.getRowCount() > 1) {
            throw SqlException.createCardinalityViolation();
          }
          if (!output.hasPairs() && test == null) {
            scope.run().stopSubtree(stopFlag);
          }
        });
  }

  private void emitRows(Scope scope, Batch leftRow, BatchBuffer rightRows, BatchSink sink) {
    byte state = JoinOutput.UNMATCHED;
    for (Batch batch : rightRows) {
      int rowCount = batch.rowCount();
      if (output.hasPairs()) {
        sink.accept(
            Batches.appendColumns(Batches.repeatRow(leftRow, 0, rowCount), batch.columns()));
      }
      if (test == null) {
        state = JoinOutput.MATCHED;
        continue;
      }
      int[] rows = new int[rowCount];
      Arrays.setAll(rows, row -> row);
      Vector results =
          test.evaluatePairs(leftRow, new int[rowCount], batch, rows, rowCount, scope.context());
      for (int row = 0; row < rowCount; row++) {
        state = JoinOutput.raiseState(state, results, row);
      }
    }
    if (output.needsStates(Side.LEFT)) {
      output.emitByState(Side.LEFT, leftRow, new byte[] {state}, sink);
    }
  }
}
