package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.ColumnDefinition;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.Tasks;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The lake's objects: a directory per table, Hive-style partitions, and sorted Parquet files. */
final class LakeLayout {
  static final String BUCKET = "lake";
  static final String ACCESS_KEY = "sandbox";
  static final String SECRET_KEY = "sandbox-secret";

  private static final int ROW_GROUP_ROW_COUNT = 8192;
  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

  /** Stores one complete file in the bucket. */
  @FunctionalInterface
  interface ObjectStore {
    void putObject(String key, Path file) throws Exception;
  }

  private LakeLayout() {}

  /** Writes the rows as new files under {@code scratchDirectory}, and then stores them all. */
  static void writeObjects(Dataset rows, Path scratchDirectory, ObjectStore store) {
    Path stagingDirectory = LocalFiles.createDirectories(scratchDirectory.resolve("staging"));
    Map<String, Path> files = new ConcurrentHashMap<>();
    try {
      Tasks.runConcurrently(
          "write the lake's files",
          rows.getTables(),
          table -> writeTable(rows, table, stagingDirectory, files));
      new TreeMap<>(files)
          .forEach((key, file) -> Tasks.runStep("store " + key, () -> store.putObject(key, file)));
    } finally {
      LocalFiles.deleteRecursively(stagingDirectory);
    }
  }

  static Map<String, Object> createConnectorConfiguration(DatasetSchema schema, String endpoint) {
    Map<String, Object> tables = new LinkedHashMap<>();
    for (TableDefinition table : schema.tables()) {
      tables.put(
          table.name(),
          Map.of(
              "primary_key",
              table.primaryKey(),
              "sorted_by",
              getSortColumns(table),
              "partitioned_by",
              Stream.ofNullable(table.partitionColumn()).toList()));
    }
    return Map.of(
        "type",
        "lake",
        "location",
        "s3://" + BUCKET + "/",
        "endpoint",
        endpoint,
        "access_key",
        ACCESS_KEY,
        "secret_key",
        SECRET_KEY,
        "tables",
        tables);
  }

  private static void writeTable(
      Dataset rows, TableDefinition table, Path stagingDirectory, Map<String, Path> files)
      throws SQLException {
    String partitionColumn = table.partitionColumn();
    try (Connection connection = DuckDb.openInMemory()) {
      Sql.executeStatement(
          connection,
          "CREATE TABLE source AS "
              + rows.formatQuery(table)
              + Sql.formatOrderBy(partitionColumn == null ? List.of() : List.of(partitionColumn)));
      Map<String, String> predicates =
          partitionColumn == null ? Map.of() : listPartitions(connection, partitionColumn);
      for (var partition : (predicates.isEmpty() ? Map.of("", "true") : predicates).entrySet()) {
        Path file = stagingDirectory.resolve("part-" + UUID.randomUUID() + ".parquet");
        writeSortedFile(connection, table, "FROM source WHERE " + partition.getValue(), file);
        files.put(table.name() + "/" + partition.getKey() + file.getFileName(), file);
      }
    }
  }

  static void writeSortedFile(Connection connection, TableDefinition table, String query, Path file)
      throws SQLException {
    List<String> allColumns = table.columns().stream().map(ColumnDefinition::name).toList();
    Sql.executeStatement(
        connection,
        "COPY (%s%s) TO %s (FORMAT parquet, ROW_GROUP_SIZE %s)"
            .formatted(
                query,
                Sql.formatOrderBy(
                    table.getStorageOrder().isEmpty() ? allColumns : table.getStorageOrder()),
                Sql.quoteLiteral(file),
                ROW_GROUP_ROW_COUNT));
  }

  /** Returns the predicate of each partition, by its directory. */
  private static Map<String, String> listPartitions(Connection connection, String column)
      throws SQLException {
    String name = Sql.quoteIdentifier(column);
    Map<String, String> predicates = new TreeMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet values =
            statement.executeQuery("SELECT DISTINCT " + name + "::TEXT FROM source")) {
      while (values.next()) {
        String value = values.getString(1);
        String encodedValue =
            value == null
                ? NULL_PARTITION
                : URLEncoder.encode(value, StandardCharsets.UTF_8).replace("+", "%20");
        predicates.put(
            column + "=" + encodedValue + "/",
            name + (value == null ? " IS NULL" : " = " + Sql.quoteLiteral(value)));
      }
    }
    return predicates;
  }

  private static List<String> getSortColumns(TableDefinition table) {
    return table.getStorageOrder().isEmpty()
        ? List.of(table.columns().getFirst().name())
        : table.getStorageOrder();
  }
}
