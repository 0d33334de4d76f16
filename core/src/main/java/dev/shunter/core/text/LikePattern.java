package dev.shunter.core.text;

import static dev.shunter.core.error.SqlState.INVALID_ESCAPE_SEQUENCE;
import static dev.shunter.core.error.SqlState.PROGRAM_LIMIT_EXCEEDED;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A compiled LIKE pattern with backslash as its escape. Matching takes O(text x pattern) at worst.
 */
public final class LikePattern {
  private static final int ANY_CHARACTER = -1;
  private static final int ANY_SEQUENCE = -2;
  private static final int DANGLING_ESCAPE = -3;

  /** Bounds the comparisons of one match to a fraction of a second. */
  private static final long MAXIMUM_STEP_COUNT = 200_000_000;

  private final int[] elements;
  private final boolean ignoresCase;

  /** The text between the {@code %} signs, or null if the pattern has other wildcards. */
  private final String @Nullable [] literals;

  public LikePattern(String pattern, boolean ignoresCase) {
    this.ignoresCase = ignoresCase;
    String folded = ignoresCase ? UnicodeText.toLowerCase(pattern) : pattern;
    IntArrayList parsed = new IntArrayList(folded.length());
    for (int position = 0; position < folded.length(); position++) {
      char unit = folded.charAt(position);
      if (unit == '\\') {
        parsed.add(++position < folded.length() ? folded.charAt(position) : DANGLING_ESCAPE);
      } else {
        parsed.add(unit == '%' ? ANY_SEQUENCE : unit == '_' ? ANY_CHARACTER : unit);
      }
    }
    elements = parsed.toIntArray();
    boolean isPlain = folded.length() <= 64 && folded.indexOf('_') < 0 && folded.indexOf('\\') < 0;
    literals = isPlain ? folded.split("%", -1) : null;
  }

  public boolean matches(String text) {
    String folded = ignoresCase ? UnicodeText.toLowerCase(text) : text;
    return literals != null ? matchLiterals(literals, folded) : matchElements(folded);
  }

  private static boolean matchLiterals(String[] literals, String text) {
    if (literals.length == 1) {
      return text.equals(literals[0]);
    }
    if (!text.startsWith(literals[0])) {
      return false;
    }
    int position = literals[0].length();
    for (int index = 1; index < literals.length - 1; index++) {
      position = text.indexOf(literals[index], position);
      if (position < 0) {
        return false;
      }
      position += literals[index].length();
    }
    String suffix = literals[literals.length - 1];
    return text.length() - position >= suffix.length() && text.endsWith(suffix);
  }

  /** On a mismatch, lets the most recent {@code %} take one more character and retries. */
  private boolean matchElements(String text) {
    int index = 0;
    int position = 0;
    int retryIndex = -1;
    int retryPosition = 0;
    WorkMeter meter = WorkMeter.getCurrent();
    for (long stepCount = 0; position < text.length(); stepCount++) {
      if (stepCount > MAXIMUM_STEP_COUNT) {
        throw new SqlException(
            PROGRAM_LIMIT_EXCEEDED,
            "LIKE pattern needs more than " + MAXIMUM_STEP_COUNT + " steps for one value");
      }
      meter.chargeSteps(1);
      int element = index < elements.length ? elements[index] : Integer.MIN_VALUE;
      index++;
      if (element == DANGLING_ESCAPE) {
        throw createEscapeError();
      } else if (element == ANY_SEQUENCE) {
        retryIndex = index;
        retryPosition = position;
      } else if (element == ANY_CHARACTER) {
        position = text.offsetByCodePoints(position, 1);
      } else if (element == text.charAt(position)) {
        position++;
      } else if (retryIndex >= 0) {
        index = retryIndex;
        retryPosition = text.offsetByCodePoints(retryPosition, 1);
        position = retryPosition;
      } else {
        return false;
      }
    }
    while (index < elements.length && elements[index] == ANY_SEQUENCE) {
      index++;
    }
    return index == elements.length;
  }

  /** Rewrites a pattern whose escape character is {@code escape} to use the backslash. */
  public static String convertEscape(String pattern, String escape) {
    int escapeCharacter = getEscapeCharacter(escape);
    StringBuilder converted = new StringBuilder();
    boolean isEscaped = false;
    for (int character : pattern.codePoints().toArray()) {
      boolean startsEscape = character == escapeCharacter && !isEscaped;
      if (startsEscape || (character == '\\' && !isEscaped)) {
        converted.append('\\');
      }
      if (!startsEscape) {
        converted.appendCodePoint(character);
      }
      isEscaped = startsEscape;
    }
    return converted.toString();
  }

  /** Returns the one character of an ESCAPE clause, or -1 if it is empty. */
  public static int getEscapeCharacter(String escape) {
    if (Texts.countCharacters(escape) > 1) {
      throw new SqlException(INVALID_ESCAPE_SEQUENCE, "invalid escape string")
          .withHint("Escape string must be empty or one character.");
    }
    return escape.isEmpty() ? -1 : escape.codePointAt(0);
  }

  /** Raises 22025 if {@code pattern} ends with an escape character that escapes nothing. */
  public static void checkEscapes(String pattern) {
    int[] elements = new LikePattern(pattern, false).elements;
    if (elements.length > 0 && elements[elements.length - 1] == DANGLING_ESCAPE) {
      throw createEscapeError();
    }
  }

  private static SqlException createEscapeError() {
    return new SqlException(
        INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
  }
}
