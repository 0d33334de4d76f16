package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.MaintenanceTask;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes and faults at a chosen moment between the statements of the ClickHouse connector. */
final class ClickHouseRaceTest extends ClickHouseFixture {
  /** HIST2: a connection stops delivering before a token query, or before its result. */
  @ParameterizedTest
  @ValueSource(strings = {"POST ", "200 OK"})
  void repeatsATokenQueryOfALostConnection(String firstLostText) throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 1 AS k");
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()));
        BackendSession session = own.openSession(true, 1)) {
      AtomicBoolean isLost = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains(firstLostText) || isLost.getAndSet(true));
      // No health check cancels the session here.
      CompletableFuture.delayedExecutor(45, TimeUnit.SECONDS).execute(session::cancel);
      assertThat(own.prepareQuery("SELECT k FROM t").readRows(session)).containsExactly("1");
      assertThat(isLost).isTrue();
    }
  }

  /** HIST14: the connection stops delivering before the statement, or before its result. */
  @ParameterizedTest
  @CsvSource({"default, marker", "read_only, toTypeName"})
  void repeatsTheStatementOfADroppedConnection(String user, String firstLostText) throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 'marker' AS k");
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort(), "user", user))) {
      AtomicBoolean isLost = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains(firstLostText) || isLost.getAndSet(true));
      assertThat(readWithHealthChecks(own, "SELECT k FROM t")).containsExactly("marker");
      assertThat(isLost).isTrue();
    }
  }

  /** HIST14. */
  @Test
  void repeatsTheStatementOfADroppedConnectionToALoadBalancer() throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 'marker' AS k");
    try (CuttingProxy proxy = createBalancer(count -> count % 2);
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()))) {
      AtomicBoolean isLost = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains("marker") || isLost.getAndSet(true));
      assertThat(readWithHealthChecks(own, "SELECT k FROM t")).containsExactly("marker");
    }
  }

  /** No probe reaches the server that sent the first response, and that may run the statement. */
  @Test
  @KnownBug(id = "HIST14", symptom = "^java.util.concurrent.TimeoutException")
  void repeatsTheStatementOfADroppedConnectionAfterAServerHasLeftTheLoadBalancer()
      throws Exception {
    createDatabase("CREATE TABLE @.t ORDER BY k AS SELECT 'marker' AS k");
    try (CuttingProxy proxy = createBalancer(count -> Math.min(count, 1));
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort()));
        BackendSession session = own.openSession(false, 1)) {
      AtomicBoolean isLost = new AtomicBoolean();
      proxy.setInterceptor(chunk -> !chunk.contains("marker") || isLost.getAndSet(true));
      BoundFragment fragment = own.prepareQuery("SELECT k FROM t");
      try {
        assertThat(readWithHealthChecks(own, () -> fragment.readRows(session), 32))
            .containsExactly("marker");
      } finally {
        session.cancel();
      }
    }
  }

  /** HIST14. */
  @ParameterizedTest
  @ValueSource(strings = {"default", "read_only"})
  void keepsTheConnectionOfASlowStatement(String user) throws Exception {
    createDatabase("CREATE VIEW @.slow AS SELECT sleep(3) + sleep(2.5) AS k");
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own = createHarness(Map.of("port", proxy.getPort(), "user", user))) {
      AtomicInteger statementCount = new AtomicInteger();
      proxy.setInterceptor(
          chunk -> !chunk.contains("toTypeName") || statementCount.incrementAndGet() > 0);
      assertThat(readWithHealthChecks(own, "SELECT k FROM slow")).containsExactly("0");
      assertThat(statementCount).hasValue(1);
    }
  }

  /** KA5. */
  @Test
  void noticesAnAlterThatEndsAfterALookupByAZoneMap() throws Exception {
    createDatabase(
        "CREATE TABLE @.t ORDER BY k AS SELECT toInt32(number) AS k, toInt32(number) AS id FROM numbers(2000000)",
        "SYSTEM STOP MERGES @.t");
    try (ConnectorHarness own = createHarness(Map.of())) {
      String query = "SELECT count(*) FROM t WHERE id = 0";
      long selectedRowCount = Long.MAX_VALUE;
      for (int index = 0; index < 1000 && selectedRowCount >= 500_000; index++) {
        if (own.getConnector().findMaintenanceTask() instanceof MaintenanceTask task) {
          task.runUntil(System.nanoTime() + Duration.ofSeconds(10).toNanos());
        }
        long earlierCount = countSelectedRows();
        own.readRows(query);
        selectedRowCount = countSelectedRows() - earlierCount;
      }
      assertThat(selectedRowCount).as("a zone map is used").isLessThan(500_000);
      executeStatement("ALTER TABLE @.t CLEAR COLUMN id SETTINGS alter_sync = 0");
      try (BackendSession lookup = own.openSession(false, 1)) {
        own.prepareQuery(query).readRows(lookup);
        executeStatements(
            "SYSTEM START MERGES @.t",
            "ALTER TABLE @.t DELETE WHERE 0 SETTINGS mutations_sync = 1");
        // ClickHouse counts a finished mutation as pending until it removes its entry.
        executeStatement("KILL MUTATION WHERE database = '@'");
        assertThatThrownBy(lookup::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
      }
    }
  }

  /** KA6. This server reads row policies only at its start. */
  @Test
  void noticesANewRowPolicyThatTheUserMayNotList() throws Exception {
    createDatabase(
        "CREATE TABLE @.t ORDER BY k AS SELECT number AS k FROM numbers(3)",
        "CREATE TABLE @.allowed ORDER BY k AS SELECT 1 AS k");
    try (ConnectorHarness own = createHarness(Map.of("user", "unprivileged"))) {
      restartServer(
          ConformanceData.readResource("clickhouse-users.xml")
              .replace(
                  "<unprivileged>",
                  "<unprivileged><databases><@><t><filter>k = (SELECT max(k) FROM @.allowed)</filter></t></@></databases>"
                      .replace("@", getDatabase())));
      try (BackendSession session = own.openSession(true, 1)) {
        BoundFragment scan = own.prepareQuery("SELECT k FROM t");
        assertThat(scan.readRows(session)).containsExactly("1");
        executeStatement("INSERT INTO @.allowed VALUES (2)");
        scan.readRows(session);
        assertThatThrownBy(session::verifySnapshot).hasMessageContaining("has changed");
      }
    }
  }

  @Test
  @KnownBug(id = "KA1", symptom = "a state of t")
  void noticesAnExchangeThatIsReversed() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32, a Int32, b Int32) ORDER BY k AS SELECT 1, 7, 1",
        "CREATE TABLE @.twin AS @.t ENGINE = SummingMergeTree ORDER BY k",
        "INSERT INTO @.twin SETTINGS optimize_on_insert = 0 VALUES (1, 5, 1), (1, -5, 1)");
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(false, 1)) {
      executeStatement("EXCHANGE TABLES @.t AND @.twin");
      assertValidOrRetried(
          "a state of t",
          List.of("1|7", "1|0"),
          () -> {
            List<String> rows = own.prepareQuery("SELECT k, a FROM t").readRows(session);
            executeUnchecked("EXCHANGE TABLES @.t AND @.twin");
            session.verifySnapshot();
            return String.join(",", rows);
          });
    }
  }

  /** The view reads t a second after the statement has checked its parts. */
  @Test
  @KnownBug(id = "KA2", symptom = "equal sums", isIntermittent = true)
  void noticesAnInsertBelowADefinerViewThatIsDroppedAgain() throws Exception {
    createDatabase(
        "CREATE TABLE @.t PARTITION BY k ORDER BY k AS SELECT toInt32(1) AS k",
        "CREATE VIEW @.total DEFINER = default SQL SECURITY DEFINER AS SELECT (SELECT sleep(1)) + (SELECT sum(k) FROM @.t) AS k");
    try (ConnectorHarness own = createHarness(Map.of("user", "read_only"));
        BackendSession session = own.openSession(true, 1)) {
      BoundFragment scan = own.prepareQuery("SELECT k FROM total");
      assertValidOrRetried(
          "equal sums",
          List.of("[1][1]"),
          () -> {
            List<String> firstRows = scan.readRows(session);
            CompletableFuture<?> insert =
                CompletableFuture.runAsync(
                    () -> executeUnchecked("INSERT INTO @.t VALUES (2)"),
                    CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS));
            List<String> secondRows = scan.readRows(session);
            insert.join();
            executeUnchecked("ALTER TABLE @.t DROP PARTITION 2");
            session.verifySnapshot();
            return firstRows.toString() + secondRows;
          });
    }
  }

  /** One of the tables has a row at every moment, but neither has one while it is listed. */
  @Test
  @KnownBug(id = "KA3", symptom = "a row in t or u")
  void noticesTablesThatAreFilledAndEmptiedInTurn() throws Exception {
    createDatabase(
        "CREATE TABLE @.t (k Int32) ORDER BY k AS SELECT 1",
        "CREATE TABLE @.u (k Int32) ORDER BY k");
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness own =
            createHarness(Map.of("port", proxy.getPort(), "user", "unprivileged"))) {
      proxy.setInterceptor(
          chunk -> {
            if (chunk.contains("GROUP BY _part")) {
              boolean listsT = chunk.contains("`t`");
              executeStatements(
                  "INSERT INTO @." + (listsT ? "u" : "t") + " VALUES (1)",
                  "TRUNCATE TABLE @." + (listsT ? "t" : "u"));
            }
            return true;
          });
      assertValidOrRetried(
          "a row in t or u",
          List.of("t"),
          () ->
              own.readRows("SELECT count(*) > 0 FROM (SELECT k FROM t UNION ALL SELECT k FROM u) s")
                  .getFirst());
    }
  }

  /** The writer inserts into t before it inserts into the external table. */
  @Test
  @KnownBug(id = "KA7", symptom = "the rows of t and e")
  void readsAnExternalTableInTheSnapshotOfTheOthers() throws Exception {
    createDatabase("CREATE TABLE @.t (k Int32) ORDER BY k", "CREATE TABLE @.e AS @.t");
    try (ConnectorHarness own = createHarness(Map.of("external_tables", List.of("e")));
        BackendSession session = own.openSession(true, 1)) {
      assertValidOrRetried(
          "the rows of t and e",
          List.of("[][]"),
          () -> {
            List<String> rows = own.prepareQuery("SELECT k FROM t").readRows(session);
            executeUnchecked("INSERT INTO @.t VALUES (1)");
            executeUnchecked("INSERT INTO @.e VALUES (1)");
            List<String> externalRows = own.prepareQuery("SELECT k FROM e").readRows(session);
            session.verifySnapshot();
            return rows.toString() + externalRows;
          });
    }
  }

  @Test
  @KnownBug(id = "KA8", symptom = "could not read one snapshot")
  void acceptsAMergeOnAShardAfterTheLastStatement() throws Exception {
    createDatabase(
        "CREATE TABLE @.t ORDER BY k AS SELECT 1 AS k",
        "CREATE TABLE @.sharded AS @.t ENGINE = Distributed(local_shards, @, t)");
    try (ConnectorHarness own = createHarness(Map.of());
        BackendSession session = own.openSession(false, 1)) {
      assertThat(own.prepareQuery("SELECT count(*) FROM sharded").readRows(session))
          .containsExactly("2");
      executeStatements("INSERT INTO @.t VALUES (2)", "OPTIMIZE TABLE @.t FINAL");
      session.verifySnapshot();
    }
  }

  private static List<String> readWithHealthChecks(ConnectorHarness own, String query)
      throws Exception {
    return readWithHealthChecks(own, () -> own.readRows(query), 200);
  }

  /** Runs {@code query} beside at most {@code checkCount} health checks, 250 ms apart. */
  private static List<String> readWithHealthChecks(
      ConnectorHarness own, Callable<List<String>> query, int checkCount) throws Exception {
    FutureTask<List<String>> rows = new FutureTask<>(query);
    Thread reader = Thread.startVirtualThread(rows);
    for (int index = 0; index < checkCount && !reader.join(Duration.ofMillis(250)); index++) {
      // On a busy machine, a health check can time out.
      var _ = catchThrowable(own.getConnector()::checkHealth);
    }
    return rows.get(0, TimeUnit.SECONDS);
  }

  private static void assertValidOrRetried(
      String description, List<String> validResults, Supplier<String> query) {
    try {
      assertThat(query.get()).as(description).isIn(validResults);
    } catch (SqlException exception) {
      assertThat(exception.getState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    }
  }

  private void executeUnchecked(String statement) {
    try {
      executeStatement(statement);
    } catch (Exception exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Creates a proxy that reports a server name, given the count of earlier responses. */
  private CuttingProxy createBalancer(IntUnaryOperator serverNumber) throws IOException {
    CuttingProxy proxy = createProxy();
    String header = "X-ClickHouse-Server-Display-Name: ";
    AtomicInteger responseCount = new AtomicInteger();
    proxy.setRewriter(
        chunk ->
            chunk.contains(header)
                ? chunk.replace(
                    header, header + serverNumber.applyAsInt(responseCount.getAndIncrement()))
                : chunk);
    return proxy;
  }

  private CuttingProxy createProxy() throws IOException {
    return new CuttingProxy(ServerSocketFactory.getDefault(), getServer().getAddress().port());
  }
}
