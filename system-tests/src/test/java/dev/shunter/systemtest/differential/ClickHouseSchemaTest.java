package dev.shunter.systemtest.differential;

import static java.util.stream.Collectors.joining;

import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.ClickHouseServer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Generated ClickHouse types, table engines, keys, views and schema changes. */
final class ClickHouseSchemaTest extends GeneratedSchemaSuite {
  private static final int COLUMN_COUNT = 4;
  private static final List<String> ENGINES =
      List.of(
          "MergeTree",
          "MergeTree",
          "MergeTree",
          "MergeTree",
          "ReplacingMergeTree",
          "CollapsingMergeTree(sign)",
          "SummingMergeTree(sign)",
          "Memory",
          "Log");

  /** Their results depend on settings. The arguments are the two tables. */
  private static final List<String> VIEWS =
      List.of(
          "SELECT * FROM %1$s WHERE c0 IS NOT NULL",
          "SELECT c0, c1, c2, c3, max(sign) AS sign FROM %1$s GROUP BY 1, 2, 3, 4",
          "SELECT a.* FROM %1$s AS a LEFT JOIN (SELECT DISTINCT sign FROM %2$s WHERE sign > 0) AS b ON a.sign = b.sign WHERE b.sign <> 1");

  private final Map<String, List<ClickHouseColumnType>> typesByTable = new HashMap<>();
  private boolean wasChangeAtomic;

  ClickHouseSchemaTest() {
    super(BackendKind.WAREHOUSE);
  }

  @Override
  List<EngineTable> createTables(Random random, String namePrefix) throws Exception {
    List<String> names = Stream.of("t", "u", "v").map(namePrefix::concat).toList();
    createTable(random, names.get(0));
    createTable(random, names.get(1));
    executeDefinition(
        "CREATE VIEW store."
            + names.get(2)
            + " AS "
            + drawElement(random, VIEWS)
                .formatted("store." + names.get(1), "store." + names.get(0)));
    typesByTable.put(names.get(2), typesByTable.get(names.get(1)));
    return readTables(names);
  }

  @Override
  List<EngineTable> changeTables(Random random, List<EngineTable> tables) throws Exception {
    String name = tables.getFirst().name();
    List<ClickHouseColumnType> types = typesByTable.get(name);
    int choice = random.nextInt(readEngine(name).equals("MergeTree") ? 4 : 2);
    wasChangeAtomic = choice == 0;
    switch (choice) {
      case 0 -> {
        createTable(random, name + "_new");
        executeDefinition("EXCHANGE TABLES store.%1$s AND store.%1$s_new".formatted(name));
        executeStatement("DROP TABLE store." + name + "_new");
        typesByTable.put(name, typesByTable.get(name + "_new"));
      }
      case 1 -> insertRows(random, name);
      case 2 -> {
        executeStatement("SYSTEM START MERGES store." + name);
        executeDefinition("DELETE FROM store." + name + " WHERE sign < 0");
      }
      default -> {
        types.set(COLUMN_COUNT - 1, drawType(random));
        executeStatement("SYSTEM START MERGES store." + name);
        executeDefinition(
            "ALTER TABLE store.%s DROP COLUMN c3, ADD COLUMN c3 %s AFTER c2"
                .formatted(name, types.getLast().name()));
        insertRows(random, name);
      }
    }
    return readTables(tables.stream().map(EngineTable::name).toList());
  }

  @Override
  boolean wasChangeAtomic() {
    return wasChangeAtomic;
  }

  @Override
  void dropTables(List<EngineTable> tables) throws Exception {
    for (EngineTable table : tables.reversed()) {
      executeStatement("DROP TABLE " + table.getQualifiedName() + " SYNC");
    }
    typesByTable.clear();
  }

