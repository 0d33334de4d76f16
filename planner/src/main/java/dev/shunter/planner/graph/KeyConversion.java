package dev.shunter.planner.graph;

import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.Predicates;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Converts the keys for a cast column to the column's own type, so that its index can serve them.
 */
final class KeyConversion {
  private static final String INTEGER_PATTERN = "^-?[0-9]{1,19}$";
  private static final String UUID_PATTERN = "^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$";

  /** A date whose successor is within the range of timestamps. */
  private static final Literal LATE_DATE =
      new Literal(LocalDate.of(9999, 12, 31).toEpochDay(), Type.DATE);

  /** The length of each unit of {@code date_trunc}, as an interval. */
  private static final Map<String, String> UNIT_LENGTHS =
      Map.of(
          "second",
          "1 second",
          "minute",
          "1 minute",
          "hour",
          "1 hour",
          "day",
          "1 day",
          "week",
          "1 week",
          "month",
          "1 month",
          "quarter",
          "3 months",
          "year",
          "1 year");

  private KeyConversion() {}

  /**
   * Returns a value that equals the operand of {@code cast} whenever {@code key} equals {@code
   * cast}, and that is NULL instead of an error for a key without such a value. Returns null if
   * there is none.
   */
  static @Nullable Expression invertCast(Cast cast, Expression key) {
    if (cast.type().precision() != Type.UNCONSTRAINED) {
      return null;
    }
    Type type = cast.operand().type().withoutModifiers();
    TypeKind castKind = cast.type().kind();
    if (castKind == TypeKind.TEXT || castKind == TypeKind.VARCHAR) {
      Expression text = PlanFactory.convertType(key, Type.TEXT);
      return switch (type.kind()) {
        case SMALLINT, INTEGER, BIGINT ->
            Predicates.createGuarded(
                createMatch(text, INTEGER_PATTERN), convertToBigint(new Cast(text, Type.NUMERIC)));
        case UUID ->
            Predicates.createGuarded(createMatch(text, UUID_PATTERN), new Cast(text, type));
        case ENUM ->
            Predicates.createGuarded(
                new ArrayComparison(
                    ComparisonOperator.EQUAL,
                    false,
                    text,
                    new Literal(type.getLabels(), Type.createArray(Type.TEXT))),
                new Cast(text, type));
        case BPCHAR, CITEXT -> new Cast(text, type);
        case VARCHAR, TEXT -> key;
        default -> null;
      };
    }
    if (Types.isInteger(type)
        && (castKind == TypeKind.NUMERIC
            || (castKind == TypeKind.DOUBLE && type.kind() != TypeKind.BIGINT))) {
      return convertToBigint(PlanFactory.convertType(key, Type.NUMERIC));
    }
    return type.kind() == TypeKind.DATE && castKind == TypeKind.TIMESTAMP
        ? new Cast(key, type)
        : null;
  }

  /**
   * Returns a consequence of {@code comparison}. If its left operand is a cast between date and
   * timestamp or truncates a timestamp, the consequence bounds the converted operand.
   */
  static Expression boundOperand(Comparison comparison) {
    if (comparison.left() instanceof Call(var function, var arguments, var type)
        && function.getName().equals("date_trunc")
        && type.kind() == TypeKind.TIMESTAMP
        && comparison.right().type().kind() == TypeKind.TIMESTAMP
        && arguments.getFirst() instanceof Literal(String unit, _)
        && UNIT_LENGTHS.get(unit.toLowerCase(Locale.ROOT)) instanceof String length) {
      Expression start = comparison.right();
      Expression end =
          Predicates.createIf(
              new Comparison(
                  ComparisonOperator.GREATER, start, new Cast(LATE_DATE, Type.TIMESTAMP)),
              new Literal(Long.MAX_VALUE, Type.TIMESTAMP),
              createCall("+", start, new Cast(new Literal(length, Type.TEXT), Type.INTERVAL)));
      return createBounds(comparison, arguments.getLast(), start, end);
    }
    if (!(comparison.left() instanceof Cast(Expression operand, Type castType))
        || !EnumSet.of(operand.type().kind(), castType.kind())
            .equals(EnumSet.of(TypeKind.DATE, TypeKind.TIMESTAMP))) {
      return comparison;
    }
    Expression value = comparison.right();
    Expression lower = value;
    Expression upper = value;
    if (castType.kind() == TypeKind.DATE) {
      Expression isLate = new Comparison(ComparisonOperator.GREATER, value, LATE_DATE);
      lower = Predicates.createIf(isLate, LATE_DATE, value);
      upper =
          Predicates.createIf(
              isLate,
              new Literal(Long.MAX_VALUE, Type.DATE),
              createCall("+", value, new Literal(1L, Type.INTEGER)));
    }
    Type type = operand.type().withoutModifiers();
    return createBounds(comparison, operand, new Cast(lower, type), new Cast(upper, type));
  }

  /** Returns those inclusive bounds of {@code operand} that {@code comparison} implies. */
  private static Expression createBounds(
      Comparison comparison, Expression operand, Expression lower, Expression upper) {
    Expression lowerBound = new Comparison(ComparisonOperator.GREATER_OR_EQUAL, operand, lower);
    Expression upperBound = new Comparison(ComparisonOperator.LESS_OR_EQUAL, operand, upper);
    return switch (comparison.operator()) {
      case GREATER, GREATER_OR_EQUAL -> lowerBound;
      case LESS, LESS_OR_EQUAL -> upperBound;
      case EQUAL -> new Expression.And(List.of(lowerBound, upperBound, comparison));
      default -> comparison;
    };
  }

  private static Expression convertToBigint(Expression number) {
    return Predicates.createGuarded(
        Predicates.conjoin(
            new Comparison(
                ComparisonOperator.GREATER_OR_EQUAL,
                number,
                new Literal(BigDecimal.valueOf(Long.MIN_VALUE), Type.NUMERIC)),
            new Comparison(
                ComparisonOperator.LESS_OR_EQUAL,
                number,
                new Literal(BigDecimal.valueOf(Long.MAX_VALUE), Type.NUMERIC))),
        new Cast(number, Type.BIGINT));
  }

  private static Expression createMatch(Expression text, String pattern) {
    return createCall("~", text, new Literal(pattern, Type.TEXT));
  }

  private static Expression createCall(String operator, Expression left, Expression right) {
    var resolved =
        BuiltInFunctions.getRegistry()
            .resolveScalar(operator, List.of(left.type().withoutModifiers(), right.type()));
    return new Call(resolved.function(), List.of(left, right), resolved.resultType());
  }
}
