package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.SandboxSecrets;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.Neo4jServer;
import dev.shunter.systemtest.conformance.ConnectorHarness.PushedRun;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Record;
import org.neo4j.driver.Session;
import org.neo4j.driver.SessionConfig;

/** The shared suite on Neo4j, and graphs as users have them. */
@TestMethodOrder(OrderAnnotation.class)
class Neo4jConformanceTest extends ConnectorConformance {
  private Driver driver;

  Neo4jConformanceTest() {
    super(Engines.REAL, BackendKind.GRAPH_STORE);
  }

  @AfterAll
  void closeDriver() {
    if (driver != null) {
      driver.close();
    }
  }

  @Override
  protected Set<String> getPushedSections() {
    // The sections that order text are absent: their data holds U+FF21, which the connector
    // rejects.
    return Set.of(
        "scan",
        "list",
        "list-value",
        "like",
        "integer-arithmetic",
        "float-arithmetic",
        "empty-aggregate",
        "float-order",
        "inner-join",
        "sent-table");
  }

  @Override
  protected boolean hasSnapshots() {
    return false;
  }

  @Override
  protected long countRunningStatements() {
    return runCypher("SHOW TRANSACTIONS YIELD currentQuery WHERE currentQuery STARTS WITH 'MATCH'")
        .size();
  }

  @Override
  protected void insertEntry(long entryId) {
    runCypher("CREATE (:entries {entry_id: %1$d, amount: %1$d})".formatted(entryId));
  }

  @Test
  void recoversFromOneDroppedConnection() throws Exception {
    assertRecoveryFromOneDroppedConnection();
  }

  /** DOC60: the server responds, so it is not unreachable. */
  @Test
  void retriesAStatementThatTheServerTerminates() throws Exception {
    try (BackendSession session = harness.openSession(false, 1)) {
      FutureTask<?> query = startSlowQuery(session);
      runCypher(
          "SHOW TRANSACTIONS YIELD transactionId AS id, currentQuery"
              + " WHERE currentQuery STARTS WITH 'MATCH'"
              + " TERMINATE TRANSACTIONS id YIELD message RETURN message");
      assertThatThrownBy(query::get)
          .cause()
          .isInstanceOfSatisfying(
              SnapshotChangedException.class, change -> assertThat(change.isRetryable()).isTrue());
    }
  }

  @Test
  void discoversLabelsRelationshipsAndTypes() {
    runCypher(
        """
        CREATE (first:Depot {`Full Name`: 'Łódź', size: 1, tags: ['a', 'b'], open: true, since: date('1500-03-01'),
            seen: datetime('2024-01-01T01:00+01:00'), local: localdatetime('2024-01-01T00:00:00.123456789'),
            opens: localtime('08:30'), wait: duration('P1M2DT3.5S'), site: point({x: 1.5, y: 2}), element_id: 7})
        CREATE (second:Depot {size: 1.5, later: 'only here'})
        CREATE (first)-[:SUPPLIES {share: 3}]->(second)
        """);
    harness.discoverTables();

    assertThat(harness.getTable("Depot").columns())
        .extracting(TableColumn::name)
        .containsExactly(
            "element_id_",
            "Full Name",
            "element_id",
            "later",
            "local",
            "open",
            "opens",
            "seen",
            "since",
            "site",
            "size",
            "tags",
            "wait");
    assertThat(
            harness.readRows(
                """
                SELECT concat_ws(' | ', "Full Name", size, tags, open, since, seen, local, opens, wait, site)
                FROM "Depot" WHERE seen = '2024-01-01 00:00Z'
                """))
        .containsExactly(
            "Łódź | 1 | {a,b} | t | 1500-03-01 | 2024-01-01 00:00:00+00 | 2024-01-01 00:00:00.123456 | 08:30:00"
                + " | 1 mon 2 days 00:00:03.5 | {1.5,2}");
    assertPushed(
        "SELECT d.later FROM \"SUPPLIES\" s JOIN \"Depot\" d ON d.element_id_ = s.end_element_id WHERE s.share = 3",
        "only here");
  }

