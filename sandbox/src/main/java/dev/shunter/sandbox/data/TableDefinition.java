package dev.shunter.sandbox.data;

import dev.shunter.sandbox.support.SandboxException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A logical table and its physical design.
 *
 * @param backend the backend that holds the table, which is also its schema
 * @param sourceName the qualified name under which the table was declared, which names its file
 * @param isFixed whether the row count is independent of the scale, and unaffected by growth
 */
public record TableDefinition(
    String backend,
    String name,
    String sourceName,
    List<ColumnDefinition> columns,
    List<String> primaryKey,
    List<List<String>> indexes,
    List<String> sortKey,
    @Nullable String partitionColumn,
    boolean isFixed,
    GraphMapping graphMapping) {

  public String getQualifiedName() {
    return backend + "." + name;
  }

  public String getQuotedName() {
    return Sql.quoteIdentifier(backend) + "." + Sql.quoteIdentifier(name);
  }

  public String getFileName() {
    return sourceName + ".parquet";
  }

  public ColumnDefinition getColumn(String columnName) {
    return columns.stream()
        .filter(column -> column.name().equals(columnName))
        .findFirst()
        .orElseThrow(() -> new SandboxException(sourceName + " has no column " + columnName));
  }

  public int getColumnIndex(String columnName) {
    return columns.indexOf(getColumn(columnName));
  }

  /** Returns the declared sort key, or else the primary key. May be empty. */
  public List<String> getStorageOrder() {
    return sortKey.isEmpty() ? primaryKey : sortKey;
  }

  /** Returns the primary key, indexes, sort key and partition column, each once. */
  public List<List<String>> getAccessPaths() {
    List<List<String>> paths = new ArrayList<>(List.of(primaryKey));
    paths.addAll(indexes);
    paths.add(sortKey);
    if (partitionColumn != null) {
      paths.add(List.of(partitionColumn));
    }
    return paths.stream().filter(path -> !path.isEmpty()).distinct().toList();
  }

  /** Returns a CREATE TABLE statement without keys, for PostgreSQL and DuckDB. */
  public String formatCreateStatement() {
    return columns.stream()
        .map(
            column ->
                Sql.quoteIdentifier(column.name())
                    + " "
                    + column.getSqlType()
                    + (column.isNullable() ? "" : " NOT NULL"))
        .collect(Collectors.joining(", ", "CREATE TABLE " + getQuotedName() + " (", ")"));
  }

  TableDefinition withBackend(String newBackend) {
    return new TableDefinition(
        newBackend,
        name,
        sourceName,
        columns,
        primaryKey,
        indexes,
        sortKey,
        partitionColumn,
        isFixed,
        graphMapping);
  }
}
