package dev.shunter.connector.sql;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Assembles a table with a {@link SqlTable} handle from the rows of catalog queries. */
public final class TableBuilder {
  private final String backend;
  private final String schema;
  private final String name;
  private final String sqlName;
  private final String kind;
  private final List<TableColumn> columns = new ArrayList<>();
  private final List<String> storageTypes = new ArrayList<>();
  private final List<List<Integer>> accessPaths = new ArrayList<>();
  private List<Integer> primaryKey = List.of();

  public TableBuilder(String backend, String schema, String name, String sqlName, String kind) {
    this.backend = backend;
    this.schema = schema;
    this.name = name;
    this.sqlName = sqlName;
    this.kind = kind;
  }

  public void addColumn(String columnName, Type type, boolean isNullable, String storageType) {
    columns.add(new TableColumn(columnName, type, isNullable));
    storageTypes.add(storageType);
  }

  /** Adds an index or sort key, up to its first part that is not one of the added columns. */
  public void addAccessPath(List<String> columnNames, boolean isPrimaryKey) {
    List<Integer> path = findColumnPrefix(columnNames);
    if (isPrimaryKey) {
      declarePrimaryKey(columnNames);
    }
    if (!path.isEmpty() && !accessPaths.contains(path)) {
      accessPaths.add(path);
    }
  }

  /** Declares unique columns, which need not be indexed; ignored unless all of them exist. */
  public void declarePrimaryKey(List<String> columnNames) {
    List<Integer> indexes = findColumnPrefix(columnNames);
    if (indexes.size() == columnNames.size()) {
      primaryKey = indexes;
    }
  }

  public Table buildTable() {
    return buildTable(table -> table);
  }

  /** Builds a table whose handle is the result of {@code handleFactory}. */
  public Table buildTable(Function<SqlTable, Object> handleFactory) {
    return new Table(
        backend,
        schema,
        name,
        List.copyOf(columns),
        primaryKey,
        List.copyOf(accessPaths),
        handleFactory.apply(new SqlTable(sqlName, List.copyOf(storageTypes), kind)));
  }

  private List<Integer> findColumnPrefix(List<String> columnNames) {
    List<String> knownNames = columns.stream().map(TableColumn::name).toList();
    return columnNames.stream().map(knownNames::indexOf).takeWhile(index -> index >= 0).toList();
  }
}
