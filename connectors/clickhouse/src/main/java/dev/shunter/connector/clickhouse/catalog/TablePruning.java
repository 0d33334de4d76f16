package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What ClickHouse could use to skip rows of a relation, and is not shown to be exact.
 *
 * @param inexactColumns those on which no condition may reach a sort key or a partition key
 * @param nonKeyColumns those on which a condition may reach column statistics that can be stale
 * @param hasIndexes whether the relation may read a table with a skipping index or a projection
 * @param needsTextIndexes whether the relation's rows may depend on the tokenizer of a text index
 * @param readsParts whether the relation may read a MergeTree table, which has a condition cache
 * @param overridesSettings whether a shard or a view may override the settings that disable all of
 *     these
 * @param convertsShardColumns whether a shard would evaluate expressions on other types
 * @param readsMongoDb whether an engine would let MongoDB evaluate conditions and orders, on other
 *     values than those that it returns
 * @param ignoredIndexNames the skipping indexes that only their names can disable
 */
public record TablePruning(
    Set<String> inexactColumns,
    Set<String> nonKeyColumns,
    boolean hasIndexes,
    boolean needsTextIndexes,
    boolean readsParts,
    boolean overridesSettings,
    boolean convertsShardColumns,
    boolean readsMongoDb,
    List<String> ignoredIndexNames) {
  private static final String COLUMN = "(?:\\w+|`[^`]*`)";

  /** These keep the order of dates and times, at least from 1971 to 2105. */
  private static final Pattern TEMPORAL_KEY =
      Pattern.compile(
          ("%1$s|to(YYYYMM|YYYYMMDD|Year|Date|Monday|UnixTimestamp"
                  + "|StartOf(Year|Quarter|Month|Week|Day|Hour|(Five|Ten|Fifteen)Minutes|Minute))"
                  + "\\(%1$s(, '[^']*')?\\)")
              .formatted(COLUMN));

  private static final Pattern INTEGER_KEY =
      Pattern.compile(
          "%1$s|%1$s %% \\d+|intDiv\\(%1$s, \\d+\\)|\\w+Hash\\d*(_\\d+)?\\(%1$s\\)"
              .formatted(COLUMN));

  private static final Pattern OTHER_KEY =
      Pattern.compile("%1$s|\\w+Hash\\d*(_\\d+)?\\(%1$s\\)".formatted(COLUMN));

  /** The types without NULL, NaN or a negative zero, also inside a value. */
  private static final Pattern EXACT_KEY_TYPE =
      Pattern.compile("U?Int\\d+|Date.*|Decimal|Bool|(Fixed)?String|Enum\\d+|UUID|IPv\\d");

  /**
   * @param convertedColumns see {@link ConvertedColumns}
   * @param dependencies the relation and all tables and views below it; null if one is unknown
   * @param serverIndexNames stands in for the indexes of unknown tables
   */
  static TablePruning analyzeRelation(
      Map<String, NativeType> columns,
      Set<String> convertedColumns,
      @Nullable List<TableDefinition> dependencies,
      boolean needsTextIndexes,
      boolean overridesSettings,
      boolean convertsShardColumns,
      boolean readsMongoDb,
      Supplier<List<String>> serverIndexNames,
      ServerSettings settings) {
    if (dependencies == null) {
      return new TablePruning(
          Set.copyOf(columns.keySet()),
          Set.of(),
          true,
          needsTextIndexes,
          true,
          overridesSettings,
          convertsShardColumns,
          readsMongoDb,
          serverIndexNames.get());
    }
    List<TableDefinition> tables =
        dependencies.stream().filter(TableDefinition::isMergeTree).toList();
    Set<String> inexactColumns = new HashSet<>(convertedColumns);
    Set<String> nonKeyColumns = new HashSet<>();
    columns.forEach(
        (column, type) -> {
          // A renamed or computed column can stand for any expression over any table.
          if ((!tables.isEmpty()
                  && dependencies.stream().anyMatch(relation -> relation.mayCompute(column)))
              || tables.stream().anyMatch(table -> !hasExactKeys(table, column, type))
              || (settings.mayPrunePartitionsBeforeFinal()
                  && tables.stream().anyMatch(table -> table.mayMergeAcrossPartitions(column)))) {
            inexactColumns.add(column);
          }
          if (tables.stream()
              .anyMatch(
                  table -> table.hasColumn(column) && table.listKeyExpressions(column).isEmpty())) {
            nonKeyColumns.add(column);
          }
        });
    return new TablePruning(
        inexactColumns,
        nonKeyColumns,
        tables.stream().anyMatch(TableDefinition::hasIndexes),
        needsTextIndexes,
        !tables.isEmpty(),
        overridesSettings,
        convertsShardColumns,
        readsMongoDb,
        needsTextIndexes || overridesSettings ? listIgnorableIndexNames(tables) : List.of());
  }

  /** Lists the skipping indexes of {@code tables} whose names no text index has. */
  static List<String> listIgnorableIndexNames(List<TableDefinition> tables) {
    Set<String> names = new TreeSet<>();
    tables.forEach(table -> names.addAll(table.listIndexNames(false)));
    tables.forEach(table -> table.listIndexNames(true).forEach(names::remove));
    return List.copyOf(names);
  }

  private static boolean hasExactKeys(TableDefinition table, String column, NativeType type) {
    Pattern exactKey =
        type.name().startsWith("Date")
            ? TEMPORAL_KEY
            : type.name().contains("Int") ? INTEGER_KEY : OTHER_KEY;
    return table.listKeyExpressions(column).stream()
        .allMatch(
            key ->
                !type.isNullable()
                    && EXACT_KEY_TYPE.matcher(type.name()).matches()
                    && exactKey.matcher(key).matches());
  }
}
