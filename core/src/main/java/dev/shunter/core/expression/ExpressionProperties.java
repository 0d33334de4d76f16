package dev.shunter.core.expression;

import dev.shunter.core.conversion.Casts;
import dev.shunter.core.datetime.DateTimeFields;
import dev.shunter.core.datetime.DateTimeUnit;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeCategory;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;

/** What a planner must know before it moves, duplicates or folds an expression. */
public final class ExpressionProperties {
  private ExpressionProperties() {}

  /** Returns the most restrictive failure mode of {@code expression} and its descendants. */
  public static FailureMode getFailureMode(Expression expression) {
    return findMaximum(
        expression,
        node ->
            switch (node) {
              case Call call -> getCallFailureMode(call);
              case Cast cast -> getCastFailureMode(cast.operand().type(), cast.type());
              default -> FailureMode.NEVER;
            });
  }

  /** Returns the highest volatility of {@code expression} and its descendants. */
  public static Volatility getVolatility(Expression expression) {
    return findMaximum(
        expression,
        node ->
            switch (node) {
              case Call call -> call.function().getVolatility();
              case Cast cast when isContextDependent(cast.operand().type(), cast.type()) ->
                  Volatility.STABLE;
              default -> Volatility.IMMUTABLE;
            });
  }

  public static boolean isVolatile(Expression expression) {
    return getVolatility(expression) == Volatility.VOLATILE;
  }

  /** Tests whether {@code node} itself is a call of {@code set_config}. */
  public static boolean isSettingChange(Expression node) {
    return node instanceof Call call && call.function().getName().equals("set_config");
  }

  /** Tests whether {@code expression} may be evaluated on rows that the query rejects later. */
  public static boolean isSafe(Expression expression) {
    return getFailureMode(expression) != FailureMode.DOMAIN && !isVolatile(expression);
  }

  private static <T extends Comparable<T>> T findMaximum(
      Expression expression, Function<Expression, T> property) {
    T maximum = property.apply(expression);
    for (Expression child : Expressions.getChildren(expression)) {
      T value = findMaximum(child, property);
      maximum = value.compareTo(maximum) > 0 ? value : maximum;
    }
    return maximum;
  }

  private static FailureMode getCallFailureMode(Call call) {
    FailureMode declared = call.function().getFailureMode();
    if (declared != FailureMode.DOMAIN) {
      return declared;
    }
    List<Expression> arguments = call.arguments();
    if (call.function().getName().equals("timezone")
        && arguments.getFirst().equals(new Literal("UTC", Type.TEXT))) {
      return FailureMode.NEVER;
    }
    return switch (call.function().getName()) {
      case "/", "%", "mod", "div" ->
          isNeverZero(arguments.getLast()) ? FailureMode.OVERFLOW : declared;
      case "date_trunc" ->
          hasValidUnit(call, DateTimeFields::canTruncate) && isRowIndependent(arguments, 2)
              ? FailureMode.NEVER
              : declared;
      case "extract", "date_part" ->
          hasValidUnit(call, DateTimeFields::canExtract) ? FailureMode.NEVER : declared;
      case "timezone", "date_bin" ->
          isRowIndependent(arguments.subList(0, 1), 0) ? FailureMode.OVERFLOW : declared;
      case "substring", "substr", "split_part" -> {
        boolean hasPattern = arguments.get(1).type().kind() == TypeKind.TEXT;
        yield isRowIndependent(arguments, hasPattern ? 1 : 2) ? FailureMode.NEVER : declared;
      }
      case "~~",
          "~~*",
          "~",
          "~*",
          "!~",
          "!~*",
          "like_escape",
          "similar_to_escape",
          "regexp_like",
          "regexp_count",
          "regexp_instr",
          "regexp_substr",
          "regexp_match",
          "regexp_replace",
          "regexp_split_to_array",
          "to_char" ->
          isRowIndependent(arguments, Math.min(1, arguments.size() - 1))
              ? FailureMode.NEVER
              : declared;
      default -> declared;
    };
  }

  /**
   * Tests whether the arguments from {@code start} on have no column references. An error that only
   * they can cause is the same for every row, so moving the call cannot make it depend on a row
   * that the query rejects.
   */
  private static boolean isRowIndependent(List<Expression> arguments, int start) {
    return arguments.stream()
        .skip(start)
        .noneMatch(
            argument -> Expressions.containsMatch(argument, ColumnReference.class::isInstance));
  }

