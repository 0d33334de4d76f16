package dev.shunter.systemtest.semantics;

import dev.shunter.core.conversion.Casts;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import java.util.function.Function;

/**
 * A SQL expression with the equivalent computation in Shunter.
 *
 * @param evaluation returns the result as {@link #describe} renders it
 */
record Probe(String sql, Function<EvaluationContext, String> evaluation) {
  /** Renders a type and a value as {@link ProbeRunner} does in PostgreSQL. */
  static String describe(Type type, Object value, EvaluationContext context) {
    return type
        + " "
        + (value == null ? "NULL" : "[" + Casts.formatValue(type, value, context) + "]");
  }
}
