package dev.shunter.connector.clickhouse.format;

import static java.util.stream.Collectors.joining;

import dev.shunter.connector.sql.SqlText;
import java.util.stream.Stream;

/** ClickHouse's identifiers and string literals. */
public final class Quoting {
  private Quoting() {}

  public static String quoteName(String name) {
    return SqlText.quoteWithBackslashes(name, '`');
  }

  public static String quoteText(String text) {
    return SqlText.quoteWithBackslashes(text, '\'');
  }

  /** Returns the literals of {@code texts}, separated by commas. */
  public static String quoteTexts(Stream<String> texts) {
    return texts.map(Quoting::quoteText).collect(joining(","));
  }
}
