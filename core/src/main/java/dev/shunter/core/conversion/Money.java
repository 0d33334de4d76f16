package dev.shunter.core.conversion;

import dev.shunter.core.number.NonFiniteNumerics;
import dev.shunter.core.number.Numerics;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Conversions of the money type, a count of cents, under {@code lc_monetary = 'C'}. */
final class Money {
  private static final int SCALE = 2;
  private static final Pattern SYNTAX =
      Pattern.compile("\\s*+\\$?\\s*+[-+(]?\\s*+\\$?\\s*+([\\d,]*+)(?:\\.([\\d,]*+))?[-+$)\\s]*+");

  private Money() {}

  static long parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw Types.createSyntaxError(Type.MONEY, text);
    }
    String sign = text.contains("-") || text.contains("(") ? "-" : "";
    String digits = "0" + matcher.group(1) + "." + Objects.toString(matcher.group(2), "");
    return convertNumeric(Numerics.parse(sign + digits.replace(",", "")));
  }

  static String format(long cents) {
    return String.format(
        Locale.ROOT, "%s$%,.2f", cents < 0 ? "-" : "", convertToNumeric(cents).abs());
  }

  static long convertNumeric(BigDecimal amount) {
    return Numerics.roundToInteger(
        NonFiniteNumerics.isFinite(amount) ? amount.movePointRight(SCALE) : amount,
        TypeKind.BIGINT);
  }

  static BigDecimal convertToNumeric(long cents) {
    return BigDecimal.valueOf(cents, SCALE);
  }
}