  private static boolean isNeverZero(Expression divisor) {
    Expression expression = removeWideningCasts(divisor);
    if (expression instanceof Case(var conditions, var results, var otherwise, var _)) {
      return results.stream().allMatch(ExpressionProperties::isNeverZero)
          && (isNeverZero(otherwise)
              || conditions.stream().anyMatch(condition -> isZeroTest(condition, otherwise)));
    }
    return expression instanceof Literal(var value, var _)
        && (value == null || (value instanceof Number number && number.doubleValue() != 0));
  }

  /** Recognizes {@code operand = 0}, the condition of {@code NULLIF(operand, 0)}. */
  private static boolean isZeroTest(Expression condition, Expression operand) {
    return condition instanceof Comparison(var operator, var left, var right)
        && operator == ComparisonOperator.EQUAL
        && removeWideningCasts(left).equals(removeWideningCasts(operand))
        && getVolatility(operand) != Volatility.VOLATILE
        && removeWideningCasts(right) instanceof Literal literal
        && literal.value() instanceof Number number
        && number.doubleValue() == 0
        && !(number instanceof BigDecimal decimal && decimal.signum() != 0);
  }

  /** Removes the casts that map zero, and only zero, to zero. */
  private static Expression removeWideningCasts(Expression expression) {
    if (expression instanceof Cast(var operand, var type)
        && type.precision() == Type.UNCONSTRAINED
        && Types.canCoerce(operand.type(), type, CoercionContext.IMPLICIT)) {
      return removeWideningCasts(operand);
    }
    return expression;
  }

  private static boolean hasValidUnit(Call call, BiPredicate<DateTimeUnit, TypeKind> isSupported) {
    DateTimeUnit unit =
        call.arguments().getFirst() instanceof Literal literal
                && literal.value() instanceof String name
            ? DateTimeUnit.findByName(name)
            : null;
    return unit != null && isSupported.test(unit, call.arguments().get(1).type().kind());
  }

  private static FailureMode getCastFailureMode(Type from, Type to) {
    if (from.kind() == to.kind() && !to.components().isEmpty()) {
      return IntStream.range(0, to.components().size())
          .mapToObj(
              index -> getCastFailureMode(from.getComponentType(index), to.getComponentType(index)))
          .reduce(FailureMode.NEVER, BinaryOperator.maxBy(Comparator.<FailureMode>naturalOrder()));
    }
    if (TypeCategory.classify(to) == TypeCategory.STRING || to.kind() == TypeKind.CHAR) {
      return Types.isInteger(from) && to.kind() == TypeKind.CHAR
          ? FailureMode.OVERFLOW
          : FailureMode.NEVER;
    }
    if (from.kind() != to.kind()
        && (TypeCategory.classify(from) == TypeCategory.STRING
            || from.kind() == TypeKind.UNKNOWN
            || from.kind() == TypeKind.JSON
            || from.kind() == TypeKind.JSONB)) {
      return FailureMode.DOMAIN;
    }
    boolean isWidening =
        Types.canCoerce(from, to, CoercionContext.IMPLICIT)
            && (to.kind() != TypeKind.NUMERIC || to.precision() == Type.UNCONSTRAINED);
    return isWidening
            || from.equals(to)
            || from.kind() == TypeKind.BOOLEAN
            || to.kind() == TypeKind.BOOLEAN
            || to.kind() == TypeKind.DATE
        ? FailureMode.NEVER
        : FailureMode.OVERFLOW;
  }

  /** Tests whether a cast reads the time zone, DateStyle, the clock or the catalog. */
  private static boolean isContextDependent(Type from, Type to) {
    if (from.withoutModifiers().equals(to.withoutModifiers())) {
      return false;
    }
    boolean parsesDateTime = Casts.containsDateTime(to) && containsString(from);
    return parsesDateTime || hasContextDependentText(from) || hasContextDependentText(to);
  }

  private static boolean containsString(Type type) {
    return TypeCategory.classify(type) == TypeCategory.STRING
        || type.kind() == TypeKind.UNKNOWN
        || type.components().stream().anyMatch(ExpressionProperties::containsString);
  }

  private static boolean hasContextDependentText(Type type) {
    return type.kind() == TypeKind.TIMESTAMPTZ
        || type.kind() == TypeKind.TSTZRANGE
        || Casts.isObjectAlias(type)
        || type.components().stream().anyMatch(ExpressionProperties::hasContextDependentText);
  }
}
