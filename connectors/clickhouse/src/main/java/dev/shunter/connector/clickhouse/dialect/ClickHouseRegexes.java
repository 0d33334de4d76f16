package dev.shunter.connector.clickhouse.dialect;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.regex.Regex;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Translates the regular expressions that mean the same in PostgreSQL and in RE2. */
final class ClickHouseRegexes {
  private static final String CLASS_MEMBER = "(?:[^\\[\\]\\\\]|\\\\[\\p{Punct}dw])";

  /** A token is an atom with its quantifier, the start of a group, an alternation or an anchor. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "\\G(?:([^\\\\\\[\\](){}*+?|^$]|\\\\[\\p{Punct}dDwWsS]|\\[\\^?+"
              + CLASS_MEMBER
              + "++]|\\))"
              + "((?:[*+?]|\\{(?:0|[1-9]\\d*)(?:,(?:[1-9]\\d*)?)?})\\??)?|\\((?:\\?:)?|[|^$])");

  private static final Pattern UNICODE_CLASS = Pattern.compile("\\\\[wWsS]");

  private ClickHouseRegexes() {}

  /** Formats the test whether {@code pattern} occurs in {@code subject}. */
  static String formatMatch(String subject, String pattern, boolean ignoresCase) {
    try {
      Regex.compile(pattern, "");
    } catch (SqlException _) {
      throw new UnsupportedPushdownException("an invalid regular expression");
    }
    StringBuilder translated = new StringBuilder();
    int end = 0;
    for (Matcher token = TOKEN.matcher(pattern); token.find(); end = token.end()) {
      // RE2's \s lacks the vertical tab.
      translated.append(
          token
              .group()
              .replaceFirst("^\\\\s", "[[:space:]]")
              .replaceFirst("^\\\\S", "[^[:space:]]"));
    }
    requireSupport(
        end == pattern.length()
            && (!ignoresCase || pattern.chars().allMatch(character -> character <= Byte.MAX_VALUE)),
        "this regular expression");
    // The quantifier disables ClickHouse's own search for a required substring.
    String match =
        "match(%s, %s)"
            .formatted(
                subject, quoteText("(?" + (ignoresCase ? "i" : "") + "s:" + translated + "){1}"));
    // Classes and case pairs agree only for ASCII.
    return ignoresCase || UNICODE_CLASS.matcher(pattern).find()
        ? "(%s > throwIf(length(%2$s) <> lengthUTF8(%2$s)))".formatted(match, subject)
        : match;
  }
}
