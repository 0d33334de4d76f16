package dev.shunter.systemtest.semantics;

import dev.shunter.core.conversion.Casts;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import java.util.List;
import java.util.function.Function;

/**
 * A SQL expression with the equivalent computation in Shunter.
 *
 * @param operands the samples in {@code sql} that a column can replace
 * @param evaluation returns the result as {@link #describe} renders it
 */
record Probe(String sql, List<Sample> operands, Function<EvaluationContext, String> evaluation) {
  Probe(String sql, Function<EvaluationContext, String> evaluation) {
    this(sql, List.of(), evaluation);
  }

  /** Renders a type and a value as {@link ProbeRunner} does in PostgreSQL. */
  static String describe(Type type, Object value, EvaluationContext context) {
    return type
        + " "
        + (value == null ? "NULL" : "[" + Casts.formatValue(type, value, context) + "]");
  }
}
