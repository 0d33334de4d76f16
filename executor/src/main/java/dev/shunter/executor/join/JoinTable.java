package dev.shunter.executor.join;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.hash.TaskRunner;
import dev.shunter.executor.runtime.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The indexed rows of one input of a join, which any number of threads probe with the other. */
final class JoinTable {
  /** Testing fewer rows per key is cheaper than sorting and searching them. */
  private static final int MINIMUM_RANGE_GROUP_SIZE = 24;

  private record BranchIndex(JoinBranch branch, RowIndex keys, @Nullable RangeIndex ranges) {}

  private final JoinDefinition definition;
  private final EvaluationContext context;
  private final Side side;
  private final Batch rows;
  private final byte[] states;
  private final List<BranchIndex> indexes = new ArrayList<>();

  /** Null if the join has no test keys. */
  private final @Nullable NullTestIndex nullTestIndex;

  JoinTable(JoinDefinition definition, Side side, List<Batch> batches, EvaluationContext context) {
    this(definition, side, batches, context, TaskRunner.SEQUENTIAL);
  }

  JoinTable(
      JoinDefinition definition,
      Side side,
      List<Batch> batches,
      EvaluationContext context,
      TaskRunner runner) {
    this.definition = definition;
    this.context = context;
    this.side = side;
    rows =
        batches.isEmpty() ? definition.output().getEmptyBatch(side) : Batches.concatenate(batches);
    states = definition.output().createStates(side, rows.rowCount());
    for (JoinBranch branch : definition.branches()) {
      RowIndex index = new RowIndex(branch.keys(), evaluateKeys(branch.keys()), runner);
      boolean needsRanges =
          !branch.bounds().isEmpty() && index.computeMeanGroupSize() >= MINIMUM_RANGE_GROUP_SIZE;
      indexes.add(
          new BranchIndex(
              branch,
              index,
              needsRanges
                  ? tryEvaluate(
                      () -> new RangeIndex(branch.bounds(), side, getRows(), index, context))
                  : null));
    }
    nullTestIndex =
        definition.testKeys().isEmpty() ? null : new NullTestIndex(definition, side, rows, context);
  }

  Side getSide() {
    return side;
  }

  Batch getRows() {
    return rows;
  }

  byte[] getStates() {
    return states;
  }

  /** Emits all output for {@code batch}, given that this table holds the whole other input. */
  void joinBatch(Scope scope, Batch batch, BatchSink sink) {
    Side probeSide = side.getOpposite();
    byte[] probeStates = definition.output().createStates(probeSide, batch.rowCount());
    probeBatch(scope, batch, probeStates, sink);
    definition.output().emitByState(probeSide, batch, probeStates, sink);
  }

  /** Emits the pairs of {@code batch} with this table, and raises both sides' match states. */
  void probeBatch(Scope scope, Batch batch, byte[] probeStates, BatchSink sink) {
    if (rows.rowCount() == 0) {
      return;
    }
    for (BranchIndex index : indexes) {
      PairMatcher matcher =
          new PairMatcher(
              definition, index.branch.residual(), scope, this, batch, probeStates, sink);
      int[] keyIds = index.keys.findKeys(evaluateProbeKeys(index.branch.keys(), batch));
      RangeIndex ranges = index.ranges;
      Batch operands =
          ranges == null ? null : tryEvaluate(() -> ranges.evaluateProbeOperands(batch, context));
      if (ranges == null || operands == null) {
        matcher.matchRows(index.keys, keyIds, JoinOutput.MATCHED);
      } else {
        matcher.matchRanges(index.keys, keyIds, ranges, operands);
      }
    }
    if (nullTestIndex != null) {
      nullTestIndex.matchRows(
          batch,
          new PairMatcher(
              definition, definition.residual(), scope, this, batch, probeStates, sink));
    }
  }

  /** Returns null if a bound overflows, which is an error only for a pair that reaches it. */
  private static <T> @Nullable T tryEvaluate(Supplier<T> evaluation) {
    try {
      return evaluation.get();
    } catch (SqlException error) {
      if (!error.getState().canDependOnValue()) {
        throw error;
      }
      return null;
    }
  }

  /** Emits the table's own rows that depend on their match state, after the last probe. */
  void emitRemainingRows(BatchSink sink) {
    definition.output().emitByState(side, rows, states, sink);
  }

  private Batch evaluateKeys(JoinKeys keys) {
    return keys.evaluateKeys(side, rows, context);
  }

  private Batch evaluateProbeKeys(JoinKeys keys, Batch batch) {
    return keys.evaluateKeys(side.getOpposite(), batch, context);
  }
}
