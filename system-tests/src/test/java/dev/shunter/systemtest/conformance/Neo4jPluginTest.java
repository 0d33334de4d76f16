package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.CopySource.Scope;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.vector.Batch;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.neo4j.driver.exceptions.Neo4jException;

/** Exact reads and the change feed through the server plugin, on the real engine. */
class Neo4jPluginTest extends Neo4jFixture {
  private static final int ACCOUNT_COUNT = 80_000;
  private static final List<String> ROW_QUERIES =
      List.of(
          "SELECT * FROM towns",
          "SELECT id + 1, name || '!' FROM towns WHERE id < 20",
          "SELECT name FROM towns WHERE size % 2 = 0",
          "SELECT 1 FROM towns",
          "SELECT * FROM roads",
          "SELECT length FROM roads WHERE to_id = 1",
          "SELECT from_id, to_name FROM roads WHERE length IS NULL OR length > 40");

  private ConnectorHarness graph;

  @BeforeAll
  void declareTables() {
    createIndex("Town", "id");
    createIndex("account", "id");
    runCypher(
        "UNWIND range(1, %d) AS id CREATE (:account {id: id, balance: 0})"
            .formatted(ACCOUNT_COUNT));
    Map<String, Object> configuration = copyConfiguration();
    configuration.put(
        "tables",
        parseYaml(
            """
            towns:
              label: Town
              excluded_label: Ghost
              columns:
                - {name: element, type: text, property: "@id"}
                - {name: id, type: bigint}
                - {name: name, type: text}
                - {name: size, type: integer}
                - {name: founded, type: date}
                - {name: tags, type: "text[]"}
            roads:
              relationship: ROAD
              start_label: Town
              end_label: Town
              columns:
                - {name: element, type: text, property: "@id"}
                - {name: to_element, type: text, source: end, property: "@id"}
                - {name: from_id, type: bigint, source: start, property: id}
                - {name: to_id, type: bigint, source: end, property: id}
                - {name: to_name, type: text, source: end, property: name}
                - {name: length, type: double precision}
            """));
    graph = new ConnectorHarness("store", configuration).discoverTables();
  }

  @BeforeEach
  void createTowns() {
    runCypher("MATCH (town:Town|Village) DETACH DELETE town");
    runCypher(
        """
        UNWIND range(1, 45) AS id
        CREATE (:Town {id: id, name: 't' + id, size: id, founded: date('2000-01-01'), tags: ['a']})
        """);
    runCypher(
        """
        MATCH (a:Town), (b:Town) WHERE b.id IN [1, a.id + 1]
        CREATE (a)-[:ROAD {length: a.id * 1.5}]->(b)
        """);
  }

  @AfterAll
  void closeConnector() {
    graph.close();
  }

