package dev.shunter.connector.sql.compensation;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static dev.shunter.connector.sql.compensation.CompensatingDialect.requireConstant;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.text.CaseMapping;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The functions and operators that a compensating dialect evaluates exactly. */
record CallTranslator(CompensatingDialect dialect) {
  private static final int MAXIMUM_ROUNDING_SCALE = 38;

  SqlExpression translateCall(String name, List<SqlExpression> arguments, Type type) {
    requireSupport(!arguments.isEmpty(), name);
    String signature = SqlText.formatSignature(name, arguments);
    SqlExpression first = arguments.getFirst();
    SqlExpression last = arguments.getLast();
    String template = dialect.findTemplate(signature);
    if (template != null) {
      return new SqlExpression(SqlText.expandTemplate(template, arguments), type);
    }
    return switch (signature) {
      case "+(int,int)", "-(int,int)", "*(int,int)", "/(int,int)", "%(int,int)" ->
          applyIntegerOperator(name, first.text(), last.text(), type);
      case "mod(int,int)" -> applyIntegerOperator("%", first.text(), last.text(), type);
      case "abs(int)" ->
          applyIntegerOperator("*", first.text(), "sign(" + first.text() + ")", type);
      case "-(int)" -> applyIntegerOperator("-", "0", first.text(), type);
      case "+(numeric,numeric)", "-(numeric,numeric)", "*(numeric,numeric)" ->
          dialect.getDecimals().applyOperator(name, first, last);
      case "/(numeric,numeric)" -> divideNumerics(first, last, null);
      case "%(numeric,numeric)", "mod(numeric,numeric)" ->
          dialect.getDecimals().computeRemainder(first, last);
      case "-(numeric)", "abs(numeric)" -> dialect.getDecimals().changeSign(name, first);
      case "floor(numeric)", "ceil(numeric)", "ceiling(numeric)", "trunc(numeric)" ->
          dialect.getDecimals().roundValue(name, first, 0);
      case "round(numeric)" -> dialect.getDecimals().roundValue(first, 0);
      case "round(numeric,int)" -> dialect.getDecimals().roundValue(first, readScale(last));
      case "+(float8,float8)", "-(float8,float8)", "*(float8,float8)", "/(float8,float8)" ->
          applyDoubleOperator(name, first.text(), last.text());
      // DuckDB rewrites "-x > c" to "x < -c", which is wrong for NaN.
      case "-(float8)" -> new SqlExpression("(" + first.text() + " * -1)", type);
      case "abs(float8)", "floor(float8)", "ceil(float8)" ->
          new SqlExpression("(" + name + "(" + first.text() + "))", type);
      case "sqrt(float8)" ->
          new SqlExpression(
              dialect.formatGuard(first.text() + " < 0", "sqrt(" + first.text() + ")"), type);
      case "~~(text,text)" -> translateLike(first, last, false);
      case "~~*(text,text)" -> translateLike(first, last, true);
      case "substr(text,int)", "substring(text,int)" -> translateSubstring(arguments);
      case "substr(text,int,int)", "substring(text,int,int)" -> translateSubstring(arguments);
      default ->
          name.equals("greatest") || name.equals("least")
              ? translateExtremum(name, arguments, type)
              : new CalendarTranslator(dialect).translateCall(signature, name, arguments, type);
    };
  }

  /** The digit after the last one that remains decides the rounding. */
  SqlExpression roundQuotient(
      SqlExpression dividend, SqlExpression divisor, @Nullable SqlExpression scale) {
    int digitCount = scale == null ? 0 : readScale(scale);
    return dialect
        .getDecimals()
        .roundValue(divideNumerics(dividend, divisor, digitCount + 1), digitCount);
  }

  private SqlExpression divideNumerics(
      SqlExpression dividend, SqlExpression divisor, @Nullable Integer truncatedScale) {
    dialect.requireScalar(dividend.type());
    dialect.requireScalar(divisor.type());
    return dialect.divideNumerics(dividend, divisor, truncatedScale);
  }

