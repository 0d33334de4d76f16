package dev.shunter.systemtest.conformance;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.Neo4jServer;
import dev.shunter.systemtest.support.EmptyBackend;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.neo4j.driver.Driver;
import org.neo4j.driver.Session;

/** Copies of a label that the server plugin keeps current. */
final class Neo4jCopyTest extends CopyConformance {
  @AutoClose private static Sandbox sandbox;
  @AutoClose private static Driver driver;
  private static Neo4jServer server;

  private boolean isServerStopped;

  @BeforeAll
  static void startBackend() {
    sandbox = Sandbox.up(EmptyBackend.createOptions(BackendKind.GRAPH_STORE).build());
    server = (Neo4jServer) sandbox.getServers().getFirst();
    driver = server.openDriver();
    runCypher("CREATE CONSTRAINT FOR (item:item) REQUIRE item.id IS UNIQUE");
    runCypher("CREATE INDEX FOR (item:item) ON (item.owner)");
    runCypher("CALL db.awaitIndexes()");
  }

  @AfterEach
  void startStoppedServer() {
    if (isServerStopped) {
      server.start();
    }
  }

  @Test
  void loadsTheTableAsRanges() throws Exception {
    checkLoadByRanges("id");
  }

  @Override
  ConnectorHarness createTable(List<Item> items) {
    truncateTable();
    driver
        .executableQuery("UNWIND $items AS row CREATE (item:item) SET item = row")
        .withParameters(Map.of("items", items.stream().map(Neo4jCopyTest::convertItem).toList()))
        .execute();
    List<?> columns =
        Stream.of("id", "owner", "amount", "note")
            .map(name -> Map.of("name", name, "type", name.equals("note") ? "text" : "bigint"))
            .toList();
    Map<String, Object> configuration =
        new HashMap<>(sandbox.getBackendConfiguration(EmptyBackend.NAME));
    configuration.put(
        "tables",
        Map.of("item", Map.of("label", "item", "primary_key", List.of("id"), "columns", columns)));
    return new ConnectorHarness(EmptyBackend.NAME, configuration).discoverTables();
  }

  @Override
  void commitWrites(List<Write> writes) {
    try (Session session = driver.session()) {
      session.executeWriteWithoutResult(
          transaction -> {
            for (Write write : writes) {
              transaction.run(
                  (write.before() == null
                          ? "CREATE (item:item)"
                          : "MATCH (item:item {id: $before.id})")
                      + (write.after() == null ? " DELETE item" : " SET item += $after"),
                  Map.of(
                      "before", convertItem(write.before()), "after", convertItem(write.after())));
            }
          });
    }
  }

  @Override
  boolean hasTransactions() {
    return true;
  }

  @Override
  void truncateTable() {
    runCypher("MATCH (item:item) DETACH DELETE item");
  }

  /** Community Edition has no grants. */
  @Override
  void revokeAccess() {
    server.stop();
    isServerStopped = true;
  }

  @Override
  void changeDefinition() {
    runCypher("MATCH (item:item) SET item.note = item.id");
  }

  @Override
  void interruptFeed() {
    server.stop();
    server.start();
  }

  private static Map<String, Object> convertItem(Item item) {
    Map<String, Object> properties = new HashMap<>();
    if (item != null) {
      properties.put("id", item.id());
      properties.put("owner", item.owner());
      properties.put("amount", item.amount());
      properties.put("note", item.note());
    }
    return properties;
  }

  private static void runCypher(String text) {
    driver.executableQuery(text).execute();
  }
}
