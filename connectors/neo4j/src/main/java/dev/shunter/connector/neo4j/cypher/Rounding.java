package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

/** Cypher that rounds as PostgreSQL does. */
final class Rounding {
  private Rounding() {}

  /** Rounds half away from zero, and multiplies by 10 to the power {@code scale}. */
  static String roundNumeric(Term value, int scale) {
    requireSupport(scale >= 0, "rounding to a negative scale");
    if (scale >= value.scale()) {
      return ExpressionTranslator.rescaleTerm(value, scale);
    }
    String divisor = Guards.formatPowerOfTen(value.scale() - scale);
    return Guards.bindValue(
        value.getText(), "%1$s / " + divisor + " + %1$s %% " + divisor + " * 2 / " + divisor);
  }

  /** Rounds half to even. Unlike Cypher's {@code round}, it keeps the sign of a zero. */
  static String roundFloat(String value) {
    return Guards.bindValue(
        value,
        "CASE WHEN abs(%1$s) <= 0.5 THEN 0.0 * %1$s"
            + " WHEN %1$s - floor(%1$s) < 0.5 OR %1$s - floor(%1$s) = 0.5 AND floor(%1$s) %% 2 = 0"
            + " THEN floor(%1$s) ELSE ceil(%1$s) END");
  }
}
