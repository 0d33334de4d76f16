package dev.shunter.core.plan;

import dev.shunter.core.expression.Column;
import dev.shunter.core.function.AggregateFunction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over input columns; a projection below the node computes any expressions.
 *
 * @param filter a boolean column; only rows where it is true are aggregated
 */
public record AggregateCall(
    Column output,
    AggregateFunction function,
    List<Column> arguments,
    boolean isDistinct,
    @Nullable Column filter,
    List<SortKey> ordering) {
  public List<Column> listReadColumns() {
    List<Column> columns = new ArrayList<>(arguments);
    ordering.forEach(key -> columns.add(key.column()));
    if (filter != null) {
      columns.add(filter);
    }
    return columns;
  }
}
