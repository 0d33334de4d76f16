package dev.shunter.sql.binder;

import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import org.jspecify.annotations.Nullable;

/** A stable function whose result the statement itself can change, so it is never a constant. */
record VolatileFunction(ScalarFunction function) implements ScalarFunction {
  @Override
  public String getName() {
    return function.getName();
  }

  @Override
  public boolean isStrict() {
    return function.isStrict();
  }

  @Override
  public Volatility getVolatility() {
    return Volatility.VOLATILE;
  }

  @Override
  public FailureMode getFailureMode() {
    return function.getFailureMode();
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
    return function.apply(arguments, context);
  }
}
