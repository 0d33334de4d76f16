package dev.shunter.connector.sql.compensation;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.type.TypeKind;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Translates a call together with an inner call, where the pair is exact or cheaper. */
record NestedCalls(CompensatingDialect dialect, Function<Expression, SqlExpression> translator) {
  /** Returns null if {@code call} is to be translated by itself. */
  @Nullable SqlExpression findTranslation(Call call) {
    String name = call.function().getName();
    List<Expression> arguments = call.arguments();
    if (call.type().kind() == TypeKind.NUMERIC
        && (name.equals("floor") || name.equals("round"))
        && findCall(arguments.getFirst(), "/") instanceof Call quotient) {
      SqlExpression dividend = translator.apply(quotient.arguments().getFirst());
      SqlExpression divisor = translator.apply(quotient.arguments().getLast());
      if (name.equals("floor")) {
        return divisor.constant() == null
            ? null
            : dialect.getDecimals().divideAndFloor(dividend, divisor);
      }
      return new CallTranslator(dialect)
          .roundQuotient(
              dividend,
              divisor,
              arguments.size() > 1 ? translator.apply(arguments.getLast()) : null);
    }
    if ((name.equals("+") || name.equals("-"))
        && (call.type().kind() == TypeKind.TIMESTAMP || call.type().kind() == TypeKind.TIMESTAMPTZ)
        && findCall(arguments.getLast(), "*") instanceof Call product) {
      int intervalIndex = product.arguments().getFirst().type().kind() == TypeKind.INTERVAL ? 0 : 1;
      return new CalendarTranslator(dialect)
          .addMultiple(
              name,
              translator.apply(arguments.getFirst()),
              translator.apply(product.arguments().get(1 - intervalIndex)),
              translator.apply(product.arguments().get(intervalIndex)));
    }
    return null;
  }

  private static @Nullable Call findCall(Expression expression, String name) {
    return expression instanceof Call call && call.function().getName().equals(name) ? call : null;
  }
}
