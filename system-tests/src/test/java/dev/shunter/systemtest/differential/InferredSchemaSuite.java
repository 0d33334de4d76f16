package dev.shunter.systemtest.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Generates the fields and values of engines without a schema, whose columns Shunter infers. */
abstract class InferredSchemaSuite extends GeneratedSchemaSuite {
  /** One value, as a {@code literal} of the engine and as PostgreSQL's input {@code text}. */
  record Value(String literal, String text) {}

  /** The values of a field, and the {@code type} that they must be given. */
  record Domain(String type, List<Value> values) {
    static Domain create(String type, UnaryOperator<String> formatLiteral, String... texts) {
      return new Domain(
          type,
          Arrays.stream(texts).map(text -> new Value(formatLiteral.apply(text), text)).toList());
    }

    /** Takes literals and their texts alternately. */
    static Domain createFromPairs(String type, String... pairs) {
      List<Value> values = new ArrayList<>();
      for (int index = 0; index < pairs.length; index += 2) {
        values.add(new Value(pairs[index], pairs[index + 1]));
      }
      return new Domain(type, values);
    }
  }

  /** A table; a row omits the fields that are NULL. A dot in a path denotes a nested field. */
  record Entities(
      String name,
      List<EngineTable.Column> idColumns,
      Map<String, Domain> domainsByPath,
      List<Map<String, Value>> rows) {
    EngineTable createTable() {
      List<EngineTable.Column> columns = new ArrayList<>(idColumns);
      domainsByPath.forEach(
          (path, domain) ->
              columns.add(new EngineTable.Column(path.replace('.', '_'), domain.type)));
      return new EngineTable(name, columns, rows.stream().map(this::listTexts).toList());
    }

    private List<String> listTexts(Map<String, Value> row) {
      return Stream.concat(
              idColumns.stream().map(EngineTable.Column::name), domainsByPath.keySet().stream())
          .map(path -> row.containsKey(path) ? row.get(path).text : null)
          .toList();
    }
  }

  private static final int TABLE_COUNT = 2;
  private static final Domain SMALL_INTEGERS =
      Domain.create("bigint", text -> text, "-3", "0", "1", "2", "7", "8", "256");
  private static final Domain FRACTIONS = Domain.create("double precision", text -> text, "7.5");
  private static final List<Domain> COMMON_DOMAINS =
      List.of(
          SMALL_INTEGERS,
          SMALL_INTEGERS,
          Domain.create(
              "bigint",
              text -> text,
              "0",
              "-1",
              "2147483648",
              "9007199254740993",
              "9007199254740992",
              "9223372036854775807",
              "-9223372036854775807"),
          Domain.create(
              "double precision",
              text -> text,
              "0.5",
              "7",
              "0.0",
              "-0.0",
              "0.1",
              "1e300",
              "-2.5",
              "NaN",
              "Infinity",
              "-Infinity"),
          Domain.create("double precision", text -> text, "0.5", "7", "7.0", "-2.25", "1024"),
          Domain.create("boolean", text -> text, "true", "false"),
          Domain.create(
              "text",
              text -> '"' + text + '"',
              "a",
              "",
              " ",
              "A",
              "ab",
              "a b ",
              "$a",
              "it's",
              "100%",
              "a_c"),
          Domain.create(
              "text",
              text -> '"' + text + '"',
              "Zürich",
              "ZÜRICH",
              "zurich",
              "İ",
              "i",
              "ß",
              "Ａ",
              "🚚",
              "k"));

  private final List<Domain> domains = new ArrayList<>(COMMON_DOMAINS);
  private final List<Entities> tables = new ArrayList<>();

  InferredSchemaSuite(BackendKind kind, List<Domain> engineDomains) {
    super(kind);
    domains.addAll(engineDomains);
  }

  /** Returns the path of the field with the one-based {@code number}; names sort by it. */
  abstract String drawPath(Random random, int number);

  /** Chooses how the empty table is stored and indexed, and returns its generated columns. */
  abstract List<EngineTable.Column> createStorage(Random random, Entities table);

