package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.shunter.connector.clickhouse.catalog.ClickHouseTable.RowMerging;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.DatabaseChoice;
import dev.shunter.connector.clickhouse.snapshot.Source.Definition.Aspect;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.connector.sql.TableBuilder;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Reads the tables of a database, with their sort keys and partition keys. */
public final class ClickHouseCatalog {
  /** An ephemeral column cannot be selected, and an aggregation state has no value. */
  private static final String COLUMN_QUERY =
      """
      SELECT table, name, type, default_kind, default_expression FROM system.columns
      WHERE database = %s%s AND default_kind <> 'EPHEMERAL' AND NOT match(type, '\\\\bAggregateFunction\\\\(')
      ORDER BY table, position
      """;

  /** The key expressions that keep the order of all values of a date or time column. */
  private static final Pattern ORDER_PRESERVING_KEY =
      Pattern.compile("\\w+|`[^`]*`|to(YYYYMM|YYYYMMDD|Year)\\([^()]*\\)");

  /** Keeps a statement below the default {@code max_query_size}. */
  private static final int PAGE_SIZE = 500;

  private static final int MAXIMUM_PARSED_QUERY_COUNT = 10_000;

  private record DiscoveredColumns(List<TableColumn> columns, List<List<String>> nativeColumns) {
    DiscoveredColumns(Table table, List<Row> rows) {
      this(
          table.columns(),
          rows.stream().map(row -> List.of(row.getString(1), row.getString(2))).toList());
    }
  }

  private final ClickHouseClient client;
  private final Declarations declarations;
  private final LoadingCache<String, QueryReferences> referencesByQuery;
  private final ShardTableReader<ShardTables> shardReader;
  private final ShardTableReader<Boolean> probeReader;
  private final ViewQueryFinder viewQueries;

  /** The names and native types from which the last read of each table derived its columns. */
  private final Map<String, DiscoveredColumns> discoveredColumns =
      Caffeine.newBuilder()
          .expireAfterAccess(Duration.ofDays(1))
          .<String, DiscoveredColumns>build()
          .asMap();

  public ClickHouseCatalog(ClickHouseClient client, Declarations declarations) {
    this.client = client;
    this.declarations = declarations;
    shardReader = new ShardTableReader<>(client);
    probeReader = new ShardTableReader<>(client);
    viewQueries = new ViewQueryFinder(client);
    referencesByQuery =
        Caffeine.newBuilder()
            .maximumSize(MAXIMUM_PARSED_QUERY_COUNT)
            .build(query -> QueryReferences.parseQuery(client, query));
  }

  public Discovery discoverRelations(RelationFilter filter) {
    TableResolver resolver = createResolver();
    String database = declarations.database();
    return createTables(
        filter, resolver, resolver.readDefinitions(database).values(), readColumns(database));
  }

  public Discovery readRelations(RelationFilter filter, Set<String> names) {
    TableResolver resolver = createResolver();
    List<TableDefinition> definitions = new ArrayList<>();
    Map<String, List<Row>> columnsByTable = new HashMap<>();
    for (List<String> page : names.stream().gather(Gatherers.windowFixed(PAGE_SIZE)).toList()) {
      String list = formatNameList(page);
      definitions.addAll(resolver.readSomeDefinitions(declarations.database(), "name IN " + list));
      columnsByTable.putAll(readColumns(declarations.database(), " AND table IN " + list));
    }
    return createTables(filter, resolver, definitions, columnsByTable);
  }

  /** Reads only the names, for which ClickHouse opens no table. */
  public RelationListing listRelations(RelationFilter filter) {
    String query =
        "SELECT name FROM system.tables WHERE database = %s ORDER BY name"
            .formatted(quoteText(declarations.database()));
    return new RelationListing(
        client.queryTexts(query, 1).stream()
            .map(row -> row.getString(0))
            .filter(name -> isIncluded(filter, name))
            .map(
                name ->
                    new ListedRelation(
                        new ExposedName(client.getBackendName(), name),
                        0,
                        !declarations.primaryKeys().getOrDefault(name, List.of()).isEmpty()))
            .toList(),
        Set.of());
  }

  private boolean isIncluded(RelationFilter filter, String name) {
    return filter.isIncluded(client.getBackendName(), name)
        && !name.startsWith(".inner")
        && !name.startsWith(".tmp");
  }

  private static String formatNameList(Collection<String> names) {
    return names.stream().map(name -> quoteText(name)).collect(Collectors.joining(", ", "(", ")"));
  }

  private TableResolver createResolver() {
    return new TableResolver(client, referencesByQuery::get, shardReader, probeReader);
  }

