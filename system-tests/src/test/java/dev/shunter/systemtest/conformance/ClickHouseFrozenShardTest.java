package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.testing.KnownBug;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards that are frozen, or only slow. */
final class ClickHouseFrozenShardTest extends ClickHouseClusterFixture {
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

  /** REL28: the refusal is promised within 5 seconds. ClickHouse would wait for 300. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "without_indexes | VIEW @.called AS SELECT v FROM cluster(remote, @, t)",
        "without_indexes | VIEW @.called AS SELECT v FROM remote('127.0.0.1:PORT', @, t)",
        "cluster_listing | TABLE @.called AS @.t ENGINE = Distributed(remote, @, memory)"
      })
  void failsWhileTheShardOfAViewsTableFunctionOrOfAnotherEngineIsFrozen(
      String user, String definition) throws Exception {
    executeOnAll("CREATE TABLE @.memory AS @.t ENGINE = Memory");
    String port = servers.get(1).executeStatement("SELECT tcpPort()").strip();
    executeOn(0, "CREATE " + definition.replace("PORT", port));
    assertUnavailableWhileAShardIsFrozen(user, 5);
  }

  /** A join with the table would evaluate the view's subqueries, and so cannot be a probe. */
  @Test
  @KnownBug(id = "REL28", symptom = "^java.util.concurrent.TimeoutException")
  void failsWhileTheShardOfAViewIsFrozenWithoutTheClusterFunction() throws Exception {
    executeOnAll("CREATE VIEW @.report AS SELECT k, v FROM @.t");
    executeOn(0, "CREATE TABLE @.called AS @.t ENGINE = Distributed(remote, @, report)");
    assertUnavailableWhileAShardIsFrozen("exact_read_only", 15);
  }

  private void assertUnavailableWhileAShardIsFrozen(String user, int timeoutSeconds)
      throws Exception {
    try (ConnectorHarness own = createHarness(user)) {
      assertThat(own.readRows("SELECT v FROM called")).isEmpty();
      servers.get(1).getProcess().signalTree("STOP");
      assertThat(
              ConnectorConformance.startTask(
                      () -> catchThrowable(() -> own.readRows("SELECT v FROM called")))
                  .get(timeoutSeconds, TimeUnit.SECONDS))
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
    try (ConnectorHarness own = createHarness("without_indexes")) {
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

  /** REL43: the user can list the clusters, but may not call cluster(). */
  @Test
  void servesAShardWhoseRowPolicyHasASlowSubqueryWithoutTheClusterFunction() throws Exception {
    readShardWithASlowRowPolicy("cluster_listing");
  }

  /** The user cannot limit the time of a probe on shards either. */
  @Test
  @KnownBug(
      id = "REL43",
      symptom = "a shard of the cluster slow_policy does not respond",
      isIntermittent = true)
  void servesAShardWhoseRowPolicyHasASlowSubqueryToAReadOnlyUser() throws Exception {
    readShardWithASlowRowPolicy("read_only_cluster_listing");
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
}