  /** LIM12. Takes the steps of a query that divides a column, from its read to its last check. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          pallet | 0.5 | SET p.weight = 1 | true
          crate  | 0.5 | DELETE p         | true
          parcel | 2   | SET p.weight = 1 | false
          barrel | 2.0 | DELETE p         | false
          """)
  void findsAFractionThatOnlyTheQuerysStateHas(
      String label, String value, String update, boolean isFraction) {
    runCypher("CREATE (:%1$s {id: 1, weight: 1}), (:%1$s {id: 2, weight: 7})".formatted(label));
    Table table = harness.discoverTables().getTable(label);
    runCypher("MATCH (p:%s {id: 1}) SET p.weight = %s".formatted(label, value));
    String snapshotId;
    try (BackendSession session = harness.openSession(false, 1)) {
      String query = "SELECT weight / 2 FROM %s WHERE id = 2".formatted(label);
      assertThat(harness.prepareQuery(query).readRows(session)).containsExactly("3");
      snapshotId = session.findSnapshotId();
    }
    runCypher("MATCH (p:%s {id: 1}) %s".formatted(label, update));

    Throwable failure =
        catchThrowable(() -> harness.getConnector().verifyRowsRetained(table, snapshotId));

    assertThat(harness.getConnector().findInferredSchema().isOutdated(table))
        .as("the column has widened")
        .isEqualTo(isFraction);
    if (isFraction) {
      assertThat(failure).isInstanceOf(SnapshotChangedException.class);
    } else {
      assertThat(failure).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (t:Town {id: 3}) SET t.size = 4, t.name = null, t.tags = ['b'], t.founded = date()",
        "MATCH (t:Town {id: 1}) SET t.id = 100, t.name = 'moved'",
        "MATCH (t:Town {id: 1}) SET t = {other: 1}",
        "MATCH (t:Town {id: 1}) DETACH DELETE t",
        "MATCH (t:Town {id: 2})-[r]->() SET t.size = 9, t:Ghost, r.length = 0 DETACH DELETE t",
        "MATCH (t:Town {id: 1}) REMOVE t:Town SET t:Village",
        "MATCH (t:Town {id: 2}) SET t:Ghost",
        "MATCH (t:Town {id: 1}) CREATE (t)<-[:ROAD]-(:Village {id: 0}); MATCH (v:Village) SET v:Town",
        "MATCH (t:Town {id: 1}) UNWIND range(1, 30) AS n CREATE (t)-[:ROAD {length: n}]->(t)",
        "MATCH ()-[r:ROAD]->() SET r.length = 70 - r.length; MATCH ()-[r:ROAD]->({id: 1}) DELETE r",
        "MATCH (t:Town {id: 1}) SET t.name = 'x'; MATCH (t:Town {id: 1}) DETACH DELETE t",
        "CREATE (:Town {id: -1}); MATCH (t:Town {id: -1}) DELETE t",
        "CREATE (t:Town {id: -1}) DELETE t"
      })
  void readsTheOldRowsAndReportsTheNewOnes(String statements) {
    List<List<String>> expected = ROW_QUERIES.stream().map(graph::readRows).toList();
    List<Copy> copies = List.of(new Copy("towns"), new Copy("roads"));
    try (BackendSession session = graph.openSession(true, 1)) {
      graph.prepareQuery("SELECT * FROM towns").readRows(session);
      List.of(statements.split("; ", -1)).forEach(this::runCypher);

      for (int index = 0; index < expected.size(); index++) {
        assertThat(graph.prepareQuery(ROW_QUERIES.get(index)).readRows(session))
            .as(ROW_QUERIES.get(index))
            .containsExactlyInAnyOrderElementsOf(expected.get(index));
      }
      session.verifySnapshot();
    }
    copies.forEach(Copy::assertChangesYieldANewLoad);
  }

  /** Each load is exact for its own position, and the changes are read after further commits. */
  @Test
  void changesAgreeWithLoadsBesideRandomWriters() {
    List<String> statements =
        List.of(
            "SET t.size = $b, t.name = reduce(name = '', n IN range(1, $b) | name + 'long')",
            "SET t.id = $b",
            "DETACH DELETE t CREATE (:Town {id: $b})",
            "REMOVE t:Town, t:Ghost SET t:Village",
            "MATCH (v:Village) REMOVE v:Village SET v:Town",
            "SET t:Ghost",
            "MATCH (b:Town) WITH * LIMIT 25 CREATE (t)-[:ROAD {length: $b}]->(b)",
            "MATCH (t)-[r:ROAD]->() SET r.length = $b",
            "MATCH (t)-[r:ROAD]->() DELETE r");
    List<Copy> copies = List.of(new Copy("towns"), new Copy("roads"));
    runBesideWriters(
        45,
        () ->
            "MATCH (t:Town) WITH t ORDER BY rand() LIMIT 1 "
                + statements.get(ThreadLocalRandom.current().nextInt(statements.size())),
        () -> copies.forEach(Copy::assertChangesYieldANewLoad));
  }

