package dev.shunter.sql.binder;

import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.Type;
import dev.shunter.sql.parameter.Constants;
import org.jspecify.annotations.Nullable;

/**
 * Represents a cast from bigint to bigint in a statement with an inferred table, whose bigint
 * column may hold a fraction that the cast must round. PostgreSQL omits such a cast, so it is
 * ignored wherever expressions are matched.
 */
final class RoundingCasts {
  private RoundingCasts() {}

  /** Returns the result of casting {@code operand} to its own type. */
  static Expression addCast(Expression operand, BindingContext context) {
    return operand.type().equals(Type.BIGINT)
            && Constants.hasColumns(operand)
            && hasInferredTable(context)
        ? new Cast(new Cast(operand, Type.NUMERIC), Type.BIGINT)
        : operand;
  }

  /**
   * Casts {@code operand} to another type. A written {@code ::numeric::bigint} gets a redundant
   * step, which distinguishes it from a rounding cast.
   */
  static Expression createWrittenCast(Expression operand, Type type) {
    Expression cast = new Cast(operand, type);
    return findRoundedOperand(cast) == null
        ? cast
        : new Cast(new Cast(operand, Type.NUMERIC), type);
  }

  /** Returns {@code expression} itself unless its root is a rounding cast. */
  static Expression removeOuterCasts(Expression expression, BindingContext context) {
    return findRoundedOperand(expression) instanceof Expression operand && hasInferredTable(context)
        ? removeOuterCasts(operand, context)
        : expression;
  }

  static Expression removeAllCasts(Expression expression, BindingContext context) {
    return hasInferredTable(context)
        ? Expressions.mapChildren(
            removeOuterCasts(expression, context), child -> removeAllCasts(child, context))
        : expression;
  }

  private static @Nullable Expression findRoundedOperand(Expression expression) {
    return expression instanceof Cast(Cast(var operand, var innerType), var type)
            && type.equals(Type.BIGINT)
            && innerType.equals(Type.NUMERIC)
            && operand.type().equals(Type.BIGINT)
        ? operand
        : null;
  }

  private static boolean hasInferredTable(BindingContext context) {
    return context.getTables().stream().anyMatch(InferredSchema::isInferred);
  }
}
