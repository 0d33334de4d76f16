package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.text.LikePattern;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Validates the LIKE patterns of a view before any row is read. A reader can choose a pattern that
 * comes from a setting, and a malformed one would fail only on the texts that match its prefix.
 */
final class ViewPatterns {
  private enum PatternFunction implements ScalarFunction {
    /** Returns its argument, or fails if that ends with an escape character. */
    VALIDATE;

    @Override
    public String getName() {
      return "shunter.validate_pattern";
    }

    @Override
    public boolean isStrict() {
      return true;
    }

    @Override
    public Volatility getVolatility() {
      return Volatility.IMMUTABLE;
    }

    @Override
    public FailureMode getFailureMode() {
      return FailureMode.DOMAIN;
    }

    @Override
    public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
      if (arguments[0] instanceof String pattern) {
        LikePattern.checkEscapes(pattern);
      }
      return arguments[0];
    }
  }

  private ViewPatterns() {}

  static PlanNode validatePatterns(PlanNode plan, ParameterTable parameters) {
    return ViewBarriers.isBarrier(plan)
        ? PlanExpressions.mapAll(plan, expression -> addValidation(expression, parameters))
        : Plans.mapChildren(plan, child -> validatePatterns(child, parameters));
  }

  private static Expression addValidation(Expression expression, ParameterTable parameters) {
    Expression node = Expressions.mapChildren(expression, each -> addValidation(each, parameters));
    if (node instanceof Call(var function, var arguments, var type)
        && Set.of("~~", "~~*").contains(function.getName())
        && arguments.getLast() instanceof Parameter pattern) {
      Expression validated =
          parameters.deriveValue(
              new Call(PatternFunction.VALIDATE, List.of(pattern), pattern.type()));
      return new Call(function, List.of(arguments.getFirst(), validated), type);
    }
    return node;
  }
}
