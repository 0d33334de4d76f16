package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.connector.neo4j.bolt.BoltConnection;
import dev.shunter.connector.neo4j.cypher.CypherStatement.Output;
import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.connector.neo4j.schema.PropertySampler;
import dev.shunter.connector.neo4j.schema.Source;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.inference.SchemaKey;
import dev.shunter.core.type.Type;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    assertThat(getSchema().isOutdated(harness.getTable("account"))).isFalse();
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

  @Test
  void servesAPropertyThatHoldsOnlyEmptyLists() {
    runCypher("CREATE (:dock {id: 1, holds: []})");

    assertThat(harness.discoverTables().getTable("dock").columns())
        .as("the columns of dock")
        .extracting(TableColumn::name)
        .contains("holds");
    assertThat(harness.readRows("SELECT count(holds) FROM dock")).containsExactly("1");

    runCypher("CREATE (:dock {id: 2, holds: [7, 8]})");

    assertThat(harness.discoverTables().readRows("SELECT sum(holds[2]), count(holds) FROM dock"))
        .containsExactly("8|2");
  }

  /** QRY925. */
  @Test
  void readsALabelWithEmptyListsAndListsOfPoints() {
    assertReadableWithListsOfPoints("route", "id % 10 = 0");
  }

  @Test
  void readsALabelWhoseListsOfPointsFollowTheSample() {
    assertReadableWithListsOfPoints("voyage", "id < 1200");
  }

  /** QRY925. */
  @Test
  void servesAListOfPointsAsJsonArrays() {
    runCypher("CREATE (:track {stops: [point({x: 1.5, y: 2e-7}), point({x: 3, y: -4})]})");

    assertThat(
            harness
                .discoverTables()
                .readRows("SELECT stops[1]::text, stops[2] ->> 1, cardinality(stops) FROM track"))
        .containsExactly("[1.5, 0.0000002]|-4|2");
  }

  private void assertReadableWithListsOfPoints(String label, String emptyListCondition) {
    runCypher(
        "UNWIND range(1, 1200) AS id CREATE (:%s {id: id, waypoints: CASE WHEN %s THEN [] ELSE [point({x: 1, y: 2})] END})"
            .formatted(label, emptyListCondition));
    for (int runCount = 0; runCount < 2; runCount++) {
      assertThat(harness.discoverTables().readRows("SELECT * FROM " + label)).hasSize(1200);
    }
  }

  /** USER840. The first 1,000 nodes, which samples read, keep their empty lists. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"pier | 'customs'", "quay | [7]"})
  void keepsAListOfTextAfterOneStrayValue(String label, String strayValue) {
    runCypher("UNWIND range(1, 1200) AS id CREATE (:%s {id: id, holds: []})".formatted(label));
    harness.discoverTables();
    runCypher(
        "MATCH (n:%s) WITH n SKIP 1100 SET n.holds = ['customs'], n.is_late = true"
            .formatted(label));
    String update = "MATCH (n:%s {is_late: true}) WITH n ORDER BY n.id LIMIT 1 SET n.holds = %s";
    runCypher(update.formatted(label, strayValue));
    assertThatThrownBy(() -> harness.readRows("SELECT holds FROM " + label))
        .hasMessageContaining("does not fit");
    runCypher(update.formatted(label, "['customs']"));

    assertThat(
            harness
                .discoverTables()
                .readRows(
                    "SELECT count(*) FROM %s WHERE holds::text = '{customs}'".formatted(label)))
        .containsExactly("100");
  }

  /** The first Describe of a statement relies on this check. */
  @Test
  @KnownBug(id = "USER13", symptom = "the changed tables.*but was:\\s*\\[]")
  void findsATableThatHasGainedAProperty() {
    runCypher("CREATE (:crane {id: 1})");
    Table table = harness.discoverTables().getTable("crane");
    runCypher("CREATE (:crane {id: 2, reach: 30})");

    assertThat(harness.getConnector().findChangedTables(Set.of(table)))
        .as("the changed tables")
        .isEqualTo(Set.of(table));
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

    assertThat(getSchema().isOutdated(harness.getTable("reading"))).isTrue();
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
  void commitsToTheSameCatalogAfterAFailover() {
    runCypher("CREATE (:claim {damage: 1})");
    Map<String, Object> configuration = copyConfiguration();
    configuration.put(
        "failover_hosts",
        List.of(Map.of("host", configuration.get("host"), "port", configuration.get("port"))));
    configuration.put("allow_stale_reads", true);
    configuration.put("port", PortAllocator.allocateRange(1));
    try (ConnectorHarness failover = new ConnectorHarness("store", configuration)) {
      InferredSchema replicatedSchema = failover.getConnector().findInferredSchema();

      failover.discoverTables();

      assertThat(replicatedSchema.getCatalog().listTables())
          .anyMatch(name -> name.contains("claim"));
    }
  }

  /**
   * KA19. Community Edition computes a vector but cannot store it, so the test hands it to the
   * sampler.
   */
  @Test
  void listsAVectorColumnAndRefusesItsValues() throws Exception {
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
    SchemaKey key = new SchemaKey("item", "");

    sampler.addValues(key, Map.of("embedding", values));

    assertThat(sampler.getSchema().getCatalog().getProposedTypes(key))
        .isEqualTo(Map.of("property:embedding", "double precision[]"));
    var column = new StoredColumn("item.embedding", Source.ENTITY, "embedding", null, false, key);
    Output output = new Output(Type.createArray(Type.DOUBLE), column, 0, null);
    assertThatThrownBy(() -> output.decodeValue(values.getFirst(), "store"))
        .hasFieldOrPropertyWithValue("state", SqlState.FEATURE_NOT_SUPPORTED)
        .hasMessageContainingAll("item.embedding", "VECTOR");
  }

  /** KA15. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          scanned | SELECT * FROM %1$s
          sorted  | SELECT *, id + 1 FROM %1$s WHERE id >= 1500 ORDER BY id LIMIT 1
          joined  | SELECT * FROM %1$s a JOIN %1$s b ON b.id = a.id + 1 WHERE a.id = 1499
          padded  | SELECT b.* FROM %1$s a LEFT JOIN %1$s b ON b.element_id = a.element_id AND b.id > 1 WHERE a.id = 1500
          united  | SELECT * FROM %1$s WHERE id = 1 UNION ALL SELECT * FROM %1$s WHERE id = 1500
          grouped | SELECT *, count(*) FROM %1$s GROUP BY 1, 2
          """)
  void findsAPropertyThatOneOldElementHasGained(String label, String template) {
    runCypher("UNWIND range(1, 3000) AS id CREATE (:%s {id: id})".formatted(label));
    harness.discoverTables();
    runCypher("MATCH (node:%s {id: 1500}) SET node.rare = 'x'".formatted(label));
    assertThat(getSchema().isOutdated(harness.getTable(label))).isFalse();

    harness.readRows(template.formatted(label));

    assertThat(getSchema().isOutdated(harness.getTable(label))).isTrue();
    assertThat(harness.discoverTables().readRows("SELECT max(rare) FROM " + label))
        .containsExactly("x");
  }

  private InferredSchema getSchema() {
    return harness.getConnector().findInferredSchema();
  }

  private ColumnSearch getSearch() {
    return getSchema().getColumnSearch();
  }
}
