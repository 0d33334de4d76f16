package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A dictionary whose source is the configured server.
 *
 * @param table null if the source has a query
 * @param query that query, or a SELECT of the condition on {@code table}; null without either
 * @param isLoaded whether the dictionary holds all rows in memory, so that only a reload changes it
 */
record LocalDictionary(@Nullable TableName table, @Nullable String query, boolean isLoaded) {
  private static final String LITERAL = "'(?:[^'\\\\]|\\\\.)*+'";
  private static final Pattern SOURCE =
      Pattern.compile(" SOURCE\\(CLICKHOUSE\\(((?:" + LITERAL + "|[^')])*+)");
  private static final Pattern ARGUMENT =
      Pattern.compile("(\\w+) (" + LITERAL + "|" + TableDefinition.IDENTIFIER + ")");
  private static final Pattern LOCAL_HOST = Pattern.compile("localhost|127\\.[\\d.]+|::1");
  private static final Pattern READING_LAYOUT = Pattern.compile(" LAYOUT\\(\\w*(DIRECT|CACHE)\\b");

  /** Returns null unless {@code relation} is such a dictionary. */
  static @Nullable LocalDictionary parseDefinition(TableDefinition relation) {
    String statement = relation.createStatement();
    Matcher source = SOURCE.matcher(statement);
    if (!statement.startsWith("CREATE DICTIONARY") || !source.find()) {
      return null;
    }
    Map<String, String> arguments = new HashMap<>();
    ARGUMENT
        .matcher(source.group(1))
        .results()
        .forEach(argument -> arguments.put(argument.group(1), parseValue(argument.group(2))));
    if (!LOCAL_HOST.matcher(arguments.getOrDefault("HOST", "localhost")).matches()) {
      return null;
    }
    TableName table =
        arguments.get("TABLE") instanceof String name
            ? new TableName(arguments.getOrDefault("DB", relation.name().database()), name)
            : null;
    String query =
        arguments.get("WHERE") instanceof String condition
            ? "SELECT " + condition
            : arguments.get("QUERY");
    // ClickHouse replaces the placeholder with a condition on the keys.
    return new LocalDictionary(
        table,
        query == null ? null : query.replace("{condition}", "1").replaceFirst(";\\s*$", ""),
        !READING_LAYOUT.matcher(statement).find());
  }

  private static String parseValue(String text) {
    return text.startsWith("'")
        ? NativeType.listStringLiterals(text).getFirst()
        : TableDefinition.unquoteName(text);
  }
}
