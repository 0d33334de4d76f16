package dev.shunter.core.function;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import org.jspecify.annotations.Nullable;

/**
 * Compares a text column of a nondeterministic collation with a constant. Only the column's backend
 * has the collation, so an evaluation in Shunter raises 0A000.
 *
 * @param operator a comparison's symbol, followed by ANY or ALL if the constant is an array
 */
public record CollatedComparison(Type columnType, String operator) implements ScalarFunction {
  public static final String NAME_PREFIX = "collated ";

  public static boolean isApplicable(Type columnType) {
    return columnType.kind() == TypeKind.OPAQUE
        && columnType.toString().matches("(text|varchar|bpchar) COLLATE .*");
  }

  /** Returns the type in which PostgreSQL compares such a column with a constant. */
  public static Type resolveOperandType(Type columnType, Type constantType) {
    boolean ignoresPadding =
        switch (constantType.kind()) {
          case UNKNOWN, VARCHAR -> columnType.toString().startsWith("bpchar ");
          case BPCHAR -> !columnType.toString().startsWith("text ");
          default -> false;
        };
    return ignoresPadding ? Type.BPCHAR : Type.TEXT;
  }

  @Override
  public String getName() {
    return NAME_PREFIX + operator;
  }

  @Override
  public boolean isStrict() {
    return !operator.endsWith("ANY") && !operator.endsWith("ALL");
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
    throw Types.createOpaqueError(columnType, "a comparison outside the column's backend");
  }
}
