package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.testing.KnownBug;
import java.lang.ref.WeakReference;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state of pooled PostgreSQL connections after failures. */
final class PostgresConnectionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static PostgresFixture server;

  @BeforeAll
  static void startServer() throws SQLException {
    server = new PostgresFixture();
    server.executeStatement(
        """
        CREATE TABLE orders AS SELECT generate_series(1, 100) AS id;
        CREATE TABLE notes AS SELECT repeat('x', 3000000) || id AS note FROM generate_series(1, 20) id;
        CREATE TABLE labels AS SELECT text 'a' AS label;
        CREATE VIEW process AS SELECT pg_backend_pid() AS id;
        CREATE VIEW worker_limit AS SELECT current_setting('max_parallel_workers') AS value;
        CREATE VIEW connector_processes AS
          SELECT pid FROM pg_stat_activity WHERE application_name = 'shunter';
        CREATE VIEW blocked AS SELECT 1 AS id FROM pg_advisory_xact_lock_shared(1)
        """);
  }

  @AfterAll
  static void stopServer() throws SQLException {
    server.close();
  }

  @Test
  void usesParallelWorkersOnlyWhileTheBackendIsNotBusy() {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      assertThat(harness.getConnector().readCoreCount())
          .hasValue(Runtime.getRuntime().availableProcessors());
      for (boolean isBusy : List.of(false, true, true, false)) {
        var options =
            new SessionOptions(
                false,
                1,
                System.nanoTime() + TIMEOUT.toNanos(),
                SpareConnections.NONE,
                List.of(),
                isBusy);
        try (BackendSession session = harness.getConnector().openSession(options)) {
          assertThat(harness.prepareQuery("TABLE worker_limit").readRows(session))
              .containsExactly(isBusy ? "0" : "8");
        }
      }
    }
  }

  /** STR14. The parameter of the wrong class fails in the middle of the Bind message. */
  @Test
  void poolsNoConnectionWithAnIncompleteRequest() throws Exception {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      BoundFragment lookUp = harness.prepareQuery("SELECT id FROM orders WHERE id = $1", 7L);
      List<Object> parameters =
          Collections.nCopies(lookUp.context().parameters().size(), new Object());
      BoundFragment invalid =
          new BoundFragment(
              lookUp.plan(), lookUp.prepared(), lookUp.context().withParameters(parameters));
      BoundFragment process = harness.prepareQuery("TABLE process");
      List<String> processId = readOnce(harness, process);
      assertThat(readOnce(harness, lookUp)).containsExactly("7");
      assertThatThrownBy(() -> readOnce(harness, invalid)).isInstanceOf(ClassCastException.class);
      String condition = "pid = " + processId.getFirst();
      waitUntil("the connection is closed", TIMEOUT, () -> countProcesses(condition) == 0);
      assertThat(readOnce(harness, lookUp)).containsExactly("7");
    }
  }

  /** STR643. A {@link BackendOverloadedException} would fail all members of a shared statement. */
  @Test
  void reportsARefusedConnectionAsTheFailureOfOneQuery() throws Exception {
    server.executeStatement("CREATE ROLE limited LOGIN; GRANT SELECT ON orders TO limited");
    try (ConnectorHarness harness =
        server.createHarness(Map.of("user", "limited")).discoverTables()) {
      BoundFragment count = harness.prepareQuery("SELECT count(*) FROM orders");
      server.executeStatement("ALTER ROLE limited CONNECTION LIMIT 0");
      List<BackendSession> sessions = new ArrayList<>();
      try {
        assertThatThrownBy(
                () -> {
                  for (int index = 0; index < 10; index++) {
                    sessions.add(harness.openSession(true, 1));
                    count.readRows(sessions.getLast());
                  }
                })
            .hasMessageContaining("too many connections")
            .hasFieldOrPropertyWithValue("state", SqlState.INSUFFICIENT_RESOURCES)
            .isNotInstanceOf(BackendOverloadedException.class);
      } finally {
        sessions.forEach(BackendSession::close);
      }
    }
  }

  @Test
  @KnownBug(id = "STR643", symptom = "too many connections for role")
  void waitsForAnOpenConnectionIfTheServerRefusesAFurtherOne() throws Exception {
    try (ConnectorHarness harness = createRoleHarness("waiting")) {
      List<BackendSession> sessions = occupyConnections(harness, "waiting");
      var query = new FutureTask<>(() -> readOnce(harness, harness.prepareQuery("TABLE labels")));
      Thread thread = Thread.startVirtualThread(query);
      thread.join(TIMEOUT);
      sessions.forEach(BackendSession::close);
      assertThat(query.get()).containsExactly("a");
    }
  }

  /** STR880: each query holds all connections of one backend, and then reads the other backend. */
  @Test
  void doesNotDeadlockOnTheConnectionLimitsOfTwoBackends() throws Exception {
    try (ConnectorHarness first = createRoleHarness("first_backend");
        ConnectorHarness second = createRoleHarness("second_backend")) {
      List<FutureTask<String>> queries =
          List.of(
              createCrossBackendQuery(occupyConnections(first, "first_backend"), second),
              createCrossBackendQuery(occupyConnections(second, "second_backend"), first));
      queries.forEach(Thread::startVirtualThread);
      for (FutureTask<String> query : queries) {
        assertThat(query.get(TIMEOUT.toSeconds(), SECONDS))
            .containsAnyOf("[a]", "too many connections for role");
      }
    }
  }

  /**
   * STR643. The session may use three connections, but the server permits none beyond its first.
   */
  @Test
  void runsStatementsInTurnIfTheServerRefusesAFurtherConnection() throws Exception {
    try (ConnectorHarness harness = createRoleHarness("narrow");
        BackendSession session = harness.openSession(false, 3)) {
      BoundFragment read = harness.prepareQuery("TABLE labels");
      assertThat(read.readRows(session)).containsExactly("a");
      List<BackendSession> sessions = occupyConnections(harness, "narrow");
      var secondRead = new FutureTask<>(() -> read.readRows(session));
      // The first statement keeps its connection while the second one requests another.
      read.executeIn(
          session,
          1,
          _ ->
              Uninterruptibles.joinUninterruptibly(
                  Thread.startVirtualThread(secondRead), 2, SECONDS));
      assertThat(secondRead.get()).containsExactly("a");
      sessions.forEach(BackendSession::close);
    }
  }

  /** SCALE5. A killed planner's connections close, and it sends no CancelRequest. */
  @Test
  void endsTheStatementOfAClosedConnection() throws Exception {
    String condition = "wait_event = 'advisory'";
    DroppingProxy proxy = new DroppingProxy(server.getPort());
    try (Connection lockHolder = server.openDatabase("postgres");
        ConnectorHarness harness =
            server.createHarness(Map.of("port", proxy.getPort())).discoverTables()) {
      try (proxy) {
        Sql.executeStatement(lockHolder, "SELECT pg_advisory_lock(1)");
        ConnectorConformance.startTask(() -> harness.readRows("TABLE blocked"));
        waitUntil("the statement runs", TIMEOUT, () -> countProcesses(condition) == 1);
      }
      waitUntil("the statement ends", TIMEOUT, () -> countProcesses(condition) == 0);
    }
  }

  /** STR10. The thread that repeats the cancellation must not refer to the statement's sink. */
  @Test
  void releasesTheRowsOfAnAbortedStatement() {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables()) {
      WeakReference<?> batches = abortScan(harness);
      System.gc();
      assertThat(batches.get()).isNull();
    }
  }

  /** HIST2. Stopped server processes make the open connections silent, while new ones work. */
  @Test
  void recoversFromDroppedConnections() throws Exception {
    List<String> processIds = new ArrayList<>();
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables();
        BackendSession transaction = harness.openSession(true, 1)) {
      waitUntil(
          "other tests' processes end",
          TIMEOUT,
          () -> countProcesses("application_name = 'shunter'") == 1);
      harness.getConnector().checkHealth();
      BoundFragment count = harness.prepareQuery("SELECT count(*) FROM orders");
      assertThat(count.readRows(transaction)).containsExactly("100");
      assertThat(readOnce(harness, count)).containsExactly("100");
      server.executeStatement("SELECT pg_advisory_lock(1)");
      FutureTask<List<String>> running =
          ConnectorConformance.startTask(() -> harness.readRows("TABLE blocked"));
      waitUntil(
          "the statement waits for the lock",
          TIMEOUT,
          () -> countProcesses("wait_event = 'advisory'") == 1);
      assertThat(readOnce(harness, count)).containsExactly("100");
      processIds.addAll(harness.readRows("TABLE connector_processes"));
      sendSignal("STOP", processIds);
      server.executeStatement("SELECT pg_advisory_unlock(1)");
      FutureTask<?> next = ConnectorConformance.startTask(() -> count.readRows(transaction));

      harness.getConnector().checkHealth();

      assertThat(running.get(TIMEOUT.toSeconds(), SECONDS)).containsExactly("1");
      assertThatThrownBy(() -> next.get(TIMEOUT.toSeconds(), SECONDS))
          .hasCauseInstanceOf(SnapshotChangedException.class);
      assertThat(readOnce(harness, count)).containsExactly("100");
    } finally {
      sendSignal("CONT", processIds);
    }
  }

  /** HIST2. The connection of the health checks keeps working, and so does a slow statement's. */
  @Test
  void recoversFromOneDroppedConnection() throws Exception {
    List<String> processIds = new ArrayList<>();
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables();
        BackendSession slowSession = harness.openSession(true, 1)) {
      harness.getConnector().checkHealth();
      BoundFragment process = harness.prepareQuery("TABLE process");
      assertThat(process.readRows(slowSession)).hasSize(1);
      server.executeStatement("SELECT pg_advisory_lock(1)");
      FutureTask<List<String>> slow =
          ConnectorConformance.startTask(
              () -> harness.prepareQuery("TABLE blocked").readRows(slowSession));
      processIds.addAll(readOnce(harness, process));
      waitUntil(
          "the process is idle",
          TIMEOUT,
          () ->
              countProcesses(
                      "state = 'idle' AND wait_event = 'ClientRead' AND pid = "
                          + processIds.getFirst())
                  == 1);
      sendSignal("STOP", processIds);
      FutureTask<List<String>> query =
          ConnectorConformance.startTask(() -> harness.readRows("SELECT count(*) FROM orders"));
      try {
        waitUntil(
            "the query is repeated",
            TIMEOUT,
            () -> {
              harness.getConnector().checkHealth();
              return query.isDone();
            });
      } finally {
        server.executeStatement("SELECT pg_advisory_unlock(1)");
      }
      assertThat(query.get()).containsExactly("100");
      assertThat(slow.get()).containsExactly("1");
    } finally {
      sendSignal("CONT", processIds);
    }
  }

  /**
   * HIST14. The request exceeds 64 kB. The session repeats a request that it sent on a pooled
   * connection; after one on a new connection, it asks its caller to repeat the query.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recoversFromADroppedLargeRequest(boolean isConnectionPooled) throws Exception {
    try (CuttingProxy proxy = new CuttingProxy(ServerSocketFactory.getDefault(), server.getPort());
        ConnectorHarness harness =
            server.createHarness(Map.of("port", proxy.getPort())).discoverTables()) {
      // The health checks reserve their connection first, so that they cannot take the query's.
      harness.getConnector().checkHealth();
      assertThat(readOnce(harness, harness.prepareQuery("TABLE labels"))).containsExactly("a");
      if (!isConnectionPooled) {
        harness.getConnector().closeIdleConnections(0);
      }
      AtomicBoolean isDropped = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains("xxxxxxxx") || isDropped.getAndSet(true));
      BoundFragment count =
          harness.prepareQuery(
              "SELECT count(*) FROM labels WHERE label <> '" + "x".repeat(70_000) + "'");
      FutureTask<List<String>> query =
          ConnectorConformance.startTask(() -> readOnce(harness, count));
      waitUntil(
          "the request ends",
          Duration.ofSeconds(30),
          () -> {
            harness.getConnector().checkHealth();
            return query.isDone();
          });
      assertThat(isDropped).isTrue();
      if (isConnectionPooled) {
        assertThat(query.get()).containsExactly("1");
      } else {
        assertThatThrownBy(query::get).hasCauseInstanceOf(SnapshotChangedException.class);
      }
      assertThat(readOnce(harness, count)).containsExactly("1");
    }
  }

  @Test
  @KnownBug(id = "KC27", symptom = "the connections of a planner without a share")
  void countsHealthChecksTowardsTheConnectionLimit() throws Exception {
    server.executeStatement("CREATE ROLE idle_planner LOGIN");
    try (ConnectorHarness harness = server.createHarness(Map.of("user", "idle_planner"))) {
      harness.getConnector().closeIdleConnections(0);
      harness.getConnector().checkHealth();
      assertThat(countProcesses("usename = 'idle_planner'"))
          .as("the connections of a planner without a share")
          .isZero();
    }
  }

  private static void sendSignal(String name, List<String> processIds) {
    for (String processId : processIds) {
      Commands.runCommand(Commands.createCommand("bash", "-c", "kill -" + name + " " + processId));
    }
  }

  private static WeakReference<?> abortScan(ConnectorHarness harness) {
    List<Object> batches = new ArrayList<>();
    try (BackendSession session = harness.openSession(false, 1)) {
      assertThatThrownBy(
              () ->
                  harness
                      .prepareQuery("TABLE notes")
                      .executeIn(
                          session,
                          1,
                          batch -> {
                            batches.add(batch);
                            throw new IllegalStateException("the consumer failed");
                          }))
          .hasMessage("the consumer failed");
    }
    return new WeakReference<>(batches);
  }

  private static long countProcesses(String condition) throws SQLException {
    return Sql.queryLong(
        server.getConnection(), "SELECT count(*) FROM pg_stat_activity WHERE " + condition);
  }

  private static List<String> readOnce(ConnectorHarness harness, BoundFragment fragment) {
    try (BackendSession session = harness.openSession(false, 1)) {
      return fragment.readRows(session);
    }
  }

  private static ConnectorHarness createRoleHarness(String role) throws SQLException {
    server.executeStatement("CREATE ROLE %s LOGIN IN ROLE pg_read_all_data".formatted(role));
    return server.createHarness(Map.of("user", role)).discoverTables();
  }

  /**
   * Returns transactions that hold all pooled connections. The server then refuses further ones.
   */
  private static List<BackendSession> occupyConnections(ConnectorHarness harness, String role)
      throws SQLException {
    List<BackendSession> sessions = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      sessions.add(harness.openSession(true, 1));
      harness.prepareQuery("TABLE labels").readRows(sessions.getLast());
    }
    server.executeStatement("ALTER ROLE %s CONNECTION LIMIT 0".formatted(role));
    return sessions;
  }

  /** The task returns the rows or the error message, and then closes {@code heldSessions}. */
  private static FutureTask<String> createCrossBackendQuery(
      List<BackendSession> heldSessions, ConnectorHarness otherBackend) {
    return new FutureTask<>(
        () -> {
          try {
            return readOnce(otherBackend, otherBackend.prepareQuery("TABLE labels")).toString();
          } catch (SqlException exception) {
            return exception.toString();
          } finally {
            heldSessions.forEach(BackendSession::close);
          }
        });
  }
}
