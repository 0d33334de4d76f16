package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.HashSet;
import java.util.Set;

/**
 * Adds a top-N below a {@code row_number() <= n} filter whose window has a single partition, as
 * LATERAL top-N for one key has. A backend can then stop after n rows instead of numbering all. For
 * {@code rank()}, the top-N includes ties.
 */
final class WindowTopN {
  private static final Set<ComparisonOperator> UPPER_BOUNDS =
      Set.of(ComparisonOperator.EQUAL, ComparisonOperator.LESS, ComparisonOperator.LESS_OR_EQUAL);

  private static final Set<String> NUMBERINGS = Set.of("row_number", "rank");

  private WindowTopN() {}

  static PlanNode limitWindows(PlanNode plan, ParameterTable parameters) {
    PlanNode node = Plans.mapChildren(plan, child -> limitWindows(child, parameters));
    if (!(node instanceof Filter(Window window, var predicate))
        || !window.calls().stream().allMatch(call -> NUMBERINGS.contains(call.name()))
        || !hasSinglePartition(window)) {
      return node;
    }
    boolean needsTies = window.calls().stream().anyMatch(call -> call.name().equals("rank"));
    // Backends evaluate a rank, but no limit with ties.
    if (needsTies && (window.ordering().isEmpty() || countBackends(window) < 2)) {
      return node;
    }
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (conjunct instanceof Comparison(var operator, ColumnReference(var column), var bound)
          && UPPER_BOUNDS.contains(operator)
          && window.calls().stream().anyMatch(call -> call.output().equals(column))
          && Constants.isValue(bound)
          && !parameters.isCorrelation(bound)) {
        Expression zero = Constants.createBigint(0);
        Expression count =
            Predicates.createIf(
                new Comparison(ComparisonOperator.GREATER, bound, zero),
                PlanFactory.convertType(bound, Type.BIGINT),
                zero);
        Expression rowCount = parameters.deriveValue(count);
        PlanNode limited =
            needsTies
                ? new PlanNode.Limit(
                    new PlanNode.Sort(window.input(), window.ordering()),
                    rowCount,
                    new Expression.Literal(null, Type.BIGINT),
                    Nodes.getKeyColumns(window.ordering()))
                : LimitPushdown.limitInOrder(window.input(), window.ordering(), rowCount);
        return new Filter(Plans.mapChildren(window, _ -> limited), predicate);
      }
    }
    return node;
  }

  private static int countBackends(PlanNode plan) {
    Set<String> backends = new HashSet<>();
    Plans.visitAll(
        plan,
        node -> {
          if (node instanceof PlanNode.Scan scan) {
            backends.add(scan.table().backend());
          }
        });
    return backends.size();
  }

  private static boolean hasSinglePartition(Window window) {
    Set<Column> fixed = new HashSet<>();
    for (Expression fact : ImpliedFilters.collectFacts(window.input())) {
      if (fact instanceof Comparison(var operator, ColumnReference(var column), var value)
          && operator == ComparisonOperator.EQUAL
          && Constants.isValue(value)) {
        fixed.add(column);
      }
    }
    return fixed.containsAll(window.partitionKeys());
  }
}
