package dev.shunter.sql.binder;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns its first operand and affects collations, until {@link CollationResolver} removes it. */
interface CollationMarker extends ScalarFunction {
  /** Returns the collation of a call whose last operand has {@code operandCollation}. */
  Collation deriveCollation(Collation operandCollation);

  default Expression createCall(Expression operand) {
    return new Expression.Call(this, List.of(operand), operand.type());
  }

  @Override
  default String getName() {
    return "collate";
  }

  @Override
  default boolean isStrict() {
    return true;
  }

  @Override
  default Volatility getVolatility() {
    return Volatility.IMMUTABLE;
  }

  @Override
  default FailureMode getFailureMode() {
    return FailureMode.NEVER;
  }

  @Override
  default @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
    return arguments[0];
  }
}