  private static int readScale(SqlExpression scale) {
    return (int) readInteger(scale, 0, MAXIMUM_ROUNDING_SCALE);
  }

  private SqlExpression applyIntegerOperator(String symbol, String left, String right, Type type) {
    return new SqlExpression(dialect.formatIntegerOperation(symbol, left, right, type), type);
  }

  /** Fails where PostgreSQL reports an overflow, an underflow or a division by zero. */
  private SqlExpression applyDoubleOperator(String symbol, String left, String right) {
    String result = "(" + left + " " + symbol + " " + right + ")";
    String failure =
        "NOT isFinite("
            + result
            + ")"
            + switch (symbol) {
              case "*", "/" ->
                  " OR (" + result + " = 0 AND " + left + " <> 0 AND " + right + " <> 0)";
              default -> "";
            };
    return new SqlExpression(dialect.formatGuard(failure, result), Type.DOUBLE);
  }

  private SqlExpression translateLike(
      SqlExpression value, SqlExpression pattern, boolean isCaseIgnored) {
    Constant constant = requireConstant(pattern);
    String patternText =
        constant.value() instanceof String text
            ? dialect.formatConstant(
                new Constant(
                    normalizePattern(isCaseIgnored ? CaseMapping.SIMPLE.toLowerCase(text) : text),
                    true,
                    constant.parameterIndex()),
                Type.TEXT)
            : pattern.text();
    SqlExpression subject =
        isCaseIgnored ? translateCall("lower", List.of(value), Type.TEXT) : value;
    return SqlExpression.createPredicate(dialect.formatLike(subject.text(), patternText));
  }

  /** Removes each backslash that escapes an ordinary character; engines disagree on those. */
  private static String normalizePattern(String pattern) {
    StringBuilder normalized = new StringBuilder();
    for (int index = 0; index < pattern.length(); index++) {
      char character = pattern.charAt(index);
      if (character == '\\') {
        requireSupport(++index < pattern.length(), "a pattern that ends with a backslash");
        character = pattern.charAt(index);
        if ("%_\\".indexOf(character) >= 0) {
          normalized.append('\\');
        }
      }
      normalized.append(character);
    }
    return normalized.toString();
  }

  private SqlExpression translateSubstring(List<SqlExpression> arguments) {
    long start = readInteger(arguments.get(1), 1, Short.MAX_VALUE);
    if (arguments.size() > 2) {
      readInteger(arguments.get(2), 0, Integer.MAX_VALUE - start);
    }
    return translateCall("substring_in_range", arguments, Type.TEXT);
  }

  /** Both engines ignore NULL arguments, as PostgreSQL does. */
  private SqlExpression translateExtremum(String name, List<SqlExpression> arguments, Type type) {
    requireSupport(
        !Types.isFloat(type)
            && !Set.of(TypeKind.UUID, TypeKind.ENUM, TypeKind.INET).contains(type.kind()),
        name);
    List<SqlExpression> values = dialect.unifyValues(arguments, type);
    String text = name + "(" + SqlText.joinTexts(", ", values) + ")";
    SqlExpression result = new SqlExpression(text, values.getFirst().type());
    if (values.stream().allMatch(value -> value.displayScale() == null)) {
      return result;
    }
    // Among equal arguments, PostgreSQL returns the first.
    StringBuilder scale = new StringBuilder("(CASE");
    for (SqlExpression value : values) {
      scale.append(" WHEN %s = %s THEN %s".formatted(value.text(), text, value.getScaleText()));
    }
    return result.withDisplayScale(scale + " ELSE 0 END)");
  }

  /** Returns a constant that must be in a range; while it is unknown, {@code minimum}. */
  private static long readInteger(SqlExpression operand, long minimum, long maximum) {
    Constant constant = requireConstant(operand);
    if (!constant.isKnown()) {
      return minimum;
    }
    if (constant.value() instanceof Long value && value >= minimum && value <= maximum) {
      return value;
    }
    throw new UnsupportedPushdownException("the argument " + constant.value());
  }
}
