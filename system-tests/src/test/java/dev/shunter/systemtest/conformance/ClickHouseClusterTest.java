package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.ClickHouseMain;
import dev.shunter.sandbox.engine.ClickHouseServer;
import dev.shunter.sandbox.engine.EngineInstaller;
import dev.shunter.sandbox.engine.ServerAddress;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.ManagedProcess;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Distributed tables on three servers. The configured server is the first shard of the cluster
 * "main", and the other two are the replicas of its second shard and the shards of "remote".
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ClickHouseClusterTest {
  private static final String HOST = "127.0.0.1";
  private static final String COLUMNS = " (k Int32, v Int32) ";

  private final List<ClickHouseServer> servers = new ArrayList<>();
  private int databaseCount;
  private String database;

  @BeforeAll
  void configureServers() {
    int basePort = PortAllocator.allocateRange(6);
    for (int index = 0; index < 3; index++) {
      Path directory = SharedFixtures.createDirectory("cluster");
      Path usersFile =
          LocalFiles.writeText(
              directory.resolve("users.xml"),
              ConformanceData.readResource("clickhouse-cluster-users.xml"));
      LocalFiles.writeText(
          LocalFiles.createDirectories(directory.resolve("users.d")).resolve("test.xml"),
          ConformanceData.readResource("clickhouse-slow-policy-user.xml"));
      LocalFiles.writeText(
          LocalFiles.createDirectories(directory.resolve("clickhouse.d")).resolve("test.xml"),
          ConformanceData.readResource("clickhouse-cluster.xml")
              .formatted(
                  usersFile, basePort + 3 + index, basePort + 3, basePort + 4, basePort + 5));
      servers.add(
          new ClickHouseServer(
              new ServerAddress("server" + index, directory, HOST, basePort + index),
              ConformanceData.getDataset(BackendKind.WAREHOUSE).schema()));
    }
  }

  /** A new configured server also forgets which replicas have failed. */
  @BeforeEach
  void startServers() throws Exception {
    if (!servers.stream().allMatch(server -> server.getProcess().isRunning())) {
      servers.forEach(server -> server.getProcess().kill());
      for (ClickHouseServer server : servers) {
        server.start();
        server.executeStatement("SYSTEM START LISTEN TCP");
      }
    }
    database = "database" + databaseCount++;
    executeOnAll("CREATE DATABASE @ ENGINE = Atomic", "CREATE TABLE @.t" + COLUMNS + "ORDER BY k");
    executeOn(
        0,
        "CREATE TABLE @.d" + COLUMNS + "ENGINE = Distributed(main, @, t)",
        "CREATE VIEW @.viewed AS SELECT k, v FROM @.d");
  }

  @AfterAll
  void stopServers() {
    servers.forEach(server -> server.getProcess().kill());
  }

  /** REL1. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "read_only"})
  void readsEveryShardIfReplicasHaveDifferentParts(String user) throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(2, "OPTIMIZE TABLE @.t FINAL");
    try (ConnectorHarness own = createHarness(user)) {
      for (int index = 0; index < 20; index++) {
        assertThat(own.readRows("SELECT count(*) FROM d")).containsExactly("2");
        assertThat(own.readRows("SELECT count(*) FROM viewed")).containsExactly("2");
      }
    }
  }

  /** REL1: the other replica lags, so that it has no row on which a check could fail. */
  @ParameterizedTest
  @ValueSource(strings = {"d", "viewed"})
  void failsAStatementThatReachesAnotherReplica(String relation) throws Exception {
    executeOn(1, "INSERT INTO @.t VALUES (1, 1)");
    try (ConnectorHarness own = createHarness("default");
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM " + relation);
      assertThat(count.readRows(session)).containsExactly("1");
      servers.get(1).getProcess().kill();
      assertThatThrownBy(() -> count.readRows(session))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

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
    try (ConnectorHarness own = createHarness("default")) {
      assertThatThrownBy(() -> own.readRows("SELECT count(*) FROM skipping"))
          .isInstanceOf(BackendUnavailableException.class);
    }
  }

  /** REL23: the catalog's timeout is 30 seconds. */
  @Test
  void discoversLocalChangesWhileAShardIsFrozen() throws Exception {
    try (ConnectorHarness own = createHarness("default")) {
      servers.get(1).getProcess().signalTree("STOP");
      servers.get(2).getProcess().signalTree("STOP");
      executeOn(0, "CREATE TABLE @.added (k Int32) ORDER BY k AS SELECT 1");
      assertThat(CompletableFuture.supplyAsync(own::discoverTables))
          .succeedsWithin(20, TimeUnit.SECONDS);
      assertThat(own.readRows("SELECT k FROM added")).containsExactly("1");
    } finally {
      stopServers();
    }
  }

  /** REL23: there are no earlier definitions of the shards' tables. */
  @Test
  void completesTheFirstDiscoveryWhileAShardIsFrozen() throws Exception {
    try {
      servers.get(1).getProcess().signalTree("STOP");
      servers.get(2).getProcess().signalTree("STOP");
      CompletableFuture.runAsync(() -> createHarness("default").close()).get(8, TimeUnit.SECONDS);
    } finally {
      stopServers();
    }
  }

  /** REL23: the discovery probes whether a table function needs FINAL. */
  @Test
  void discoversLocalChangesWhileTheShardOfATableFunctionIsFrozen() throws Exception {
    executeOn(
        0, "DROP VIEW @.viewed", "DROP TABLE @.d", "CREATE TABLE @.called AS cluster(fixed, @, t)");
    try (ConnectorHarness own = createHarness("default")) {
      assertThat(own.readRows("SELECT count(*) FROM called")).containsExactly("0");
      servers.get(1).getProcess().signalTree("STOP");
      assertThat(
              CompletableFuture.supplyAsync(
                  () ->
                      own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations()))
          .succeedsWithin(20, TimeUnit.SECONDS)
          .asInstanceOf(InstanceOfAssertFactories.LIST)
          .isEmpty();
    } finally {
      stopServers();
    }
  }

  /** REL28: ClickHouse would wait for 300 seconds. */
  @Test
  void failsWhileAShardIsFrozen() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(0, "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(remote, @, t)");
    try (ConnectorHarness own = createHarness("default")) {
      assertThat(own.readRows("SELECT sum(v) FROM d2")).containsExactly("2");
      servers.get(1).getProcess().signalTree("STOP");
      assertThat(
              CompletableFuture.supplyAsync(
                  () -> catchThrowable(() -> own.readRows("SELECT sum(v) FROM d2"))))
          .succeedsWithin(20, TimeUnit.SECONDS)
          .isInstanceOf(BackendUnavailableException.class);
      assertThat(own.readRows("SELECT sum(v) FROM t")).containsExactly("1");
    } finally {
      stopServers();
    }
  }

  /** REL28: ClickHouse would wait for 300 seconds. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "cluster(remote, @, t)",
        "remote('127.0.0.1:PORT', @, t)",
        "@.d ENGINE = Distributed(main, @, d2)"
      })
  void failsWhileTheShardOfATableFunctionOrANestedTableIsFrozen(String definition)
      throws Exception {
    executeOnAll(
        "INSERT INTO @.t VALUES (1, 1)",
        "CREATE TABLE @.d2 AS @.t ENGINE = Distributed(remote, @, t)");
    String port = servers.get(2).executeStatement("SELECT tcpPort()").strip();
    executeOn(0, "CREATE TABLE @.called AS " + definition.replace("PORT", port));
    try (ConnectorHarness own = createHarness("default")) {
      assertThat(own.readRows("SELECT sum(v) FROM called")).hasSize(1);
      servers.get(2).getProcess().signalTree("STOP");
      assertThat(
              ConnectorConformance.startTask(
                      () -> catchThrowable(() -> own.readRows("SELECT sum(v) FROM called")))
                  .get(25, TimeUnit.SECONDS))
          .isInstanceOf(BackendUnavailableException.class);
    } finally {
      stopServers();
    }
  }

  /** The refusal is promised within 5 seconds. */
  @Test
  @KnownBug(id = "REL28", symptom = "^java.util.concurrent.TimeoutException")
  void failsWhileTheShardOfAViewsTableFunctionIsFrozen() throws Exception {
    executeOn(0, "CREATE VIEW @.called AS SELECT v FROM cluster(remote, @, t)");
    try (ConnectorHarness own = createHarness("default")) {
      servers.get(1).getProcess().signalTree("STOP");
      assertThat(
              ConnectorConformance.startTask(
                      () -> catchThrowable(() -> own.readRows("SELECT v FROM called")))
                  .get(5, TimeUnit.SECONDS))
          .isInstanceOf(BackendUnavailableException.class);
    } finally {
      stopServers();
    }
  }

  /** REL28: the replica is frozen after it has received the statement. */
  @Test
  void restartsAStatementWhoseReplicaIsFrozen() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(0, "CREATE VIEW @.slow (v Int32) AS SELECT v FROM @.d WHERE NOT sleepEachRow(3)");
    try (ConnectorHarness own = createHarness("default")) {
      CompletableFuture<Throwable> failure =
          CompletableFuture.supplyAsync(
              () -> catchThrowable(() -> own.readRows("SELECT sum(v) FROM slow")));
      while (!failure.isDone()
          && servers
              .get(1)
              .executeStatement(
                  "SELECT count() FROM system.processes WHERE NOT is_initial_query AND query LIKE '%sleepEachRow%'")
              .equals("0\n")) {
        Thread.sleep(10);
      }
      servers.get(1).getProcess().signalTree("STOP");
      // On a busy machine, the statement can end before the signal, or the other replica can
      // respond too late.
      assertThat(failure.get(25, TimeUnit.SECONDS))
          .satisfiesAnyOf(
              thrown -> assertThat(thrown).isNull(),
              thrown ->
                  assertThat(thrown)
                      .isInstanceOfAny(
                          SnapshotChangedException.class, BackendUnavailableException.class));
    } finally {
      stopServers();
    }
  }

  /**
   * REL43: the shards evaluate the subquery of 4 seconds for every statement that names the view.
   */
  @Test
  void servesADistributedTableOverAViewWithASlowSubquery() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)", "CREATE VIEW @.report AS SELECT k, v FROM @.t");
    executeOn(0, "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(remote, @, report)");
    try (ConnectorHarness own = createHarness("default")) {
      executeOnAll(
          "CREATE OR REPLACE VIEW @.report AS SELECT k, v FROM @.t WHERE k >= (SELECT min(number + sleepEachRow(1)) FROM numbers(4) SETTINGS max_block_size = 1)");
      assertThat(own.readRows("SELECT sum(v) FROM d2")).containsExactly("2");
    }
  }

  /** REL43: the subquery of the shard's row policy takes 4 seconds per row of "delays". */
  @Test
  void servesAShardWhoseRowPolicyHasASlowSubquery() throws Exception {
    readShardWithASlowRowPolicy("default");
  }

  /** The user can list the clusters, but may not call cluster(). */
  @Test
  @KnownBug(
      id = "REL43",
      symptom = "a shard of the cluster slow_policy does not respond",
      isIntermittent = true)
  void servesAShardWhoseRowPolicyHasASlowSubqueryWithoutTheClusterFunction() throws Exception {
    readShardWithASlowRowPolicy("cluster_listing");
  }

  private void readShardWithASlowRowPolicy(String user) throws Exception {
    executeOn(
        1,
        "CREATE DATABASE filtered ENGINE = Atomic",
        "CREATE TABLE filtered.t ORDER BY k AS SELECT toInt32(1) AS k, k AS v",
        "CREATE TABLE filtered.delays (k Int32) ORDER BY k");
    executeOn(0, "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(slow_policy, filtered, t)");
    try (ConnectorHarness own = createHarness(user)) {
      executeOn(1, "INSERT INTO filtered.delays VALUES (1)");
      Future<List<String>> rows =
          ConnectorConformance.startTask(() -> own.readRows("SELECT sum(v) FROM d2"));
      // The shard evaluates the policy many times, so the delay ends after one probe's timeout.
      Thread.sleep(4_500);
      executeOn(1, "TRUNCATE TABLE filtered.delays");
      assertThat(rows.get(60, TimeUnit.SECONDS)).containsExactly("1");
    } finally {
      executeOn(1, "DROP DATABASE filtered SYNC");
      executeOn(0, "DROP TABLE @.d2");
    }
  }

  /** REL43: the query lasts longer than the silence after which a shard counts as frozen. */
  @Test
  void survivesTheDroppedConnectionOfAShardProbe() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(
        0,
        "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(remote, @, t)",
        "CREATE VIEW @.slow (v Int32) AS SELECT v FROM @.d2 WHERE NOT sleepEachRow(2.5) + sleepEachRow(2.4)");
    try (DroppingProxy proxy = new DroppingProxy(servers.getFirst().getAddress().port());
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()))) {
      String probeText = "SELECT concat(hostName()";
      CompletableFuture<?> probe = proxy.delayRequests(probeText, () -> {});
      proxy.dropNextRequest(probeText);
      assertThat(own.readRows("SELECT sum(v) FROM slow")).containsExactly("2");
      assertThat(probe).isDone();
    }
  }

  /** REL43: a dropped attempt would end after 30 seconds. */
  @Test
  void repeatsAShardProbeWhoseSecondConnectionIsDroppedToo() throws Exception {
    try (DroppingProxy proxy = new DroppingProxy(servers.getFirst().getAddress().port());
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()));
        BackendSession session = own.openSession(true, 1)) {
      String probeText = "SELECT concat(hostName()";
      CountDownLatch attempts = new CountDownLatch(3);
      var _ =
          proxy.delayRequests(
              probeText,
              () -> {
                if (attempts.getCount() > 1) {
                  proxy.dropNextRequest(probeText);
                }
                attempts.countDown();
              });
      assertThat(own.prepareQuery("SELECT k FROM d").readRows(session)).isEmpty();
      assertThat(attempts.await(25, TimeUnit.SECONDS)).as("a third attempt").isTrue();
    }
  }

  /** REL47: only the second replica has the table "u". */
  @Test
  void readsTwoTablesOfAClusterFromDifferentReplicas() throws Exception {
    executeOnAll(
        "INSERT INTO @.t VALUES (1, 1)",
        "CREATE TABLE @.u AS @.t",
        "INSERT INTO @.u VALUES (1, 1)");
    executeOn(1, "DROP TABLE @.u SYNC");
    executeOn(
        0,
        "CREATE TABLE @.d2 AS @.d ENGINE = Distributed(main, @, u)",
        "CREATE VIEW @.slow (v Int32) AS SELECT v FROM @.d WHERE NOT sleepEachRow(1)",
        "CREATE VIEW @.slow2 (v Int32) AS SELECT v FROM @.d2 WHERE NOT sleepEachRow(2)");
    try (ConnectorHarness own = createHarness("default")) {
      assertThat(own.readRows("SELECT sum(v) FROM slow")).containsExactly("2");
      assertThat(own.readRows("SELECT sum(v) FROM slow2")).containsExactly("2");
    }
  }

  /** REL49: each table needs a probe of its own. */
  @Test
  void completesTheFirstDiscoveryWhileTheShardOfSeveralViewsIsFrozen() throws Exception {
    executeOnAll("CREATE VIEW @.report AS SELECT k, v FROM @.t");
    for (int index = 0; index < 3; index++) {
      executeOn(
          0,
          "CREATE TABLE @.d%d AS @.d ENGINE = Distributed(main, @, report)".formatted(index),
          "CREATE TABLE @.called%d%s AS cluster(main, @, t)".formatted(index, COLUMNS));
    }
    completesTheFirstDiscoveryWhileAShardIsFrozen();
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

  /** REL84: 16 readings of each table take 320 statements. Only "main" has several replicas. */
  @ParameterizedTest
  @ValueSource(strings = {"remote", "main"})
  void samplesTheReplicasOfAClusterOncePerDiscovery(String cluster) throws Exception {
    // The refresh of a known table has a timeout, after which the discovery skips its cluster.
    executeOn(0, "DROP VIEW @.viewed", "DROP TABLE @.d");
    try (DroppingProxy proxy = new DroppingProxy(servers.getFirst().getAddress().port());
        ConnectorHarness own =
            createHarness(Map.of("port", proxy.getPort(), "user", "read_only"))) {
      int tableCount = 10;
      for (int index = 0; index < tableCount; index++) {
        executeOnAll(
            "CREATE TABLE @.t%d AS @.t".formatted(index),
            "INSERT INTO @.t%d VALUES (1, 1)".formatted(index));
        executeOn(
            0,
            "CREATE TABLE @.d%1$d AS @.t ENGINE = Distributed(%2$s, @, t%1$d)"
                .formatted(index, cluster));
      }
      AtomicInteger statementCount = new AtomicInteger();
      var _ = proxy.delayRequests("RIGHT JOIN", statementCount::incrementAndGet);
      own.discoverTables();
      assertThat(statementCount).hasValueBetween(tableCount, 300);
      for (int index = 0; index < tableCount; index++) {
        assertThat(own.readRows("SELECT count(*) FROM d" + index)).containsExactly("2");
      }
    }
  }

  /** REL83. The last read shows that the pin has left nothing in the query condition cache. */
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
    try (ConnectorHarness own = createHarness("ordered_read_only");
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
    try (ConnectorHarness own = createHarness("ordered_read_only")) {
      assertThat(own.readRows("SELECT sum(v) FROM report")).containsExactly("2");
    }
  }

  /** The inserts follow the statement's last read, so its answer is that of one moment. */
  @Test
  @KnownBug(id = "REL83", symptom = "SnapshotChangedException")
  void readsANestedViewOverShardsBesideInsertsAsAReadOnlyUser() throws Exception {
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
      session.verifySnapshot();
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

  /** REL4: only the second replica ignores the settings that disable its index. */
  @Test
  void noticesAFailoverToAReadOnlyReplica() throws Exception {
    executeOnAll(
        "ALTER TABLE @.t ADD INDEX i v TYPE set(100) GRANULARITY 4",
        "INSERT INTO @.t SELECT number, number % 3 FROM numbers(300)");
    executeOn(0, "CREATE TABLE @.mixed AS @.d ENGINE = Distributed(mixed, @, t)");
    try (ConnectorHarness own = createHarness("default")) {
      servers.get(1).getProcess().kill();
      String query = "SELECT count(*) FROM mixed WHERE v IN (1, NULL)";
      assertThatThrownBy(() -> own.readRows(query))
          .hasFieldOrPropertyWithValue("state", SqlState.SERIALIZATION_FAILURE);
      assertThat(readAfterDiscovery(own, query, 10)).containsExactly("100");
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

  /** REL1. */
  @ParameterizedTest
  @CsvSource({"d, d", "d, viewed", "viewed, viewed"})
  void noticesAFailoverToALaggingReplicaDespiteAVersionColumn(String versioned, String relation)
      throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(1, "INSERT INTO @.t VALUES (2, 2)");
    try (ConnectorHarness own = createHarness(Map.of("version_columns", Map.of(versioned, "v")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM " + relation);
      assertThat(count.readRows(session)).containsExactly("3");
      servers.get(1).getProcess().kill();
      assertThatThrownBy(() -> count.readRows(session))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** REL46: the statement itself must fail, since the first replica can be back at the end. */
  @Test
  void noticesAFailoverBelowAVersionedViewWithoutAGrantOnClusters() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(0, "INSERT INTO @.t VALUES (3, 3)");
    executeOn(1, "INSERT INTO @.t VALUES (2, 2)");
    try (ConnectorHarness own =
            createHarness(
                Map.of("user", "unprivileged", "version_columns", Map.of("viewed", "v")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM viewed");
      assertThat(count.readRows(session)).containsExactly("4");
      servers.get(1).getProcess().kill();
      assertThatThrownBy(() -> count.readRows(session))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  /**
   * The view's subquery runs between the check of the replicas and the scan. Its request renames
   * the first replica's table, so that the scan alone reaches the lagging replica.
   */
  @Test
  @KnownBug(id = "REL46", symptom = "the counts of one snapshot.*\\[\"3\"]")
  void noticesAReversedFailoverBelowAVersionedViewAsAReadOnlyUser() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(0, "INSERT INTO @.t VALUES (3, 3)");
    executeOn(1, "INSERT INTO @.t VALUES (2, 2)");
    try (DroppingProxy proxy = new DroppingProxy(servers.getFirst().getAddress().port())) {
      executeOn(
          0,
          "CREATE TABLE @.ping (line String) ENGINE = URL('http://%s:%d/ping', LineAsString)"
              .formatted(HOST, proxy.getPort()),
          "CREATE VIEW @.delayed AS SELECT k, v FROM @.d WHERE k >= (SELECT uniqExact(line) FROM @.ping)");
      try (ConnectorHarness own =
              createHarness(
                  Map.of("user", "ordered_read_only", "version_columns", Map.of("delayed", "v")));
          BackendSession session = own.openSession(true, 1)) {
        BoundFragment count = own.prepareQuery("SELECT count(*) FROM delayed");
        assertThat(count.readRows(session)).containsExactly("4");
        CompletableFuture<?> failover =
            proxy.delayRequests(
                "/ping",
                () ->
                    assertThatCode(() -> executeOn(1, "RENAME TABLE IF EXISTS @.t TO @.renamed"))
                        .doesNotThrowAnyException());
        Throwable failure =
            catchThrowable(
                () -> {
                  List<String> rows = count.readRows(session);
                  var _ = proxy.delayRequests("/ping", () -> {});
                  executeOn(1, "RENAME TABLE @.renamed TO @.t");
                  session.verifySnapshot();
                  assertThat(rows).as("the counts of one snapshot").containsExactly("4");
                });
        assertThat(failover).isDone();
        assertThat(failure).isInstanceOf(SnapshotChangedException.class);
      }
    }
  }

  /** REL1: the other replica has the highest version too, but lacks a lower one. */
  @ParameterizedTest
  @ValueSource(strings = {"called", "above"})
  void noticesAFailoverToALaggingReplicaBelowAVersionedViewOfATableFunction(String view)
      throws Exception {
    createViewsOfATableFunction();
    executeOn(0, "INSERT INTO @.t VALUES (3, 3)");
    executeOn(1, "INSERT INTO @.t VALUES (2, 2)");
    try (ConnectorHarness own = createHarness(Map.of("version_columns", Map.of(view, "v")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM " + view);
      assertThat(count.readRows(session)).containsExactly("4");
      servers.get(1).getProcess().kill();
      count.readRows(session);
      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** REL1 and REL46. */
  @ParameterizedTest
  @CsvSource({"default, called", "default, above", "default, viewed", "unprivileged, viewed"})
  void hidesAnInsertBelowAVersionedViewOverReplicas(String user, String view) throws Exception {
    createViewsOfATableFunction();
    try (ConnectorHarness own =
            createHarness(Map.of("user", user, "version_columns", Map.of(view, "v")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM " + view);
      assertThat(count.readRows(session)).containsExactly("2");
      executeOnAll("INSERT INTO @.t VALUES (2, 2)", "OPTIMIZE TABLE @.t FINAL");
      assertThat(count.readRows(session)).containsExactly("2");
      session.verifySnapshot();
    }
  }

  @Test
  @KnownBug(id = "REL1", symptom = "the counts of one snapshot.*\\[\"2\"]")
  void noticesALagThatEndsBelowAVersionedViewOfATableFunction() throws Exception {
    createViewsOfATableFunction();
    executeOn(1, "INSERT INTO @.t VALUES (2, 2)");
    try (ConnectorHarness own = createHarness(Map.of("version_columns", Map.of("called", "v")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM called");
      assertThat(count.readRows(session)).containsExactly("3");
      servers.get(1).getProcess().kill();
      Throwable failure =
          catchThrowable(
              () -> {
                List<String> rows = count.readRows(session);
                executeOn(2, "INSERT INTO @.t VALUES (2, 2)");
                session.verifySnapshot();
                assertThat(rows).as("the counts of one snapshot").containsExactly("3");
              });
      assertThat(failure).isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** REL70: the shards evaluate the table filter of the versioned relation. */
  @ParameterizedTest
  @ValueSource(strings = {"AS cluster(main, @, t)", "AS @.d ENGINE = Merge(@, '^d$')"})
  void hidesAnInsertBelowAViewOfAVersionedForwardingTable(String definition) throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(
        0,
        "CREATE TABLE @.versioned " + definition,
        "CREATE VIEW @.above AS SELECT k FROM @.versioned");
    try (ConnectorHarness own = createHarness(Map.of("version_columns", Map.of("versioned", "v")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM above");
      assertThat(count.readRows(session)).containsExactly("2");
      executeOnAll("INSERT INTO @.t VALUES (2, 2)");
      assertThat(count.readRows(session)).containsExactly("2");
      session.verifySnapshot();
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
    try (ConnectorHarness own = createHarness("default")) {
      assertThat(own.readRows("SELECT max(k) FROM combined")).containsExactly("2");
    }
  }

  private void createViewsOfATableFunction() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(
        0,
        "CREATE VIEW @.called AS SELECT k, v FROM cluster(main, @, t)",
        "CREATE VIEW @.above AS SELECT k, v FROM @.called");
  }

  /** REL1: the second shard lags behind the first, and catches up during the query. */
  @ParameterizedTest
  @ValueSource(strings = {"d", "viewed"})
  void hidesTheRowsThatAReplicaReceivesLate(String relation) throws Exception {
    executeOn(0, "INSERT INTO @.t VALUES (3, 3)");
    executeOn(1, "INSERT INTO @.t VALUES (1, 1)");
    try (ConnectorHarness own = createHarness(Map.of("version_columns", Map.of("d", "v")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment sum = own.prepareQuery("SELECT sum(k) FROM " + relation);
      assertThat(sum.readRows(session)).containsExactly("4");
      executeOn(1, "INSERT INTO @.t VALUES (2, 2)");
      executeOn(0, "INSERT INTO @.t VALUES (4, 4)");
      executeOnAll("OPTIMIZE TABLE @.t FINAL");
      assertThat(sum.readRows(session)).containsExactly("4");
      session.verifySnapshot();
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

  /** KA24. */
  @Test
  void returnsToTheFirstHostIfTheFailoverHostLags() throws Exception {
    executeOn(1, "INSERT INTO @.t VALUES (1, 1)");
    assertThat(returnsToTheRestartedFirstHost()).as("the return to the first host").isTrue();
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

  /** Server 1 is the first host, and server 2 the other. "origin" shows which one answers. */
  private boolean returnsToTheRestartedFirstHost() throws Exception {
    executeOnAll("CREATE TABLE @.origin (k Int32) ORDER BY k");
    executeOn(1, "INSERT INTO @.origin VALUES (1)");
    executeOn(2, "INSERT INTO @.origin VALUES (2)");
    Map<String, Object> standby = Map.of("host", HOST, "port", servers.get(2).getAddress().port());
    try (ConnectorHarness own =
        createHarness(
            Map.of(
                "port",
                servers.get(1).getAddress().port(),
                "failover_hosts",
                List.of(standby),
                "allow_stale_reads",
                true))) {
      servers.get(1).getProcess().kill();
      own.getConnector().checkNewConnection();
      servers.get(1).start();
      return waitUntilFirstHostAnswers(own, Duration.ofSeconds(30));
    } finally {
      stopServers();
    }
  }

  private static boolean waitUntilFirstHostAnswers(ConnectorHarness own, Duration timeout)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < timeout.toNanos()) {
      own.getConnector().checkHealth();
      try {
        if (own.readRows("SELECT k FROM origin").equals(List.of("1"))) {
          return true;
        }
      } catch (SqlException exception) {
        // Each server has its own UUID for the table, and a change of host restarts the query.
        assertThat(exception.getState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
        own.discoverTables();
      }
      Thread.sleep(100);
    }
    return false;
  }

  private void createReadOnlyShard() throws Exception {
    executeOn(0, "CREATE TABLE @.fixed AS @.d ENGINE = Distributed(fixed, @, t)");
  }

  /** As a planner, repeats the discovery while a slow shard leaves the catalog outdated. */
  private static List<String> readAfterDiscovery(
      ConnectorHarness own, String query, int maximumAttemptCount) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return own.discoverTables().readRows(query);
      } catch (SqlException exception) {
        if (exception.getState() != SqlState.SERIALIZATION_FAILURE
            || attemptCount == maximumAttemptCount) {
          throw exception;
        }
      }
    }
  }

  private void createReplacedRows() throws Exception {
    executeOnAll(
        "CREATE TABLE @.r" + COLUMNS + "ENGINE = ReplacingMergeTree ORDER BY k",
        "SYSTEM STOP MERGES @.r",
        "INSERT INTO @.r VALUES (1, 10)",
        "INSERT INTO @.r VALUES (1, 20)");
  }

  private ConnectorHarness createHarness(String user) {
    return createHarness(Map.of("user", user));
  }

  private ConnectorHarness createHarness(Map<String, Object> overrides) {
    int port = servers.getFirst().getAddress().port();
    Map<String, Object> configuration =
        new HashMap<>(
            Map.of("type", "clickhouse", "host", HOST, "port", port, "database", database));
    configuration.putAll(overrides);
    return new ConnectorHarness(ConformanceData.BACKEND, configuration).discoverTables();
  }

  private void executeOnAll(String... statements) throws Exception {
    for (int index = 0; index < servers.size(); index++) {
      executeOn(index, statements);
    }
  }

  /** Runs statements in which "@" stands for the test's database. */
  private void executeOn(int serverIndex, String... statements) throws Exception {
    for (String statement : statements) {
      servers.get(serverIndex).executeStatement(statement.replace("@", database));
    }
  }
}
