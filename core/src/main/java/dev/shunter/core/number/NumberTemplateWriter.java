package dev.shunter.core.number;

import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;

/** Implements {@code to_char} for numbers. */
public final class NumberTemplateWriter {
  private static final int ROMAN_WIDTH = 15;
  private static final List<String> ROMAN_SYMBOLS =
      List.of("M", "CM", "D", "CD", "C", "XC", "L", "XL", "X", "IX", "V", "IV", "I");
  private static final int[] ROMAN_VALUES = {1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1};

  private final NumberTemplate template;
  private final boolean isCompact;
  private final boolean isNegative;
  private final boolean overflows;
  private final String integerDigits;
  private final String fractionDigits;
  private final StringBuilder output = new StringBuilder();
  private int digitIndex;
  private boolean hasWrittenDigit;
  private boolean hasWrittenSign;

  /** Takes the magnitude as rounded text, which may have fewer decimals than the template. */
  private NumberTemplateWriter(NumberTemplate template, String magnitude, boolean isNegative) {
    this.template = template;
    this.isNegative = isNegative;
    isCompact = template.has("FM");
    String[] parts = magnitude.split("\\.");
    overflows = parts[0].length() > template.integerDigitCount;
    integerDigits = overflows ? "#".repeat(template.integerDigitCount) : parts[0];
    String decimals = parts.length > 1 ? parts[1] : "";
    fractionDigits = overflows ? "#".repeat(decimals.length()) : decimals;
    hasWrittenSign = template.has("MI") || template.has("SG");
  }

  /** Formats a {@code Long}, {@code Double} or {@code BigDecimal} of {@code type}. */
  public static String format(Type type, Number value, String templateText) {
    NumberTemplate template = NumberTemplate.parse(templateText);
    double approximation =
        value instanceof BigDecimal number
            ? NonFiniteNumerics.toDouble(number)
            : value.doubleValue();
    if (!Double.isFinite(approximation)) {
      return formatNonFinite(template, approximation, type);
    }
    boolean isFloat = value instanceof Double;
    boolean isInteger = type.kind() == TypeKind.INTEGER;
    BigDecimal exact =
        isFloat
            ? shiftFloat(type, value.doubleValue(), template.shiftDigitCount)
            : isInteger
                ? shiftInteger(value.intValue(), template.shiftDigitCount)
                : (value instanceof BigDecimal number
                        ? number
                        : BigDecimal.valueOf(value.longValue()))
                    .scaleByPowerOfTen(template.shiftDigitCount);
    RoundingMode mode = isFloat ? RoundingMode.HALF_EVEN : RoundingMode.HALF_UP;
    if (template.has("EEEE")) {
      return (isFloat && value.equals(-0.0) ? "-" : exact.signum() < 0 ? "" : " ")
          + formatScientific(
              exact, template.fractionDigitCount, isInteger ? RoundingMode.HALF_EVEN : mode);
    }
    if (type.kind() == TypeKind.BIGINT) {
      Numerics.roundToInteger(exact, TypeKind.BIGINT);
    }
    int scale = template.fractionDigitCount;
    if (isFloat) {
      scale =
          Math.clamp(
              getSignificantDigitCount(type) - (long) exact.setScale(0, mode).precision(),
              0,
              scale);
    }
    BigDecimal rounded = exact.setScale(scale, mode);
    boolean isNegative = isFloat ? Math.copySign(1, value.doubleValue()) < 0 : rounded.signum() < 0;
    return new NumberTemplateWriter(template, BigDigits.formatDecimal(rounded.abs()), isNegative)
        .write(rounded);
  }

  /** PostgreSQL multiplies in the precision of {@code type}. */
  private static BigDecimal shiftFloat(Type type, double value, int digitCount) {
    double factor = Math.pow(10, digitCount);
    double product =
        type.kind() == TypeKind.REAL && Float.isFinite((float) value * (float) factor)
            ? (float) value * (float) factor
            : value * factor;
    return new BigDecimal(Math.clamp(product, -Double.MAX_VALUE, Double.MAX_VALUE));
  }

