package dev.shunter.sql.binder;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.type.Type;
import java.util.List;

/** The NULL result of NULLIF, through which the second argument's collation reaches the result. */
enum CollatedNull implements CollationMarker {
  INSTANCE;

  static Expression createValue(Type type, Expression source, BindingContext context) {
    Expression value = new Expression.Literal(null, type);
    return !CollationResolver.isCollatable(type)
            || source instanceof Expression.Literal
            || source instanceof Expression.Parameter
        ? value
        : new Expression.Call(
            INSTANCE, List.of(value, context.getFactory().repeatExpression(source)), type);
  }

  @Override
  public Collation deriveCollation(Collation operandCollation) {
    return operandCollation;
  }
}
