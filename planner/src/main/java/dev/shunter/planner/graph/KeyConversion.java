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
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Converts the keys for a cast column to the column's own type, so that its index can serve them.
 */
final class KeyConversion {
  private static final String INTEGER_PATTERN = "^-?[0-9]{1,19}$";
  private static final String UUID_PATTERN = "^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$";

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
    return new Call(
        BuiltInFunctions.getRegistry().resolveScalar("~", List.of(Type.TEXT, Type.TEXT)).function(),
        List.of(text, new Literal(pattern, Type.TEXT)),
        Type.BOOLEAN);
  }
}
