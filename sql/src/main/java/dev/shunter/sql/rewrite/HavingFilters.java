package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Filters the input of a grouping by {@code x > c} if its only aggregate is {@code max(x)}, and it
 * keeps only groups with {@code max(x) > c}. Likewise for {@code min} and {@code bool_or}.
 */
final class HavingFilters {
  private HavingFilters() {}

  static PlanNode deriveFilters(PlanNode plan) {
    PlanNode node = Plans.mapChildren(plan, HavingFilters::deriveFilters);
    if (!(node instanceof Filter(Aggregate(var input, var keys, var calls), var predicate))
        || calls.size() != 1) {
      return node;
    }
    List<Expression> filters = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (deriveFilter(conjunct, calls.getFirst()) instanceof Expression filter) {
        filters.add(filter);
      }
    }
    return filters.isEmpty() || !PlanProperties.isSafe(node)
        ? node
        : new Filter(new Aggregate(Nodes.addFilter(input, filters), keys, calls), predicate);
  }

  private static @Nullable Expression deriveFilter(Expression conjunct, AggregateCall call) {
    String name = call.function().getName();
    if (name.equals("bool_or") && conjunct.equals(new ColumnReference(call.output()))) {
      return new ColumnReference(call.arguments().getFirst());
    }
    if (!(name.equals("max") || name.equals("min"))
        || !(conjunct instanceof Comparison(var operator, ColumnReference(var column), var bound))
        || !column.equals(call.output())
        || !Constants.isValue(bound)
        || call.arguments().getFirst().type().kind() != column.type().kind()) {
      return null;
    }
    ComparisonOperator inclusive =
        name.equals("max") ? ComparisonOperator.GREATER_OR_EQUAL : ComparisonOperator.LESS_OR_EQUAL;
    ComparisonOperator exclusive =
        name.equals("max") ? ComparisonOperator.GREATER : ComparisonOperator.LESS;
    return operator == ComparisonOperator.EQUAL || operator == inclusive || operator == exclusive
        ? new Comparison(
            operator == exclusive ? exclusive : inclusive,
            new ColumnReference(call.arguments().getFirst()),
            bound)
        : null;
  }
}
