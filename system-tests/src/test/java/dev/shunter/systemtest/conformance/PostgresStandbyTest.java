package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.ReplicatedPostgres;
import dev.shunter.sandbox.engine.ReplicatedPostgres.Server;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The PostgreSQL connector with a streaming standby. */
final class PostgresStandbyTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String BALANCE = "SELECT amount FROM balances";

  private ReplicatedPostgres servers;

  @BeforeEach
  void startServers() throws Exception {
    servers = new ReplicatedPostgres(SharedFixtures.createDirectory("replicated"));
    executeOn(
        servers.primary,
        """
        CREATE ROLE reader LOGIN IN ROLE pg_read_all_data;
        CREATE TABLE balances AS SELECT 1 AS amount;
        CREATE TABLE events (year int) PARTITION BY LIST (year);
        CREATE TABLE old_events PARTITION OF events FOR VALUES IN (1);
        CREATE TABLE new_events PARTITION OF events FOR VALUES IN (2)
        """);
    waitForStandby("pg_class WHERE relname = 'new_events'");
  }

  @AfterEach
  void stopServers() {
    servers.close();
  }

  /** KA24 and REL16: stale answers end when the primary is back. */
  @Test
  void returnsFromALaggingStandbyToThePrimary() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      stopPrimaryAfterUnreplayedUpdate(harness);
      waitForFailover(harness);
      servers.primary.start();
      waitUntil(
          "the primary answers",
          TIMEOUT,
          () -> {
            harness.getConnector().checkHealth();
            return harness.readRows(BALANCE).equals(List.of("2"));
          });
    }
  }

  @Test
  void keepsAPromotedStandby() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      servers.primary.stop();
      waitForFailover(harness);
      executeOn(servers.standby, "SELECT pg_promote()");
      executeOn(servers.standby, "UPDATE balances SET amount = 3");
      servers.primary.start();
      for (int count = 0; count < 12; count++) {
        harness.getConnector().checkHealth();
        assertThat(harness.readRows(BALANCE)).containsExactly("3");
        Thread.sleep(500);
      }
    }
  }

  /** HIST11. The former primary has more WAL than the standby, but of a diverged history. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAStandbyOfAnotherPrimary(boolean isPromotedServerDown) throws Exception {
    Server promoted = servers.startStandby(SharedFixtures.createDirectory("promoted"));
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      try (Connection connection = servers.primary.openConnection()) {
        waitUntil(
            "both standbys stream, and so will receive the shutdown checkpoint",
            TIMEOUT,
            () ->
                Sql.queryLong(
                        connection,
                        "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'")
                    == 2);
      }
      servers.primary.stop();
      waitForFailover(harness);
      executeOn(promoted, "SELECT pg_promote()");
      executeOn(
          servers.standby,
          "ALTER SYSTEM SET primary_conninfo = 'host=127.0.0.1 user=postgres port=%d'"
              .formatted(promoted.getPort()));
      executeOn(servers.standby, "SELECT pg_reload_conf()");
      executeOn(promoted, "UPDATE balances SET amount = 3");
      waitForStandby("balances WHERE amount = 3");
      if (isPromotedServerDown) {
        promoted.stop();
      }
      servers.primary.start();
      executeOn(servers.primary, "SELECT pg_switch_wal(); CREATE TABLE diverged ()");
      for (int count = 0; count < 12; count++) {
        harness.getConnector().checkHealth();
        assertThat(harness.readRows(BALANCE)).containsExactly("3");
        Thread.sleep(500);
      }
    } finally {
      promoted.stop();
    }
  }

  /** HIST11. */
  @Test
  void ignoresAFormerPrimaryAtItsStart() throws Exception {
    servers.primary.stop();
    executeOn(servers.standby, "SELECT pg_promote()");
    executeOn(servers.standby, "UPDATE balances SET amount = 3");
    servers.primary.start();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      assertThat(harness.readRows(BALANCE)).as("the balance after the start").containsExactly("3");
    }
  }

  /** REL60. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsToASuccessorThatWasDown(boolean isDownAtStart) throws Exception {
    servers.primary.stop();
    executeOn(servers.standby, "SELECT pg_promote()");
    executeOn(servers.standby, "UPDATE balances SET amount = 3");
    servers.primary.start();
    if (isDownAtStart) {
      servers.standby.stop();
    }
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      if (!isDownAtStart) {
        servers.standby.stop();
        assertThat(catchThrowable(() -> harness.readRows(BALANCE)))
            .isInstanceOf(BackendUnavailableException.class);
      }
      servers.standby.start();
      waitForBalance(harness, "3", TIMEOUT);
    }
  }

  /** REL100. The other standby still follows the former primary. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsToTheSuccessorFromAStandbyOfTheFormerPrimary(boolean isFenced) throws Exception {
    Server other = servers.startStandby(SharedFixtures.createDirectory("other"));
    other.stop();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby, other)) {
      servers.primary.stop();
      executeOn(servers.standby, "SELECT pg_promote()");
      executeOn(servers.standby, "UPDATE balances SET amount = 3");
      harness.getConnector().checkNewConnection();
      other.start();
      if (!isFenced) {
        servers.primary.start();
      }
      servers.standby.stop();
      harness.getConnector().checkNewConnection();
      servers.standby.start();
      waitForBalance(harness, "3", TIMEOUT);
    } finally {
      other.stop();
    }
  }

  /** REL100. */
  @Test
  void doesNotReturnFromAStandbyToAFormerPrimary() throws Exception {
    executeOn(
        servers.primary, "CREATE VIEW roles AS SELECT pg_is_in_recovery()::int AS is_standby");
    Server other = servers.startStandby(SharedFixtures.createDirectory("other"));
    other.stop();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby, other)) {
      waitForStandby("pg_class WHERE relname = 'roles'");
      servers.primary.stop();
      executeOn(servers.standby, "SELECT pg_promote()");
      harness.getConnector().checkNewConnection();
      servers.primary.start();
      other.start();
      servers.standby.stop();
      harness.getConnector().checkNewConnection();
      for (int count = 0; count < 12; count++) {
        harness.getConnector().checkHealth();
        assertThat(harness.readRows("SELECT is_standby FROM roles")).containsExactly("1");
        Thread.sleep(500);
      }
    } finally {
      other.stop();
    }
  }

  @Test
  @KnownBug(id = "REL100", symptom = "the balance is 3")
  void leavesAStandbyAfterThePromotionOfAnother() throws Exception {
    Server promoted = servers.startStandby(SharedFixtures.createDirectory("promoted"));
    promoted.stop();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby, promoted)) {
      servers.primary.stop();
      harness.getConnector().checkNewConnection();
      promoted.start();
      executeOn(promoted, "SELECT pg_promote()");
      executeOn(promoted, "UPDATE balances SET amount = 3");
      waitForBalance(harness, "3", Duration.ofSeconds(5));
    } finally {
      promoted.stop();
    }
  }

  /** REL90, and the error message of REL91. */
  @Test
  void refusesTheFormerPrimaryAfterAFailoverToItsSuccessor() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      servers.primary.stop();
      executeOn(servers.standby, "SELECT pg_promote()");
      harness.getConnector().checkNewConnection();
      servers.primary.start();
      servers.standby.stop();
      assertThat(catchThrowable(() -> harness.readRows(BALANCE)))
          .isInstanceOf(BackendUnavailableException.class)
          .hasMessageContaining(servers.primary.getPort() + " is a former primary")
          .hasMessageContaining("restart the planner");
    }
  }

  /** REL91. The copy has replayed a commit of the running primary, or was started after it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsThePrimaryBesideAPromotedCopy(boolean isCopyOlder) throws Exception {
    if (isCopyOlder) {
      servers.primary.stop();
      servers.primary.start();
      executeOn(servers.primary, "CREATE TABLE replayed ()");
      waitForStandby("pg_class WHERE relname = 'replayed'");
    } else {
      executeOn(servers.primary, "CHECKPOINT");
      servers.standby.stop();
      servers.standby.start();
    }
    executeOn(servers.standby, "SELECT pg_promote()");
    executeOn(servers.primary, "UPDATE balances SET amount = 2");
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      assertThat(harness.readRows(BALANCE)).containsExactly("2");
      servers.standby.stop();
      harness.getConnector().checkNewConnection();
      assertThat(harness.readRows(BALANCE)).containsExactly("2");
    }
  }

  /** REL91. Crash recovery also leaves a replay position, and a start after the primary's. */
  @Test
  void movesToASuccessorThatHasRecoveredFromACrash() throws Exception {
    servers.primary.stop();
    executeOn(servers.standby, "SELECT pg_promote()");
    servers.primary.start();
    executeOn(servers.primary, "CREATE TABLE diverged ()");
    executeOn(servers.primary, "DROP TABLE diverged");
    executeOn(servers.standby, "CREATE TABLE later AS SELECT generate_series(1, 100000)");
    executeOn(servers.standby, "UPDATE balances SET amount = 3");
    servers.standby.crash();
    servers.standby.start();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      assertThat(harness.readRows(BALANCE)).containsExactly("3");
    }
  }

  /**
   * The states are also those of a successor beside a former primary with an unreplicated commit.
   */
  @Test
  @KnownBug(id = "REL91", symptom = "is a former primary")
  void returnsToThePrimaryAfterARestartedCopyStops() throws Exception {
    executeOn(servers.standby, "SELECT pg_promote()");
    servers.standby.stop();
    servers.standby.start();
    executeOn(servers.primary, "UPDATE balances SET amount = 2");
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      servers.standby.stop();
      harness.getConnector().checkNewConnection();
      assertThat(harness.readRows(BALANCE)).containsExactly("2");
    }
  }

  @Test
  @KnownBug(id = "REL101", symptom = "the balance after the start")
  void ignoresADivergedFormerPrimaryThatRunsAsAStandby() throws Exception {
    servers.standby.stop();
    executeOn(servers.primary, "UPDATE balances SET amount = 2");
    executeOn(servers.primary, "COPY (SELECT WHERE false) TO PROGRAM 'touch standby.signal'");
    servers.primary.stop();
    servers.standby.start();
    executeOn(servers.standby, "SELECT pg_promote()");
    executeOn(servers.standby, "UPDATE balances SET amount = 3");
    servers.primary.start();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      assertThat(harness.readRows(BALANCE)).as("the balance after the start").containsExactly("3");
    }
  }

  /** During the outage, the two listed servers have the states of REL101. */
  @Test
  void keepsAStandbyBesideAPromotedCopyWhileItsPrimaryIsDown() throws Exception {
    Server copy = servers.startStandby(SharedFixtures.createDirectory("copy"));
    try {
      executeOn(copy, "SELECT pg_promote()");
      executeOn(copy, "UPDATE balances SET amount = 3");
      executeOn(servers.primary, "UPDATE balances SET amount = 2");
      waitForStandby("balances WHERE amount = 2");
      servers.primary.stop();
      waitForStandby("balances WHERE NOT EXISTS (SELECT FROM pg_stat_wal_receiver)");
      try (ConnectorHarness harness = createHarness(servers.standby, copy)) {
        assertThat(harness.readRows(BALANCE)).containsExactly("2");
      }
    } finally {
      copy.stop();
    }
  }

  @Test
  @KnownBug(id = "REL102", symptom = "the balance is 2")
  void returnsFromAPromotedCopyAfterAPauseOfThePrimary() throws Exception {
    String postmasterId = readPostmasterId();
    executeOn(servers.standby, "SELECT pg_promote()");
    executeOn(servers.primary, "UPDATE balances SET amount = 2");
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      assertThat(harness.readRows(BALANCE)).containsExactly("2");
      try {
        pausePostmasterAndWaitForFailover(harness, postmasterId);
      } finally {
        sendSignal("CONT", postmasterId);
      }
      waitForBalance(harness, "2", Duration.ofSeconds(5));
    }
  }

  /** REL102. The former primary has ended more transactions than its successor. */
  @Test
  void keepsTheSuccessorAfterAPauseOfTheFormerPrimary() throws Exception {
    String postmasterId = readPostmasterId();
    executeOn(servers.standby, "ALTER SYSTEM SET primary_conninfo = ''");
    executeOn(servers.standby, "SELECT pg_reload_conf()");
    waitForStandby("balances WHERE NOT EXISTS (SELECT FROM pg_stat_wal_receiver)");
    executeOn(servers.primary, "CREATE TABLE diverged ()");
    executeOn(servers.primary, "DROP TABLE diverged");
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      try {
        pausePostmasterAndWaitForFailover(harness, postmasterId);
        executeOn(servers.standby, "SELECT pg_promote()");
        executeOn(servers.standby, "UPDATE balances SET amount = 3");
      } finally {
        sendSignal("CONT", postmasterId);
      }
      for (int count = 0; count < 12; count++) {
        harness.getConnector().checkHealth();
        assertThat(harness.readRows(BALANCE)).containsExactly("3");
        Thread.sleep(500);
      }
    }
  }

  /** REL60 and REL91: the writes show which of two running primaries is in use. */
  @Test
  void movesToAPromotedServerThatGetsTheWrites() throws Exception {
    executeOn(servers.standby, "SELECT pg_promote()");
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      // Autovacuum can end some transactions on the primary.
      executeOn(
          servers.standby,
          "DO $$ BEGIN FOR i IN 1..500 LOOP UPDATE balances SET amount = 3; COMMIT; END LOOP; END $$");
      waitForBalance(harness, "3", TIMEOUT);
    }
  }

  /** The servers' states are those of a test that promotes a copy and writes to it. */
  @Test
  @KnownBug(id = "HIST11", symptom = "the balance is 3")
  void leavesAPrimaryWhoseStandbyIsPromotedWhileThePlannerRuns() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      executeOn(servers.standby, "SELECT pg_promote()");
      executeOn(servers.standby, "UPDATE balances SET amount = 3");
      waitForBalance(harness, "3", Duration.ofSeconds(5));
    }
  }

  @Test
  @KnownBug(id = "HIST11", symptom = "the balance without the successor")
  void refusesAFormerPrimaryWhoseSuccessorIsDown() throws Exception {
    servers.primary.stop();
    executeOn(servers.standby, "SELECT pg_promote()");
    executeOn(servers.standby, "UPDATE balances SET amount = 3");
    servers.standby.stop();
    servers.primary.start();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      assertThat(harness.readRows(BALANCE))
          .as("the balance without the successor")
          .doesNotContain("1");
    } catch (BackendUnavailableException refusal) {
      assertThat(refusal).hasMessageContaining("shop");
    }
  }

  /** HIST10. In a smart shutdown, the connection of the health checks keeps working. */
  @Test
  void failsOverFromAPrimaryThatRefusesNewConnections() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby);
        Connection _ = servers.primary.openConnection()) {
      harness.getConnector().checkHealth();
      harness.getConnector().closeIdleConnections(0);
      sendSignal("TERM", readPostmasterId());
      waitUntil(
          "the primary refuses connections",
          TIMEOUT,
          () -> catchThrowable(() -> executeOn(servers.primary, "SELECT 1")) != null);
      assertThat(catchThrowable(() -> harness.readRows(BALANCE)))
          .isInstanceOf(SnapshotChangedException.class);
      assertThat(harness.readRows(BALANCE)).containsExactly("1");
    }
  }

  /** HIST10. The failover must not wait for the 30 s of the query's connection attempt. */
  @Test
  void failsOverFromAPrimaryThatIgnoresNewConnections() throws Exception {
    String postmasterId = readPostmasterId();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      pausePostmasterAndWaitForFailover(harness, postmasterId);
      assertThat(harness.readRows(BALANCE)).containsExactly("1");
    } finally {
      sendSignal("CONT", postmasterId);
    }
  }

  @Test
  @KnownBug(id = "KA24", symptom = "the balance after the failover")
  void neverAnswersWithOlderDataAfterAFailover() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      stopPrimaryAfterUnreplayedUpdate(harness);
      if (!(catchThrowable(() -> harness.readRows(BALANCE))
          instanceof BackendUnavailableException)) {
        assertThat(harness.readRows(BALANCE))
            .as("the balance after the failover")
            .containsExactly("2");
      }
    }
  }

  /** KA27. */
  @Test
  void ignoresALockOnAPartitionThatIsNotRead() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.standby, servers.primary);
        Connection writer = servers.primary.openConnection()) {
      Sql.executeStatement(writer, "BEGIN; LOCK old_events");
      executeOn(servers.primary, "SELECT pg_switch_wal()");
      waitForStandby("pg_locks WHERE mode = 'AccessExclusiveLock'");
      assertThat(
              ConnectorConformance.startTask(
                      () -> harness.readRows("SELECT count(*) FROM events WHERE year = 2"))
                  .get(10, SECONDS))
          .containsExactly("0");
    }
  }

  private void stopPrimaryAfterUnreplayedUpdate(ConnectorHarness harness) throws Exception {
    executeOn(servers.standby, "SELECT pg_wal_replay_pause()");
    waitForStandby("pg_get_wal_replay_pause_state() state WHERE state = 'paused'");
    executeOn(servers.primary, "UPDATE balances SET amount = 2");
    assertThat(harness.readRows(BALANCE)).containsExactly("2");
    servers.primary.stop();
  }

  private static void pausePostmasterAndWaitForFailover(
      ConnectorHarness harness, String postmasterId) throws Exception {
    harness.getConnector().checkHealth();
    harness.getConnector().closeIdleConnections(0);
    sendSignal("STOP", postmasterId);
    FutureTask<Throwable> query =
        ConnectorConformance.startTask(() -> catchThrowable(() -> harness.readRows(BALANCE)));
    waitUntil(
        "the query restarts",
        Duration.ofSeconds(20),
        () -> {
          harness.getConnector().checkHealth();
          return query.isDone();
        });
    assertThat(query.get()).isInstanceOf(SnapshotChangedException.class);
  }

  private String readPostmasterId() throws SQLException {
    try (Connection connection = servers.primary.openConnection()) {
      return Long.toString(
          Sql.queryLong(
              connection, "SELECT split_part(pg_read_file('postmaster.pid'), chr(10), 1)::int8"));
    }
  }

  private static void sendSignal(String name, String processId) {
    Commands.runCommand(Commands.createCommand("bash", "-c", "kill -" + name + " " + processId));
  }

  private static void waitForBalance(ConnectorHarness harness, String expected, Duration timeout)
      throws InterruptedException {
    waitUntil(
        "the balance is " + expected,
        timeout,
        () -> {
          try {
            harness.getConnector().checkHealth();
            return harness.readRows(BALANCE).equals(List.of(expected));
          } catch (SnapshotChangedException | BackendUnavailableException _) {
            return false;
          }
        });
  }

  private static void waitForFailover(ConnectorHarness harness) throws InterruptedException {
    waitUntil("the standby answers", TIMEOUT, () -> !harness.readRows(BALANCE).isEmpty());
  }

  private void waitForStandby(String source) throws Exception {
    try (Connection connection = servers.standby.openConnection()) {
      waitUntil(
          "the standby has a row in " + source,
          TIMEOUT,
          () -> Sql.queryLong(connection, "SELECT count(*) FROM " + source) > 0);
    }
  }

  private static ConnectorHarness createHarness(Server first, Server... others) {
    return new ConnectorHarness(
            "shop",
            Map.of(
                "type", "postgresql",
                "host", "127.0.0.1",
                "port", first.getPort(),
                "database", "postgres",
                "user", "reader",
                "failover_hosts",
                    Stream.of(others)
                        .map(other -> Map.of("host", "127.0.0.1", "port", other.getPort()))
                        .toList()))
        .discoverTables();
  }

  private static void executeOn(Server server, String text) throws SQLException {
    try (Connection connection = server.openConnection()) {
      Sql.executeStatement(connection, text);
    }
  }
}
