package dev.shunter.systemtest.sql;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mongodb.client.MongoClient;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.MongoDbServer;
import dev.shunter.sandbox.engine.Neo4jServer;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.neo4j.driver.Driver;

/** One of 3,000 rows gains the field {@code z} after the discovery of its table. */
final class UndiscoveredFieldTest {
  private static final int ROW_COUNT = 3000;

  private static Sandbox sandbox;
  private static Driver driver;
  private static MongoClient client;
  private static int tableCount;

  @BeforeAll
  static void startServers() {
    Map<String, BackendKind> backends =
        Map.of("events", BackendKind.DOCUMENT_STORE, "routes", BackendKind.GRAPH_STORE);
    sandbox = Sandbox.up(SharedFixtures.createEmptySandboxOptions("new-fields", backends).build());
    driver = ((Neo4jServer) sandbox.getBackendServer("routes")).openDriver();
    client = ((MongoDbServer) sandbox.getBackendServer("events")).openClient();
  }

  @AfterAll
  static void stopServers() {
    try (Sandbox _ = sandbox;
        Driver _ = driver;
        MongoClient _ = client) {
      // All are closed, even if one of them was never created.
    }
  }

  @Test
  void findsAMongoDbFieldForATestOfTheWholeRow() throws Exception {
    assertThat(
            readValue("SELECT count(*) FROM " + createTable("events") + " t WHERE t IS NOT NULL"))
        .isEqualTo("1");
  }

  /** QRY1021, and QRY1270 for GROUP BY. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          routes | SELECT count(*) FROM %s t WHERE t IS NOT NULL | 1
          routes | SELECT count(*) FROM %s t WHERE ROW(t.*) IS NOT NULL | 1
          routes | SELECT count(*) FROM %s t WHERE NOT (t IS NOT NULL) | 2999
          routes | SELECT count(*) FROM %s t WHERE (SELECT u IS NOT NULL FROM (SELECT t.*) u) | 1
          routes | SELECT count(*) FROM generate_series(1499, 1501) i LEFT JOIN %s t ON t.k = i WHERE t IS NOT NULL | 1
          routes | SELECT t IS NOT NULL FROM %s t WHERE k < 1501 GROUP BY t IS NOT NULL ORDER BY 1 LIMIT 1 | f
          routes | SELECT count(*) FROM (SELECT t AS r FROM %s t) s WHERE r IS NOT NULL | 1
          routes | WITH w AS MATERIALIZED (SELECT * FROM %s) SELECT count(*) FROM w WHERE w IS NOT NULL | 1
          routes | SELECT t IS NOT NULL FROM %s t WHERE k = 5 | f
          routes | SELECT (k, 1) IS NOT NULL FROM %s t GROUP BY (k, 1) IS NOT NULL HAVING bool_or(t IS NOT NULL) | t
          events | SELECT count(*) FROM %s t WHERE NOT (t IS NOT NULL) | 2999
          events | SELECT t IS NOT NULL FROM %s t WHERE k = 5 | f
          """)
  void findsTheFieldForATestOfTheWholeRow(String backend, String template, String expectedValue)
      throws Exception {
    assertThat(readValue(template.formatted(createTable(backend))))
        .as("the value with the new column")
        .isEqualTo(expectedValue);
  }

  /** QRY1211. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          events | SELECT (SELECT count(*) FROM %s WHERE z = 7) FROM (VALUES (7)) o(z) | 1
          routes | SELECT (SELECT count(*) FROM %s WHERE z = 7) FROM (VALUES (7)) o(z) | 1
          events | SELECT count(*) FROM (SELECT k > 0 AS z FROM %s GROUP BY z, k > 0) s | 2
          routes | SELECT count(*) FROM (SELECT 1 AS z FROM %s GROUP BY z) s | 2
          events | SELECT (SELECT count(*) FROM %s WHERE z = 7) FROM (VALUES (8)) o(z) | 1
          events | SELECT (SELECT count(z) FROM (SELECT * FROM %s WHERE k = 5) s) FROM (VALUES (7)) o(z) | 0
          routes | SELECT n FROM (VALUES (7)) o(z), LATERAL (SELECT count(*) n FROM %s WHERE z = 7) s | 1
          """)
  void prefersTheFieldToAnOuterColumnOrAnAlias(
      String backend, String template, String expectedValue) throws Exception {
    assertThat(readValue(template.formatted(createTable(backend))))
        .as("the value with the new column")
        .isEqualTo(expectedValue);
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "routes"})
  void usesAnOuterColumnOrAnAliasThatNoFieldHides(String backend) throws Exception {
    String table = createTable(backend);

    assertThat(
            readValue(
                "SELECT (SELECT count(*) FROM %s WHERE k <= y) FROM (VALUES (7)) o(y)"
                    .formatted(table)))
        .isEqualTo("7");
    assertThat(
            readValue(
                "SELECT count(*) FROM (SELECT k > 5 AS y FROM %s GROUP BY y) s".formatted(table)))
        .isEqualTo("2");
    assertThat(
            readValue("SELECT count(*) FROM (SELECT 1 AS y FROM %s GROUP BY y) s".formatted(table)))
        .isEqualTo("1");
  }

  private static String createTable(String backend) throws Exception {
    String name = "depot" + tableCount++;
    if (backend.equals("routes")) {
      runCypher("UNWIND range(1, %d) AS k CREATE (:%s {k: k})".formatted(ROW_COUNT, name));
      waitUntilServed(backend, name);
      runCypher("MATCH (n:%s {k: 1500}) SET n.z = 7".formatted(name));
    } else {
      var collection = client.getDatabase(backend).getCollection(name);
      collection.insertMany(
          IntStream.rangeClosed(1, ROW_COUNT)
              .mapToObj(key -> new Document("_id", key).append("k", key))
              .toList());
      waitUntilServed(backend, name);
      collection.updateOne(Filters.eq(1500), Updates.set("z", 7));
    }
    return backend + "." + name;
  }

  private static void waitUntilServed(String backend, String name) throws Exception {
    waitUntil(
        "the table is served",
        Duration.ofSeconds(90),
        () ->
            catchThrowable(() -> readValue("SELECT max(k) FROM " + backend + "." + name)) == null);
  }

  private static void runCypher(String text) {
    driver.executableQuery(text).execute();
  }

  private static String readValue(String query) throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      return Queries.readValue(connection, query);
    }
  }
}
