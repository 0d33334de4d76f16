package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The choice among the replicas of a shard, and among the hosts of a backend. */
final class ClickHouseReplicaTest extends ClickHouseClusterFixture {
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

  /** REL46: no check shows which replica a second scan of the view would reach. */
  @Test
  void readsAViewOverReplicasOnlyOnceAsAReadOnlyUserDespiteAVersionColumn() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(0, "CREATE VIEW @.nested AS SELECT k, v FROM @.viewed");
    try (ConnectorHarness own =
            createHarness(
                Map.of("user", "ordered_read_only", "version_columns", Map.of("nested", "v")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM nested");
      assertThat(count.readRows(session)).containsExactly("2");
      session.verifySnapshot();
      assertThatThrownBy(() -> count.readRows(session))
          .isInstanceOf(SnapshotChangedException.class);
      assertThatThrownBy(
              () -> own.readRows("SELECT count(*) FROM nested a JOIN nested b USING (k)"))
          .isInstanceOf(SnapshotChangedException.class);
      assertThat(formatWarnings(own))
          .contains("version_columns.nested is not used", "MODIFY SETTINGS readonly = 2");
    }
  }

  /** REL1: a second read could reach a lagging replica. */
  @ParameterizedTest
  @ValueSource(strings = {"called", "above", "function_table"})
  void readsReplicasBelowATableFunctionOnlyOnceDespiteAVersionColumn(String relation)
      throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(
        0,
        "CREATE VIEW @.called AS SELECT k, v FROM cluster(main, @, t)",
        "CREATE VIEW @.above AS SELECT k, v FROM @.called",
        "CREATE TABLE @.function_table AS cluster(main, @, t)");
    try (ConnectorHarness own =
            createHarness(
                Map.of("user", "without_indexes", "version_columns", Map.of(relation, "v")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM " + relation);
      assertThat(count.readRows(session)).containsExactly("2");
      session.verifySnapshot();
      assertThatThrownBy(() -> count.readRows(session))
          .isInstanceOf(SnapshotChangedException.class);
      assertThat(formatWarnings(own)).contains(relation + " is not used", "Distributed table");
    }
  }

  /** REL1 and REL46. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "unprivileged"})
  void hidesAnInsertBelowAVersionedViewOverReplicas(String user) throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    try (ConnectorHarness own =
            createHarness(Map.of("user", user, "version_columns", Map.of("viewed", "v")));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment count = own.prepareQuery("SELECT count(*) FROM viewed");
      assertThat(count.readRows(session)).containsExactly("2");
      executeOnAll("INSERT INTO @.t VALUES (2, 2)", "OPTIMIZE TABLE @.t FINAL");
      assertThat(count.readRows(session)).containsExactly("2");
      session.verifySnapshot();
    }
  }

  /** Without a Keeper, the attached table reports that it has never caught up. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "exact_read_only"})
  void readsAStaleReplicaOnlyIfStaleReadsAreAllowed(String user) throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    attachStaleReplica(2);
    String query = "SELECT count(*) FROM d";
    try (ConnectorHarness own = createHarness(user);
        ConnectorHarness allowing = createHarness(Map.of("allow_stale_reads", true))) {
      assertThat(own.readRows(query)).containsExactly("2");
      servers.get(1).getProcess().kill();
      assertThatThrownBy(() -> own.discoverTables().readRows(query))
          .isInstanceOf(BackendUnavailableException.class)
          .hasMessageContaining("allow_stale_reads");
      assertThat(readAfterDiscovery(allowing, query, 10)).containsExactly("1");
    }
  }

  @Test
  void refusesReplicatedShardsIfTheUserCannotExcludeStaleReplicas() throws Exception {
    attachStaleReplica(1);
    attachStaleReplica(2);
    try (ConnectorHarness own = createHarness("ordered_read_only");
        ConnectorHarness allowing =
            createHarness(Map.of("user", "ordered_read_only", "allow_stale_reads", true))) {
      assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
          .hasSize(2)
          .allSatisfy(
              relation ->
                  assertThat(relation.reason())
                      .contains(
                          "readonly = 2",
                          "fallback_to_stale_replicas_for_distributed_queries = 0"));
      assertThat(allowing.readRows("SELECT count(*) FROM d")).containsExactly("0");
    }
  }

  /** LIM18: the proxy lowers the version in the responses that describe the shards' tables. */
  @Test
  void refusesAShardBelowTheMinimumVersion() throws Exception {
    String version = servers.getFirst().executeStatement("SELECT version()").strip();
    String replacement = "24.8." + version.substring("24.8.".length());
    try (CuttingProxy proxy =
        new CuttingProxy(
            ServerSocketFactory.getDefault(), servers.getFirst().getAddress().port())) {
      proxy.setRewriter(
          chunk -> chunk.contains("CREATE TABLE") ? chunk.replace(version, replacement) : chunk);
      try (ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()))) {
        assertThat(own.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
            .hasSize(2)
            .allSatisfy(
                relation ->
                    assertThat(relation.reason())
                        .contains("ClickHouse 25.3 or later is required, not " + replacement));
      }
    }
  }

  /** Only the second replica has the row, and the first one reports no delay. */
  @Test
  @KnownBug(id = "LIM11", symptom = "the rows of the shards.*\\[\"0\"]")
  void readsAnInsertThatOnlyAnotherReplicaHasAcknowledged() throws Exception {
    executeOn(2, "INSERT INTO @.t VALUES (1, 1)");
    try (ConnectorHarness own = createHarness("default")) {
      assertThat(own.readRows("SELECT count(*) FROM d"))
          .as("the rows of the shards")
          .containsExactly("1");
    }
  }

  private void attachStaleReplica(int serverIndex) throws Exception {
    executeOn(
        serverIndex,
        "DROP TABLE @.t SYNC",
        "ATTACH TABLE @.t UUID '%s'%sENGINE = ReplicatedMergeTree('/@', 'stale') ORDER BY k"
            .formatted(UUID.randomUUID(), COLUMNS));
  }

  private static String formatWarnings(ConnectorHarness own) {
    return String.join("\n", own.getConnector().discoverRelations(RelationFilter.ALL).warnings());
  }

  /** REL70: the shards evaluate the table filter of the versioned relation. */
  @Test
  void hidesAnInsertBelowAViewOfAVersionedForwardingTable() throws Exception {
    executeOnAll("INSERT INTO @.t VALUES (1, 1)");
    executeOn(
        0,
        "CREATE TABLE @.versioned AS @.d ENGINE = Merge(@, '^d$')",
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

  /** KA24: the manual's way to leave a lagging failover host. */
  @Test
  void returnsToTheFirstHostIfTheFailoverHostStops() throws Exception {
    executeOn(1, "INSERT INTO @.t VALUES (1, 1)");
    assertThat(returnsToTheRestartedFirstHost(true)).as("the return to the first host").isTrue();
  }

  /** REL40: the first host has as many rows in each MergeTree table, but lacks a write. */
  @Test
  void keepsTheFailoverHostWhileTheFirstHostLags() throws Exception {
    executeOnAll("CREATE TABLE @.r" + COLUMNS + "ENGINE = ReplacingMergeTree ORDER BY k");
    executeOn(2, "INSERT INTO @.r VALUES (1, 1)");
    assertThat(returnsToTheRestartedFirstHost(false)).as("the return to the first host").isFalse();
  }

  /** The second connector is that of a restarted planner. Only the failover host has the row. */
  @Test
  void keepsTheFailoverHostAfterARestartOfThePlanner() throws Exception {
    executeOn(2, "INSERT INTO @.t VALUES (1, 1)");
    var store = new PostgresStandbyTest.MemoryStore();
    String query = "SELECT count(*) FROM t";
    try {
      try (ConnectorHarness own = createFailoverHarness()) {
        attachStore(own, store);
        servers.get(1).getProcess().kill();
        waitUntil(
            "the failover host answers",
            Duration.ofMinutes(2),
            () -> catchThrowable(own::discoverTables) == null);
        assertThat(readAfterDiscovery(own, query, 10)).containsExactly("1");
      }
      servers.get(1).start();
      try (ConnectorHarness restarted = createFailoverHarness()) {
        attachStore(restarted, store);
        assertThat(readAfterDiscovery(restarted, query, 10))
            .as("the row count after the restart")
            .containsExactly("1");
      }
    } finally {
      stopServers();
    }
  }

  /** As a planner does, offers the replicated store to a connector that accepts it. */
  private static void attachStore(ConnectorHarness own, PrimaryStore store) {
    if (own.getConnector() instanceof PrimaryTrackingConnector connector) {
      connector.setPrimaryStore(store);
    }
  }

  private ConnectorHarness createFailoverHarness() {
    Map<String, Object> standby = Map.of("host", HOST, "port", servers.get(2).getAddress().port());
    return createHarness(
        Map.of(
            "port",
            servers.get(1).getAddress().port(),
            "failover_hosts",
            List.of(standby),
            "allow_stale_reads",
            true));
  }

  /** Server 1 is the first host, and server 2 the other. "origin" shows which one answers. */
  private boolean returnsToTheRestartedFirstHost(boolean stopsFailoverHost) throws Exception {
    executeOnAll("CREATE TABLE @.origin (k Int32) ORDER BY k");
    executeOn(1, "INSERT INTO @.origin VALUES (1)");
    executeOn(2, "INSERT INTO @.origin VALUES (2)");
    try (ConnectorHarness own = createFailoverHarness()) {
      servers.get(1).getProcess().kill();
      own.getConnector().checkNewConnection();
      servers.get(1).start();
      if (stopsFailoverHost) {
        servers.get(2).getProcess().kill();
      }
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
}