  /** PostgreSQL multiplies in 32 bits, without a check for overflow. */
  private static BigDecimal shiftInteger(int value, int digitCount) {
    double factor = Math.pow(10, digitCount);
    int product = value * (factor > Integer.MAX_VALUE ? Integer.MIN_VALUE : (int) factor);
    return BigDecimal.valueOf(product);
  }

  /** PostgreSQL treats the letters of the value's name as its integer digits. */
  private static String formatNonFinite(NumberTemplate template, double value, Type type) {
    if (template.has("EEEE")) {
      return " "
          + "#".repeat(template.integerDigitCount)
          + "."
          + "#".repeat(template.fractionDigitCount + 4);
    }
    String name = Double.toString(Math.abs(value));
    boolean fits = name.length() <= template.integerDigitCount;
    if (fits && template.has("TH") && !template.has("RN") && !template.has(".") && !(value < 0)) {
      throw Types.createSyntaxError(Type.INTEGER, name);
    }
    int scale =
        type.kind() == TypeKind.NUMERIC
            ? template.fractionDigitCount
            : Math.clamp(
                getSignificantDigitCount(type) - (long) name.length(),
                0,
                template.fractionDigitCount);
    String text =
        new NumberTemplateWriter(template, fits ? name : name + "." + "0".repeat(scale), value < 0)
            .write(BigDecimal.ZERO);
    // The output ends where the decimal point would be.
    return (fits && template.has(".")) ? text.substring(0, text.lastIndexOf('.')) : text;
  }

  private static int getSignificantDigitCount(Type floatType) {
    return floatType.kind() == TypeKind.REAL ? 6 : 15;
  }

  private static String formatScientific(
      BigDecimal value, int fractionDigitCount, RoundingMode mode) {
    // PostgreSQL takes the exponent of a float after rounding, and that of a numeric before.
    BigDecimal basis =
        mode == RoundingMode.HALF_UP
            ? value
            : value.round(new MathContext(fractionDigitCount + 1, mode));
    int exponent = value.signum() == 0 ? 0 : basis.precision() - basis.scale() - 1;
    return value.scaleByPowerOfTen(-exponent).setScale(fractionDigitCount, mode).toPlainString()
        + String.format(Locale.ROOT, "e%+03d", exponent);
  }

  private String write(BigDecimal value) {
    int signItemIndex = findSignItemIndex();
    int digitsEnd = 0;
    for (int index = 0; index < template.items.size(); index++) {
      NumberTemplate.Item item = template.items.get(index);
      if (template.has("RN") && (item.isDigit() || item.keyword().equals("TH"))) {
        continue;
      }
      if (isAfterLastDigit(item.keyword())) {
        boolean hasPoint = !fractionDigits.isEmpty() || overflows;
        return output.insert(digitsEnd, hasPoint ? getTrailingSign() : "").toString();
      }
      switch (item.keyword()) {
        case "" -> output.append(item.text());
        case "9", "0" -> writeDigit();
        case "." -> writePoint();
        case "," -> output.append(hasWrittenDigit ? "," : getBlank());
        case "L" -> output.append(' ');
        case "MI" -> output.append(isNegative ? "-" : getBlank());
        case "PL" -> output.append(isNegative ? getBlank() : "+");
        case "SG" -> output.append(isNegative ? '-' : '+');
        case "RN" -> output.append(formatRoman(value, item.text().equals("RN")));
        case "TH" -> {
          if (!isNegative && !template.has(".") && !integerDigits.contains("#")) {
            if (integerDigits.isEmpty()) {
              throw Types.createSyntaxError(Type.INTEGER, ".");
            }
            output.append(NumberTemplate.getOrdinalSuffix(integerDigits, item.text().equals("TH")));
          }
        }
        default -> {}
      }
      if (item.isDigit() || item.keyword().equals(".")) {
        digitsEnd = output.length();
      }
      if (index == signItemIndex) {
        output.append(getTrailingSign());
      }
    }
    return output.toString();
  }

