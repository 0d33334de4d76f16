package dev.shunter.sandbox.data;

import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks that a user's Parquet files hold the schema's tables and load without loss. */
public final class DatasetValidator {
  private DatasetValidator() {}

  /** Throws an error that names the file, the column and a sample value of the first defect. */
  public static void validateDataset(Dataset dataset) {
    if (!Files.isDirectory(dataset.directory())) {
      throw new SandboxException("data directory " + dataset.directory() + " does not exist");
    }
    List<String> missingFiles =
        dataset.getTables().stream()
            .filter(table -> !Files.isRegularFile(dataset.getFile(table)))
            .map(TableDefinition::getFileName)
            .toList();
    if (!missingFiles.isEmpty()) {
      throw new SandboxException(
          "data directory " + dataset.directory() + " lacks " + String.join(", ", missingFiles));
    }
    Tasks.runConcurrently(
        "validate the data",
        dataset.getTables(),
        table -> {
          try (Connection connection = DuckDb.openInMemory();
              Statement statement = connection.createStatement()) {
            validateTable(statement, dataset, table);
          } catch (SQLException exception) {
            throw new SandboxException(
                dataset.getFile(table) + ": " + exception.getMessage(), exception);
          }
        });
  }

  private static void validateTable(Statement statement, Dataset dataset, TableDefinition table)
      throws SQLException {
    String scan = dataset.formatFileScan(table);
    Map<String, String> fileTypes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    try (ResultSet rows = statement.executeQuery("DESCRIBE FROM " + scan)) {
      while (rows.next()) {
        fileTypes.put(rows.getString(1), rows.getString(2));
      }
    }
    for (ColumnDefinition column : table.columns()) {
      String fileType = fileTypes.get(column.name());
      if (fileType == null) {
        throw new SQLException(
            "column " + column.name() + " is missing; the file has " + fileTypes.keySet());
      }
      String name = Sql.quoteIdentifier(column.name());
      String converted = "TRY_CAST(" + name + " AS " + column.getSqlType() + ")";
      String isInvalid = "TRY_CAST(" + converted + " AS " + fileType + ") IS DISTINCT FROM " + name;
      if (column.type() == ColumnType.TEXT) {
        isInvalid += " OR contains(" + converted + ", chr(0))";
      }
      boolean isNullable = column.isNullable() && !table.primaryKey().contains(column.name());
      rejectAnyRow(
          statement,
          "SELECT %s::TEXT FROM %s WHERE %s%s"
              .formatted(name, scan, isInvalid, isNullable ? "" : " OR " + name + " IS NULL"),
          "column %s (%s%s) cannot hold the value "
              .formatted(column.name(), column.getSqlType(), isNullable ? "" : " NOT NULL"));
    }
    if (!table.primaryKey().isEmpty()) {
      String key = Sql.quoteIdentifiers(table.primaryKey());
      rejectAnyRow(
          statement,
          "SELECT concat_ws(', ', %1$s) FROM %2$s GROUP BY %1$s HAVING count(*) > 1"
              .formatted(key, scan),
          "primary key " + table.primaryKey() + " has the duplicate value ");
    }
  }

  private static void rejectAnyRow(Statement statement, String query, String message)
      throws SQLException {
    try (ResultSet rows = statement.executeQuery(query + " LIMIT 1")) {
      if (rows.next()) {
        String value = rows.getString(1);
        throw new SQLException(message + (value == null ? "NULL" : Sql.quoteLiteral(value)));
      }
    }
  }
}