  private Discovery createTables(
      RelationFilter filter,
      TableResolver resolver,
      Collection<TableDefinition> definitions,
      Map<String, List<Row>> columnsByTable) {
    String schema = client.getBackendName();
    SourceResolver sources = new SourceResolver(client, declarations, resolver);
    List<Table> tables = new ArrayList<>();
    List<UnservedRelation> unservedRelations = new ArrayList<>();
    for (TableDefinition definition : definitions) {
      String name = definition.name().table();
      if (!isIncluded(filter, name)) {
        continue;
      }
      List<Row> columns = columnsByTable.get(name);
      if (columns == null) {
        unservedRelations.add(
            new UnservedRelation(
                schema, name, "it has no readable column, or is a view with parameters"));
        continue;
      }
      try {
        tables.add(createTable(definition, columns, resolver, sources));
        discoveredColumns.put(name, new DiscoveredColumns(tables.getLast(), columns));
      } catch (SqlException exception) {
        client.checkHealth();
        unservedRelations.add(
            new UnservedRelation(schema, name, String.valueOf(exception.getMessage())));
      }
    }
    return new Discovery(tables, unservedRelations, Set.of(), sources.listWarnings());
  }

  /** Returns those of {@code tables} whose columns now have other names or types. */
  public Set<Table> findChangedTables(Set<Table> tables) {
    Map<String, List<Row>> columnsByTable =
        readColumns(
            declarations.database(),
            " AND table IN " + formatNameList(tables.stream().map(Table::name).toList()));
    return tables.stream()
        .filter(
            table ->
                !new DiscoveredColumns(table, columnsByTable.getOrDefault(table.name(), List.of()))
                    .equals(discoveredColumns.get(table.name())))
        .collect(Collectors.toSet());
  }

  /** Returns those of {@code names} that are relations of the database that the user may see. */
  public Set<String> searchRelations(Set<String> names) {
    if (names.isEmpty()) {
      return Set.of();
    }
    String query =
        "SELECT name FROM system.tables WHERE database = %s AND name IN %s"
            .formatted(quoteText(declarations.database()), formatNameList(names));
    return client.queryTexts(query, 1).stream()
        .map(row -> row.getString(0))
        .collect(Collectors.toSet());
  }

  private Table createTable(
      TableDefinition definition,
      List<Row> columns,
      TableResolver resolver,
      SourceResolver sources) {
    client
        .getDatabaseChoice()
        .setRelation(definition.name().formatSql(), resolver.needsDefaultDatabase(definition));
    new RequiredSettings(client, resolver).verifyRelation(definition);
    boolean hasSeparateScans = resolver.needsSeparateScans(definition);
    String name = definition.name().table();
    TableBuilder table =
        new TableBuilder(
            client.getBackendName(),
            client.getBackendName(),
            name,
            hasSeparateScans
                ? formatSeparateScans(List.of(definition), columns, resolver)
                : definition.name().formatSql(),
            definition.engine());
    Set<String> inexactKeyColumns = new HashSet<>();
    Map<String, NativeType> types = new HashMap<>();
    Map<String, String> typeNames = new HashMap<>();
    for (Row row : columns) {
      String column = row.getString(1);
      NativeType type = NativeType.parse(row.getString(2));
      types.put(column, type);
      typeNames.put(column, row.getString(2));
      List<String> keys = definition.listKeyExpressions(column);
      boolean keysPreserveOrder =
          definition.isMergeTree()
              && keys.stream().allMatch(ORDER_PRESERVING_KEY.asMatchPredicate());
      if (!keysPreserveOrder
          || (!keys.isEmpty() && (type.isNullable() || type.name().contains("Float")))) {
        inexactKeyColumns.add(column);
      }
      boolean isLocalTime =
          declarations.timestampColumns().getOrDefault(name, List.of()).contains(column);
      table.addColumn(
          column,
          type.toSqlType(isLocalTime, List.of(client.getBackendName(), name, column)),
          type.isNullable(),
          keysPreserveOrder ? row.getString(2) : NativeType.markKeyOperand(row.getString(2)));
    }
    addAccessPath(table, definition.sortKey());
    addAccessPath(table, definition.partitionKey());
    table.declarePrimaryKey(declarations.primaryKeys().getOrDefault(name, List.of()));
    List<SourceAccess> namedAccesses = sources.findSources(definition);
    ViewQuery viewQuery =
        viewQueries.findQuery(definition, columns, namedAccesses, resolver, sources);
    List<SourceAccess> accesses =
        viewQuery == null
            ? sources.addUnverifiedReplicas(definition, namedAccesses)
            : sources.findInlinedSources(definition);
    requireOneDatabase(definition, accesses);
    ExchangeableTables exchangeable =
        ExchangeableTables.analyzeRelation(
            definition,
            columns.stream().map(row -> row.getString(1)).toList(),
            resolver,
            client.getSettings());
    return table.buildTable(
        sqlTable ->
            new ClickHouseTable(
                sqlTable,
                hasSeparateScans ? RowMerging.NONE : resolver.findRowMerging(definition),
                inexactKeyColumns.isEmpty(),
                TablePruning.analyzeRelation(
                    types,
                    ConvertedColumns.findColumns(definition, typeNames, resolver),
                    resolver.listDependencies(definition),
                    sources.needsTextIndexes(definition, accesses),
                    resolver.overridesScanSettings(definition),
                    resolver.convertsShardColumns(definition),
                    resolver.forwardsToMongoDb(definition),
                    resolver::listServerIndexNames,
                    client.getSettings()),
                columns.stream()
                    .filter(row -> !row.getString(3).isEmpty())
                    .map(row -> row.getString(1))
                    .collect(Collectors.toSet()),
                exchangeable.distinguishingColumnIndexes(),
                UndeclaredSums.createShardFilters(definition, resolver, client),
                viewQuery,
                Stream.concat(accesses.stream(), exchangeable.sources().stream()).toList(),
                definition.createSource(Aspect.COLUMNS),
                false,
                sources.canListRowPolicies(),
                client.getSettings().allowsPushdown()));
  }

