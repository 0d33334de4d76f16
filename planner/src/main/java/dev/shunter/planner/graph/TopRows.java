package dev.shunter.planner.graph;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.SortKey;
import dev.shunter.sql.algebra.ViewBarriers;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ORDER BY and LIMIT of a block that only selects the first rows of its joins. One input can
 * then be cut to its own first rows, provided that enough of them survive the joins.
 *
 * @param keys empty if there is no ORDER BY
 */
public record TopRows(List<SortKey> keys, Limit limit) {
  /** Returns null unless {@code operators} are projections, an optional sort and a limit. */
  public static @Nullable TopRows find(List<PlanNode> operators) {
    List<PlanNode> others = operators.stream().filter(node -> !(node instanceof Project)).toList();
    if (others.isEmpty()
        || others.size() > 2
        || !(others.getLast() instanceof Limit limit)
        || !limit.tieKeys().isEmpty()
        || ViewBarriers.isBarrier(limit)) {
      return null;
    }
    if (others.size() == 1) {
      return new TopRows(List.of(), limit);
    }
    if (!(others.getFirst() instanceof Sort sort)) {
      return null;
    }
    // A key that a projection renames is sorted by its source column.
    List<SortKey> keys = new ArrayList<>(sort.keys());
    for (PlanNode operator : operators.subList(0, operators.indexOf(sort)).reversed()) {
      for (Assignment assignment : ((Project) operator).assignments()) {
        if (assignment.expression() instanceof ColumnReference(Column source)) {
          keys.replaceAll(
              key ->
                  key.column().equals(assignment.column())
                      ? new SortKey(source, key.isDescending(), key.isNullsFirst())
                      : key);
        }
      }
    }
    return new TopRows(keys, limit);
  }

  /** Returns {@code input} in the order of the block's result, or null if it does not decide it. */
  public @Nullable PlanNode sortInput(PlanNode input) {
    List<Column> columns = input.columns();
    List<SortKey> prefix = keys.stream().takeWhile(key -> columns.contains(key.column())).toList();
    if (prefix.size() < keys.size() && !containsPrimaryKey(input, prefix)) {
      return null;
    }
    return prefix.isEmpty() ? input : new Sort(input, prefix);
  }

  private static boolean containsPrimaryKey(PlanNode input, List<SortKey> prefix) {
    if (!((input instanceof Filter filter ? filter.input() : input) instanceof Scan scan)) {
      return false;
    }
    List<Integer> sorted =
        prefix.stream()
            .map(key -> scan.columnIndexes().get(scan.columns().indexOf(key.column())))
            .toList();
    return !scan.table().getEnforcedKey().isEmpty()
        && sorted.containsAll(scan.table().getEnforcedKey());
  }
}