  /** COPY300, HIST300, HIST301 and HIST302. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void provesCopiesOnlyAtACommittedState(long seed) throws Exception {
    runCypher("MATCH (node:parcels|pallets) DELETE node");
    Map<String, Object> configuration = copyConfiguration();
    configuration.put(
        "tables",
        Maps.toMap(
            CopyModelCheck.TABLE_NAMES,
            name -> Map.of("label", name, "columns", CopyModelCheck.COLUMN_DECLARATIONS)));
    try (ConnectorHarness declared = new ConnectorHarness("store", configuration)) {
      new CopyModelCheck(declared.discoverTables(), this::commitWrites, seed).runSteps();
    }
  }

  /** COPY305. */
  @Test
  void decodesAndChargesOnlyTheHeldColumns() throws Exception {
    FeedReplica replica = new FeedReplica(graph, "towns");
    runCypher(
        "MATCH (t:Town {id: 1}) SET t.size = 5, t.name = $name", Map.of("name", "x".repeat(1000)));
    replica.assertThatColumnIsDecodedOnlyIfHeld("name");
  }

  /** COPY309. The changes of one table must not slow down or fail the barrier of all. */
  @Test
  void readsNoChangesInABarrier() throws Exception {
    FeedReplica replica = new FeedReplica(graph, "towns");
    runCypher("MATCH (t:Town {id: 1}) SET t.size = 5");
    replica.advanceToBarrier();
    runCypher("MATCH (t:Town) SET t.name = $name", Map.of("name", "x".repeat(300_000)));

    ByteCountingMeter meter = new ByteCountingMeter();
    assertThat(meter.runAction(replica::readBarrier)).isNotNull();

    assertThat(meter.getPeakByteCount()).isLessThan(300_000);
  }

  @Test
  void keepsAnInvariantOverLongReadsOfAWrittenTable() {
    List<BoundFragment> halves =
        Stream.of("id % 2 = 0", "id % 2 = 1")
            .map(filter -> graph.prepareQuery("SELECT balance FROM account WHERE " + filter))
            .toList();
    runBesideWriters(
        ACCOUNT_COUNT,
        () ->
            "MATCH (a:account {id: $a}), (b:account {id: $b})"
                + " SET a.balance = a.balance - $b WITH b SET b.balance = b.balance + $b",
        () -> {
          Queue<String> rows = new ConcurrentLinkedQueue<>();
          try (BackendSession session = graph.openSession(true, 2)) {
            ParallelTasks.runTasks(
                2, 2, () -> {}, index -> rows.addAll(halves.get(index).readRows(session)));
            session.verifySnapshot();
          }
          assertThat(rows.size()).isEqualTo(ACCOUNT_COUNT);
          assertThat(rows.stream().mapToLong(Long::parseLong).sum()).isZero();
        });
  }

  @Test
  void rejectsAJoinOnlyIfNoPositionFitsAllStatements() {
    BoundFragment town = graph.prepareQuery("SELECT size FROM towns WHERE id = 5");
    BoundFragment join =
        graph.prepareQuery(
            "SELECT sum(t.size) FROM roads r JOIN towns t ON t.id = r.to_id WHERE r.from_id = 7");
    try (BackendSession session = graph.openSession(true, 1)) {
      assertThat(town.readRows(session)).containsExactly("5");
      runCypher("MATCH (t:Town {id: 8}) SET t.size = 80");
      assertThat(join.readRows(session)).containsExactly("81");

      runCypher("MATCH (t:Town {id: 8})-[r:ROAD]->() SET t.name = 'unread' DELETE r");
      assertThat(join.readRows(session)).containsExactly("81");

      runCypher("MATCH (t:Town {id: 8}) SET t.size = 8");
      assertThatThrownBy(() -> join.readRows(session))
          .isInstanceOf(PushdownRejectedException.class);
    }
  }

