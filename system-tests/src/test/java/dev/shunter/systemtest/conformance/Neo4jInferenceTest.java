package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.connector.neo4j.bolt.BoltConnection;
import dev.shunter.connector.neo4j.schema.PropertySampler;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.core.type.Type;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The tables and columns of a graph that changes after its discovery. */
final class Neo4jInferenceTest extends Neo4jFixture {
  /** DOC2. */
  @Test
  void keepsTheNamesThatANewLabelOrPropertyWouldHave() {
    runCypher("CREATE (:account {n: 1})-[:transfer {amount: 5}]->(:account {n: 2})");
    harness.discoverTables();
    runCypher("CREATE (:transfer {amount: 100}), (:account {element_id: 'x'})");
    harness.discoverTables();

    assertThat(harness.readRows("SELECT amount FROM transfer")).containsExactly("5");
    assertThat(harness.readRows("SELECT amount FROM transfer_")).containsExactly("100");
    assertThat(harness.readRows("SELECT count(element_id), max(element_id_) FROM account"))
        .containsExactly("3|x");
    assertThat(getSearch().isOutdated(harness.getTable("account"))).isFalse();
  }

  /** USER20. */
  @Test
  void findsALabelOrTypeBeforeItsDiscovery() {
    runCypher("CREATE (:late)-[:lately]->()");

    assertThat(harness.getConnector().mayHaveRelation("store", "late")).isTrue();
    assertThat(harness.getConnector().mayHaveRelation("store", "lately")).isTrue();
    assertThat(harness.getConnector().mayHaveRelation("store", "absent")).isFalse();
    assertThat(harness.getConnector().mayHaveRelation("store_other", "late")).isFalse();
  }

  /** KA19. */
  @Test
  void servesAZonedTimeAsAJsonString() {
    runCypher("CREATE (:shift {opens: time('08:30:00.25+01:00'), breaks: [time('12:00Z')]})");
    createIndex("shift", "opens");

    assertThat(
            harness
                .discoverTables()
                .readRows(
                    "SELECT breaks[1] #>> '{}' FROM shift WHERE opens = '\"08:30:00.25+01:00\"'"))
        .containsExactly("12:00:00Z");
  }

  /** QRY26. */
  @Test
  void declaresItsRowsStored() {
    runCypher("CREATE (:depot {id: 1})");

    assertThat(harness.discoverTables().getTable("depot").handle())
        .isInstanceOfSatisfying(
            Table.Stored.class, handle -> assertThat(handle.isStored()).isTrue());
  }

  /** DOC9. */
  @Test
  void keepsTheTableOfAnUnusedLabelOrType() {
    runCypher("CREATE (:delayed {id: 1})-[:waits {id: 1}]->()");
    harness.discoverTables();
    runCypher("MATCH (node:delayed) DETACH DELETE node");
    harness.discoverTables();

    assertThat(harness.readRows("SELECT count(id) FROM delayed")).containsExactly("0");
    assertThat(harness.readRows("SELECT count(id) FROM waits")).containsExactly("0");
  }

  /** DOC10. */
  @Test
  void truncatesLongNames() {
    String name = "n".repeat(70);
    runCypher("CREATE (:%1$s {%1$s: 7})".formatted(name));

    assertThat(harness.discoverTables().readRows("SELECT %1$s FROM %1$s".formatted(name)))
        .containsExactly("7");
  }

  /** DOC12. */
  @Test
  void takesTheMostFrequentTypeBeyondTheFirstElements() {
    runCypher(
        """
        UNWIND range(1, 3000) AS id
        CREATE (:parcel {id: id, weight: CASE WHEN id = 1001 THEN 'n/a' WHEN id > 1000 THEN id END})
        """);
    harness.discoverTables();
    runCypher("MATCH (node:parcel) SET node.volume = node.weight");
    getSearch()
        .searchColumn(
            harness.getTable("parcel"),
            "volume",
            System.nanoTime() + Duration.ofMinutes(1).toNanos());

    assertThat(harness.discoverTables().getTable("parcel").columns())
        .contains(
            new TableColumn("weight", Type.BIGINT, true),
            new TableColumn("volume", Type.BIGINT, true));
  }

  /** DOC4. */
  @Test
  void samplesASmallGrowth() {
    runCypher("UNWIND range(1, 20000) AS id CREATE (:reading {id: id})");
    harness.discoverTables().discoverTables();
    runCypher("UNWIND range(1, 1500) AS id CREATE (:reading {id: id, humidity: 1})");

    getSearch().sampleNewRows(harness.getTable("reading"));

    assertThat(getSearch().isOutdated(harness.getTable("reading"))).isTrue();
  }

  /** STR11. */
  @Test
  void omitsAnOversizedValueFromTheSample() {
    runCypher(
        "CREATE (:attachment {id: 1, content: $content}), (:attachment {id: 2, content: $small})",
        Map.of("content", new byte[120 << 20], "small", new byte[] {1}));
    try {
      assertThat(harness.discoverTables().readRows("SELECT content FROM attachment WHERE id = 2"))
          .containsExactly("\\x01");
    } finally {
      runCypher("MATCH (node:attachment) DELETE node");
    }
  }

  /** DOC19 = CORE14. The server replicates the schema that it gets before the first discovery. */
  @Test
  void addsFactsToTheSameSchemaAfterAFailover() {
    runCypher("CREATE (:claim {damage: 1})");
    Map<String, Object> configuration = copyConfiguration();
    configuration.put(
        "failover_hosts",
        List.of(Map.of("host", configuration.get("host"), "port", configuration.get("port"))));
    configuration.put("port", PortAllocator.allocateRange(1));
    try (ConnectorHarness failover = new ConnectorHarness("store", configuration)) {
      InferredSchema replicatedSchema = failover.getConnector().findInferredSchema();

      failover.discoverTables();

      assertThat(replicatedSchema.getFacts()).anyMatch(fact -> fact.contains("damage"));
    }
  }

  /**
   * Community Edition computes a vector but cannot store it, so the test hands it to the sampler.
   */
  @Test
  @KnownBug(id = "KA19", symptom = "the facts of the property")
  void infersAColumnForAVector() throws Exception {
    Endpoint endpoint = new Endpoint("127.0.0.1", (Integer) copyConfiguration().get("port"), null);
    List<Object> values = new ArrayList<>();
    try (BoltConnection connection = new BoltConnection(endpoint, null, Map.of("scheme", "none"))) {
      connection.open(60_000);
      String text = "CYPHER 25 RETURN vector([1, 2], 2, INTEGER)";
      connection.runStatements(
          List.of(new BoltConnection.Request(text, Map.of(), null, (row, _) -> values.addAll(row))),
          60_000);
    }
    PropertySampler sampler = new PropertySampler((_, _, _) -> List.of());

    sampler.addValues("item", Map.of("embedding", values));

    assertThat(values).hasSize(1);
    assertThat(sampler.getSchema().getFacts()).as("the facts of the property").isNotEmpty();
  }

  private ColumnSearch getSearch() {
    return harness.getConnector().findInferredSchema().getColumnSearch();
  }
}
