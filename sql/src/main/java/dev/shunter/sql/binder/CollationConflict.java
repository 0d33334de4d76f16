package dev.shunter.sql.binder;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.function.Volatility;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Raises 42P22 for an operation on text of several implicit collations. As in PostgreSQL, that
 * happens at run time, and not for NULL operands or an array without a value.
 */
record CollationConflict(String collationNames) implements ScalarFunction {
  Expression guardOperation(Expression operation) {
    Expression check =
        new Expression.Call(this, Expressions.getChildren(operation), operation.type());
    return new Expression.Coalesce(List.of(check, operation), operation.type());
  }

  SqlException createError(SqlState state) {
    return new SqlException(
            state, "collation mismatch between implicit collations " + collationNames)
        .withHint("Add COLLATE \"default\" or COLLATE \"C\" to an operand.");
  }

  @Override
  public String getName() {
    return "collation_conflict";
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
    return FailureMode.DOMAIN;
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
    for (Object argument : arguments) {
      if (argument instanceof List<?> elements && elements.stream().allMatch(Objects::isNull)) {
        return null;
      }
    }
    throw createError(SqlState.INDETERMINATE_COLLATION);
  }
}