  @Test
  void comparesIndexedTimestampsWithoutTheirNanoseconds() {
    runCypher("CREATE (:Tick {at: localdatetime('2024-01-01T00:00:00.000001500')})");
    createIndex("Tick", "at");
    harness.discoverTables();
    for (String operator : List.of("=", "<=", ">=", "<", ">")) {
      assertPushed(
          "SELECT count(*) FROM \"Tick\" WHERE at " + operator + " '2024-01-01 00:00:00.000001'",
          operator.contains("=") ? "1" : "0");
    }
  }

  @Test
  void keepsNamesAndValuesAsText() {
    runCypher("CREATE (:`we``ird %s\\u005Cu0060` {`a``) RETURN 1 //`: '$zero \\' \"'})");
    String name =
        harness.getConnector().discoverTables().stream()
            .map(table -> table.name())
            .filter(candidate -> candidate.startsWith("we`ird"))
            .findFirst()
            .orElseThrow();
    harness.discoverTables();
    assertPushed(
        "SELECT count(*) FROM \"" + name + "\" WHERE \"a`) RETURN 1 //\" = '$zero '' \"'", "1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "Text|'7'|false",
        "IndexedText|'7'|true",
        "List|[7]|false",
        "IndexedList|[7]|true",
        "Fraction|7.5|false",
        "IndexedFraction|7.5|true",
        "Wide|5000000000|false"
      })
  void reportsAValueOfAnotherTypeWhetherPushedOrNot(String label, String value, boolean isIndexed) {
    runCypher("CREATE (:%1$s {x: 7}), (:%1$s {x: 9}), (:%1$s {x: %2$s})".formatted(label, value));
    if (isIndexed) {
      createIndex(label, "x");
    }
    List<String> queries =
        new ArrayList<>(
            List.of(
                "SELECT count(*) FROM t WHERE x > 6", "SELECT sum(x) FROM t", "SELECT x FROM t"));
    queries.add("SELECT count(*) FROM t WHERE x = " + (value.equals("7.5") ? value : "7"));
    try (ConnectorHarness declared = declareIntegerTable(label)) {
      for (String query : queries) {
        Outcome unpushed = declared.runUnpushed(query, ZoneOffset.UTC);
        assertThat(unpushed.toString()).contains("HV004", "store.t.x");
        assertThat(declared.runPushed(query, ZoneOffset.UTC).outcome()).isEqualTo(unpushed);
      }
    }
  }

  @Test
  void comparesElementIdsAsText() {
    String id =
        runCypher("CREATE (node:single {unread: 1}) RETURN elementId(node)")
            .getFirst()
            .get(0)
            .asString();
    harness.discoverTables();
    String query = "SELECT count(*) FROM single WHERE element_id ";
    assertPushed(query + "IN ('%1$s', '%1$s', 'x')".formatted(id), "1");
    assertPushed(query + "= '" + id.replaceFirst(":(\\d+)$", ":0$1") + "'", "0");
  }

