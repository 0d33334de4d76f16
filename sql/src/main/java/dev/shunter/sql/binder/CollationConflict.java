package dev.shunter.sql.binder;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Raises 42P22 for an operation on text of an indeterminate collation. As in PostgreSQL, that
 * happens at run time, and only for operands whose result needs the collation.
 */
record CollationConflict(String operation) implements ScalarFunction {
  static final String EQUALITY = "equality";

  static SqlException createError(SqlState state, String operation) {
    return new SqlException(
            state,
            "could not determine which collation to use for %s, because the values have different implicit collations"
                .formatted(operation))
        .withHint("Add COLLATE \"default\" or COLLATE \"C\" to a value.");
  }

  /** Returns an expression that checks the operands of {@code value} before it computes it. */
  Expression guardValue(Expression value) {
    Expression check = new Call(this, Expressions.getChildren(value), value.type());
    return new Expression.Coalesce(List.of(check, value), value.type());
  }

  @Override
  public String getName() {
    return "collation_conflict";
  }

  @Override
  public boolean isStrict() {
    return !operation.equals("greatest") && !operation.equals("least");
  }

  @Override
  public Volatility getVolatility() {
    return Volatility.IMMUTABLE;
  }

  @Override
  public FailureMode getFailureMode() {
    return FailureMode.DOMAIN;
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
    List<@Nullable Object> values = Arrays.asList(arguments);
    boolean needsCollation =
        switch (operation) {
          case "greatest", "least" -> values.stream().filter(Objects::nonNull).count() > 1;
          case "replace", "split_part", "string_to_array" -> !values.subList(0, 2).contains("");
          case EQUALITY ->
              !(arguments[0] instanceof List<?> left
                  && arguments[1] instanceof List<?> right
                  && left.size() != right.size());
          default -> true;
        };
    if (needsCollation && values.stream().noneMatch(CollationConflict::isArrayWithoutValues)) {
      throw createError(SqlState.INDETERMINATE_COLLATION, operation);
    }
    return null;
  }

  private static boolean isArrayWithoutValues(@Nullable Object value) {
    return value instanceof List<?> elements && elements.stream().allMatch(Objects::isNull);
  }
}
