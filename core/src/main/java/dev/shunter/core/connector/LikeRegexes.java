package dev.shunter.core.connector;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Translates LIKE patterns to regular expressions that never backtrack over a wildcard, in the
 * syntax that Java and PCRE share.
 */
public final class LikeRegexes {
  /** No character above the first two planes has a case. */
  private static final int CASED_CODE_POINT_LIMIT = 0x20000;

  /**
   * The other characters with the same lower case, which neither engine's flag i matches exactly.
   */
  private static final Map<Integer, String> VARIANTS_BY_LOWER_CASE =
      IntStream.range(0, CASED_CODE_POINT_LIMIT)
          .filter(codePoint -> Character.toLowerCase(codePoint) != codePoint)
          .boxed()
          .collect(
              Collectors.toMap(
                  codePoint -> Character.toLowerCase(codePoint),
                  codePoint -> Character.toString(codePoint),
                  String::concat));

  private static final String SEARCH_START = "(?>.*?";

  private LikeRegexes() {}

  /**
   * Returns an expression for the flag s that finds a match at the start of each matching text, or
   * null if {@code pattern} ends with the escape character.
   */
  public static @Nullable String translatePattern(String pattern, boolean ignoresCase) {
    List<String> segments = new ArrayList<>();
    StringBuilder segment = new StringBuilder();
    boolean isEscaped = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      if (isEscaped || (codePoint != '\\' && codePoint != '%' && codePoint != '_')) {
        segment.append(formatLiteral(codePoint, ignoresCase));
      } else if (codePoint == '%') {
        segments.add(segment.toString());
        segment.setLength(0);
      } else if (codePoint == '_') {
        segment.append('.');
      }
      isEscaped = !isEscaped && codePoint == '\\';
    }
    if (isEscaped) {
      return null;
    }
    if (segments.isEmpty()) {
      return "^" + segment + "\\z";
    }
    StringBuilder regex = new StringBuilder("^").append(segments.removeFirst());
    // The first match of each inner segment suffices; an atomic group forbids backtracking.
    segments.forEach(inner -> regex.append(SEARCH_START).append(inner).append(')'));
    return regex + (segment.isEmpty() ? "" : ".*" + segment + "\\z");
  }

  /**
   * Returns the part of a translated {@code regex} before its first search for an inner segment, or
   * null if it has none. Such a search takes a step for each character that it skips.
   */
  public static @Nullable String findPrefixBeforeSearch(String regex) {
    int searchIndex = regex.indexOf(SEARCH_START);
    return searchIndex < 0 ? null : regex.substring(0, searchIndex);
  }

  private static String formatLiteral(int codePoint, boolean ignoresCase) {
    int lowerCase = Character.toLowerCase(codePoint);
    if (ignoresCase && VARIANTS_BY_LOWER_CASE.get(lowerCase) instanceof String variants) {
      return "[" + Character.toString(lowerCase) + variants + "]";
    }
    boolean needsEscape = codePoint <= 0x7f && !Character.isLetterOrDigit(codePoint);
    return (needsEscape ? "\\" : "") + Character.toString(codePoint);
  }
}
