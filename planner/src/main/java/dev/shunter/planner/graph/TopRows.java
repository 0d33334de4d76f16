package dev.shunter.planner.graph;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The ORDER BY and LIMIT of a block that only selects the first rows of its joins. One input can
 * then be read in batches of its own first rows, until enough of them have survived the joins.
 *
 * <p>If the block groups its rows, the keys are group keys. A batch with all ties of its last row
 * then holds only whole groups, so each batch is aggregated by itself.
 *
 * @param bodyOperatorCount the number of filters, projections and aggregates below the sort, or
 *     else the limit
 * @param keys empty if there is neither ORDER BY nor an aggregate
 * @param keyValues the value of each key, over the columns of the joins
 */
public record TopRows(
    int bodyOperatorCount,
    List<SortKey> keys,
    List<Expression> keyValues,
    boolean isGrouped,
    Limit limit) {
  /**
   * Returns null unless {@code operators} start with filters, projections and aggregates, an
   * optional sort and a limit. The first sort key must be a key of each aggregate.
   */
  public static @Nullable TopRows find(List<PlanNode> operators) {
    List<PlanNode> bodyOperators =
        operators.stream()
            .takeWhile(
                node ->
                    node instanceof Project || node instanceof Filter || node instanceof Aggregate)
            .toList();
    List<PlanNode> others =
        operators.stream()
            .skip(bodyOperators.size())
            .filter(node -> !(node instanceof Project))
            .toList();
    List<SortKey> keys =
        !others.isEmpty() && others.getFirst() instanceof Sort sort ? sort.keys() : List.of();
    int limitIndex = keys.isEmpty() ? 0 : 1;
    if (limitIndex >= others.size()
        || !(others.get(limitIndex) instanceof Limit limit)
        || Constants.isNullLiteral(limit.count())
        || ViewBarriers.isBarrier(limit)) {
      return null;
    }
    List<Expression> values = Nodes.createReferences(Nodes.getKeyColumns(keys));
    boolean isGrouped = false;
    for (PlanNode operator : bodyOperators.reversed()) {
      if (operator instanceof Project project) {
        Map<Column, Expression> definitions = Nodes.getDefinitions(project);
        // Inlining into a computed value could double its size at each projection.
        values =
            values.stream()
                .map(
                    value ->
                        value instanceof ColumnReference
                            ? Expressions.replaceColumns(value, definitions)
                            : value)
                .toList();
      } else if (operator instanceof Aggregate aggregate) {
        if (keys.isEmpty()) {
          keys = orderGroups(aggregate);
          values = Nodes.createReferences(Nodes.getKeyColumns(keys));
        }
        List<Expression> groupKeys = Nodes.createReferences(aggregate.keys());
        values = values.stream().takeWhile(groupKeys::contains).toList();
        if (values.isEmpty()) {
          return null;
        }
        isGrouped = true;
      }
    }
    return new TopRows(
        bodyOperators.size(), keys.subList(0, values.size()), values, isGrouped, limit);
  }

  /** Without ORDER BY, any order that keeps the rows of a group adjacent serves. */
  private static List<SortKey> orderGroups(Aggregate aggregate) {
    return aggregate.keys().stream()
        .filter(key -> Types.isOrderable(key.type()))
        .map(key -> new SortKey(key, false, false))
        .toList();
  }

  /** Counts the leading keys that can be computed from {@code columns} before the joins. */
  public int countAvailableKeys(List<Column> columns) {
    return (int)
        keyValues.stream()
            .takeWhile(
                value -> Predicates.usesOnly(value, columns) && Operators.canEvaluateEarly(value))
            .count();
  }

  /** Returns {@code input} in the order of the first {@code keyCount} keys, with their values. */
  public PlanNode sortInput(PlanNode input, int keyCount, IntSupplier columnIds) {
    List<Assignment> computedKeys = new ArrayList<>();
    List<SortKey> prefix = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      SortKey key = keys.get(index);
      Column column;
      if (keyValues.get(index) instanceof ColumnReference reference) {
        column = reference.column();
      } else {
        column = new Column(columnIds.getAsInt(), key.column().name(), key.column().type());
        computedKeys.add(new Assignment(column, keyValues.get(index)));
      }
      prefix.add(new SortKey(column, key.isDescending(), key.isNullsFirst()));
    }
    return prefix.isEmpty() ? input : new Sort(Nodes.addColumns(input, computedKeys), prefix);
  }
}
