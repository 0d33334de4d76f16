package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.neo4j.schema.GraphValues;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Cypher that fails the statement for a value on which Cypher and SQL disagree. Shunter then
 * evaluates the operator itself, so the answer or the error is PostgreSQL's.
 */
final class Guards {
  /** The parameter that holds 0; Neo4j would evaluate a literal division while planning. */
  static final String ZERO_PARAMETER = "zero";

  private static final String FAILURE_BRANCH = "WHEN 1 / $" + ZERO_PARAMETER + " = 0 THEN null";
  private static final String SAFE_INTEGER_LIMIT = "9.2E18";
  private static final int MAXIMUM_LONG_DIGIT_COUNT = 18;

  /** Decimal numbers of this many digits map to distinct floats. */
  private static final int MAXIMUM_FLOAT_DIGIT_COUNT = 15;

  private static final long EXACT_FLOAT_INTEGER_LIMIT = 1L << 53;
  private static final String MAXIMUM_FLOAT = "1.7976931348623157E308";
  private static final String YEAR_RANGE =
      GraphValues.MINIMUM_YEAR + " <= %1$s.year <= " + GraphValues.MAXIMUM_YEAR;

  private Guards() {}

  /** Returns a property in the form of {@link Term}, or null if its type supports no operation. */
  static @Nullable String readProperty(String property, Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> checkValue(property, "%1$s IS :: BOOLEAN", "%1$s");
      case SMALLINT, INTEGER ->
          checkValue(property, "%1$s IS :: INTEGER AND " + formatRange(type), "%1$s");
      case BIGINT -> checkValue(property, "%1$s IS :: INTEGER", "%1$s");
      case DOUBLE ->
          checkValue(
              property,
              "(%1$s IS :: FLOAT AND abs(toFloat(%1$s)) <= "
                  + MAXIMUM_FLOAT
                  + " OR %1$s IS :: INTEGER AND abs(toFloat(%1$s)) < "
                  + EXACT_FLOAT_INTEGER_LIMIT
                  + ")",
              "toFloat(%1$s)");
      case NUMERIC -> readNumeric(property, type);
      case TEXT -> checkValue(property, "%1$s IS :: STRING", "%1$s");
      case DATE -> checkValue(property, "%1$s IS :: DATE AND " + YEAR_RANGE, "%1$s");
      case TIMESTAMP ->
          checkValue(
              property,
              "%1$s IS :: LOCAL DATETIME AND " + YEAR_RANGE,
              "CASE WHEN %1$s.nanosecond %% 1000 = 0 THEN %1$s ELSE localdatetime.truncate('microsecond', %1$s) END");
      default -> null;
    };
  }

  /**
   * Applies an arithmetic operator to two integers. Neo4j must never detect an overflow itself:
   * once the JVM omits that exception's message, the server fails to encode it and sends no
   * response.
   */
  static String applyIntegerOperator(String left, String operator, String right) {
    String isDivisible = operator.equals("/") || operator.equals("%") ? "pair[1] <> 0 AND " : "";
    String estimate = operator.equals("%") ? "0" : "toFloat(pair[0]) " + operator + " pair[1]";
    return "[pair IN [["
        + left
        + ", "
        + right
        + "]] | CASE WHEN "
        + isDivisible
        + "abs("
        + estimate
        + ") < "
        + SAFE_INTEGER_LIMIT
        + " THEN pair[0] "
        + operator
        + " pair[1] WHEN pair[0] IS NULL OR pair[1] IS NULL THEN null "
        + FAILURE_BRANCH
        + " END][0]";
  }

  static String checkNotNull(String expression) {
    return "coalesce(" + expression + ", CASE " + FAILURE_BRANCH + " END)";
  }

  /** Returns text on which UTF-16 order, which Neo4j may use, is the order of code points. */
  static String checkTextOrder(String text) {
    return checkExpression(text, "NOT %1$s =~ '(?s).*[\\\\x{E000}-\\\\x{FFFF}].*'", "%1$s");
  }

  /** Checks a computed value against its type's range, unless that is the range of a long. */
  static String checkRange(String expression, Type type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER -> checkExpression(expression, formatRange(type), "%1$s");
      case DOUBLE -> checkExpression(expression, "abs(%1$s) <= " + MAXIMUM_FLOAT, "%1$s");
      case DATE, TIMESTAMP -> checkExpression(expression, YEAR_RANGE, "%1$s");
      default -> expression;
    };
  }

  /** As {@link #checkValue}, evaluating {@code expression} once. */
  static String checkExpression(String expression, String condition, String result) {
    return bindValue(expression, checkValue("%1$s", condition, result));
  }

  /** Returns {@code body} with {@code %1$s} standing for one evaluation of {@code expression}. */
  static String bindValue(String expression, String body) {
    return "[value IN [" + expression + "] | " + body.formatted("value") + "][0]";
  }

  /** Yields {@code result} for a value that meets {@code condition}; {@code %1$s} is the value. */
  static String checkValue(String value, String condition, String result) {
    return ("CASE WHEN "
            + condition
            + " THEN "
            + result
            + " WHEN %1$s IS NULL THEN null "
            + FAILURE_BRANCH
            + " END")
        .formatted(value);
  }

  static String formatPowerOfTen(int exponent) {
    requireSupport(exponent <= MAXIMUM_LONG_DIGIT_COUNT, "a scale above 18");
    return BigInteger.TEN.pow(exponent).toString();
  }

  private static @Nullable String readNumeric(String property, Type type) {
    if (type.precision() == Type.UNCONSTRAINED
        || type.precision() > MAXIMUM_FLOAT_DIGIT_COUNT
        || type.scale() > type.precision()) {
      return null;
    }
    String factor = formatPowerOfTen(type.scale()) + ".0";
    String scaled = "round(toFloat(%1$s) * " + factor + ")";
    return checkValue(
        property,
        "%1$s IS :: INTEGER | FLOAT AND abs("
            + scaled
            + ") < 1E"
            + type.precision()
            + " AND "
            + scaled
            + " / "
            + factor
            + " = %1$s",
        "toInteger(" + scaled + ")");
  }

  private static String formatRange(Type type) {
    return type.kind() == TypeKind.SMALLINT
        ? "-32768 <= %1$s <= 32767"
        : "-2147483648 <= %1$s <= 2147483647";
  }
}
