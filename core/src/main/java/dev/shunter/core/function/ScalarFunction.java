package dev.shunter.core.function;

import org.jspecify.annotations.Nullable;

/**
 * One overload of a function or operator, compared by identity. Connectors recognize it by its name
 * and the types of the call's arguments.
 */
public interface ScalarFunction {
  /** Returns PostgreSQL's name ({@code date_trunc}) or operator symbol ({@code +}, {@code ~~}). */
  String getName();

  /** Tests whether a NULL argument always yields NULL, without a call of {@link #apply}. */
  boolean isStrict();

  Volatility getVolatility();

  FailureMode getFailureMode();

  /** Tests whether this is an identity whose argument's errors count as those of a join key. */
  default boolean wrapsJoinKey() {
    return false;
  }

  /** Evaluates one row of boxed values. Must not retain {@code arguments}. */
  @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context);
}
