package dev.shunter.systemtest.sql;

import static java.util.stream.Collectors.joining;

import dev.shunter.systemtest.support.Queries;
import java.sql.Connection;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The system tables of one server, with each OID that a server assigns replaced by a name. */
final class CatalogContents {
  /** The rows of a table by their keys, each with its values by column. */
  private record Contents(
      Map<String, String> typesByColumn, Map<String, Map<String, String>> rows) {}

  /** PostgreSQL fixes the OIDs below 10,000. A row type has the name of its relation. */
  private static final String NAME_QUERY =
      """
      SELECT oid, name FROM (
        SELECT oid, nspname::text FROM pg_namespace
        UNION ALL SELECT oid, rolname FROM pg_roles
        UNION ALL SELECT oid, conname FROM pg_constraint
        UNION ALL SELECT oid, enumlabel FROM pg_enum
        UNION ALL SELECT oid, 'default' FROM pg_attrdef
        UNION ALL SELECT oid, relnamespace::regnamespace || '.' || relname FROM pg_class
        UNION ALL SELECT oid, CASE WHEN typname ~ '^_?(priority|citext)$' THEN typname::text
                                   ELSE typnamespace::regnamespace || '.' || typname END FROM pg_type) n(oid, name)
      WHERE oid >= 10000 OR oid IN (SELECT oid FROM pg_class)
      """;

  private final Connection connection;
  private final Map<String, String> namesByOid = new HashMap<>();

  CatalogContents(Connection connection) throws SQLException {
    this.connection = connection;
    Queries.readRows(connection, NAME_QUERY)
        .forEach(row -> namesByOid.put(row.getFirst(), row.getLast()));
  }

  /** Describes each column, row and value in which {@code table} differs from the reference's. */
  List<String> findDifferences(CatalogContents reference, String table, List<String> keyColumns)
      throws SQLException {
    Contents actual = readTable(table, keyColumns);
    Contents expected = reference.readTable(table, keyColumns);
    String name = table.substring(table.indexOf('.') + 1);
    List<String> differences = new ArrayList<>();
    compareKeys(name + " column %s", actual.typesByColumn, expected.typesByColumn, differences);
    compareValues(name + " column ", actual.typesByColumn, expected.typesByColumn, differences);
    if (!listCommonColumns(actual, expected).equals(listCommonColumns(expected, actual))) {
      differences.add(name + " has another column order");
    }
    compareKeys(name + "[%s]", actual.rows, expected.rows, differences);
    actual.rows.forEach(
        (key, row) ->
            compareValues(
                name + "[" + key + "].",
                row,
                expected.rows.getOrDefault(key, Map.of()),
                differences));
    return differences;
  }

  private static List<String> listCommonColumns(Contents ordered, Contents other) {
    return ordered.typesByColumn.keySet().stream()
        .filter(other.typesByColumn::containsKey)
        .toList();
  }

  private static void compareKeys(
      String format, Map<String, ?> actual, Map<String, ?> expected, List<String> differences) {
    actual.keySet().stream()
        .filter(key -> !expected.containsKey(key))
        .forEach(key -> differences.add(format.formatted(key) + " is extra"));
    expected.keySet().stream()
        .filter(key -> !actual.containsKey(key))
        .forEach(key -> differences.add(format.formatted(key) + " is missing"));
  }

  private static void compareValues(
      String prefix,
      Map<String, String> actual,
      Map<String, String> expected,
      List<String> differences) {
    actual.forEach(
        (column, value) -> {
          if (expected.containsKey(column) && !Objects.equals(value, expected.get(column))) {
            differences.add(prefix + column + " is " + value + ", not " + expected.get(column));
          }
        });
  }

  /** Without {@code keyColumns}, the first column is the key. A repeated key gets a suffix. */
  private Contents readTable(String table, List<String> keyColumns) throws SQLException {
    Contents contents = new Contents(new LinkedHashMap<>(), new TreeMap<>());
    try (var statement = connection.createStatement();
        var result = statement.executeQuery("TABLE " + table)) {
      ResultSetMetaData columns = result.getMetaData();
      for (int position = 1; position <= columns.getColumnCount(); position++) {
        contents.typesByColumn.put(
            columns.getColumnName(position), columns.getColumnTypeName(position));
      }
      List<String> keyNames = keyColumns.isEmpty() ? List.of(columns.getColumnName(1)) : keyColumns;
      while (result.next()) {
        Map<String, String> row = new LinkedHashMap<>();
        for (var column : contents.typesByColumn.entrySet()) {
          String value = result.getString(column.getKey());
          row.put(
              column.getKey(),
              column.getValue().equals("oid") ? namesByOid.getOrDefault(value, value) : value);
        }
        String key = keyNames.stream().map(row::get).collect(joining("."));
        contents.rows.put(contents.rows.containsKey(key) ? key + " (repeated)" : key, row);
      }
    }
    return contents;
  }
}
