package dev.shunter.sandbox.standin;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.GraphMapping;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.profile.Profile;
import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** The DuckDB database of one stand-in: its tables, their access paths and the meta tables. */
public final class StandinDatabase {
  private static final String CATALOG = "standin_store";
  private static final String SCHEMA_FILE_NAME = "schema.json";
  private static final int MATCH_COUNT_CACHE_SIZE = 100_000;

  /** Small row groups make DuckDB's min-max pruning of ranges more exact. */
  private static final int ROW_GROUP_ROW_COUNT = 32_768;

  /** These rewrites remove or add operators, which would be charged unlike the statement's own. */
  private static final String DISABLED_OPTIMIZERS =
      "statistics_propagation,late_materialization,common_subplan,aggregate_reuse,join_elimination,"
          + "partial_aggregate_pushdown,top_n_window_elimination,window_self_join,in_clause";

  /**
   * What the cost of a scan depends on.
   *
   * @param indexedColumns the leading column of every access path
   */
  record StoredTable(TableDefinition definition, Set<String> indexedColumns, long rowCount) {}

  private final DatasetSchema schema;
  private final DuckDBConnection root;
  private final Map<String, StoredTable> tables = new ConcurrentHashMap<>();
  private final Cache<String, Long> matchCounts =
      Caffeine.newBuilder().maximumSize(MATCH_COUNT_CACHE_SIZE).build();

  StandinDatabase(Path directory) throws SQLException {
    schema = Json.readFile(directory.resolve(SCHEMA_FILE_NAME), DatasetSchema.class);
    root = attachDatabase(directory);
    // A statement runs on its worker's thread alone, and finds up to 2,048 keys through an index.
    // Clients can read no file outside the stand-in's directory.
    Sql.executeStatement(
        root,
        """
        SET GLOBAL threads = 1;
        SET GLOBAL dynamic_or_filter_threshold = 2048;
        SET GLOBAL disabled_optimizers = '%s';
        SET GLOBAL allowed_directories = [%s];
        SET GLOBAL enable_external_access = false;
        """
            .formatted(DISABLED_OPTIMIZERS, Sql.quoteLiteral(directory)));
    countRows(root);
    Sql.executeStatement(
        root,
        "CREATE OR REPLACE TABLE standin.versions AS SELECT table_name, uuid()::TEXT AS version"
            + " FROM duckdb_tables() WHERE schema_name = "
            + Sql.quoteLiteral(getBackend()));
  }

  /** Writes the database of a backend's dataset into {@code directory}. */
  public static void createFiles(Path directory, Dataset dataset) throws SQLException {
    Json.writeFile(directory.resolve(SCHEMA_FILE_NAME), dataset.schema());
    try (DuckDBConnection database = attachDatabase(directory)) {
      Sql.executeStatement(
          database,
          """
          CREATE SCHEMA %s;
          CREATE SCHEMA standin;
          CREATE TABLE standin.capabilities (operator TEXT);
          CREATE TABLE standin.workers (worker_count BIGINT);
          CREATE TABLE standin.access_paths (table_name TEXT, column_names TEXT[], is_primary_key BOOLEAN);
          """
              .formatted(Sql.quoteIdentifier(getBackend(dataset.schema()))));
      Tasks.runConcurrently(
          "load a stand-in",
          dataset.getTables(),
          table -> {
            try (Connection connection = duplicateConnection(database)) {
              createTable(connection, dataset, table);
            }
          });
      Sql.executeStatement(database, "CHECKPOINT " + CATALOG);
    }
  }

  String getBackend() {
    return getBackend(schema);
  }

  DuckDBConnection openConnection() throws SQLException {
    return duplicateConnection(root);
  }

  /** Finds a table by its name in DuckDB's profiler output. */
  @Nullable StoredTable findTable(String qualifiedName) {
    return tables.get(
        qualifiedName.substring(qualifiedName.lastIndexOf('.') + 1).replace("\"", ""));
  }

  /** Counts the rows that satisfy a predicate of DuckDB's profiler output. */
  long countMatches(Connection connection, StoredTable table, String predicate)
      throws SQLException {
    String query =
        "SELECT count(*) FROM " + table.definition.getQuotedName() + " WHERE " + predicate;
    Long matchCount = matchCounts.getIfPresent(query);
    if (matchCount == null) {
      matchCount = Sql.queryLong(connection, query);
      matchCounts.put(query, matchCount);
    }
    return matchCount;
  }

  synchronized void publishCapabilities(Profile profile) throws SQLException {
    String names =
        profile.capabilities().stream()
            .sorted()
            .map(capability -> Sql.quoteLiteral(capability.getSqlName()))
            .collect(Collectors.joining(", "));
    Sql.executeStatement(
        root,
        "BEGIN; DELETE FROM standin.capabilities;"
            + " INSERT INTO standin.capabilities SELECT unnest(["
            + names
            + "]::TEXT[]); DELETE FROM standin.workers; INSERT INTO standin.workers VALUES ("
            + profile.workerCount()
            + "); COMMIT");
  }

