package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** MongoDB reads every document for {@code $min} and {@code $max}, even of an indexed field. */
final class IndexedExtrema {
  private IndexedExtrema() {}

  /**
   * Returns the rows of the aggregate's input that hold its extrema, each read from the end of an
   * index. Returns null if the aggregate has keys or another call, or if an index is missing.
   */
  static @Nullable PlanNode findRows(Aggregate aggregate, Predicate<Sort> isIndexed) {
    if (!aggregate.keys().isEmpty()
        || aggregate.calls().isEmpty()
        || !aggregate.calls().stream().allMatch(IndexedExtrema::isExtremum)) {
      return null;
    }
    List<Column> columns =
        aggregate.calls().stream().map(call -> call.arguments().getFirst()).distinct().toList();
    List<PlanNode> firstRows = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Column column = call.arguments().getFirst();
      boolean isMaximum = call.function().getName().equals("max");
      // An index has its nulls before all values.
      Sort sort =
          new Sort(
              new Filter(aggregate.input(), new Not(new IsNull(new ColumnReference(column)))),
              List.of(new SortKey(column, isMaximum, !isMaximum)));
      if (!isIndexed.test(sort)) {
        return null;
      }
      Limit firstRow =
          new Limit(sort, new Literal(1L, Type.BIGINT), new Literal(null, Type.BIGINT), List.of());
      firstRows.add(Plans.selectColumns(firstRow, columns));
    }
    return firstRows.size() == 1 ? firstRows.getFirst() : new Union(firstRows, columns);
  }

  private static boolean isExtremum(AggregateCall call) {
    return call.filter() == null && List.of("min", "max").contains(call.function().getName());
  }
}
