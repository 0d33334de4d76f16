package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.NumberBounds;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The list of the scalar operations that cannot fail on any row. Whatever it omits counts as able
 * to fail. A failure mode of NEVER proves nothing here: it only allows a move that PostgreSQL
 * makes.
 */
final class TotalExpressions {
  private static final Set<String> FUNCTIONS =
      splitNames(
          """
          starts_with ^@ length char_length character_length octet_length lower upper btrim ltrim
          rtrim left right strpos position reverse ascii md5 greatest least num_nulls num_nonnulls
          cardinality array_length array_subscript record_field isfinite cbrt & | shunter.hold""");

  /** For {@code json}, these fail on an escaped NUL character. */
  private static final Set<String> JSONB_FUNCTIONS =
      splitNames("-> ->> #> #>> @> <@ ? ?| ?& jsonb_typeof");

  private static final Set<String> ARITHMETIC_OPERATORS = splitNames("+ - * / % mod abs");

  /** The kinds other than strings and numbers whose text is short. */
  private static final Set<TypeKind> PRINTABLE_KINDS =
      EnumSet.of(
          TypeKind.BOOLEAN,
          TypeKind.UUID,
          TypeKind.ENUM,
          TypeKind.CITEXT,
          TypeKind.DATE,
          TypeKind.TIMESTAMP);

  private final Predicate<Call> hasValidPattern;
  private final NumberBounds bounds;

  /** Creates the list for the expressions of {@code plan}. */
  TotalExpressions(PlanNode plan, ParameterTable parameters) {
    hasValidPattern = ViewPatterns.createValidityTest(plan, parameters);
    bounds = NumberBounds.createFor(plan);
  }

  boolean isTotal(Expression expression) {
    return findFalliblePart(expression) == null;
  }

  /** Returns the first operation in {@code expression} that is not on the list, or null. */
  @Nullable Expression findFalliblePart(Expression expression) {
    for (Expression child : Expressions.getChildren(expression)) {
      if (findFalliblePart(child) instanceof Expression part) {
        return part;
      }
    }
    return isTotalNode(expression, bounds)
            || (expression instanceof Call call && hasValidPattern.test(call))
        ? null
        : expression;
  }

  /** As {@link #isTotal}, but counts every pattern match as able to fail. */
  static boolean isTotalWithoutPatterns(Expression expression, NumberBounds bounds) {
    return !Expressions.containsMatch(expression, node -> !isTotalNode(node, bounds));
  }

  /** Tests whether every error of {@code expression} is among {@code Laziness.OVERFLOW_STATES}. */
  static boolean failsOnlyByOverflow(Expression expression) {
    return ExpressionProperties.isSafe(expression)
        && !Expressions.containsMatch(
            expression, node -> !isTotalNode(node, NumberBounds.DECLARED) && !isArithmetic(node));
  }

  private static boolean isArithmetic(Expression node) {
    return switch (node) {
      case Call call -> ARITHMETIC_OPERATORS.contains(call.function().getName());
      // NaN as an integer raises 0A000.
      case Cast(var operand, var type) ->
          isNumber(operand.type())
              && isNumber(type)
              && !(operand.type().kind() == TypeKind.NUMERIC && Types.isInteger(type));
      default -> false;
    };
  }

  private static boolean isTotalNode(Expression node, NumberBounds bounds) {
    return switch (node) {
      case Call call -> isTotalCall(call, bounds);
      case Cast(var operand, var type) ->
          ViewBarriers.isLeakproofNode(node)
              || bounds.isTotal(node)
              || operand.type().withoutModifiers().equals(type)
              || ((type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR)
                  && (Types.isString(operand.type())
                      || isNumber(operand.type())
                      || PRINTABLE_KINDS.contains(operand.type().kind())))
              || (type.kind() == TypeKind.DATE && operand.type().kind() == TypeKind.TIMESTAMP);
      default -> ViewBarriers.isLeakproofNode(node);
    };
  }

  private static boolean isTotalCall(Call call, NumberBounds bounds) {
    String name = call.function().getName();
    List<Expression> arguments = call.arguments();
    if (arguments.isEmpty()) {
      return false;
    }
    TypeKind kind = arguments.getFirst().type().kind();
    if (FUNCTIONS.contains(name) || (kind == TypeKind.JSONB && JSONB_FUNCTIONS.contains(name))) {
      return true;
    }
    return switch (name) {
      case "substring", "substr", "split_part" ->
          arguments.getLast() instanceof Literal(Long number, var _) && number > 0;
      case "extract", "date_part" ->
          Set.of(TypeKind.DATE, TypeKind.TIMESTAMP).contains(arguments.getLast().type().kind())
              && ExpressionProperties.getFailureMode(call) == FailureMode.NEVER;
      case AggregateOverflows.TRIAL_NAME -> call.function().getFailureMode() == FailureMode.NEVER;
      default -> bounds.isTotal(call);
    };
  }

  private static boolean isNumber(Type type) {
    return Types.NUMBER_WIDENING_ORDER.contains(type.kind());
  }

  private static Set<String> splitNames(String names) {
    return Set.of(names.split("\\s+", -1));
  }
}
