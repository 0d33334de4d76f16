package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.sandbox.engine.ClickHouseMain;
import dev.shunter.sandbox.engine.ClickHouseServer;
import dev.shunter.sandbox.engine.EngineInstaller;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.ManagedProcess;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The discovery, snapshots and pushdown of Distributed tables. */
final class ClickHouseClusterTest extends ClickHouseClusterFixture {

  /** REL2. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "read_only"})
  void failsIfAShardIsUnreachable(String user) throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(
        0,
        "CREATE TABLE @.skipping AS @.d ENGINE = Distributed(main, @, t) SETTINGS skip_unavailable_shards = 1");
    try (ConnectorHarness own = createHarness(user)) {
      servers.get(1).getProcess().kill();
      servers.get(2).getProcess().kill();
      own.discoverTables();
      assertThatThrownBy(() -> own.readRows("SELECT count(*) FROM skipping"))
          .isInstanceOf(BackendUnavailableException.class);
    }
  }

  /** REL2. */
  @Test
  void failsIfTheProfileOfAShardShortensTheResult() throws Exception {
    executeOnAll("INSERT INTO @.t SELECT number, 1 FROM numbers(400000)");
    executeOn(0, "TRUNCATE TABLE @.t");
    try (ConnectorHarness own = createHarness("default")) {
      assertThatThrownBy(() -> own.readRows("SELECT sum(v) FROM d"))
          .hasMessageContaining("TOO_MANY_ROWS");
    }
  }

  /** REL2: a shard ignores the settings that its user may not change. */
  @Test
  void refusesAShardWhoseProfileForcesPartialResults() throws Exception {
    executeOn(0, "CREATE TABLE @.limited AS @.d ENGINE = Distributed(limited, @, t)");
    try (ConnectorHarness own = createHarness("default")) {
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .singleElement()
          .asString()
          .contains("limited", "read_overflow_mode");
    }
  }

  /** REL20. */
  @Test
  void failsIfAViewWouldSkipAnUnreachableShard() throws Exception {
    executeOn(
        0,
        "CREATE VIEW @.skipping (k Int32) AS SELECT k FROM cluster(main, @, t) SETTINGS skip_unavailable_shards = 1");
    servers.get(1).getProcess().kill();
    servers.get(2).getProcess().kill();
    try (ConnectorHarness own = createHarness("without_indexes")) {
      assertThatThrownBy(() -> own.readRows("SELECT count(*) FROM skipping"))
          .isInstanceOf(BackendUnavailableException.class);
    }
  }

