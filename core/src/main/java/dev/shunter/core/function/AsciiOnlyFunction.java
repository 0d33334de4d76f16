package dev.shunter.core.function;

import dev.shunter.core.error.SqlException;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A case function or pattern match under the collation "C", where only ASCII characters have a case
 * and a class. {@code function} receives every other character as a private-use one, which has
 * neither. That mapping keeps the order, so ranges in patterns keep their meaning.
 */
public record AsciiOnlyFunction(ScalarFunction function) implements ScalarFunction {
  /** Follows the name of {@code function}, so that no connector takes the one for the other. */
  public static final String NAME_SUFFIX = " COLLATE C";

  private static final int PRIVATE_USE_OFFSET = 0xF0000;
  private static final int FIRST_NON_ASCII = 0x80;
  private static final Pattern REGEX_ESCAPE =
      Pattern.compile(
          "\\\\(?:(u\\p{XDigit}{4}|U\\p{XDigit}{8}|x\\p{XDigit}{1,8})|([23][0-7]{2})|.)");

  @Override
  public String getName() {
    return function.getName() + NAME_SUFFIX;
  }

  @Override
  public boolean isStrict() {
    return function.isStrict();
  }

  @Override
  public Volatility getVolatility() {
    return function.getVolatility();
  }

  @Override
  public FailureMode getFailureMode() {
    return function.getFailureMode();
  }

  @Override
  public @Nullable Object apply(@Nullable Object[] arguments, EvaluationContext context) {
    @Nullable Object[] encoded = new Object[arguments.length];
    for (int index = 0; index < arguments.length; index++) {
      encoded[index] = mapCodePoints(arguments[index], AsciiOnlyFunction::encodeCodePoint);
    }
    if (arguments.length > 1
        && !function.getName().equals("~~*")
        && encoded[1] instanceof String pattern) {
      encoded[1] = REGEX_ESCAPE.matcher(pattern).replaceAll(AsciiOnlyFunction::encodeEscape);
    }
    return mapCodePoints(
        function.apply(encoded, context),
        codePoint -> codePoint < PRIVATE_USE_OFFSET ? codePoint : codePoint - PRIVATE_USE_OFFSET);
  }

  private static String encodeEscape(MatchResult escape) {
    long codePoint =
        escape.group(1) != null
            ? Long.parseLong(escape.group(1).substring(1), 16)
            : escape.group(2) != null ? Long.parseLong(escape.group(2), 8) : 0;
    return codePoint < FIRST_NON_ASCII || codePoint > Character.MAX_CODE_POINT
        ? Matcher.quoteReplacement(escape.group())
        : Character.toString(encodeCodePoint((int) codePoint));
  }

  private static int encodeCodePoint(int codePoint) {
    if (codePoint > Character.MAX_CODE_POINT - PRIVATE_USE_OFFSET) {
      throw createUnsupported("a character above U+1FFFF in a case function or pattern match");
    }
    return codePoint < FIRST_NON_ASCII ? codePoint : codePoint + PRIVATE_USE_OFFSET;
  }

  private static @Nullable Object mapCodePoints(@Nullable Object value, IntUnaryOperator mapper) {
    if (value instanceof String text) {
      int[] codePoints = text.codePoints().map(mapper).toArray();
      return new String(codePoints, 0, codePoints.length);
    }
    return value instanceof List<?> elements
        ? elements.stream().map(element -> mapCodePoints(element, mapper)).toList()
        : value;
  }

  private static SqlException createUnsupported(String construct) {
    return SqlException.createUnsupported(construct + " under collation \"C\"")
        .withHint("Add COLLATE \"default\" to use Unicode's case and character classes.");
  }
}