  /**
   * Returns the index of the item that the trailing sign follows. Beside MI or SG, PostgreSQL
   * closes the bracket of PR one position early if the value has no padding, and never just before
   * the last decimal that FM shows.
   */
  private int findSignItemIndex() {
    int index = template.lastDigitItemIndex;
    if (hasWrittenSign && integerDigits.length() == template.integerDigitCount) {
      boolean hasPoint = template.has(".") && (overflows || !fractionDigits.isEmpty());
      if (isCompact && hasPoint && countShownDecimals() == fractionDigits.length()) {
        return -1;
      }
      do {
        index--;
      } while (index >= 0
          && !template.items.get(index).isDigit()
          && !template.items.get(index).keyword().equals("."));
    }
    return index;
  }

  /** PostgreSQL's output ends where the template asks for more digits than the value's text has. */
  private boolean isAfterLastDigit(String keyword) {
    if (keyword.equals(".") && fractionDigits.isEmpty() && integerDigits.matches("\\d+")) {
      writeLeadingSign();
      return true;
    }
    return digitIndex >= template.integerDigitCount + fractionDigits.length()
        && (keyword.equals("0") || (keyword.equals("9") && !isCompact));
  }

  private String getTrailingSign() {
    return template.hasTrailingSign
        ? (isNegative ? "-" : "+")
        : template.has("PR") ? (isNegative ? ">" : getPositiveBracket()) : "";
  }

  /** FM removes the blanks in place of brackets only if the template has no other sign. */
  private String getPositiveBracket() {
    return template.has("MI") || template.has("SG") || template.has("PL") ? " " : getBlank();
  }

  private String getBlank() {
    return isCompact ? "" : " ";
  }

  /** Returns the decimals that are shown: under FM, none of the optional trailing zeros. */
  private int countShownDecimals() {
    int count = fractionDigits.length();
    while (isCompact
        && count > template.requiredFractionDigitCount
        && fractionDigits.charAt(count - 1) == '0') {
      count--;
    }
    return count;
  }

  private void writeDigit() {
    int index = digitIndex++;
    int fractionIndex = index - template.integerDigitCount;
    if (fractionIndex >= 0) {
      hasWrittenDigit = fractionIndex < countShownDecimals();
      output.append(
          hasWrittenDigit ? fractionDigits.substring(fractionIndex, fractionIndex + 1) : "");
      return;
    }
    int offset = fractionIndex + integerDigits.length();
    boolean isZeroPadded = template.firstZeroIndex >= 0 && index >= template.firstZeroIndex;
    boolean isOmittedZero =
        integerDigits.equals("0") && !fractionDigits.isEmpty() && countShownDecimals() > 0;
    hasWrittenDigit = isZeroPadded || (offset >= 0 && !isOmittedZero);
    if (hasWrittenDigit) {
      writeLeadingSign();
      output.append(offset >= 0 ? integerDigits.charAt(offset) : '0');
    } else {
      output.append(getBlank());
    }
  }

  private void writePoint() {
    writeLeadingSign();
    hasWrittenDigit = false;
    output.append('.');
  }

  private void writeLeadingSign() {
    if (!hasWrittenSign && !template.hasTrailingSign) {
      output.append(
          isNegative
              ? (template.has("PR") ? "<" : "-")
              : template.has("S") ? "+" : template.has("PR") ? getPositiveBracket() : getBlank());
    }
    hasWrittenSign = true;
  }

  private String formatRoman(BigDecimal value, boolean isUpperCase) {
    if (value.signum() <= 0 || value.compareTo(BigDecimal.valueOf(3999)) > 0) {
      return "#".repeat(ROMAN_WIDTH);
    }
    StringBuilder numeral = new StringBuilder();
    int rest = value.intValue();
    for (int index = 0; rest > 0; index++) {
      numeral.repeat(ROMAN_SYMBOLS.get(index), rest / ROMAN_VALUES[index]);
      rest %= ROMAN_VALUES[index];
    }
    return getBlank().repeat(ROMAN_WIDTH - numeral.length())
        + (isUpperCase ? numeral : Texts.toLowerCase(numeral.toString()));
  }
}
