package dev.shunter.core.conversion;

import static dev.shunter.core.error.SqlState.INVALID_TEXT_REPRESENTATION;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.text.TextJoiner;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The text form of arrays, records and ranges. */
final class CompositeText {
  private final String text;
  private final String description;
  private int position;

  private CompositeText(String text, String description) {
    this.text = text;
    this.description = description;
  }

  static String format(Type type, List<?> elements, ZoneId timeZone) {
    boolean isArray = type.kind() == TypeKind.ARRAY;
    TextJoiner joiner = isArray ? new TextJoiner(",", "{", "}") : new TextJoiner(",", "(", ")");
    for (int index = 0; index < elements.size(); index++) {
      Object element = elements.get(index);
      if (element == null) {
        joiner.add(isArray ? "NULL" : "");
        continue;
      }
      Type elementType = type.getComponentType(index);
      String item = TextCodec.format(elementType, element, timeZone);
      WorkMeter.chargeLoop(item.length());
      String specialCharacters = isArray ? "{},\"\\" : "(),\"\\";
      boolean needsQuotes =
          item.isEmpty()
              || (isArray && item.equalsIgnoreCase("null"))
              || item.chars()
                  .anyMatch(
                      unit -> Texts.isWhitespace(unit) || specialCharacters.indexOf(unit) >= 0);
      // Each level of nesting doubles the escapes, so the size can grow exponentially.
      Texts.checkLength(item.length());
      boolean isNestedArray = isArray && elementType.kind() == TypeKind.ARRAY;
      joiner.add(
          needsQuotes && !isNestedArray
              ? '"' + item.replace("\\", "\\\\").replace("\"", isArray ? "\\\"" : "\"\"") + '"'
              : item);
    }
    return joiner.toString();
  }

  static List<@Nullable Object> parseArray(Type elementType, String text, ZoneId timeZone) {
    CompositeText reader = new CompositeText(text, "array");
    List<@Nullable Object> elements = new ArrayList<>();
    reader.skipWhitespace();
    if (reader.accept('[')) {
      throw SqlException.createUnsupported("an array literal with explicit bounds");
    }
    reader.expect('{');
    reader.skipWhitespace();
    if (!reader.accept('}')) {
      do {
        Texts.checkElementCount(elements.size());
        String item = reader.readArrayElement();
        elements.add(item == null ? null : TextCodec.parse(elementType, item, timeZone));
      } while (reader.accept(','));
      reader.expect('}');
    }
    reader.expectEnd();
    return elements;
  }

  static List<@Nullable Object> parseRecord(Type type, String text, ZoneId timeZone) {
    if (type.components().isEmpty()) {
      throw SqlException.createUnsupported("input of anonymous composite types");
    }
    CompositeText reader = new CompositeText(text, "record");
    List<@Nullable Object> fields = new ArrayList<>();
    reader.skipWhitespace();
    for (Type fieldType : type.components()) {
      reader.expect(fields.isEmpty() ? '(' : ',');
      String item = reader.readField(",)");
      fields.add(item == null ? null : TextCodec.parse(fieldType, item, timeZone));
    }
    reader.expect(')');
    reader.expectEnd();
    return fields;
  }

  /** Returns the opening bracket, the two bounds and the closing bracket. */
  static List<@Nullable String> splitRange(String text) {
    CompositeText reader = new CompositeText(text, "range");
    reader.skipWhitespace();
    String opening = String.valueOf(reader.read());
    String lower = reader.readField(",)]");
    reader.expect(',');
    String upper = reader.readField(",)]");
    String closing = String.valueOf(reader.read());
    reader.expectEnd();
    if (!"[(".contains(opening) || closing.equals(",")) {
      throw reader.createError();
    }
    return Arrays.asList(opening, lower, upper, closing);
  }

  private @Nullable String readArrayElement() {
    skipWhitespace();
    StringBuilder item = new StringBuilder();
    if (peek() == '{') {
      throw SqlException.createUnsupported("a multidimensional array");
    }
    if (accept('"')) {
      while (!accept('"')) {
        accept('\\');
        item.append(read());
      }
      skipWhitespace();
      return item.toString();
    }
    int significantLength = 0;
    boolean hasEscape = false;
    while (",{}\"".indexOf(peek()) < 0) {
      boolean isEscaped = accept('\\');
      hasEscape |= isEscaped;
      char unit = read();
      item.append(unit);
      if (isEscaped || !Texts.isWhitespace(unit)) {
        significantLength = item.length();
      }
    }
    if (significantLength == 0) {
      throw createError();
    }
    String value = item.substring(0, significantLength);
    return !hasEscape && value.equalsIgnoreCase("null") ? null : value;
  }

  private @Nullable String readField(String delimiters) {
    int start = position;
    StringBuilder item = new StringBuilder();
    boolean isQuoted = false;
    while (isQuoted || delimiters.indexOf(peek()) < 0) {
      if (!accept('"')) {
        accept('\\');
        item.append(read());
      } else if (isQuoted && accept('"')) {
        item.append('"');
      } else {
        isQuoted = !isQuoted;
      }
    }
    return position == start ? null : item.toString();
  }

  private char peek() {
    if (position == text.length()) {
      throw createError();
    }
    return text.charAt(position);
  }

  private char read() {
    char unit = peek();
    position++;
    return unit;
  }

  private boolean accept(char expected) {
    boolean isMatch = peek() == expected;
    if (isMatch) {
      position++;
    }
    return isMatch;
  }

  private void expect(char expected) {
    if (!accept(expected)) {
      throw createError();
    }
  }

  private void expectEnd() {
    skipWhitespace();
    if (position < text.length()) {
      throw createError();
    }
  }

  private void skipWhitespace() {
    position = Texts.skipWhitespace(text, position);
  }

  private SqlException createError() {
    return new SqlException(
        INVALID_TEXT_REPRESENTATION, "malformed " + description + " literal: \"" + text + "\"");
  }
}