  /** The statements on {@code relation} can name its sources, and so choose their database. */
  private void requireOneDatabase(TableDefinition relation, List<SourceAccess> accesses) {
    DatabaseChoice choice = client.getDatabaseChoice();
    if (choice.needsDefaultDatabase(relation.name().formatSql())) {
      return;
    }
    for (SourceAccess access : accesses) {
      if (choice.needsDefaultDatabase(access.source().name().formatSql())) {
        throw new SqlException(
            SqlState.FDW_ERROR,
            "it may need the backend's database, but %s needs the user's default database; name the database in the arguments of the Distributed table"
                .formatted(access.source().name()));
      }
    }
  }

  /**
   * Formats a subquery with the rows of a Merge table or a materialized view, which has FINAL only
   * where it is needed.
   *
   * @param path ends with that relation, after those that forward to it
   */
  private String formatSeparateScans(
      List<TableDefinition> path, List<Row> columns, TableResolver resolver) {
    StringJoiner union = new StringJoiner(" UNION ALL ", "(", ")");
    for (TableDefinition table : resolver.listTargets(path.getLast())) {
      StringJoiner items = new StringJoiner(", ");
      for (Row column : columns) {
        String name = quoteName(column.getString(1));
        String type = quoteText(column.getString(2));
        String value;
        // A Merge table evaluates its ALIAS columns, and no other default expression.
        if (column.getString(3).equals("ALIAS")) {
          value = "CAST((" + column.getString(4) + "), " + type + ")";
        } else if (table.hasColumn(column.getString(1))) {
          value = "CAST(_merged." + name + ", " + type + ")";
        } else {
          value = "defaultValueOfTypeName(" + type + ")";
        }
        items.add(value + " AS " + name);
      }
      if (!path.contains(table) && UndeclaredSums.needsTargetScans(table, resolver)) {
        String scans =
            formatSeparateScans(
                Stream.concat(path.stream(), Stream.of(table)).toList(),
                readColumns(table.name().database()).getOrDefault(table.name().table(), List.of()),
                resolver);
        union.add("SELECT %s FROM %s AS _merged".formatted(items, scans));
        continue;
      }
      String modifier =
          switch (resolver.findRowMerging(table)) {
            case NONE -> "";
            case FINAL -> " FINAL";
            // Unlike the asterisk, a pattern matches MATERIALIZED columns.
            case FINAL_WITH_ALL_COLUMNS -> " FINAL WHERE NOT ignore(_merged.COLUMNS('.*'))";
          };
      union.add(
          "SELECT %s FROM %s AS _merged%s".formatted(items, table.name().formatSql(), modifier));
    }
    return union.toString();
  }

  /** A key part such as {@code toYYYYMM(day)} counts as its column, which it prunes by. */
  private static void addAccessPath(TableBuilder table, String key) {
    table.addAccessPath(
        TableDefinition.splitKey(key).stream()
            .map(part -> TableDefinition.unquoteName(part.replaceFirst("^to\\w+\\((.*)\\)$", "$1")))
            .toList(),
        false);
  }

  private Map<String, List<Row>> readColumns(String database) {
    return readColumns(database, "");
  }

  private Map<String, List<Row>> readColumns(String database, String addedCondition) {
    return client
        .queryTexts(COLUMN_QUERY.formatted(quoteText(database), addedCondition), 5)
        .stream()
        .collect(Collectors.groupingBy(row -> row.getString(0)));
  }
}
