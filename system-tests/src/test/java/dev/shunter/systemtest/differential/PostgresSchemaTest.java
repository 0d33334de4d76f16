package dev.shunter.systemtest.differential;

import static java.util.stream.Collectors.joining;

import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.systemtest.differential.EngineTable.Column;
import dev.shunter.systemtest.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;

/**
 * Generates PostgreSQL tables, partitions, inheritance and views, and alters them while they are
 * read.
 */
class PostgresSchemaTest extends GeneratedSchemaSuite {
  private static final int TABLE_COUNT = 3;
  private static final int COLUMN_COUNT = 5;
  private static final int ROW_COUNT = 24;

  /** How the relation {@code @} holds its rows; {@code #} stands for the column definitions. */
  private enum Layout {
    TABLE("@", "CREATE TABLE @ (#)"),
    PARTITIONS(
        "@",
        """
        CREATE TABLE @ (#) PARTITION BY RANGE (id);
        CREATE TABLE @_low PARTITION OF @ FOR VALUES FROM (0) TO (9);
        CREATE TABLE @_rest PARTITION OF @ DEFAULT
        """),
    INHERITANCE("@", "CREATE TABLE @ (#); CREATE TABLE @_child () INHERITS (@)"),
    VIEW("@_base", "CREATE TABLE @_base (#); CREATE VIEW @ AS TABLE @_base");

    final String storageName;
    final String definition;

    Layout(String storageName, String definition) {
      this.storageName = storageName;
      this.definition = definition;
    }
  }

  /** The column {@code id} is followed by {@code c0}, {@code c1} and so on, of {@code types}. */
  private record GeneratedTable(String name, Layout layout, List<PostgresColumnType> types) {
    String getStorageName() {
      return layout.storageName.replace("@", name);
    }
  }

  private final List<GeneratedTable> generatedTables = new ArrayList<>();
  private boolean hasTypes;

  PostgresSchemaTest() {
    super(BackendKind.ROW_STORE);
  }

  @Override
  List<EngineTable> createTables(Random random, String namePrefix) throws SQLException {
    if (!hasTypes) {
      // The backend's types are outside the search path of the planner's connections.
      executeScript(
          "CREATE SCHEMA types; SET search_path = types;" + PostgresColumnType.DEFINITIONS);
      executeInReference(PostgresColumnType.DEFINITIONS);
      hasTypes = true;
    }
    generatedTables.clear();
    for (int index = 0; index < TABLE_COUNT; index++) {
      List<PostgresColumnType> types = new ArrayList<>();
      StringJoiner columns = new StringJoiner(", ");
      String name = namePrefix + index;
      columns.add("id integer CONSTRAINT " + name + "_key PRIMARY KEY");
      for (int column = 0; column < COLUMN_COUNT; column++) {
        types.add(drawElement(random, PostgresColumnType.ALL));
        columns.add(
            "c" + column + " " + types.getLast().declaration() + (column == 0 ? " NOT NULL" : ""));
      }
      GeneratedTable table =
          new GeneratedTable(name, drawElement(random, List.of(Layout.values())), types);
      generatedTables.add(table);
      executeScript(
          table.layout.definition.replace("@", name).replace("#", columns.toString())
              + "; CREATE INDEX ON %s (c%d);"
                  .formatted(table.getStorageName(), random.nextInt(COLUMN_COUNT))
              + formatInsert(table, table.getStorageName(), 0, random)
              + (table.layout == Layout.INHERITANCE
                  ? formatInsert(table, name + "_child", 0, random)
                  : ""));
    }
    return readTables();
  }

  @Override
  List<EngineTable> changeTables(Random random, List<EngineTable> tables) throws SQLException {
    StringBuilder script = new StringBuilder();
    for (GeneratedTable table : generatedTables) {
      String change = formatChange(table, random).replace("@", table.getStorageName());
      script.append(
          table.layout == Layout.VIEW
              ? "DROP VIEW %1$s; %2$s; CREATE VIEW %1$s AS TABLE %1$s_base;"
                  .formatted(table.name, change)
              : change + ";");
    }
    executeScript(script.toString());
    return readTables();
  }

