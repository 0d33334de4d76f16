package dev.shunter.core.text;

import static dev.shunter.core.error.SqlState.PROGRAM_LIMIT_EXCEEDED;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import java.util.List;
import java.util.function.IntPredicate;

/** Text primitives. Characters are code points; letters and case are ASCII, as in keywords. */
public final class Texts {
  /** The most characters or bytes that a function may put in one value. */
  public static final int MAXIMUM_LENGTH = 16 << 20;

  private static final int MAXIMUM_ELEMENT_COUNT = 2 << 20;
  private static final int MAXIMUM_TEMPLATE_LENGTH = 10_000;

  private static final int MAXIMUM_NAME_BYTE_COUNT = 63;

  /**
   * The heap per character of a text under construction, and per element of an array or of JSON.
   */
  private static final int CHARACTER_BYTE_COUNT = 4;

  private static final int ELEMENT_BYTE_COUNT = 72;

  /** The most character comparisons between two checks for cancellation. */
  private static final int SEARCH_CHUNK_COST = 1 << 20;

  private Texts() {}

  /** The JVM stores one byte per character if all are in Latin-1, and otherwise two. */
  public static long estimateTextByteCount(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > 0xff) {
        return 2L * text.length();
      }
    }
    return text.length();
  }

  /**
   * Reserves memory to build a value of {@code length} and returns that, or raises 54000 or 53200.
   */
  public static int checkLength(long length) {
    if (length > MAXIMUM_LENGTH) {
      throw new SqlException(
          PROGRAM_LIMIT_EXCEEDED,
          "requested length too large: the limit for one value is " + MAXIMUM_LENGTH);
    }
    WorkMeter.requireTemporaryBytes(length * CHARACTER_BYTE_COUNT);
    return (int) length;
  }

  /** As {@link #checkLength}, for an array of {@code count} elements. */
  public static int checkElementCount(long count) {
    if (count > MAXIMUM_ELEMENT_COUNT) {
      throw new SqlException(
          PROGRAM_LIMIT_EXCEEDED,
          "array size exceeds the maximum allowed (" + MAXIMUM_ELEMENT_COUNT + ")");
    }
    WorkMeter.requireTemporaryBytes(count * ELEMENT_BYTE_COUNT);
    return (int) count;
  }

  /** As {@link String#indexOf(String, int)}, whose quadratic worst case can be cancelled here. */
  public static int findText(String text, String part, int start) {
    int chunkLength = Math.max(1, SEARCH_CHUNK_COST / (part.length() + 1));
    for (int position = start; ; position += chunkLength) {
      int end = (int) Math.min(text.length(), (long) position + chunkLength + part.length());
      int offset = text.indexOf(part, position, end);
      if (offset >= 0 || end == text.length()) {
        return offset;
      }
      WorkMeter.getCurrent().checkLimits();
    }
  }

  /** Raises 54000 for an overlong template of {@code to_char} and its inverses. */
  public static void checkTemplateLength(String template) {
    if (template.length() > MAXIMUM_TEMPLATE_LENGTH) {
      throw new SqlException(
          PROGRAM_LIMIT_EXCEEDED,
          "a format template is limited to " + MAXIMUM_TEMPLATE_LENGTH + " characters");
    }
  }

  /** Joins {@code parts} after checking the length of the result. */
  public static String join(List<String> parts, String separator) {
    long length = (long) separator.length() * (parts.size() - 1);
    for (String part : parts) {
      length += part.length();
    }
    checkLength(length);
    return String.join(separator, parts);
  }

  public static boolean isWhitespace(int character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  public static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  public static boolean isLetter(int character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
  }

  /** Returns the first position from {@code start} whose character fails {@code condition}. */
  public static int skipWhile(String text, int start, IntPredicate condition) {
    int position = start;
    while (position < text.length() && condition.test(text.charAt(position))) {
      position++;
    }
    return position;
  }

  public static int skipDigits(String text, int start) {
    int position = start;
    while (position < text.length() && isDigit(text.charAt(position))) {
      position++;
    }
    return position;
  }

  /** Returns the end of the digits, with an optional minus sign, that start {@code text}, or 0. */
  public static int skipInteger(String text) {
    int start = text.startsWith("-") ? 1 : 0;
    int end = skipDigits(text, start);
    return end == start ? 0 : end;
  }

  public static int skipWhitespace(String text, int start) {
    return skipWhile(text, start, Texts::isWhitespace);
  }

  public static String trimWhitespace(String text) {
    int start = skipWhitespace(text, 0);
    int end = text.length();
    while (end > start && isWhitespace(text.charAt(end - 1))) {
      end--;
    }
    return text.substring(start, end);
  }

  /** Removes trailing spaces. */
  public static String removePadding(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }

  public static String toLowerCase(String text) {
    return switchCase(text, 'A');
  }

  public static String toUpperCase(String text) {
    return switchCase(text, 'a');
  }

  private static String switchCase(String text, char firstLetter) {
    char[] units = text.toCharArray();
    for (int index = 0; index < units.length; index++) {
      if (units[index] >= firstLetter && units[index] < firstLetter + 26) {
        units[index] = (char) (units[index] ^ 0x20);
      }
    }
    return new String(units);
  }

  public static int countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Returns the UTF-16 index after {@code characterCount} characters, clamped to the text. */
  public static int findOffset(String text, long characterCount) {
    int totalCount = countCharacters(text);
    int clampedCount = Math.clamp(characterCount, 0, totalCount);
    return totalCount == text.length() ? clampedCount : text.offsetByCodePoints(0, clampedCount);
  }

  public static String getPrefix(String text, long characterCount) {
    return text.substring(0, findOffset(text, characterCount));
  }

  /** Truncates to the 63 bytes of the name type, at a character boundary. */
  public static String truncateName(String text) {
    String name = getPrefix(text, MAXIMUM_NAME_BYTE_COUNT);
    while (name.getBytes(UTF_8).length > MAXIMUM_NAME_BYTE_COUNT) {
      name = name.substring(0, name.offsetByCodePoints(name.length(), -1));
    }
    return name;
  }

  /** Compares by code point, which is the order of collation "C" over UTF-8. */
  public static int compareText(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      char leftUnit = left.charAt(index);
      char rightUnit = right.charAt(index);
      if (leftUnit != rightUnit) {
        WorkMeter.chargeLoop(index / 8);
        boolean isLeftSurrogate = Character.isSurrogate(leftUnit);
        if (isLeftSurrogate != Character.isSurrogate(rightUnit)) {
          return isLeftSurrogate ? 1 : -1;
        }
        return leftUnit - rightUnit;
      }
    }
    WorkMeter.chargeLoop(commonLength / 8);
    return left.length() - right.length();
  }
}
