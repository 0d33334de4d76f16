package dev.shunter.connector.lake.table;

import java.util.Collection;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The patterns of a declaration's {@code files}, which match the names of files. */
final class FilePatterns {
  /** A UUID, with or without hyphens. */
  static final String ID_TEXT = GeneratedNames.UUID_TEXT + "|\\p{XDigit}{32}";

  private static final Pattern VARIABLE_PART = Pattern.compile("(" + ID_TEXT + ")|\\d+");
  private static final Pattern ELEMENT = Pattern.compile("\\*+|[?#]|[^*?#]+");

  private FilePatterns() {}

  /** {@code *} matches any text, {@code ?} one character, and {@code #} a sequence of digits. */
  static Pattern compilePatterns(Collection<String> patterns) {
    return Pattern.compile(
        patterns.stream().map(FilePatterns::translatePattern).collect(Collectors.joining("|")),
        Pattern.DOTALL);
  }

  /** Returns a pattern that matches {@code text}, with {@code ?} for each reserved character. */
  static String quoteText(String text) {
    return text.replaceAll("[*#|]", "?");
  }

  /** Returns a pattern that matches {@code fileName} with any other numbers and ids. */
  static String generalizeName(String fileName) {
    return VARIABLE_PART
        .matcher(quoteText(fileName))
        .replaceAll(part -> part.group(1) == null ? "#" : part.group().replaceAll("[^-]", "?"));
  }

  private static String translatePattern(String pattern) {
    return ELEMENT
        .matcher(pattern)
        .replaceAll(
            element ->
                Matcher.quoteReplacement(
                    switch (element.group().charAt(0)) {
                      case '*' -> ".*";
                      case '?' -> ".";
                      case '#' -> "\\d+";
                      default -> Pattern.quote(element.group());
                    }));
  }
}
