package dev.shunter.sql.binder;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An identity function that stands for COLLATE until {@link CollationResolver} removes it. */
record CollateClause(String collation) implements ScalarFunction {
  Expression createCall(Expression operand) {
    return new Expression.Call(this, List.of(operand), operand.type());
  }

  @Override
  public String getName() {
    return "collate";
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
    return FailureMode.NEVER;
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
    return arguments[0];
  }
}
