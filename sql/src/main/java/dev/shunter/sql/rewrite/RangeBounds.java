package dev.shunter.sql.rewrite;

import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.parameter.Constants;
import java.util.List;

/**
 * Adds the bounds of a constant range to the filter {@code column <@ range}, so that a backend
 * without range types can use its indexes.
 */
record RangeBounds(PlanFactory factory) {
  PlanNode addBounds(PlanNode plan) {
    PlanNode node = Plans.mapChildren(plan, this::addBounds);
    return node instanceof Filter(var input, var predicate)
        ? new Filter(input, rewriteCondition(predicate))
        : node;
  }

  /** The result is true exactly if {@code condition} is, but may be false where that is NULL. */
  private Expression rewriteCondition(Expression condition) {
    if (condition instanceof Expression.Or) {
      return Expressions.mapChildren(condition, this::rewriteCondition);
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(condition);
    if (conjuncts.size() > 1) {
      return Expressions.combineConjuncts(
          conjuncts.stream()
              .flatMap(each -> Expressions.splitConjuncts(rewriteCondition(each)).stream())
              .toList());
    }
    if (!(condition instanceof Call(var function, var arguments, _))
        || !List.of("<@", "@>").contains(function.getName())) {
      return condition;
    }
    List<Expression> operands = function.getName().equals("<@") ? arguments : arguments.reversed();
    Expression range = operands.getLast();
    // Few backends can compare a numeric with the infinity that an unbounded range would need.
    if (!(operands.getFirst() instanceof ColumnReference column)
        || column.type().kind() != range.type().kind().findBoundKind()
        || column.type().kind() == TypeKind.NUMERIC
        || !Constants.isValue(range)
        || factory.getParameters().isCorrelation(range)) {
      return condition;
    }
    return Expressions.combineConjuncts(
        List.of(
            new Comparison(ComparisonOperator.GREATER_OR_EQUAL, column, deriveBound(range, true)),
            new Comparison(ComparisonOperator.LESS_OR_EQUAL, column, deriveBound(range, false)),
            condition));
  }

  /** A missing bound becomes the lowest or the highest value of its type. */
  private Expression deriveBound(Expression range, boolean isLower) {
    Type type = range.type().getBoundType();
    long extremum =
        switch (type.kind()) {
          case INTEGER -> isLower ? Integer.MIN_VALUE : Integer.MAX_VALUE;
          case BIGINT -> isLower ? Long.MIN_VALUE : Long.MAX_VALUE;
          default -> isLower ? DateTimes.NEGATIVE_INFINITY : DateTimes.INFINITY;
        };
    Expression bound = factory.createCall(isLower ? "lower" : "upper", range);
    return factory
        .getParameters()
        .deriveValue(new Coalesce(List.of(bound, new Literal(extremum, type)), type));
  }
}
