package dev.shunter.sql.binder;

import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A function of a statement that changes settings, so it is never a constant.
 *
 * @param precondition receives the arguments before each call, and throws to refuse it
 */
record VolatileFunction(
    ScalarFunction function, BiConsumer<@Nullable Object[], EvaluationContext> precondition)
    implements ScalarFunction {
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
    precondition.accept(arguments, context);
    return function.apply(arguments, context);
  }
}
