package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Types;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.List;

/**
 * Replaces the filter {@code CASE WHEN c THEN 1 ELSE 0 END = 1} by {@code c}, which an index can
 * serve. BI tools write conditions so for databases without a boolean type.
 */
final class IndicatorFilters {
  private IndicatorFilters() {}

  static PlanNode unwrapConditions(PlanNode plan, ParameterTable parameters) {
    PlanNode node = Plans.mapChildren(plan, child -> unwrapConditions(child, parameters));
    return switch (node) {
      case Filter(var input, var predicate) -> new Filter(input, unwrapAll(predicate, parameters));
      case PlanNode.Join(var kind, var left, var right, var condition, var mark) ->
          new PlanNode.Join(kind, left, right, unwrapAll(condition, parameters), mark);
      default -> node;
    };
  }

  private static Expression unwrapAll(Expression condition, ParameterTable parameters) {
    List<Expression> conjuncts = Expressions.splitConjuncts(condition);
    List<Expression> unwrapped =
        conjuncts.stream()
            .flatMap(each -> Expressions.splitConjuncts(unwrap(each, parameters)).stream())
            .toList();
    return unwrapped.equals(conjuncts) ? condition : Expressions.combineConjuncts(unwrapped);
  }

  private static Expression unwrap(Expression conjunct, ParameterTable parameters) {
    if (!(conjunct instanceof Comparison(var operator, Case indicator, var value))
        || indicator.conditions().size() != 1
        || !Types.isInteger(indicator.type())
        || !Constants.isValue(value)
        || !Constants.isValue(indicator.results().getFirst())
        || !Constants.isValue(indicator.otherwise())
        || !ExpressionProperties.isSafe(conjunct)) {
      return conjunct;
    }
    Expression ifTrue =
        parameters.pinLiterals(new Comparison(operator, indicator.results().getFirst(), value));
    Expression otherwise =
        parameters.pinLiterals(new Comparison(operator, indicator.otherwise(), value));
    return ifTrue.equals(Literal.TRUE) && otherwise instanceof Literal && !otherwise.equals(ifTrue)
        ? indicator.conditions().getFirst()
        : conjunct;
  }
}