  private void createTable(Random random, String name) throws Exception {
    List<ClickHouseColumnType> types = new ArrayList<>();
    StringJoiner columns = new StringJoiner(", ");
    for (int index = 0; index < COLUMN_COUNT; index++) {
      types.add(drawType(random));
      columns.add("c" + index + " " + types.getLast().name());
    }
    typesByTable.put(name, types);
    String engine = drawElement(random, ENGINES);
    boolean isMergeTree = engine.contains("MergeTree");
    if (isMergeTree) {
      engine +=
          " PARTITION BY %s ORDER BY (%s, %s) SETTINGS allow_nullable_key = 1, allow_floating_point_partition_key = 1, allow_suspicious_indices = 1, index_granularity = %d"
              .formatted(
                  engine.equals("MergeTree") && random.nextBoolean()
                      ? drawKey(random, types, random.nextInt(3))
                      : "tuple()",
                  drawKey(random, types, 0),
                  drawKey(random, types, 1),
                  drawElement(random, List.of(1, 3, 8192)));
    }
    executeDefinition(
        "CREATE TABLE store.%s (%s, sign Int8) ENGINE = %s".formatted(name, columns, engine));
    if (isMergeTree) {
      executeStatement("SYSTEM STOP MERGES store." + name);
    }
    insertRows(random, name);
    insertRows(random, name);
  }

  private static ClickHouseColumnType drawType(Random random) {
    if (random.nextInt(10) == 0) {
      return drawElement(random, ClickHouseColumnType.COMPOSITES);
    }
    ClickHouseColumnType scalar = drawElement(random, ClickHouseColumnType.SCALARS);
    ClickHouseColumnType type = random.nextInt(3) == 0 ? scalar.wrapIn("Nullable") : scalar;
    return scalar.referenceType().equals("text") && random.nextBoolean()
        ? type.wrapIn("LowCardinality")
        : type;
  }

  private static String drawKey(Random random, List<ClickHouseColumnType> types, int index) {
    List<String> forms = types.get(index).keyForms();
    return (forms.isEmpty()
            ? "toString(#)"
            : random.nextBoolean() ? "#" : drawElement(random, forms))
        .replace("#", "c" + index);
  }

  private void insertRows(Random random, String name) throws Exception {
    StringJoiner rows = new StringJoiner(" UNION ALL ");
    for (int count = 4 + random.nextInt(10); count > 0; count--) {
      rows.add(
          typesByTable.get(name).stream()
              .map(
                  type ->
                      "CAST((%s) AS %s)".formatted(drawElement(random, type.values()), type.name()))
              .collect(joining(", ", "SELECT ", random.nextInt(4) == 0 ? ", -1" : ", 1")));
    }
    executeStatement("INSERT INTO store." + name + " SETTINGS max_threads = 1 " + rows);
  }

  private List<EngineTable> readTables(List<String> names) throws Exception {
    List<EngineTable> tables = new ArrayList<>();
    for (String name : names) {
      List<EngineTable.Column> columns = new ArrayList<>();
      StringJoiner texts = new StringJoiner(", ");
      for (ClickHouseColumnType type : typesByTable.get(name)) {
        texts.add(type.textForm().replace("#", "c" + columns.size()));
        columns.add(new EngineTable.Column("c" + columns.size(), type.referenceType()));
      }
      columns.add(new EngineTable.Column("sign", "smallint"));
      String output =
          executeStatement(
              "SELECT arrayMap(text -> hex(text), [%s, toString(sign)]) FROM store.%s %s"
                  .formatted(texts, name, readEngine(name).matches(".+MergeTree") ? "FINAL" : ""));
      tables.add(
          new EngineTable(
              name, columns, output.lines().map(ClickHouseSchemaTest::parseRow).toList()));
    }
    executeInReference(
        "DO $$ BEGIN CREATE TYPE store.enum8 AS ENUM ('low', 'it''s', 'high'); EXCEPTION WHEN duplicate_object THEN END $$");
    return tables;
  }

  private static List<String> parseRow(String hexadecimalArray) {
    return Arrays.stream(hexadecimalArray.replaceAll("[\\[\\]']", "").split(",", -1))
        .map(
            value ->
                value.equals("NULL")
                    ? null
                    : new String(HexFormat.of().parseHex(value), StandardCharsets.UTF_8))
        .toList();
  }

  private String readEngine(String name) throws Exception {
    return executeStatement("SELECT engine FROM system.tables WHERE name = '" + name + "'").strip();
  }

  /** Runs a statement, and prints it for the analysis of a mismatch. */
  private void executeDefinition(String text) throws Exception {
    System.out.println(text);
    executeStatement(text);
  }

  private String executeStatement(String text) throws Exception {
    return getServer(ClickHouseServer.class).executeStatement(text);
  }
}