  /** HIST7, KC3. The proxy stands for a server that is slower than its writer. */
  @Test
  void answersALookUpThatEveryCommitOverlaps() throws Exception {
    Map<String, Object> configuration = copyConfiguration();
    try (DroppingProxy proxy = new DroppingProxy((Integer) configuration.get("port"))) {
      configuration.put("port", proxy.getPort());
      try (ConnectorHarness proxied = new ConnectorHarness("store", configuration)) {
        proxied.discoverTables();
        var _ =
            proxy.delayRequests(
                "Town", () -> runCypher("MATCH (t:Town {id: 1}) SET t.size = t.size + 1"));

        assertThat(proxied.readRows("SELECT name FROM \"Town\" WHERE id = 1 AND size > 0"))
            .containsExactly("t1");
      }
    }
  }

  /** The sandbox's log holds under 100 MB, and a transaction may take half of it. */
  @ParameterizedTest
  @CsvSource({"1, 60", "12, 10"})
  void reportsAGapAfterAHugeTransactionOrAnOverflow(int transactionCount, int megabyteCount) {
    Copy copy = new Copy("towns");
    try (BackendSession session = graph.openSession(true, 1)) {
      BoundFragment query = graph.prepareQuery("SELECT id FROM towns");
      query.readRows(session);
      for (int index = 0; index < transactionCount; index++) {
        runCypher(
            "UNWIND range(1, $count) AS n CREATE (:Blob {data: $data})",
            Map.of("count", megabyteCount, "data", new byte[1 << 20]));
        runCypher("MATCH (blob:Blob) DELETE blob");
      }

      assertThatThrownBy(() -> query.readRows(session))
          .isInstanceOfSatisfying(
              SnapshotChangedException.class,
              failure -> assertThat(failure.isRetryable()).isTrue());
    }
    assertGapAndRecovery(copy);
  }

  @Test
  void reportsAGapAfterARestart() {
    Copy copy = new Copy("towns");
    try (BackendSession session = graph.openSession(true, 1)) {
      BoundFragment query = graph.prepareQuery("SELECT size FROM towns");
      query.readRows(session);
      runCypher("MATCH (t:Town) SET t.size = 0");
      restartBackend();

      assertThatThrownBy(() -> query.readRows(session))
          .isInstanceOf(SnapshotChangedException.class);
    }
    assertGapAndRecovery(copy);
  }

  @Test
  void showsNoValueThatWasDeletedBeforeAClientsFirstPosition() {
    runCypher("MATCH (t:Town) DETACH DELETE t");
    String query =
        """
        CALL shunter.readPosition() YIELD sequence, signature
        CALL shunter.readOldRows({isNode: true, name: 'Town', entityNames: [], endpointNames: [],
          columns: [['ENTITY', 'name']]}, sequence - %d, signature) YIELD row RETURN row
        """;

    assertThat(countRecords(query.formatted(0))).as("the end marker").isOne();
    assertThat(countRecords(query.formatted(1))).isZero();
  }

  @Test
  void omitsATableFromTheBarrierOnceItsKeyIsNotEnforced() {
    runCypher("CREATE CONSTRAINT unique_code FOR (node:sku) REQUIRE node.code IS UNIQUE");
    try (ConnectorHarness declared =
        declareTable(
            "sku",
            parseYaml(
                "{label: sku, columns: [{name: code, type: bigint}], primary_key: [code]}"))) {
      CopySource source = declared.getConnector().findCopySource();
      Set<Scope> scopes = Set.of(new Scope(declared.getTable("sku"), null));
      assertThat(source.describeFeed()).contains("change log");
      assertThat(source.readBarrier(scopes, createDeadline())).hasSize(1);

      runCypher("DROP CONSTRAINT unique_code");

      assertThat(source.readBarrier(scopes, createDeadline())).isEmpty();
    }
  }

