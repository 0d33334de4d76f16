package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.EngineInstaller;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.ManagedProcess;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The PostgreSQL connector behind a real PgBouncer in transaction and session mode. */
final class PostgresPoolerTest {
  private static final int CLIENT_COUNT = 6;
  private static final int POOL_SIZE = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static PostgresFixture server;
  private static ManagedProcess pooler;
  private static int poolerPort;

  @BeforeAll
  static void startServers() throws SQLException {
    server = new PostgresFixture();
    Path prefix = EngineInstaller.createDefault().installDebianPackages("pgbouncer");
    Path directory = SharedFixtures.createDirectory("pgbouncer");
    poolerPort = PortAllocator.allocateRange(1);
    Path configuration =
        LocalFiles.writeText(
            directory.resolve("pgbouncer.ini"),
            """
        [databases]
        postgres = host=127.0.0.1 port=%1$d user=postgres
        sessions = host=127.0.0.1 port=%1$d user=postgres dbname=postgres pool_mode=session pool_size=3
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %2$d
        unix_socket_dir =
        auth_type = any
        pool_mode = transaction
        default_pool_size = %3$d
        server_round_robin = 1
        %4$s
        """
                .formatted(
                    server.getPort(),
                    poolerPort,
                    POOL_SIZE,
                    System.getProperty("user.name").equals("root") ? "user = nobody" : ""));
    pooler = new ManagedProcess("pgbouncer", directory);
    pooler.launch(
        Commands.createCommand(
            "env",
            "LD_LIBRARY_PATH=" + prefix.resolve("lib"),
            prefix.resolve("sbin/pgbouncer"),
            configuration));
    pooler.waitUntilReady(() -> connectToPooler().close());
    server.executeStatement("CREATE VIEW sleeper AS SELECT 1 AS id FROM pg_sleep(60)");
  }

  @AfterAll
  static void stopServers() throws SQLException {
    pooler.kill();
    server.close();
  }

  @Test
  void recognizesOnePrimaryBehindAPoolerAndAtItsOwnAddress() throws Exception {
    // Only the pooler has the database "sessions", so the second address then has no role.
    server.executeStatement("CREATE TABLE balances AS SELECT 1 AS amount");
    List<?> failoverHosts = List.of(Map.of("host", "127.0.0.1", "port", server.getPort()));
    for (String database : List.of("postgres", "sessions")) {
      Map<String, Object> keys =
          Map.of("port", poolerPort, "database", database, "failover_hosts", failoverHosts);
      try (ConnectorHarness harness = server.createHarness(keys).discoverTables()) {
        harness.getConnector().checkHealth();
        assertThat(harness.readRows("TABLE balances")).containsExactly("1");
      }
    }
  }

