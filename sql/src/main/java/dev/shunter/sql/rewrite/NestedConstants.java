package dev.shunter.sql.rewrite;

import dev.shunter.core.concurrent.PlanningBudget;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Exposes the constants that decide an AND or OR from within one of its operands. PostgreSQL folds
 * {@code 1 / a = 1 AND (b AND false)} before it evaluates a row. Here a constant's value is known
 * only at execution, so the decision becomes a further operand, which {@link ConstantHoister}
 * orders.
 */
final class NestedConstants {
  private final ParameterTable parameters;

  private NestedConstants(ParameterTable parameters) {
    this.parameters = parameters;
  }

  static PlanNode exposeConstants(PlanNode plan, ParameterTable parameters) {
    return PlanExpressions.mapAll(plan, new NestedConstants(parameters)::addDecisions);
  }

  private Expression addDecisions(Expression expression) {
    return switch (expression) {
      case And(var operands) -> new And(addDecisions(operands, false));
      case Or(var operands) -> new Or(addDecisions(operands, true));
      default -> Expressions.mapChildren(expression, this::addDecisions);
    };
  }

  /**
   * Precedes each operand that can fold to {@code decidingValue} by a constant with that effect.
   */
  private List<Expression> addDecisions(List<Expression> operands, boolean decidingValue) {
    boolean canFail =
        operands.stream()
            .anyMatch(each -> ExpressionProperties.getFailureMode(each) != FailureMode.NEVER);
    List<Expression> extended = new ArrayList<>();
    for (Expression operand : operands) {
      Expression test =
          canFail && !isImmutableConstant(operand)
              ? createFoldTest(operand, decidingValue)
              : Literal.FALSE;
      if (!test.equals(Literal.FALSE)) {
        extended.add(decidingValue ? test : new Not(test));
      }
      extended.add(addDecisions(operand));
    }
    return extended;
  }

  /** Returns a constant that is true if {@code condition} folds to {@code value}, or else false. */
  private Expression createFoldTest(Expression condition, boolean value) {
    PlanningBudget.chargeNodes(1);
    return switch (condition) {
      case Not(var operand) -> createFoldTest(operand, !value);
      case And(var operands) -> combineFoldTests(operands, value, value);
      case Or(var operands) -> combineFoldTests(operands, value, !value);
      default ->
          isImmutableConstant(condition)
              ? Predicates.createIsTrue(value ? condition : new Not(condition))
              : Literal.FALSE;
    };
  }

  private Expression combineFoldTests(
      List<Expression> operands, boolean value, boolean needsAllOperands) {
    List<Expression> tests =
        operands.stream()
            .map(operand -> createFoldTest(operand, value))
            .filter(test -> !test.equals(Literal.FALSE))
            .toList();
    if (tests.isEmpty() || (needsAllOperands && tests.size() < operands.size())) {
      return Literal.FALSE;
    }
    return needsAllOperands
        ? Expressions.combineConjuncts(tests)
        : Predicates.combineDisjuncts(tests);
  }

  private boolean isImmutableConstant(Expression expression) {
    return !Expressions.containsMatch(
            expression, node -> node instanceof ColumnReference || parameters.isCorrelation(node))
        && ExpressionProperties.getVolatility(expression) == Volatility.IMMUTABLE;
  }
}