  private void commitWrites(List<CopyModelCheck.Write> writes) {
    Map<String, Object> parameters = new HashMap<>();
    List<String> calls = new ArrayList<>();
    for (CopyModelCheck.Write write : writes) {
      boolean isDelete = write.newRow() == null;
      parameters.put(write.tableName(), isDelete ? Map.of() : write.getChangedValues());
      calls.add(
          "CALL () { MERGE (node:%s {id: %d}) %s }"
              .formatted(
                  write.tableName(),
                  write.id(),
                  isDelete ? "DELETE node" : "SET node += $" + write.tableName()));
    }
    runCypher(String.join(" ", calls), parameters);
  }

  private void assertGapAndRecovery(Copy outdated) {
    Copy current = new Copy("towns");
    assertThat(current.position).isGreaterThan(outdated.position);
    assertThat(outdated.readChanges(current)).isEqualTo(TableChanges.Gap.RESET);
    runCypher("MATCH (t:Town {id: 1}) SET t.size = 11");
    current.assertChangesYieldANewLoad();
  }

  /** Repeats {@code reader} until four writers have tried 3,000 transactions. */
  private void runBesideWriters(int keyCount, Supplier<String> statements, Runnable reader) {
    AtomicInteger remainingCount = new AtomicInteger(3000);
    ParallelTasks.runTasks(
        5,
        5,
        () -> remainingCount.set(0),
        index -> {
          while (index == 0 && remainingCount.get() > 0) {
            reader.run();
          }
          while (remainingCount.decrementAndGet() > 0) {
            Random random = ThreadLocalRandom.current();
            try {
              runCypher(
                  statements.get(),
                  Map.of("a", 1 + random.nextInt(keyCount), "b", 1 + random.nextInt(keyCount)));
            } catch (Neo4jException exception) {
              // Concurrent writers delete each other's elements.
              assertThat(exception.code()).doesNotContain("Syntax", "TransactionHookFailed");
            }
          }
        });
  }

  private static long createDeadline() {
    return System.nanoTime() + Duration.ofMinutes(1).toNanos();
  }

  private static Map<String, Object> parseYaml(String text) {
    return Tasks.callStep(
        "parse " + text, () -> new YAMLMapper().readerForMapOf(Object.class).readValue(text));
  }

  /** All rows of a table at one position, by their keys. */
  private final class Copy {
    private final CopySource source = graph.getConnector().findCopySource();
    private final Map<Object, List<Object>> rows = new HashMap<>();
    private final Table table;
    private TableState.Position position;

    Copy(String tableName) {
      table = graph.getTable(tableName);
      Table keyed = ((ChangeTracking.Rows) source.findTracking(table)).keyedTable();
      PlanNode scan =
          Plans.createScan(keyed, IntStream.range(0, keyed.columns().size()).boxed().toList());
      try (StateSession session =
          source.openLoadSession(new SessionOptions(false, 1, createDeadline()), table)) {
        session.executeFragment(
            graph.getConnector().prepareFragment(scan), FragmentArguments.NONE, this::addRows);
        position = (TableState.Position) session.readStates().get(table);
      }
    }

    TableChanges readChanges(Copy later) {
      BitSet columns = FeedReplica.getAllColumns((ChangeTracking.Rows) source.findTracking(table));
      return source.readChanges(table, columns, position, later.position, 0);
    }

    void assertChangesYieldANewLoad() {
      Copy expected = new Copy(table.name());
      for (RowChange change : ((TableChanges.Rows) readChanges(expected)).changes()) {
        rows.compute(change.oldKey().getFirst(), (_, _) -> change.newRow());
      }
      position = expected.position;
      assertThat(Maps.difference(rows, expected.rows)).matches(MapDifference::areEqual);
    }

    private void addRows(Batch batch) {
      for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
        List<Object> row = new ArrayList<>();
        for (var column : batch.columns()) {
          row.add(column.getValue(rowIndex));
        }
        assertThat(rows.put(row.getLast(), row)).isNull();
      }
    }
  }
}