  @Test
  void refusesAnIntegerThatAFloatWouldRound() {
    runCypher("CREATE (:mixed {x: 0.5}), (:mixed {x: 9007199254740993})");
    harness.discoverTables();
    for (String query : List.of("SELECT x FROM mixed", "SELECT max(x) FROM mixed")) {
      assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome().errorCode())
          .startsWith("HV004");
    }
  }

  @Test
  void findsPropertiesAndFractionsBeyondTheFirstElements() {
    runCypher(
        "UNWIND range(1, 120000) AS id CREATE (:parcel {weight: CASE id WHEN 3000 THEN 7.5 ELSE 7 END,"
            + " late: CASE WHEN id > 3000 THEN true END})");
    harness.discoverTables();
    assertPushed("SELECT min(weight / 2), count(late) FROM parcel", "3.5|117000");
    runCypher("CREATE (:parcel {rare: 'x'})");
    harness
        .getConnector()
        .findInferredSchema()
        .getColumnSearch()
        .searchColumn(
            harness.getTable("parcel"),
            "rare",
            System.nanoTime() + Duration.ofMinutes(1).toNanos());
    runCypher("MATCH (p:parcel) WHERE p.weight IS NOT NULL DELETE p");
    harness.discoverTables();
    assertPushed("SELECT rare, weight, late FROM parcel", "x|<null>|<null>");
  }

  @Test
  void usesADeclaredKeyOnlyWhileAConstraintEnforcesIt() {
    runCypher("CREATE CONSTRAINT keyed FOR (node:Keyed) REQUIRE node.x IS UNIQUE");
    try (ConnectorHarness declared = declareIntegerTable("Keyed")) {
      assertThat(declared.getTable("t").primaryKey()).containsExactly(0);
      runCypher("DROP CONSTRAINT keyed");
      runCypher("CREATE (:Keyed {x: 1}), (:Keyed {x: 1})");
      String query = "SELECT DISTINCT x FROM t";
      assertThatThrownBy(() -> declared.readRows(query))
          .isInstanceOf(SnapshotChangedException.class);
      assertThat(declared.discoverTables().getTable("t").primaryKey()).isEmpty();
      assertThat(declared.readRows(query)).containsExactly("1");
    }
  }

  /** A repeated fragment returns its rows as one list, until they are too many for it. */
  @Test
  void returnsTheSameRowsOnEveryExecution() {
    for (String query : List.of("SELECT * FROM samples", "SELECT 1 FROM samples")) {
      List<String> streamedRows = harness.readRows(query + " WHERE id <> -17");
      assertThat(harness.readRows(query + " WHERE id <> -17"))
          .hasSizeGreaterThan(200)
          .containsExactlyInAnyOrderElementsOf(streamedRows);
    }
    for (long rowCount : List.of(100L, 0L, 65_536L, 100L)) {
      assertThat(harness.readRows("SELECT id FROM numbers WHERE id <= $1", rowCount))
          .hasSize((int) rowCount);
    }
    for (long rowCount : List.of(100L, 70_000L)) {
      assertThat(
              new HashSet<>(
                      harness.readRows("SELECT bucket, id FROM numbers WHERE id <= $1", rowCount))
                  .size())
          .isEqualTo(rowCount);
    }
  }

  @Test
  void trimsAStoredTextOfOnlySpaces() {
    runCypher("UNWIND [' ', '   ', ' é ', '🚚 '] AS value CREATE (:blanks {value: value})");
    harness.discoverTables();
    assertPushed(
        "SELECT sum(length(rtrim(value))), sum(length(ltrim(value))), sum(length(trim(value))) FROM blanks",
        "3|4|2");
  }

  @Test
  void namesAnUnknownDatabase() {
    Map<String, Object> configuration = new HashMap<>(getConfiguration());
    configuration.put("database", "absent");
    try (ConnectorHarness other = new ConnectorHarness("store", configuration)) {
      assertThatThrownBy(other::discoverTables)
          .isInstanceOf(SqlException.class)
          .hasMessageContainingAll("store", "absent");
    }
  }

  /** Runs last, because it leaves the server requiring a password. */
  @Test
  @Order(Integer.MAX_VALUE)
  void authenticatesOverTls() throws Exception {
    SandboxSecrets secrets = sandbox.getSecrets();
    Path file = ((Neo4jServer) getServer()).getConfigurationFile();
    Files.writeString(
        file,
        Files.readString(file).replace("auth_enabled=false", "auth_enabled=true")
            + """
      server.bolt.tls_level=OPTIONAL
      dbms.ssl.policy.bolt.enabled=true
      dbms.ssl.policy.bolt.base_directory=%s
      dbms.ssl.policy.bolt.private_key=%s
      dbms.ssl.policy.bolt.public_certificate=%s
      """
                .formatted(
                    secrets.directory(), secrets.getKeyFile(), secrets.getCertificateFile()));
    sandbox.stop("store");
    sandbox.start("store");
    try (Driver initial =
            GraphDatabase.driver(
                "bolt://127.0.0.1:" + getServer().getAddress().port(),
                AuthTokens.basic("neo4j", "neo4j"));
        Session session = initial.session(SessionConfig.forDatabase("system"))) {
      session.run("ALTER CURRENT USER SET PASSWORD FROM 'neo4j' TO 'pässword 1'").consume();
    }

    assertThat(countSamples("pässword 1", "verify_authority")).containsExactly("240");
    assertThatThrownBy(() -> countSamples("wrong", "require"))
        .hasMessageContainingAll("store", "Unauthorized");
    // The certificate names no host.
    assertThatThrownBy(() -> countSamples("pässword 1", "verify_full"))
        .hasMessageContainingAll("store", "subject alternative");
  }

  private List<String> countSamples(String password, String tlsMode) {
    Map<String, Object> configuration = new HashMap<>(getConfiguration());
    configuration.putAll(
        Map.of(
            "user",
            "neo4j",
            "password",
            password,
            "tls",
            Map.of(
                "mode",
                tlsMode,
                "authority_file",
                sandbox.getSecrets().getAuthorityFile().toString())));
    try (ConnectorHarness secured = new ConnectorHarness("store", configuration)) {
      return secured.discoverTables().readRows("SELECT count(*) FROM samples");
    }
  }

  private ConnectorHarness declareIntegerTable(String label) {
    List<?> columns = List.of(Map.of("name", "x", "type", "integer"));
    Map<String, Object> configuration = new HashMap<>(getConfiguration());
    configuration.put(
        "tables",
        Map.of("t", Map.of("label", label, "columns", columns, "primary_key", List.of("x"))));
    return new ConnectorHarness("store", configuration).discoverTables();
  }

  @Test
  void pushesTheExpressionsOfReportingTools() {
    runCypher(
        """
        CREATE (:visit {city: 'Łódź-😀--Київ', hours: 2.5, day: date('0999-02-03'),
          arrival: localdatetime('1969-12-31T23:59:58.5'), departure: localdatetime('2024-03-01T01:02:03')})
        """);
    harness.discoverTables();

    for (String expression :
        List.of(
            "lower(left(city, 4)), upper(right(city, 4)), replace(city, '-', '$1')",
            "strpos(city, '--'), position('x' IN city), strpos(city, 'Ł'), strpos(city, 'в')",
            "split_part(city, '-', 2), split_part(city, '-', 3), split_part(city, '-', 5)",
            "round(hours), round(hours + 1), round(-hours / 10), hours::integer, day::text",
            "to_char(departure, 'YYYY-MM'), extract(epoch FROM arrival), extract(epoch FROM day)",
            "extract(epoch FROM departure - arrival), extract(epoch FROM arrival - departure)")) {
      String query = "SELECT " + expression + " FROM visit";
      assertPushed(query, harness.runUnpushed(query, ZoneOffset.UTC).rows().getFirst());
    }
  }

  private void assertPushed(String query, String expectedRow) {
    PushedRun run = harness.runPushed(query, ZoneOffset.UTC);
    assertThat(run.shortfall()).as(query).isNull();
    assertThat(run.outcome()).as(query).isEqualTo(new Outcome(List.of(expectedRow), null));
  }

  private void createIndex(String label, String property) {
    runCypher("CREATE INDEX FOR (node:" + label + ") ON (node." + property + ")");
    runCypher("CALL db.awaitIndexes()");
  }

  private synchronized List<Record> runCypher(String text) {
    if (driver == null) {
      driver = ((Neo4jServer) getServer()).openDriver();
    }
    try (Session session = driver.session()) {
      return session.executeWrite(transaction -> transaction.run(text).list());
    }
  }

  @Test
  void failsOverToAnotherHost() {
    checkFailover();
  }
}