  /** Appends, in one transaction, the rows of every table that has a file in {@code directory}. */
  synchronized void addRows(Path directory) throws SQLException {
    Dataset rows = new Dataset(schema, directory);
    try (Connection connection = openConnection()) {
      Sql.executeStatement(connection, "BEGIN");
      for (TableDefinition table : schema.tables()) {
        if (Files.exists(rows.getFile(table))) {
          insertRows(connection, rows, table);
          renewVersion(connection, table);
        }
      }
      Sql.executeStatement(connection, "COMMIT");
      countRows(connection);
    }
    matchCounts.invalidateAll();
  }

  /** Commits statements. The row counts that price scans stay those of the last load. */
  synchronized void executeTransaction(String statements) throws SQLException {
    Sql.executeStatement(root, "BEGIN");
    try {
      Sql.executeStatement(root, statements);
      String lowerCaseText = statements.toLowerCase(Locale.ROOT).replace("\"\"", "\"");
      for (TableDefinition table : schema.tables()) {
        if (lowerCaseText.contains(table.name().toLowerCase(Locale.ROOT))) {
          renewVersion(root, table);
        }
      }
    } catch (SQLException exception) {
      Sql.executeStatement(root, "ROLLBACK");
      throw exception;
    }
    Sql.executeStatement(root, "COMMIT");
  }

  private static void renewVersion(Connection connection, TableDefinition table)
      throws SQLException {
    Sql.executeStatement(
        connection,
        "UPDATE standin.versions SET version = uuid() WHERE table_name = "
            + Sql.quoteLiteral(table.name()));
  }

  private void countRows(Connection connection) throws SQLException {
    for (TableDefinition table : schema.tables()) {
      Set<String> indexedColumns =
          listAccessPaths(schema, table).stream().map(List::getFirst).collect(Collectors.toSet());
      long rowCount = Sql.queryLong(connection, "SELECT count(*) FROM " + table.getQuotedName());
      tables.put(table.name(), new StoredTable(table, indexedColumns, rowCount));
    }
  }

  private static void createTable(Connection connection, Dataset dataset, TableDefinition table)
      throws SQLException {
    Sql.executeStatement(connection, table.formatCreateStatement());
    insertRows(connection, dataset, table);
    List<List<String>> paths = listAccessPaths(dataset.schema(), table);
    for (List<String> path : paths) {
      Sql.executeStatement(
          connection,
          "INSERT INTO standin.access_paths VALUES (%s, string_split(%s, ','), %s)"
              .formatted(
                  Sql.quoteLiteral(table.name()),
                  Sql.quoteLiteral(String.join(",", path)),
                  path.equals(table.primaryKey())));
    }
    for (String column : paths.stream().map(List::getFirst).distinct().toList()) {
      if (table.getColumn(column).type().isInteger()) {
        Sql.executeStatement(
            connection,
            "CREATE INDEX %s ON %s (%s)"
                .formatted(
                    Sql.quoteIdentifier(table.name() + "_" + column),
                    table.getQuotedName(),
                    Sql.quoteIdentifier(column)));
      }
    }
  }

  private static void insertRows(Connection connection, Dataset rows, TableDefinition table)
      throws SQLException {
    Sql.executeStatement(
        connection,
        "INSERT INTO "
            + table.getQuotedName()
            + " "
            + rows.formatQuery(table)
            + Sql.formatOrderBy(table.getStorageOrder()));
  }

  private static List<List<String>> listAccessPaths(DatasetSchema schema, TableDefinition table) {
    List<List<String>> paths = new ArrayList<>(table.getAccessPaths());
    if (schema.getKind(table.backend()) == BackendKind.GRAPH_STORE) {
      for (GraphMapping.Endpoint endpoint : table.graphMapping().endpoints()) {
        paths.add(List.of(endpoint.column()));
      }
    }
    return paths.stream().distinct().toList();
  }

  private static String getBackend(DatasetSchema schema) {
    return schema.backends().keySet().iterator().next();
  }

  private static DuckDBConnection attachDatabase(Path directory) throws SQLException {
    DuckDBConnection connection = DuckDb.openInMemory();
    Sql.executeStatement(
        connection,
        "ATTACH %s AS %s (ROW_GROUP_SIZE %s, STORAGE_VERSION 'latest'); USE %2$s"
            .formatted(
                Sql.quoteLiteral(directory.resolve("store.duckdb")), CATALOG, ROW_GROUP_ROW_COUNT));
    return connection;
  }

  private static DuckDBConnection duplicateConnection(DuckDBConnection database)
      throws SQLException {
    DuckDBConnection connection = database.duplicate();
    Sql.executeStatement(connection, "USE " + CATALOG);
    return connection;
  }
}
