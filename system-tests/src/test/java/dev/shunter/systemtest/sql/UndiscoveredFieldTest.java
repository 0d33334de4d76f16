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
import dev.shunter.testing.KnownBug;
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

  /** A periodic sample can find the property, and so hide the bug. */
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
          """)
  @KnownBug(
      id = "QRY1021",
      symptom = "new column.*but was: \"(3000|3|0|t)\"",
      isIntermittent = true)
  void findsTheFieldForATestOfTheWholeRow(String backend, String template, String expectedValue)
      throws Exception {
    assertThat(readValue(template.formatted(createTable(backend))))
        .as("the value with the new column")
        .isEqualTo(expectedValue);
  }

  /** A periodic sample can find the field, and so hide the bug. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          events | SELECT (SELECT count(*) FROM %s WHERE z = 7) FROM (VALUES (7)) o(z) | 1
          routes | SELECT (SELECT count(*) FROM %s WHERE z = 7) FROM (VALUES (7)) o(z) | 1
          events | SELECT count(*) FROM (SELECT k > 0 AS z FROM %s GROUP BY z, k > 0) s | 2
          """)
  @KnownBug(id = "QRY1211", symptom = "the value with the new column", isIntermittent = true)
  void prefersTheFieldToAnOuterColumnOrAnAlias(
      String backend, String template, String expectedValue) throws Exception {
    assertThat(readValue(template.formatted(createTable(backend))))
        .as("the value with the new column")
        .isEqualTo(expectedValue);
  }

  /** A periodic sample can find the field, and so hide the bug. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          events | SELECT count(*) FROM %s NATURAL JOIN (VALUES (5, 7)) v(k, z)
          routes | SELECT count(*) FROM %s NATURAL JOIN (VALUES (5, 7)) v(k, z)
          events | SELECT count(*) FROM %1$s a, %1$s b WHERE a.k = 5 AND b.k = 5 AND ROW(a.*) = ROW(b.*)
          """)
  @KnownBug(id = "QRY1533", symptom = "new column.*but was: \"1\"", isIntermittent = true)
  void comparesTheFieldInANaturalJoinOrARow(String backend, String template) throws Exception {
    assertThat(readValue(template.formatted(createTable(backend))))
        .as("the value with the new column")
        .isEqualTo("0");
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
