package dev.shunter.sandbox.data;

import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/** A directory with one {@code <schema>.<table>.parquet} file of logical rows per table. */
public record Dataset(DatasetSchema schema, Path directory) {
  public List<TableDefinition> getTables() {
    return schema.tables();
  }

  public Path getFile(TableDefinition table) {
    return directory.resolve(table.getFileName());
  }

  Path getScratchDirectory() {
    return directory.resolve(".generator");
  }

  /** Tests whether {@code file} has a table's name, or remains of an interrupted generation. */
  public boolean isOwnFile(Path file) {
    return file.startsWith(getScratchDirectory())
        || getTables().stream()
            .map(TableDefinition::getFileName)
            .anyMatch(name -> file.endsWith(name) || file.endsWith("tmp_" + name));
  }

  public Dataset selectBackend(String backend) {
    return new Dataset(schema.selectBackends(List.of(backend)), directory);
  }

  public long countRows(TableDefinition table) {
    return Tasks.callStep(
        "read " + getFile(table),
        () -> {
          try (Connection connection = DuckDb.openInMemory()) {
            return Sql.queryLong(connection, "SELECT count(*) FROM " + formatFileScan(table));
          }
        });
  }

  /**
   * Opens a DuckDB database with a view of each file, under the name that the table was declared
   * with.
   */
  public Connection openDatabase() throws SQLException {
    Connection connection = DuckDb.openInMemory();
    for (TableDefinition table : getTables()) {
      String name = table.sourceName();
      Sql.executeStatement(
          connection,
          "CREATE SCHEMA IF NOT EXISTS %s; CREATE VIEW %s AS %s"
              .formatted(name.substring(0, name.indexOf('.')), name, formatQuery(table)));
    }
    return connection;
  }

  /** Returns a DuckDB query for the table's rows, with the declared columns and types. */
  public String formatQuery(TableDefinition table) {
    return formatTypedQuery(table, formatFileScan(table));
  }

  String formatFileScan(TableDefinition table) {
    // DuckDB expands wildcards in a path; a character class matches one literally.
    String pattern = getFile(table).toString().replaceAll("[*?\\[]", "[$0]");
    return "read_parquet(" + Sql.quoteLiteral(pattern) + ", hive_partitioning = false)";
  }

  static String formatTypedQuery(TableDefinition table, String relation) {
    return table.columns().stream()
        .map(
            column ->
                "CAST(%1$s AS %2$s) AS %1$s"
                    .formatted(Sql.quoteIdentifier(column.name()), column.getSqlType()))
        .collect(Collectors.joining(", ", "SELECT ", " FROM " + relation));
  }
}