  @Test
  void returnsEachClientsOwnRowsAndLeavesNoSessionState() throws Exception {
    for (int index = 0; index < CLIENT_COUNT; index++) {
      server.executeStatement(
          "CREATE VIEW v%1$d AS SELECT %1$d AS id, extract(hour FROM to_timestamp(0)) AS hour"
              .formatted(index));
    }
    try (ConnectorHarness harness =
            server.createHarness(Map.of("port", poolerPort)).discoverTables();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<?> client :
          IntStream.range(0, CLIENT_COUNT)
              .mapToObj(index -> threads.submit(() -> readView(harness, index)))
              .toList()) {
        client.get();
      }
      try (Connection other = connectToPooler()) {
        for (int count = 0; count < 2 * POOL_SIZE; count++) {
          assertThat(
                  Queries.readRows(
                      other,
                      """
              SELECT name FROM pg_prepared_statements UNION ALL
              SELECT name FROM pg_settings
              WHERE source = 'session' AND name NOT IN ('application_name', 'DateStyle', 'TimeZone')
              """))
              .isEmpty();
        }
      }
    }
  }

  /** REL16. Two planners have more clients than the pooler has server connections. */
  @Test
  void sharesTheServerConnectionsInSessionMode() throws Exception {
    server.executeStatement("CREATE VIEW delayed AS SELECT 1 AS id FROM pg_sleep(0.02)");
    Map<String, Object> options = Map.of("port", poolerPort, "database", "sessions");
    try (ConnectorHarness first = server.createHarness(options).discoverTables();
        ConnectorHarness second = server.createHarness(options).discoverTables();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<ConnectorHarness> planners = List.of(first, second);
      List<Future<?>> clients = new ArrayList<>();
      for (int index = 0; index < 2 * CLIENT_COUNT; index++) {
        ConnectorHarness harness = planners.get(index % 2);
        clients.add(
            threads.submit(
                () -> {
                  for (int count = 0; count < 20; count++) {
                    assertThat(harness.readRows("TABLE delayed")).containsExactly("1");
                  }
                }));
      }
      for (Future<?> client : clients) {
        client.get();
      }
    }
  }

  /** HIST14. The proxy drops the request, or the response that follows the view's delay. */
  @ParameterizedTest
  @CsvSource({"postgres, dropped_once", "postgres, lost_row", "sessions, lost_row"})
  void recoversFromOneDroppedConnection(String database, String droppedText) throws Exception {
    server.executeStatement(
        "CREATE OR REPLACE VIEW dropped_once AS SELECT 'lost_row' AS id FROM pg_sleep(0.2)");
    try (CuttingProxy proxy = new CuttingProxy(ServerSocketFactory.getDefault(), poolerPort);
        ConnectorHarness harness =
            server
                .createHarness(Map.of("port", proxy.getPort(), "database", database))
                .discoverTables();
        BackendSession session = harness.openSession(false, 1)) {
      AtomicBoolean isDropped = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains(droppedText) || isDropped.getAndSet(true));
      FutureTask<?> query =
          ConnectorConformance.startTask(
              () -> harness.prepareQuery("TABLE dropped_once").readRows(session));
      waitUntil(
          "the statement on the dropped connection ends",
          TIMEOUT,
          () -> {
            harness.getConnector().checkHealth();
            return query.isDone();
          });
      assertThat(isDropped).isTrue();
      if (query.state() == Future.State.FAILED) {
        assertThat(query.exceptionNow()).isInstanceOf(SnapshotChangedException.class);
      }
      assertThat(harness.readRows("TABLE dropped_once")).containsExactly("lost_row");
    }
  }

  /** HIST14. */
  @Test
  void keepsTheConnectionOfASlowStatement() throws Exception {
    server.executeStatement("CREATE VIEW slow AS SELECT 1 AS id FROM pg_sleep(7)");
    try (ConnectorHarness harness =
        server.createHarness(Map.of("port", poolerPort)).discoverTables()) {
      FutureTask<?> query = ConnectorConformance.startTask(() -> harness.readRows("TABLE slow"));
      waitUntil(
          "the statement ends",
          TIMEOUT.multipliedBy(2),
          () -> {
            harness.getConnector().checkHealth();
            return query.isDone();
          });
      assertThat(query.get()).isEqualTo(List.of("1"));
    }
  }

  /** HIST12. */
  @Test
  void staysHealthyWhileItsOwnStatementsFillThePooler() throws Exception {
    server.executeStatement("CREATE TABLE locked AS SELECT 1 AS id");
    try (ConnectorHarness harness =
        server.createHarness(Map.of("port", poolerPort)).discoverTables()) {
      harness.getConnector().checkHealth();
      List<FutureTask<?>> queries = new ArrayList<>();
      server.executeStatement("BEGIN; LOCK locked");
      try {
        for (int count = 0; count < CLIENT_COUNT; count++) {
          queries.add(ConnectorConformance.startTask(() -> harness.readRows("TABLE locked")));
        }
        waitUntil(
            "all server connections wait for the lock",
            TIMEOUT,
            () -> countLockWaits() == POOL_SIZE);
        for (int count = 0; count < 3; count++) {
          harness.getConnector().checkHealth();
        }
      } finally {
        server.executeStatement("COMMIT");
      }
      for (FutureTask<?> query : queries) {
        assertThat(query.get()).isEqualTo(List.of("1"));
      }
    }
  }

  /**
   * HIST30. Each row exceeds the server's send buffer, so it arrives at once. A pause of the
   * machine can cause one cancellation; the bug causes one per health check.
   */
  @Test
  void cancelsNoStatementThatSendsRows() throws Exception {
    AtomicInteger cancellationCount = new AtomicInteger();
    server.executeStatement(
        "CREATE OR REPLACE VIEW streamed AS SELECT repeat('x', 20000) || id AS line"
            + " FROM generate_series(1, 350) id WHERE pg_sleep(0.02) IS NOT NULL");
    try (ConnectorHarness harness =
        server.createHarness(Map.of("port", poolerPort)).discoverTables()) {
      harness.getConnector().checkHealth();
      List<FutureTask<?>> queries = new ArrayList<>();
      for (int count = 0; count < POOL_SIZE; count++) {
        queries.add(
            ConnectorConformance.startTask(() -> countStreamedRows(harness, cancellationCount)));
      }
      waitUntil(
          "the statements end",
          TIMEOUT.multipliedBy(6),
          () -> {
            harness.getConnector().checkHealth();
            return queries.stream().allMatch(FutureTask::isDone);
          });
      for (FutureTask<?> query : queries) {
        assertThat(query.get()).isEqualTo(350);
      }
      assertThat(cancellationCount).hasValueLessThanOrEqualTo(1);
    }
  }

  /** HIST30. Each statement sends rows that exceed the server's send buffer, and then waits. */
  @Test
  void reportsTheCancellationOfAStatementWithRowsAsAPreemption() throws Exception {
    server.executeStatement(
        "CREATE VIEW stalled AS SELECT repeat('x', 20000) || id AS line FROM generate_series(1, 9) id"
            + " WHERE CASE WHEN id = 9 THEN pg_advisory_xact_lock_shared(30) IS NULL END IS NOT TRUE");
    try (ConnectorHarness harness =
        server.createHarness(Map.of("port", poolerPort)).discoverTables()) {
      harness.getConnector().checkHealth();
      List<FutureTask<?>> queries = new ArrayList<>();
      server.executeStatement("BEGIN; SELECT pg_advisory_xact_lock(30)");
      try {
        for (int count = 0; count < POOL_SIZE; count++) {
          queries.add(ConnectorConformance.startTask(() -> harness.readRows("TABLE stalled")));
        }
        waitUntil("all statements wait for the lock", TIMEOUT, () -> countLockWaits() == POOL_SIZE);
        harness.getConnector().checkHealth();
        waitUntil("a statement ends", TIMEOUT, () -> queries.stream().anyMatch(Future::isDone));
      } finally {
        server.executeStatement("COMMIT");
      }
      waitUntil("all statements end", TIMEOUT, () -> queries.stream().allMatch(Future::isDone));
      assertThat(queries)
          .filteredOn(query -> query.state() == Future.State.FAILED)
          .extracting(Future::exceptionNow)
          .singleElement()
          .isInstanceOfSatisfying(
              SnapshotChangedException.class, change -> assertThat(change.isPreemption()).isTrue());
    }
  }

  @Test
  @KnownBug(id = "HIST12", symptom = "Read timed out")
  void staysHealthyWhileAllServerConnectionsAreBusy() throws Exception {
    try (ConnectorHarness harness =
            server.createHarness(Map.of("port", poolerPort)).discoverTables();
        Connection first = connectToPooler();
        Connection second = connectToPooler()) {
      harness.getConnector().checkHealth();
      Sql.executeStatement(first, "BEGIN");
      Sql.executeStatement(second, "BEGIN");
      harness.getConnector().checkHealth();
    }
  }

  /** HIST17. The pool has three server connections: one for each planner's checks, and one more. */
  @Test
  void keepsItsReservedConnectionWhileAnotherPlannerFillsThePooler() throws Exception {
    server.executeStatement("CREATE TABLE migrated AS SELECT 1 AS id");
    Map<String, Object> options = Map.of("port", poolerPort, "database", "sessions");
    try (ConnectorHarness first = server.createHarness(options).discoverTables();
        ConnectorHarness second = server.createHarness(options).discoverTables()) {
      List<FutureTask<?>> queries = new ArrayList<>();
      first.getConnector().checkHealth();
      second.getConnector().checkHealth();
      server.executeStatement("BEGIN; LOCK migrated");
      try {
        queries.add(ConnectorConformance.startTask(() -> first.readRows("TABLE migrated")));
        waitUntil("one statement waits for the lock", TIMEOUT, () -> countLockWaits() == 1);
        queries.add(ConnectorConformance.startTask(() -> second.readRows("TABLE migrated")));
        for (int count = 0; count < 4; count++) {
          Thread.sleep(300);
          second.getConnector().checkHealth();
        }
      } finally {
        server.executeStatement("COMMIT");
      }
      for (FutureTask<?> query : queries) {
        assertThat(query.get()).isEqualTo(List.of("1"));
      }
    }
  }

  /** HIST17. */
  @Test
  void yieldsItsReservedConnectionIfHealthChecksFillThePooler() throws Exception {
    Map<String, Object> options = Map.of("port", poolerPort, "database", "sessions");
    server.executeStatement("CREATE TABLE starved AS SELECT 1 AS id");
    try (ConnectorHarness first = server.createHarness(options).discoverTables();
        ConnectorHarness second = server.createHarness(options);
        ConnectorHarness third = server.createHarness(options)) {
      List.of(first, second, third).forEach(planner -> planner.getConnector().checkHealth());
      FutureTask<?> query = ConnectorConformance.startTask(() -> first.readRows("TABLE starved"));
      waitUntil(
          "the statement gets a server connection",
          TIMEOUT,
          () -> {
            first.getConnector().checkHealth();
            return query.isDone();
          });
      assertThat(query.get()).isEqualTo(List.of("1"));
    }
  }

  @Test
  void endsACancelledStatement() throws Exception {
    try (ConnectorHarness harness =
            server.createHarness(Map.of("port", poolerPort)).discoverTables();
        BackendSession session = harness.openSession(false, 1)) {
      FutureTask<?> query =
          new FutureTask<>(() -> harness.prepareQuery("SELECT id FROM sleeper").readRows(session));
      Thread.startVirtualThread(query);
      waitUntil("the statement runs", TIMEOUT, () -> countSleepers() == 1);
      session.cancel();
      assertThatThrownBy(query::get).hasMessageContaining("cancelled");
      waitUntil("the statement ends", TIMEOUT, () -> countSleepers() == 0);
    }
  }

  private static void readView(ConnectorHarness harness, int index) {
    String query = "SELECT a.id, b.hour FROM v%1$d a JOIN v%1$d b USING (id)".formatted(index);
    Outcome expected = new Outcome(List.of(index + Outcome.SEPARATOR + index), null);
    for (int count = 0; count < 40; count++) {
      assertThat(harness.runPushed(query, ZoneOffset.ofHours(index)).outcome()).isEqualTo(expected);
      assertThat(harness.runUnpushed(query, ZoneOffset.ofHours(index))).isEqualTo(expected);
    }
  }

  private static int countStreamedRows(ConnectorHarness harness, AtomicInteger cancellationCount) {
    while (true) {
      try {
        return harness.readRows("TABLE streamed").size();
      } catch (SnapshotChangedException _) {
        cancellationCount.incrementAndGet();
      }
    }
  }

  private static long countLockWaits() throws SQLException {
    return Sql.queryLong(server.getConnection(), "SELECT count(*) FROM pg_locks WHERE NOT granted");
  }

  private static long countSleepers() throws SQLException {
    return Sql.queryLong(
        server.getConnection(),
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
  }

  private static Connection connectToPooler() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + poolerPort + "/postgres?user=postgres&prepareThreshold=0");
  }
}
