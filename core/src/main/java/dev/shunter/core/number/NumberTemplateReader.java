package dev.shunter.core.number;

import dev.shunter.core.text.Texts;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/**
 * Reads one number for {@code to_number}. Each template position skips a character that does not
 * fit it.
 */
final class NumberTemplateReader {
  private final NumberTemplate template;

  /** The input in UTF-8, since PostgreSQL skips single bytes at the positions of digits. */
  private final byte[] bytes;

  private final StringBuilder digits = new StringBuilder();
  private int position;
  private char sign = ' ';
  private boolean hasPoint;
  private int fractionDigitCount;

  NumberTemplateReader(NumberTemplate template, String text) {
    this.template = template;
    bytes = text.getBytes(StandardCharsets.UTF_8);
  }

  BigDecimal read() {
    for (NumberTemplate.Item item : template.items) {
      switch (item.keyword()) {
        case "" -> item.text().codePoints().forEach(_ -> skipCharacter());
        case "9", "0", "." -> readDigit(item.isDigit());
        case "," -> position += peek() == ',' && !template.has("FM") ? 1 : 0;
        case "L" -> skipNonData(1);
        case "TH" -> skipNonData(template.has(".") ? 0 : 2);
        case "MI", "PL", "SG" -> {
          if (!acceptSign(
              item.keyword().equals("SG") ? "+-" : item.keyword().equals("MI") ? "-" : "+")) {
            skipNonData(1);
          }
        }
        default -> {}
      }
    }
    BigDecimal value = Numerics.parse(sign + digits.toString());
    int shift = template.shiftDigitCount;
    BigDecimal result =
        Numerics.constrain(
            value, template.integerDigitCount + fractionDigitCount, fractionDigitCount);
    return !template.has("V")
        ? result
        : result.multiply(NumericMath.computePower(BigDecimal.TEN, BigDecimal.valueOf(-shift)));
  }

  private void readDigit(boolean isDigitPosition) {
    position += peek() == ' ' ? 1 : 0;
    if (sign == ' '
        && isDigitPosition
        && digits.isEmpty()
        && !acceptSign("+-")
        && template.has("PR")
        && peek() == '<') {
      sign = '-';
      position++;
    }
    boolean isRead = false;
    if (Texts.isDigit(peek())) {
      isRead = !hasPoint || fractionDigitCount < template.fractionDigitCount;
      fractionDigitCount += isRead && hasPoint ? 1 : 0;
    } else if (peek() == '.' && template.has(".") && !hasPoint) {
      hasPoint = true;
      isRead = true;
    }
    if (isRead) {
      digits.append((char) peek());
      position++;
      if (sign == ' ' && template.has("S")) {
        acceptSign("+-");
      }
    } else {
      boolean takesTrailingSign =
          sign == ' '
              && !digits.isEmpty()
              && (template.has("MI") || template.has("PL") || template.has("SG"));
      position += takesTrailingSign && acceptSign("+-") ? 0 : 1;
    }
  }

  private boolean acceptSign(String allowedSigns) {
    boolean isMatch = allowedSigns.indexOf(peek()) >= 0;
    if (isMatch) {
      sign = (char) bytes[position++];
    }
    return isMatch;
  }

  private void skipNonData(int count) {
    for (int index = 0; index < count && "0123456789.,+-".indexOf(peek()) < 0; index++) {
      skipCharacter();
    }
  }

  private void skipCharacter() {
    int first = peek();
    position += first < 0xC0 ? 1 : first < 0xE0 ? 2 : first < 0xF0 ? 3 : 4;
  }

  private int peek() {
    return position < bytes.length ? Byte.toUnsignedInt(bytes[position]) : -1;
  }
}
