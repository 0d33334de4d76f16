package dev.shunter.core.text;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** SQL identifiers inside text values, such as a search path or the name of a regclass. */
public final class Identifiers {
  private static final Pattern IDENTIFIER =
      Pattern.compile("\\s*+(?:\"((?:[^\"]++|\"\")*+)\"|([^\\s\",.]++))\\s*+");
  private static final Pattern ASCII_UPPER_CASE = Pattern.compile("[A-Z]+");

  private Identifiers() {}

  /** Splits a list of identifiers, which are folded to lower case unless they are quoted. */
  public static List<String> parseList(String text, char separator) {
    List<String> names = new ArrayList<>();
    if (text.isBlank()) {
      return names;
    }
    Matcher matcher = IDENTIFIER.matcher(text);
    for (int position = 0; matcher.region(position, text.length()).lookingAt(); ) {
      String quoted = matcher.group(1);
      names.add(
          quoted != null
              ? quoted.replace("\"\"", "\"")
              : ASCII_UPPER_CASE.matcher(matcher.group(2)).replaceAll(Identifiers::foldCase));
      if (matcher.end() == text.length()) {
        return names;
      }
      if (text.charAt(matcher.end()) != separator) {
        break;
      }
      position = matcher.end() + 1;
    }
    throw new SqlException(SqlState.INVALID_NAME, "invalid name syntax: \"" + text + "\"");
  }

  private static String foldCase(MatchResult letters) {
    return letters.group().toLowerCase(Locale.ROOT);
  }
}
