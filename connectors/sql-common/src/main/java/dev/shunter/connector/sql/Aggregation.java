package dev.shunter.connector.sql;

import dev.shunter.core.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call of an aggregate or window function, with translated operands.
 *
 * @param ordering the aggregate's own sort keys as text; empty if it has none
 * @param isDescending whether the first of those keys is descending
 * @param overClause the OVER clause with a leading space; empty for a grouped aggregate
 */
public record Aggregation(
    String name,
    List<SqlExpression> arguments,
    boolean isDistinct,
    @Nullable SqlExpression filter,
    String ordering,
    boolean isDescending,
    String overClause,
    Type type) {
  /** Returns the OVER clause of a function that ignores its frame, with {@code frame} added. */
  public String formatOverClause(String frame) {
    return overClause.substring(0, overClause.length() - 1) + " " + frame + ")";
  }

  public Aggregation withArguments(List<SqlExpression> newArguments) {
    return new Aggregation(
        name, newArguments, isDistinct, filter, ordering, isDescending, overClause, type);
  }
}
