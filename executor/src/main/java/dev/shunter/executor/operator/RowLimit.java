package dev.shunter.executor.operator;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;

/** The compiled count and offset of a limit. */
public final class RowLimit {
  private final ScalarValue count;
  private final ScalarValue offset;

  public RowLimit(Expression count, Expression offset) {
    this.count = ScalarValue.compile(count);
    this.offset = ScalarValue.compile(offset);
  }

  /** Returns the offset plus the count, or the largest long if there is no limit. */
  public long computeEnd(EvaluationContext context) {
    long start = computeStart(context);
    if (!(count.evaluate(context) instanceof Long rowCount)) {
      return Long.MAX_VALUE;
    }
    if (rowCount < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
    }
    return start + Math.min(rowCount, Long.MAX_VALUE - start);
  }

  long computeStart(EvaluationContext context) {
    long start = offset.evaluate(context) instanceof Long value ? value : 0;
    if (start < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative");
    }
    return start;
  }
}