  /** Returns the values of the generated columns. */
  abstract List<String> insertRow(Random random, Entities table, Map<String, Value> row);

  /** Deletes the rows whose field {@code a} is below {@code bound}. */
  abstract void deleteRows(Entities table, int bound);

  @Override
  final List<EngineTable> createTables(Random random, String namePrefix) throws SQLException {
    tables.clear();
    for (int index = 0; index < TABLE_COUNT; index++) {
      Entities table =
          new Entities(
              namePrefix + index, new ArrayList<>(), new LinkedHashMap<>(), new ArrayList<>());
      table.domainsByPath.put("a", SMALL_INTEGERS);
      for (int number = 1, count = 3 + random.nextInt(3); number <= count; number++) {
        table.domainsByPath.put(drawPath(random, number), drawElement(random, domains));
      }
      table.idColumns.addAll(createStorage(random, table));
      if (index == 0) {
        // The planner discovers this table while it is empty.
        assertThat(queryLong("SELECT count(*) FROM " + BACKEND + "." + table.name)).isZero();
      }
      addRows(random, table, 1 + random.nextInt(40));
      tables.add(table);
    }
    return tables.stream().map(Entities::createTable).toList();
  }

  /** Removes the rows that decided the types, widens a column, and adds a field. */
  @Override
  final List<EngineTable> changeTables(Random random, List<EngineTable> earlierTables)
      throws SQLException {
    Entities table = drawElement(random, tables);
    int bound = drawElement(random, List.of(0, 2, 1000));
    deleteRows(table, bound);
    table.rows.removeIf(row -> row.containsKey("a") && Long.parseLong(row.get("a").text) < bound);
    table.domainsByPath.replaceAll(
        (path, domain) -> !path.equals("a") && domain.equals(SMALL_INTEGERS) ? FRACTIONS : domain);
    table.domainsByPath.put("later", drawElement(random, domains));
    addRows(random, table, 1 + random.nextInt(5));
    try (Connection connection = SharedFixtures.openConnection(getSandbox(), 0)) {
      Sql.executeStatement(connection, "SELECT later FROM " + BACKEND + "." + table.name);
    }
    return tables.stream().map(Entities::createTable).toList();
  }

  @Override
  final void checkFixedSchemas() throws SQLException {
    Random random = new Random(0);
    Entities table =
        new Entities("prices", new ArrayList<>(), new LinkedHashMap<>(), new ArrayList<>());
    List.of("a", "price").forEach(path -> table.domainsByPath.put(path, SMALL_INTEGERS));
    createStorage(random, table);
    insertRow(random, table, Map.of("a", new Value("1", "1"), "price", new Value("7", "7")));
    String query = "SELECT (max(price) / 2 * 10)::bigint FROM store.prices WHERE a = 1";
    assertThat(queryLong(query)).isEqualTo(30);

    // The query does not read the row whose fraction changes the meaning of its division.
    insertRow(random, table, Map.of("a", new Value("2", "2"), "price", new Value("7.5", "7.5")));
    assertThat(queryLong(query)).isEqualTo(35);
  }

  private long queryLong(String query) throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(getSandbox(), 0)) {
      return Sql.queryLong(connection, query);
    }
  }

  /** The first row has the first value of every domain, which determines its type. */
  private void addRows(Random random, Entities table, int rowCount) {
    List<Map<String, Value>> rows = new ArrayList<>();
    while (rows.size() < rowCount) {
      Map<String, Value> row = new LinkedHashMap<>();
      table.domainsByPath.forEach(
          (path, domain) -> {
            if (rows.isEmpty()) {
              row.put(path, domain.values.getFirst());
            } else if (random.nextInt(5) > 0) {
              row.put(path, drawElement(random, domain.values));
            }
          });
      List<String> ids = insertRow(random, table, row);
      for (int index = 0; index < ids.size(); index++) {
        row.put(table.idColumns.get(index).name(), new Value(null, ids.get(index)));
      }
      rows.add(row);
    }
    table.rows.addAll(rows);
  }
}
