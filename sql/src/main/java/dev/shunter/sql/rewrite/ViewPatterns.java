package dev.shunter.sql.rewrite;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.text.LikePattern;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Validates the patterns of a view before any row is read. A reader can choose a pattern that comes
 * from a setting, and a malformed one would fail only on the texts that reach it.
 */
final class ViewPatterns {
  private static final Set<String> LIKE_OPERATORS = Set.of("~~", "~~*");
  private static final Set<String> REGEX_OPERATORS = Set.of("~", "~*", "!~", "!~*");

  /** Returns its argument, a pattern of {@code operator} or an array of them, unless malformed. */
  private record Validation(ScalarFunction operator) implements ScalarFunction {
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
      checkPatterns(arguments[0]);
      return arguments[0];
    }

    void checkPatterns(@Nullable Object value) {
      if (value instanceof List<?> patterns) {
        patterns.forEach(this::checkPatterns);
      } else if (value instanceof String pattern && LIKE_OPERATORS.contains(operator.getName())) {
        LikePattern.checkEscapes(pattern);
      } else if (value != null) {
        operator.apply(new Object[] {"", value}, Constants.EMPTY_CONTEXT);
      }
    }
  }

  private final ParameterTable parameters;

  private ViewPatterns(ParameterTable parameters) {
    this.parameters = parameters;
  }

  /** Validates the patterns that are parameters in {@code view}. */
  static PlanNode validatePatterns(PlanNode view, ParameterTable parameters) {
    return new ViewPatterns(parameters).rewriteNode(view);
  }

  /** Returns the test for a match in {@code plan} whose pattern is known to be well-formed. */
  static Predicate<Call> createValidityTest(PlanNode plan, ParameterTable parameters) {
    Map<Expression, Expression> arraysByElement = new HashMap<>();
    Plans.visitAll(
        plan,
        node -> {
          if (findUnnestedArray(node) instanceof Expression array) {
            arraysByElement.put(new ColumnReference(node.columns().getFirst()), array);
          }
        });
    return call -> {
      if (!isMatch(call)) {
        return false;
      }
      Expression pattern = call.arguments().getLast();
      return new ViewPatterns(parameters)
          .isValid(arraysByElement.getOrDefault(pattern, pattern), new Validation(call.function()));
    };
  }

  private boolean isValid(Expression patterns, Validation validation) {
    if (!(patterns instanceof Literal literal)) {
      return parameters.findDerivation(patterns) instanceof Call call
          && call.function().equals(validation);
    }
    try {
      validation.checkPatterns(literal.value());
      return true;
    } catch (SqlException error) {
      if (error.getState().isTransient()) {
        throw error;
      }
      return false;
    }
  }

  private PlanNode rewriteNode(PlanNode plan) {
    PlanNode node =
        PlanExpressions.mapOwn(Plans.mapChildren(plan, this::rewriteNode), this::rewriteMatches);
    // The binder's form of LIKE ANY and LIKE ALL.
    if (node instanceof Join(var kind, var left, var right, var condition, Mark mark)
        && mark != null
        && findUnnestedArray(right) != null
        && (mark.test() instanceof Not(var operand) ? operand : mark.test()) instanceof Call match
        && isMatch(match)
        && match.arguments().getLast().equals(new ColumnReference(right.columns().getFirst()))) {
      return new Join(
          kind,
          left,
          PlanExpressions.mapOwn(right, array -> addValidation(match, array)),
          condition,
          mark);
    }
    return node;
  }

  private Expression rewriteMatches(Expression expression) {
    Expression node = Expressions.mapChildren(expression, this::rewriteMatches);
    return node instanceof Call match && isMatch(match)
        ? new Call(
            match.function(),
            List.of(
                match.arguments().getFirst(), addValidation(match, match.arguments().getLast())),
            match.type())
        : node;
  }

  private Expression addValidation(Call match, Expression patterns) {
    return patterns instanceof Parameter && !parameters.isCorrelation(patterns)
        ? parameters.deriveValue(
            new Call(new Validation(match.function()), List.of(patterns), patterns.type()))
        : patterns;
  }

  private static boolean isMatch(Call call) {
    String name = call.function().getName();
    return (LIKE_OPERATORS.contains(name) || REGEX_OPERATORS.contains(name))
        && call.arguments().size() == 2;
  }

  /** Returns the array whose elements are the only column of {@code node}, or null. */
  private static @Nullable Expression findUnnestedArray(PlanNode node) {
    return node instanceof Expand expand
            && expand.columns().size() == 1
            && expand.generators().getFirst().function().getName().equals("unnest")
        ? expand.generators().getFirst().arguments().getFirst()
        : null;
  }
}
