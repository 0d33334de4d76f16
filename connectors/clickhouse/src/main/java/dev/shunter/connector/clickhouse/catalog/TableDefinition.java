package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static java.util.stream.Collectors.joining;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable.RowMerging;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.Source.Definition.Aspect;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.connector.sql.RowCollector.Row;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A row of {@code system.tables}.
 *
 * @param engineClause the engine with its arguments, keys and settings
 * @param query the SELECT of a view
 * @param fingerprints one for each {@link Aspect}
 */
record TableDefinition(
    TableName name,
    String engine,
    String engineClause,
    String query,
    String createStatement,
    String uuid,
    String sortKey,
    String partitionKey,
    List<String> fingerprints) {
  private static final String QUERY =
      """
      SELECT database, name, engine, engine_full, as_select, create_table_query, toString(uuid),
        sorting_key, partition_key, %s
      FROM system.tables WHERE database = %s ORDER BY name
      """;
  private static final int FIRST_FINGERPRINT_INDEX = 9;
  private static final List<Aspect> ASPECTS = List.of(Aspect.values());
  private static final String IDENTIFIER = "(\\w+|`(?:[^`\\\\]|\\\\.)*`)";
  private static final Pattern TARGET =
      Pattern.compile(
          "CREATE MATERIALIZED VIEW %1$s\\.%1$s[^(]* TO %1$s\\.%1$s".formatted(IDENTIFIER));

  /** Reads the relations of {@code database} that the user may see, by name. */
  static Map<String, TableDefinition> readDefinitions(ClickHouseClient client, String database) {
    Map<String, TableDefinition> definitions = new LinkedHashMap<>();
    String expressions = ASPECTS.stream().map(Aspect::getExpression).collect(joining(", "));
    int columnCount = FIRST_FINGERPRINT_INDEX + ASPECTS.size();
    for (Row row :
        client.queryTexts(QUERY.formatted(expressions, quoteText(database)), columnCount)) {
      definitions.put(
          row.getString(1),
          new TableDefinition(
              new TableName(row.getString(0), row.getString(1)),
              row.getString(2),
              row.getString(3),
              row.getString(4),
              row.getString(5),
              row.getString(6),
              row.getString(7),
              row.getString(8),
              IntStream.range(FIRST_FINGERPRINT_INDEX, columnCount)
                  .mapToObj(row::getString)
                  .toList()));
    }
    return definitions;
  }

  static String unquoteName(String identifier) {
    return identifier.replaceFirst("^`(.*)`$", "$1").replaceAll("\\\\(.)", "$1");
  }

  /** Splits a sort key, partition key or index into its expressions. */
  static List<String> splitKey(String key) {
    return NativeType.splitArguments(key.replaceFirst("^(?:tuple)?\\((.*)\\)$", "$1"));
  }

  Source.Definition createSource(Aspect aspect) {
    return new Source.Definition(name, uuid, aspect, fingerprints.get(ASPECTS.indexOf(aspect)));
  }

  boolean hasDefiner() {
    return createStatement.contains(" SQL SECURITY DEFINER ")
        || createStatement.contains(" SQL SECURITY NONE ");
  }

  boolean isMergeTree() {
    return engine.endsWith("MergeTree");
  }

  RowMerging getRowMerging() {
    if (engine.contains("Summing")) {
      return RowMerging.FINAL_WITH_ALL_COLUMNS;
    }
    return isMergeTree() && !engine.matches("(Replicated|Shared)?MergeTree")
        ? RowMerging.FINAL
        : RowMerging.NONE;
  }

  /** Returns the table that stores the rows of a materialized view. */
  TableName getTarget() {
    Matcher target = TARGET.matcher(createStatement);
    return target.lookingAt()
        ? new TableName(unquoteName(target.group(3)), unquoteName(target.group(4)))
        : new TableName(name.database(), ".inner_id." + uuid);
  }

  /** Returns the expressions of the sort key and the partition key that mention {@code column}. */
  List<String> listKeyExpressions(String column) {
    Pattern identifier = Pattern.compile(IDENTIFIER);
    return Stream.of(sortKey, partitionKey)
        .flatMap(key -> splitKey(key).stream())
        .filter(
            expression ->
                identifier
                    .matcher(expression)
                    .results()
                    .anyMatch(word -> unquoteName(word.group()).equals(column)))
        .toList();
  }
}
