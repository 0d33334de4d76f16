package dev.shunter.systemtest.differential;

import static java.util.stream.Collectors.joining;

import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.Neo4jServer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Record;

/** Generates labels and relationship types with Neo4j's types and kinds of index. */
class Neo4jSchemaTest extends InferredSchemaSuite {
  private static final List<Domain> DOMAINS =
      List.of(
          Domain.create(
              "date",
              text -> "date('" + text + "')",
              "2024-02-29",
              "1582-10-10",
              "1969-12-31",
              "0001-01-02",
              "9999-12-30",
              "2018-11-04"),
          Domain.create(
              "timestamp",
              text -> "localdatetime('" + text + "')",
              "2024-03-31T02:30:00",
              "1969-12-31T23:59:59.999999",
              "2024-10-27T02:30:00.000001",
              "2024-02-29T00:00:00"),
          Domain.create(
              "timestamptz",
              text -> "datetime('" + text + "')",
              "2024-01-01T01:00:00+01:00",
              "2024-01-01T00:00:00Z",
              "1969-12-31T23:59:59.5-05:00"),
          Domain.create("time", text -> "localtime('" + text + "')", "00:00:00", "23:59:59.999999"),
          Domain.create(
              "interval", text -> "duration('" + text + "')", "P1M", "P30D", "PT720H", "PT-0.5S"),
          Domain.createFromPairs("bigint[]", "[1, 9]", "{1,9}", "[]", "{}", "[9]", "{9}"),
          Domain.createFromPairs("text[]", "['a', '']", "{a,\"\"}", "[]", "{}"));

  /** The arguments of a form are a pattern and a property. */
  private static final List<String> INDEX_FORMS =
      List.of(
          "CREATE INDEX FOR %s ON (e.%s)",
          "CREATE INDEX FOR %s ON (e.%s)",
          "CREATE TEXT INDEX FOR %s ON (e.%s)",
          "CREATE INDEX FOR %s ON (e.%s, e.later)");

  private final Map<String, String> patternsByTable = new HashMap<>();
  @AutoClose private Driver driver;

  Neo4jSchemaTest() {
    super(BackendKind.GRAPH_STORE, DOMAINS);
  }

  @Override
  String drawPath(Random random, int number) {
    return "f" + number;
  }

  @Override
  List<EngineTable.Column> createStorage(Random random, Entities table) {
    boolean isNode = random.nextInt(3) > 0;
    String pattern = (isNode ? "(e:%s)" : "()-[e:%s]->()").formatted(table.name());
    patternsByTable.put(table.name(), pattern);
    for (String property : table.domainsByPath().keySet()) {
      if (random.nextBoolean()) {
        runCypher(drawElement(random, INDEX_FORMS).formatted(pattern, property));
      }
    }
    // An index makes Neo4j list a label or type that has no elements.
    runCypher(INDEX_FORMS.getFirst().formatted(pattern, "absent"));
    runCypher("CALL db.awaitIndexes()");
    return List.of("element_id", "start_element_id", "end_element_id").stream()
        .limit(isNode ? 1 : 3)
        .map(name -> new EngineTable.Column(name, "text"))
        .toList();
  }

  @Override
  List<String> insertRow(Random random, Entities table, Map<String, Value> row) {
    String pattern = patternsByTable.get(table.name());
    String properties =
        row.entrySet().stream()
            .map(entry -> entry.getKey() + ": " + entry.getValue().literal())
            .collect(joining(", "));
    String elements = pattern.contains("->") ? "e, startNode(e), endNode(e)" : "e";
    return runCypher(
            "CREATE %s SET e = {%s} RETURN [one IN [%s] | elementId(one)]"
                .formatted(pattern, properties, elements))
        .getFirst()
        .get(0)
        .asList(id -> id.asString());
  }

  @Override
  void deleteRows(Entities table, int bound) {
    runCypher(
        "MATCH %s WHERE e.a < %d DELETE e".formatted(patternsByTable.get(table.name()), bound));
  }

  @Override
  void dropTables(List<EngineTable> tables) {
    runCypher("MATCH (node) DETACH DELETE node");
    for (Record index : runCypher("SHOW INDEXES YIELD name, type WHERE type <> 'LOOKUP'")) {
      runCypher("DROP INDEX " + index.get("name").asString());
    }
  }

  private List<Record> runCypher(String text) {
    if (driver == null) {
      driver = getServer(Neo4jServer.class).openDriver();
    }
    return driver.executableQuery(text).execute().records();
  }
}
