package dev.shunter.core.expression.evaluator;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.ValueBudget;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates fewer rows at a time if the intermediate values of all rows are large, or do not fit in
 * memory.
 *
 * @param evaluator must not be volatile, since it evaluates the rows of a failed slice again
 */
record SlicingEvaluator(Evaluator evaluator, Type type) implements Evaluator {
  /** The limit for the results of one call. It leaves memory to the query's other threads. */
  static final long RESULT_BYTE_LIMIT = 2L * Batch.TARGET_BYTE_COUNT;

  /** Each failure divides the row count of a slice by this. */
  private static final int SLICE_DIVISOR = 8;

  /** A call's results for several rows have exceeded {@link #RESULT_BYTE_LIMIT}. */
  static final class LargeSliceException extends RuntimeException {
    LargeSliceException() {
      super(null, null, false, false);
    }
  }

  @Override
  public Vector evaluate(Selection selection) {
    return tryEvaluate(selection) instanceof Vector result ? result : evaluateSlices(selection);
  }

  private Vector evaluateSlices(Selection selection) {
    ValueBudget budget = selection.budget();
    VectorBuilder results = new VectorBuilder(type, selection.count());
    int sliceRowCount = Math.ceilDiv(selection.count(), SLICE_DIVISOR);
    while (results.size() < selection.count()) {
      int rowCount = Math.min(sliceRowCount, selection.count() - results.size());
      int[] positions = IntStream.range(results.size(), results.size() + rowCount).toArray();
      long initialByteCount = budget.getByteCount();
      Vector slice = tryEvaluate(selection.narrow(positions, rowCount));
      if (slice == null) {
        sliceRowCount = Math.ceilDiv(rowCount, SLICE_DIVISOR);
        continue;
      }
      budget.release(budget.getByteCount() - initialByteCount);
      long resultByteCount = results.getBoxedByteCount();
      int mask = Operands.getMask(slice);
      for (int row = 0; row < rowCount; row++) {
        results.appendFrom(slice, row & mask);
      }
      budget.chargeBytes(results.getBoxedByteCount() - resultByteCount);
    }
    return results.build();
  }

  /** Returns null if {@code selection} has too many rows. */
  private @Nullable Vector tryEvaluate(Selection selection) {
    ValueBudget budget = selection.budget();
    long initialByteCount = budget.getByteCount();
    try {
      return evaluator.evaluate(selection);
    } catch (LargeSliceException _) {
      // Only a call on several rows throws it, so a smaller slice exists.
    } catch (SqlException error) {
      if (error.getState() != SqlState.OUT_OF_MEMORY || selection.count() == 1) {
        throw error;
      }
    }
    budget.release(budget.getByteCount() - initialByteCount);
    return null;
  }
}
