package dev.shunter.connector.mysql;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.shunter.connector.sql.TableBuilder;
import dev.shunter.connector.sql.jdbc.JdbcConnection;
import dev.shunter.connector.sql.jdbc.JdbcTable;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.type.Type;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the tables of one database from {@code information_schema}. */
record MySqlCatalog(String backendName, String database) {
  private static final int MAXIMUM_LOOKUP_COUNT = 16;

  /** Each row starts with its kind and its table. MariaDB joins these views very slowly. */
  private static final String DEFINITION_SCRIPT =
      """
      %2$s SELECT 'table', table_name, table_type, engine FROM information_schema.tables WHERE %1$s;
      %2$s SELECT 'column', table_name, column_name, data_type, column_type, collation_name,
        coalesce(numeric_precision, 0), coalesce(numeric_scale, 0), is_nullable, extra
      FROM information_schema.columns WHERE %1$s AND privileges LIKE '%%select%%'
      ORDER BY ordinal_position;
      %2$s SELECT 'index', table_name, index_name, column_name, seq_in_index
      FROM information_schema.statistics
      WHERE %1$s AND index_type = 'BTREE' ORDER BY seq_in_index\
      """;

  private static final String LISTING_SCRIPT =
      """
      %2$s SELECT 'table', table_name FROM information_schema.tables WHERE %1$s;
      %2$s SELECT 'key', table_name FROM information_schema.table_constraints
      WHERE %1$s AND constraint_name = 'PRIMARY'\
      """;

  List<ListedRelation> listRelations(JdbcConnection connection) throws SQLException {
    Set<List<String>> rows =
        Set.copyOf(
            connection.queryRows(
                LISTING_SCRIPT.formatted(formatSchemaCondition(), connection.addTag(""))));
    return rows.stream()
        .filter(row -> row.getFirst().equals("table"))
        .map(List::getLast)
        .sorted()
        .map(
            name ->
                new ListedRelation(
                    new ExposedName(backendName, name), 0, rows.contains(List.of("key", name))))
        .toList();
  }

  Discovery readRelations(JdbcConnection connection, Set<String> names) throws SQLException {
    String script = formatScript(connection, names);
    List<Table> tables = new ArrayList<>();
    List<UnservedRelation> unservedRelations = new ArrayList<>();
    Map<String, Map<String, List<List<String>>>> rowsByTable =
        connection.queryRows(script).stream()
            // Two look-ups find one table if the server ignores the case of names.
            .distinct()
            .collect(groupingBy(row -> row.get(1), TreeMap::new, groupingBy(List::getFirst)));
    rowsByTable.forEach(
        (name, rows) -> {
          if (!rows.containsKey("table") || !names.contains(name)) {
            return;
          }
          List<List<String>> columns = rows.getOrDefault("column", List.of());
          if (findRefusal(rows.get("table").getFirst(), columns) instanceof String reason) {
            unservedRelations.add(new UnservedRelation(backendName, name, reason));
          } else {
            tables.add(buildTable(name, columns, rows.getOrDefault("index", List.of())));
          }
        });
    return new Discovery(tables, unservedRelations);
  }

  /** Only an equality keeps the server from reading the names of all tables. */
  private String formatScript(JdbcConnection connection, Set<String> names) {
    List<String> literals =
        names.stream()
            // The server cannot compare a name with a character that no identifier can have.
            .map(name -> name.codePoints().allMatch(Character::isBmpCodePoint) ? name : "")
            .map(Literals::formatText)
            .toList();
    Stream<String> tests =
        literals.size() > MAXIMUM_LOOKUP_COUNT
            ? Stream.of("IN (" + String.join(", ", literals) + ")")
            : literals.stream().map(literal -> "= " + literal);
    return tests
        .map(test -> formatSchemaCondition() + " AND table_name " + test)
        .map(lookup -> DEFINITION_SCRIPT.formatted(lookup, connection.addTag("")))
        .collect(joining("; "));
  }

  private String formatSchemaCondition() {
    return "table_schema = " + Literals.formatText(database);
  }

  private static @Nullable String findRefusal(List<String> table, List<List<String>> columns) {
    String kind = table.get(2);
    String storageEngine = table.get(3);
    if (kind.endsWith("VIEW")) {
      return "it is a view, whose tables may be outside the snapshot; define the view in Shunter";
    }
    if (!kind.equals("BASE TABLE") && !kind.equals("SYSTEM VERSIONED")) {
      return "its table type is " + kind;
    }
    if (!storageEngine.equals("InnoDB")) {
      return "its storage engine %s is outside InnoDB's snapshots; use ALTER TABLE ... ENGINE = InnoDB"
          .formatted(storageEngine);
    }
    if (columns.isEmpty()) {
      return "the backend's user has no SELECT privilege on it";
    }
    return columns.stream()
        .filter(column -> findType(column) == null)
        .map(column -> "column \"%s\" has the type %s".formatted(column.get(2), column.get(3)))
        .findFirst()
        .orElse(null);
  }

  private Table buildTable(String name, List<List<String>> columns, List<List<String>> indexParts) {
    // Each scan evaluates a virtual column, whose expression can fail or, in MariaDB, be volatile.
    boolean isComputed = columns.stream().anyMatch(column -> column.get(9).contains("VIRTUAL"));
    TableBuilder builder =
        new TableBuilder(
            backendName,
            backendName,
            name,
            Literals.quoteIdentifier(database) + "." + Literals.quoteIdentifier(name),
            isComputed ? "table with virtual columns" : "table");
    Map<String, StorageType> searchableColumns = new HashMap<>();
    for (List<String> column : columns) {
      StorageType storage = getStorageType(column);
      builder.addColumn(
          column.get(2),
          Objects.requireNonNull(findType(column)),
          storage.isNullable() || storage.hasInvalidDates(),
          storage.formatText());
      if (storage.isSearchable()) {
        searchableColumns.put(column.get(2), storage);
      }
    }
    indexParts.stream()
        .collect(groupingBy(part -> part.get(2), TreeMap::new, toList()))
        .forEach(
            (indexName, parts) -> {
              List<String> names = parts.stream().map(part -> part.get(3)).toList();
              // Different invalid dates are all NULL, so a key that has a date is not unique.
              boolean isUnique =
                  indexName.equals("PRIMARY")
                      && names.stream()
                          .map(searchableColumns::get)
                          .allMatch(storage -> storage != null && !storage.hasInvalidDates());
              builder.addAccessPath(
                  names.stream().takeWhile(searchableColumns::containsKey).toList(), isUnique);
            });
    return builder.buildTable(JdbcTable::new);
  }

  private static StorageType getStorageType(List<String> column) {
    return StorageType.createDeclared(
        column.get(3), column.get(5), column.get(8).equals("YES"), column.get(4));
  }

  private static @Nullable Type findType(List<String> column) {
    return getStorageType(column)
        .findType(Integer.parseInt(column.get(6)), Integer.parseInt(column.get(7)));
  }
}