  @Override
  boolean wasChangeAtomic() {
    return true;
  }

  @Override
  void dropTables(List<EngineTable> tables) throws SQLException {
    executeScript(
        generatedTables.stream()
            .map(GeneratedTable::getStorageName)
            .collect(joining(", ", "DROP TABLE ", " CASCADE")));
  }

  private static String formatChange(GeneratedTable table, Random random) {
    return switch (random.nextInt(5)) {
      case 0 ->
          "ALTER TABLE @ DROP CONSTRAINT "
              + table.name
              + "_key;"
              + formatInsert(table, "@", 0, random);
      case 1 -> "ALTER TABLE @ ALTER c0 DROP NOT NULL; UPDATE @ SET c0 = NULL WHERE id % 5 = 0";
      case 2 -> {
        int column = random.nextInt(COLUMN_COUNT);
        String type = table.types.get(column).successorType();
        table.types.set(column, new PostgresColumnType(type, type, type, List.of()));
        yield "ALTER TABLE @ ALTER c%1$d TYPE %2$s USING c%1$d::%2$s".formatted(column, type);
      }
      case 3 -> {
        PostgresColumnType type = drawElement(random, PostgresColumnType.ALL);
        table.types.set(COLUMN_COUNT - 1, type);
        yield "ALTER TABLE @ DROP c%1$d; ALTER TABLE @ ADD c%1$d %2$s;"
                .formatted(COLUMN_COUNT - 1, type.declaration())
            + formatInsert(table, "@", ROW_COUNT, random);
      }
      default ->
          table.layout == Layout.PARTITIONS
              ? "DROP TABLE @_low"
              : "CREATE TABLE @_heir () INHERITS (@);" + formatInsert(table, "@_heir", 0, random);
    };
  }

  private static String formatInsert(
      GeneratedTable table, String targetName, int firstId, Random random) {
    StringJoiner rows = new StringJoiner(", ", "INSERT INTO " + targetName + " VALUES ", ";");
    for (int id = firstId; id < firstId + ROW_COUNT; id++) {
      StringJoiner row = new StringJoiner(", ", "(" + id + ", ", ")");
      for (int column = 0; column < COLUMN_COUNT; column++) {
        row.add(
            column > 0 && random.nextInt(6) == 0
                ? "NULL"
                : Sql.quoteLiteral(drawElement(random, table.types.get(column).values())));
      }
      rows.add(row.toString());
    }
    return rows.toString();
  }

  private List<EngineTable> readTables() throws SQLException {
    List<EngineTable> tables = new ArrayList<>();
    try (Connection connection = openBackend()) {
      for (GeneratedTable table : generatedTables) {
        List<Column> columns = new ArrayList<>(List.of(new Column("id", "integer")));
        table.types.forEach(
            type -> columns.add(new Column("c" + (columns.size() - 1), type.exposedType())));
        tables.add(
            new EngineTable(
                table.name, columns, Queries.readRows(connection, "TABLE " + table.name)));
      }
    }
    return tables;
  }

  /** Runs {@code script} as one transaction. */
  private void executeScript(String script) throws SQLException {
    try (Connection connection = openBackend()) {
      boolean hasBuiltinLocale = connection.getMetaData().getDatabaseMajorVersion() >= 17;
      String text = hasBuiltinLocale ? script : script.replace("pg_c_utf8", "\"C.utf8\"");
      Sql.executeStatement(connection, "BEGIN;" + text + ";COMMIT");
    }
  }

  private Connection openBackend() throws SQLException {
    Connection connection = getServer(PostgresServer.class).openConnection();
    Sql.executeStatement(connection, "SET search_path = " + BACKEND + ", types");
    return connection;
  }
}
