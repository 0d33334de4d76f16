package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static java.util.stream.Collectors.joining;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable.RowMerging;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.Source.Definition.Aspect;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.connector.sql.RowCollector.Row;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A row of {@code system.tables}.
 *
 * @param engineClause the engine with its arguments, keys and settings
 * @param query the SELECT of a view
 * @param hasListedParts whether {@code system.parts} has the table's parts, which it omits for a
 *     lazily loaded table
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
    boolean hasListedParts,
    List<String> fingerprints) {
  private static final int FIRST_FINGERPRINT_INDEX = 10;
  private static final List<Aspect> ASPECTS = List.of(Aspect.values());

  /** The select list over {@code system.tables} that {@link #parseRow} reads. */
  static final String SELECT_LIST =
      "database, name, engine, engine_full, as_select, create_table_query, toString(uuid), sorting_key, partition_key, "
          + "ifNull(toString(active_parts), ''), "
          + ASPECTS.stream().map(Aspect::getExpression).collect(joining(", "));

  static final int COLUMN_COUNT = FIRST_FINGERPRINT_INDEX + ASPECTS.size();

  private static final Pattern INDEX = Pattern.compile(Source.Definition.INDEX_PATTERN);

  /** Matches a table that is defined by a table function over other ClickHouse tables. */
  private static final Pattern TABLE_FUNCTION =
      Pattern.compile("\\) AS (remote|remoteSecure|cluster|clusterAllReplicas|merge)\\(");

  static final Pattern TEXT_SEARCH =
      Pattern.compile("(?i)\\b(has(All|Any)?Token\\w*|(has|match)Phrase)\\(");
  private static final Pattern TABLE_FILTERS =
      Pattern.compile("\\b" + ServerSettings.TABLE_FILTERS + " = ");
  private static final Pattern ROW_REMOVING_ENGINE =
      Pattern.compile("Collapsing|Summing| TTL |cleanup");

  /** These can give a column the values of one with another name, without an alias. */
  private static final Pattern POSITIONAL_CLAUSE =
      Pattern.compile(" (UNION|INTERSECT|EXCEPT|APPLY) |\\) AS \\w+ ?\\(");

  static final String IDENTIFIER = "(\\w+|`(?:[^`\\\\]|\\\\.)*`)";
  private static final Pattern TARGET =
      Pattern.compile(
          "CREATE MATERIALIZED VIEW %1$s\\.%1$s[^(]* TO %1$s\\.%1$s".formatted(IDENTIFIER));

  private static final Pattern ELEMENT_LIST_START =
      Pattern.compile("CREATE TABLE %1$s\\.%1$s[^(]*\\(".formatted(IDENTIFIER));
  private static final Pattern COLUMN_NAME = Pattern.compile("(?=`)" + IDENTIFIER);
  private static final Pattern COLUMN_TYPE =
      Pattern.compile(COLUMN_NAME.pattern() + " (?<type>\\w+)(?<rest>.*)", Pattern.DOTALL);
  private static final Pattern SKIPPING_INDEX =
      Pattern.compile("INDEX " + IDENTIFIER + " .* TYPE (?<type>\\w+)");
  private static final Pattern SUMMING_ENGINE =
      Pattern.compile("\\w*SummingMergeTree(.*?)(?: (?:PARTITION BY|PRIMARY KEY|ORDER BY) |$)");
  private static final Pattern SUMMABLE_COLUMN =
      Pattern.compile(
          IDENTIFIER
              + " (?:LowCardinality\\()?(?:Nullable\\()?"
              + "(?<type>U?Int\\d|B?Float|Decimal|Bool|\\w*AggregateFunction|Array|Nested|Tuple)");

  /** Only the arrays of a nested structure whose name ends with "Map" are summed. */
  private static final Pattern NESTED_MAP_COLUMN = Pattern.compile("[^.]*Map\\..+");

  /**
   * Reads the relations of {@code database} that the user may see and that pass {@code condition},
   * by name.
   */
  static Map<String, TableDefinition> readDefinitions(
      ClickHouseClient client, String database, String condition) {
    Map<String, TableDefinition> definitions = new LinkedHashMap<>();
    String query =
        "SELECT %s FROM system.tables WHERE database = %s AND %s ORDER BY name"
            .formatted(SELECT_LIST, quoteText(database), condition);
    for (Row row : client.queryTexts(query, COLUMN_COUNT)) {
      definitions.put(row.getString(1), parseRow(row));
    }
    return definitions;
  }

  static TableDefinition parseRow(Row row) {
    return new TableDefinition(
        new TableName(row.getString(0), row.getString(1)),
        row.getString(2),
        row.getString(3),
        row.getString(4),
        row.getString(5),
        row.getString(6),
        row.getString(7),
        row.getString(8),
        !row.getString(9).isEmpty(),
        IntStream.range(FIRST_FINGERPRINT_INDEX, COLUMN_COUNT).mapToObj(row::getString).toList());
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

  boolean hasTextSearch() {
    return TEXT_SEARCH.matcher(createStatement).find();
  }

  /** Tests whether a view has table filters, which replace those of the statement. */
  boolean hasTableFilters() {
    return TABLE_FILTERS.matcher(query).find();
  }

  /** Tests whether a merge can remove all rows of its parts. */
  boolean canMergesRemoveRows() {
    return ROW_REMOVING_ENGINE.matcher(engineClause).find();
  }

  boolean hasIndexes() {
    return INDEX.matcher(createStatement).find();
  }

  /**
   * Lists the names of the text indexes if {@code isText}, and else of the other skipping indexes.
   */
  List<String> listIndexNames(boolean isText) {
    return listElements().stream()
        .map(element -> SKIPPING_INDEX.matcher(element))
        .filter(index -> index.lookingAt() && index.group("type").equals("text") == isText)
        .map(index -> unquoteName(index.group(1)))
        .toList();
  }

  /** Tests whether FINAL may combine rows that {@code column} assigns to different partitions. */
  boolean mayMergeAcrossPartitions(String column) {
    return getRowMerging() != RowMerging.NONE
        && listKeyExpressions(column).stream().anyMatch(splitKey(partitionKey)::contains)
        && splitKey(sortKey).stream().map(TableDefinition::unquoteName).noneMatch(column::equals);
  }

  /** Returns the declarations of the columns, indexes and projections. */
  private List<String> listElements() {
    Matcher start = ELEMENT_LIST_START.matcher(createStatement);
    return start.lookingAt()
        ? NativeType.splitArguments(createStatement.substring(start.end()))
        : List.of();
  }

  Set<String> collectColumnNames() {
    return listElements().stream()
        .map(element -> COLUMN_NAME.matcher(element))
        .filter(Matcher::lookingAt)
        .map(Matcher::group)
        .collect(Collectors.toSet());
  }

  boolean hasColumn(String column) {
    return createStatement.contains(quoteName(column) + " ");
  }

  /** Tests whether {@code column} exists with another type than {@code typeName}. */
  boolean hasOtherType(String column, String typeName) {
    return hasColumn(column)
        && !Pattern.compile(Pattern.quote(quoteName(column) + " " + typeName) + "[ ,)]")
            .matcher(createStatement)
            .find();
  }

  /** Tests whether {@code other} has a column of this table with another type. */
  boolean convertsColumnsOf(TableDefinition other) {
    return listElements().stream()
        .map(element -> COLUMN_TYPE.matcher(element))
        .filter(Matcher::matches)
        .anyMatch(
            column -> {
              String arguments =
                  column.group("rest").startsWith("(")
                      ? NativeType.splitArguments(column.group("rest").substring(1)).stream()
                          .collect(joining(", ", "(", ")"))
                      : "";
              return other.hasOtherType(
                  unquoteName(column.group(1)), column.group("type") + arguments);
            });
  }

  /** Tests whether {@code column} may be an ALIAS column, or an expression of a view. */
  boolean mayCompute(String column) {
    if (isView()) {
      return POSITIONAL_CLAUSE.matcher(query).find()
          || Pattern.compile(" AS " + IDENTIFIER)
              .matcher(query)
              .results()
              .anyMatch(alias -> unquoteName(alias.group(1)).equals(column))
          // The name of an expression without an alias is its text.
          || column.contains("(");
    }
    return Pattern.compile(Pattern.quote(quoteName(column)) + " [^`]* ALIAS ")
        .matcher(createStatement)
        .find();
  }

  boolean isTableFunction() {
    return !getFunctionName().isEmpty();
  }

  /** Returns the name of the table function that defines the table; empty if there is none. */
  String getFunctionName() {
    Matcher call = TABLE_FUNCTION.matcher(createStatement);
    return engineClause.isEmpty() && query.isEmpty() && call.find() ? call.group(1) : "";
  }

  /** Tests whether the engine's arguments are a cluster or addresses, a database and a table. */
  boolean readsShards() {
    return isTableFunction()
        ? !getFunctionName().equals("merge") && listEngineArguments().size() == 3
        : engine.equals("Distributed");
  }

  /** Tests whether the engine's arguments end with a pattern of table names. */
  boolean readsByPattern() {
    return isTableFunction()
        ? getFunctionName().equals("merge") && !listEngineArguments().isEmpty()
        : engine.equals("Merge");
  }

  /**
   * Tests whether the table is a call of {@code merge} with only a pattern. That reads the current
   * database of the CREATE statement, and after a restart the server's default database.
   */
  boolean hasUnknownTargetDatabase() {
    return readsByPattern() && listEngineArguments().size() == 1;
  }

  /**
   * Returns the values of the string literals in the engine's clause. Those of a table function
   * have the form of a Distributed or Merge table.
   */
  List<String> listEngineArguments() {
    Matcher call = TABLE_FUNCTION.matcher(createStatement);
    if (!isTableFunction() || !call.find()) {
      return NativeType.listStringLiterals(engineClause);
    }
    String text = createStatement.substring(call.end());
    if (call.group(1).equals("merge")) {
      return NativeType.listStringLiterals(String.join(", ", NativeType.splitArguments(text)));
    }
    List<String> values =
        NativeType.splitArguments(text).stream()
            .takeWhile(argument -> argument.startsWith("'"))
            .map(argument -> NativeType.listStringLiterals(argument).getFirst())
            .toList();
    return values.size() > 1 && values.get(1).contains(".")
        ? Stream.concat(Stream.of(values.get(0)), Stream.of(values.get(1).split("\\.", 2))).toList()
        : values.stream().limit(3).toList();
  }

  boolean isView() {
    return engine.equals("View");
  }

  /** A table function has the name of this engine too, after its first use. */
  boolean isDistributed() {
    return engine.equals("Distributed") && !isTableFunction();
  }

  boolean readsMongoDb() {
    return engine.equals("MongoDB") || (!isView() && createStatement.contains(") AS mongodb("));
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

  /** Returns the names of the columns whose sums may decide whether FINAL keeps a row. */
  List<String> listSummedColumns() {
    Matcher arguments =
        SUMMING_ENGINE.matcher(engineClause.replaceAll("'(?:[^'\\\\]|\\\\.)*'", ""));
    if (!arguments.lookingAt()) {
      return List.of();
    }
    List<String> declaredNames =
        Pattern.compile(IDENTIFIER)
            .matcher(arguments.group(1))
            .results()
            .map(name -> unquoteName(name.group()))
            .toList();
    return listElements().stream()
        .map(column -> SUMMABLE_COLUMN.matcher(column))
        .filter(Matcher::lookingAt)
        .filter(column -> isSummable(unquoteName(column.group(1)), column.group("type")))
        .map(column -> unquoteName(column.group(1)))
        .filter(
            name -> listKeyExpressions(name).isEmpty() && !mayCompute(name) && !isEphemeral(name))
        .filter(
            name -> declaredNames.isEmpty() || declaredNames.contains(name) || name.contains("."))
        .toList();
  }

  private boolean isSummable(String column, String typeName) {
    return switch (typeName) {
      case "Array" -> NESTED_MAP_COLUMN.matcher(column).matches();
      case "Nested" -> column.endsWith("Map");
      case "Tuple" -> engineClause.contains("allow_tuple_element_aggregation");
      default -> true;
    };
  }

  private boolean isEphemeral(String column) {
    return Pattern.compile(Pattern.quote(quoteName(column)) + " [^`]* EPHEMERAL\\b")
        .matcher(createStatement)
        .find();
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
                // The name of a column of a Nested type has a dot, and need not be quoted.
                (column.contains(".") && expression.contains(column))
                    || identifier
                        .matcher(expression)
                        .results()
                        .anyMatch(word -> unquoteName(word.group()).equals(column)))
        .toList();
  }
}