  /** REL50: the proxy delays each of the two statements that read a table's shards by 100 ms. */
  @Test
  void readsTheShardsOfOnlySomeTablesInEachLaterDiscovery() throws Exception {
    int tableCount = 10;
    for (int index = 0; index < tableCount; index++) {
      executeOnAll("CREATE TABLE @.t%d AS @.t".formatted(index));
      executeOn(
          0, "CREATE TABLE @.d%1$d AS @.t ENGINE = Distributed(main, @, t%1$d)".formatted(index));
    }
    try (DroppingProxy proxy = new DroppingProxy(servers.getFirst().getAddress().port());
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()))) {
      AtomicInteger statementCount = new AtomicInteger();
      var _ =
          proxy.delayRequests(
              "RIGHT JOIN",
              () -> {
                statementCount.incrementAndGet();
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
              });
      own.discoverTables();
      assertThat(statementCount).hasValueBetween(1, tableCount);
      executeOnAll(
          "CREATE OR REPLACE TABLE @.t9" + COLUMNS + "ENGINE = ReplacingMergeTree ORDER BY k");
      String query = "SELECT count(*) FROM d9";
      assertThatThrownBy(() -> own.readRows(query)).hasMessageContaining("has changed");
      // In its turn, the table would be read by the fifth of these discoveries.
      assertThat(readAfterDiscovery(own, query, 4)).containsExactly("0");
    }
  }

  /**
   * REL83. The last read shows that the pin has left nothing in the query condition cache, which
   * only views without a condition may use.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT * FROM @.d2; 2; 6",
        "SELECT k, v FROM @.d2 WHERE v = 1 OR v = 2; 2; 6",
        "SELECT k + 1, e.v, m FROM @.d2 AS e WHERE k >= 0 ORDER BY k LIMIT 3; 2; 4",
        "SELECT k, sum(v) AS v FROM @.d2 GROUP BY k HAVING v > 0; 2; 6",
        "SELECT count() AS v FROM @.d2; 2; 4",
        "SELECT max(k) AS v FROM @.d2; 1; 2",
        "SELECT DISTINCT v FROM @.d; 1; 3"
      })
  void readsAViewOverShardsBesideInsertsAsAReadOnlyUser(
      String definition, String pinnedSum, String laterSum) throws Exception {
    executeOnAll(
        "ALTER TABLE @.t ADD COLUMN m Int32 MATERIALIZED k",
        "SYSTEM STOP MERGES @.t",
        "INSERT INTO @.t VALUES (1, 1)");
    executeOn(
        0,
        "CREATE TABLE @.d2 AS @.t ENGINE = Distributed(remote, @, t)",
        "CREATE VIEW @.report AS " + definition);
    String user =
        definition.matches(".* (WHERE|HAVING) .*") ? "exact_read_only" : "ordered_read_only";
    try (ConnectorHarness own = createHarness(user);
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment sum = own.prepareQuery("SELECT sum(v) FROM report");
      assertThat(sum.readRows(session)).containsExactly(pinnedSum);
      executeOnAll("INSERT INTO @.t VALUES (2, 2)");
      assertThat(sum.readRows(session)).containsExactly(pinnedSum);
      session.verifySnapshot();
      assertThat(own.readRows("SELECT sum(v) FROM report")).containsExactly(laterSum);
      assertThat(servers.getFirst().executeStatement("SELECT sum(v) FROM " + database + ".report"))
          .isEqualToIgnoringNewLines(laterSum);
    }
  }

  /** REL83: the views' queries alone would give other rows, or do not allow PREWHERE. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(v Int32) AS SELECT v + 0.5 AS v FROM @.d",
        "AS SELECT v, 'a' AS _part FROM @.d",
        "AS SELECT v, ' FROM @.d WHERE ' AS text FROM @.d",
        "AS SELECT v FROM @.d PREWHERE k = 1",
        "AS SELECT v FROM @.d ARRAY JOIN [1] AS element",
        "AS SELECT v FROM @.d WHERE k > 0 SETTINGS max_threads = 1"
      })
  void readsOtherViewsOverShardsByNameAsAReadOnlyUser(String definition) throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(0, "CREATE VIEW @.report " + definition);
    try (ConnectorHarness own = createHarness("exact_read_only")) {
      assertThat(own.readRows("SELECT sum(v) FROM report")).containsExactly("2");
    }
  }

  /** REL83: without a table filter, nothing shows that the inserts follow the reads. */
  @Test
  void namesTheRemedyForANestedViewOverShardsBesideInserts() throws Exception {
    executeOn(
        0,
        "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(remote, @, t)",
        "CREATE VIEW @.report AS SELECT k, v FROM (SELECT * FROM @.d2)");
    executeOnAll("SYSTEM STOP MERGES @.t", "INSERT INTO @.t VALUES (1, 1)");
    try (ConnectorHarness own = createHarness("read_only");
        BackendSession session = own.openSession(false, 1)) {
      assertThat(own.prepareQuery("SELECT count(*) FROM report").readRows(session))
          .containsExactly("2");
      executeOnAll("INSERT INTO @.t VALUES (2, 2)");
      assertThatThrownBy(session::verifySnapshot)
          .isInstanceOfSatisfying(
              SnapshotChangedException.class,
              conflict -> assertThat(conflict.getHint()).contains("readonly = 2"));
    }
  }

  /** KA2: the statement could have seen the row, and only its shard counts the DROP. */
  @Test
  void noticesAnInsertOnAShardThatIsDroppedAgain() throws Exception {
    executeOn(
        0,
        "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(remote, @, t)",
        "CREATE VIEW @.report AS SELECT k FROM @.d2 SETTINGS additional_table_filters = {'@.d2': 'k > 0'}");
    try (ConnectorHarness own = createHarness("default");
        BackendSession session = own.openSession(false, 1)) {
      assertThat(own.prepareQuery("SELECT k FROM report").readRows(session)).isEmpty();
      session.verifySnapshot();
      executeOn(1, "INSERT INTO @.t VALUES (2, 2)", "ALTER TABLE @.t DROP PARTITION ALL");
      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** KA2: the probe for frozen shards runs during the statement, and raises no counter. */
  @Test
  void answersASlowQueryOfAViewOverShardsThatNeedFinal() throws Exception {
    createReplacedRows();
    executeOn(
        0,
        "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(remote, @, r)",
        "CREATE VIEW @.slow (v Int32) AS SELECT v FROM @.d2 FINAL WHERE NOT sleepEachRow(1)");
    try (ConnectorHarness own = createHarness("default")) {
      assertThat(readAfterDiscovery(own, "SELECT sum(v) FROM slow", 4)).containsExactly("40");
    }
  }

  /** REL3. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "read_only"})
  void evaluatesSubqueriesAndJoinsOnTheConfiguredServer(String user) throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1), (2, 2)", "CREATE TABLE @.u (k Int32) ORDER BY k");
    executeOn(
        0,
        "INSERT INTO @.u VALUES (1)",
        "CREATE VIEW @.local AS SELECT k FROM @.t",
        "CREATE TABLE @.merged AS @.d ENGINE = Merge(@, '^d$')",
        "OPTIMIZE TABLE @.t FINAL");
    try (ConnectorHarness own = createHarness(user)) {
      for (String relation : List.of("d", "viewed", "merged")) {
        for (String clause :
            List.of(
                " a WHERE k IN (SELECT k FROM u)",
                " a JOIN u USING (k)",
                " a JOIN (SELECT k FROM t WHERE k IN (SELECT k FROM u)) b USING (k)",
                " a JOIN local USING (k) WHERE k = 1")) {
          String query = "SELECT count(*) FROM " + relation + clause;
          assertThat(own.readRows(query)).as(query).containsExactly("2");
        }
      }
    }
  }

  /** REL9. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "read_only"})
  void readsFinalRowsOfAMergeTableOverDifferentEngines(String user) throws Exception {
    createReplacedRows();
    executeOnAll("INSERT INTO @.t VALUES (7, 5)");
    executeOn(
        0,
        "CREATE TABLE @.d1 AS @.d ENGINE = Distributed(remote, @, t)",
        "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(remote, @, r)",
        "CREATE TABLE @.merged AS @.d ENGINE = Merge(@, '^d[12]')");
    try (ConnectorHarness own = createHarness(user)) {
      assertThat(own.readRows("SELECT count(*), sum(v) FROM merged")).containsExactly("4|50");
    }
  }

  /** REL9. */
  @Test
  void readsFinalRowsOfANewMergedTableAndOfATableFunction() throws Exception {
    executeOn(0, "CREATE TABLE @.merged AS @.d ENGINE = Merge(@, '^(t|r)$')");
    try (ConnectorHarness own = createHarness("default")) {
      createReplacedRows();
      executeOn(0, "CREATE TABLE @.called AS cluster(remote, @, r)");
      assertThatThrownBy(() -> own.readRows("SELECT v FROM merged"))
          .hasMessageContaining("has changed");
      assertThat(own.discoverTables().readRows("SELECT v FROM merged")).containsExactly("20");
      assertThat(own.readRows("SELECT v FROM called")).containsExactly("20", "20");
    }
  }

  /** REL10, and KA9: a discovery that makes a shard fail ends another one. */
  @ParameterizedTest
  @ValueSource(strings = {"skipping", "read_only"})
  void discoversRemoteShardsWithoutAFailingStatement(String user) throws Exception {
    createReplacedRows();
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(
        0,
        "DROP VIEW @.viewed",
        "DROP TABLE @.d",
        "DROP TABLE @.t",
        "CREATE TABLE @.d" + COLUMNS + "ENGINE = Distributed(remote, @, t, k)",
        "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(remote, @, r, k)",
        "CREATE TABLE @.input AS @.d ENGINE = Null",
        "CREATE MATERIALIZED VIEW @.materialized TO @.d2 AS SELECT * FROM @.input");
    try (ConnectorHarness own = createHarness(user)) {
      for (int index = 0; index < 20; index++) {
        own.discoverTables();
      }
      assertThat(own.readRows("SELECT count(*) FROM d WHERE k = 1")).containsExactly("2");
      assertThat(own.readRows("SELECT v FROM materialized")).containsExactly("20", "20");
    }
  }

  /** KA9 and REL24: a failed statement resets its connections to shards in this way. */
  @Test
  void keepsAShardRunningWhenItsConnectionIsReset() throws Exception {
    ClickHouseServer shard = servers.get(1);
    resetConnections(Integer.parseInt(shard.executeStatement("SELECT tcpPort()").strip()));
    assertThat(shard.executeStatement("SELECT 1")).isEqualTo("1\n");
  }

  /** Runs clickhouse-local without the options that the sandbox adds. */
  static final class NonInteractiveMain {
    private NonInteractiveMain() {}

    public static void main(String[] arguments) throws Throwable {
      ClickHouseMain.runClickHouse(arguments);
    }
  }

  @Test
  @KnownBug(id = "KA9", symptom = "the shard has ended", isIntermittent = true)
  void keepsANonInteractiveShardRunningWhenItsConnectionIsReset() throws Exception {
    int port = PortAllocator.allocateRange(1);
    Path directory = SharedFixtures.createDirectory("shard");
    ManagedProcess shard = new ManagedProcess("shard", directory);
    try {
      shard.launch(
          Commands.createCommand(
              "env",
              "AWS_EC2_METADATA_DISABLED=true",
              Commands.createJavaCommand(
                  NonInteractiveMain.class.getName(),
                  EngineInstaller.createDefault().installClickHouse(),
                  "--path=" + directory.resolve("data"),
                  "--listen_host=" + HOST,
                  "--tcp_port=" + port,
                  "--query=SYSTEM START LISTEN TCP; SELECT sleepEachRow(1) FROM numbers(300) SETTINGS max_block_size = 1 FORMAT Null")));
      shard.waitUntilReady(() -> new Socket(HOST, port).close());
      Throwable failure = catchThrowable(() -> resetConnections(port));
      assertThat(shard.waitUntilEnded(Duration.ofSeconds(failure == null ? 1 : 60)))
          .as("the shard has ended")
          .isFalse();
      assertThat(failure).isNull();
    } finally {
      shard.kill();
    }
  }

  private static void resetConnections(int nativePort) throws IOException {
    // The Hello packet of protocol revision 1, for the default user.
    byte[] hello = "\0\1x\1\1\1\0\7default\0".getBytes(StandardCharsets.US_ASCII);
    for (int index = 0; index < 200; index++) {
      try (Socket socket = new Socket(HOST, nativePort)) {
        socket.setSoLinger(true, 0);
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(hello);
        assertThat(socket.getInputStream().read()).as("the type of the server's Hello").isZero();
      }
    }
  }

  /** KA9. */
  @Test
  void keepsShardsRunningWhenStatementsAreCancelled() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(0, "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(remote, @, t)");
    try (ConnectorHarness own = createHarness("default")) {
      BoundFragment sum = own.prepareQuery("SELECT sum(v) FROM d2");
      for (int index = 0; index < 300; index++) {
        try (BackendSession session = own.openSession(false, 1)) {
          CompletableFuture.delayedExecutor(index % 30, TimeUnit.MILLISECONDS)
              .execute(session::cancel);
          var _ = catchThrowable(() -> sum.readRows(session));
        }
      }
      assertThat(own.readRows("SELECT sum(v) FROM d2")).containsExactly("2");
    }
  }

  /** REL4: the shard ignores the settings that disable its index. */
  @Test
  void findsEveryMatchingRowOnAReadOnlyShard() throws Exception {
    createReadOnlyShard();
    executeOn(
        1,
        "ALTER TABLE @.t ADD INDEX i v TYPE set(100) GRANULARITY 4",
        "INSERT INTO @.t SELECT number, number % 3 FROM numbers(300)");
    try (ConnectorHarness own = createHarness("default")) {
      assertThat(own.readRows("SELECT count(*) FROM fixed WHERE v IN (1, NULL)"))
          .containsExactly("100");
    }
  }

  /** REL4. */
  @Test
  void refusesAViewWhoseConditionReachesAReadOnlyShard() throws Exception {
    createReadOnlyShard();
    executeOn(0, "CREATE VIEW @.filtered AS SELECT k FROM @.fixed WHERE v = 1");
    try (ConnectorHarness own = createHarness("default")) {
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .singleElement()
          .asString()
          .contains("filtered", "on a shard", "readonly = 2", "use_query_condition_cache");
    }
  }

  /** REL4: the shard ignores the table filter that would hide the insert. */
  @Test
  void noticesAnInsertBelowAViewOnAReadOnlyShard() throws Exception {
    createReadOnlyShard();
    executeOn(0, "CREATE VIEW @.fixed_view AS SELECT k FROM @.fixed");
    executeOn(1, "SYSTEM STOP MERGES @.t", "INSERT INTO @.t VALUES (1, 1)");
    try (ConnectorHarness own = createHarness("default");
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM fixed_view");
      assertThat(count.readRows(session)).containsExactly("1");
      executeOn(1, "INSERT INTO @.t VALUES (2, 2)");
      assertThatThrownBy(() -> count.readRows(session))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** REL70: the shards have a table with the name of the local one, but with other parts. */
  @ParameterizedTest
  @ValueSource(strings = {"cluster(remote, @, t)", "remote('127.0.0.1:PORT', @, t)"})
  void keepsALocalPinFromTheShardsOfATableFunction(String call) throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(1, "INSERT INTO @.t VALUES (2, 2)");
    String port = servers.get(1).executeStatement("SELECT tcpPort()").strip();
    executeOn(
        0,
        "CREATE VIEW @.combined AS SELECT k FROM @.t UNION ALL SELECT k FROM "
            + call.replace("PORT", port));
    try (ConnectorHarness own = createHarness("without_indexes")) {
      assertThat(own.readRows("SELECT max(k) FROM combined")).containsExactly("2");
    }
  }

  /** REL22. */
  @Test
  void servesAShardWhoseProfileLacksTheHashJoin() throws Exception {
    executeOn(0, "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(merge_join, @, t)");
    executeOn(1, "INSERT INTO @.t VALUES (1, 1)");
    try (ConnectorHarness own = createHarness("default")) {
      assertThat(own.readRows("SELECT k FROM d2")).containsExactly("1");
    }
  }

  /** KA4. */
  @Test
  void noticesALightweightUpdateOnARemoteShard() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    try (ConnectorHarness own = createHarness("default");
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment sum = own.prepareQuery("SELECT sum(v) FROM d");
      sum.readRows(session);
      for (int index : List.of(1, 2)) {
        executeOn(
            index,
            "ALTER TABLE @.t MODIFY SETTING enable_block_number_column = 1, enable_block_offset_column = 1",
            "UPDATE @.t SET v = 9 WHERE k = 1");
      }
      sum.readRows(session);
      assertThatThrownBy(session::verifySnapshot).hasMessageContaining("has changed");
      assertThat(own.discoverTables().readRows("SELECT sum(v) FROM d")).containsExactly("10");
    }
  }

  /** KA2. */
  @Test
  void hidesAnInsertOnAShardBelowAView() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    try (ConnectorHarness own = createHarness("default");
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM viewed");
      count.readRows(session);
      executeOnAll("SYSTEM STOP MERGES @.t", "INSERT INTO @.t VALUES (2, 2)");
      assertThat(count.readRows(session)).containsExactly("2");
      session.verifySnapshot();
    }
  }

  private void createReadOnlyShard() throws Exception {
    executeOn(0, "CREATE TABLE @.fixed AS @.d ENGINE = Distributed(fixed, @, t)");
  }

  private void createReplacedRows() throws Exception {
    executeOnAll(
        "CREATE TABLE @.r" + COLUMNS + "ENGINE = ReplacingMergeTree ORDER BY k",
        "SYSTEM STOP MERGES @.r",
        "INSERT INTO @.r VALUES (1, 10)",
        "INSERT INTO @.r VALUES (1, 20)");
  }
}
