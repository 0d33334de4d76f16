package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.connector.sql.network.TransactionHeartbeat;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.vector.Batch;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.testing.KnownBug;
import java.net.SocketException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ServerSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** HIST506: the server ends the transaction of a silent planner, but not that of a slow one. */
final class PostgresSilentPlannerTest {
  private static final Duration PAST_IDLE_TIMEOUT =
      Duration.ofMillis(TransactionHeartbeat.IDLE_TIMEOUT_MILLIS).plusSeconds(2);
  private static final Duration PAST_HEARTBEAT = Duration.ofSeconds(3);
  private static final int MARKED_ROW_COUNT = 2 * Batch.TARGET_ROW_COUNT;
  private static final String SYNC = "S\0\0\0\4";

  private static PostgresFixture server;

  @BeforeAll
  static void startServer() throws SQLException {
    server = new PostgresFixture();
    server.executeStatement(
        """
        CREATE TABLE small AS SELECT 1 AS id;
        CREATE TABLE large AS SELECT repeat('x', 100000) AS content FROM generate_series(1, 1000);
        CREATE TABLE marked AS
          SELECT repeat('x', CASE id WHEN %1$d THEN 200 ELSE 1 END) AS content FROM generate_series(1, %1$d) id
        """
            .formatted(MARKED_ROW_COUNT));
  }

  @AfterAll
  static void stopServer() throws SQLException {
    server.close();
  }

  @Test
  void keepsTheSnapshotOfASlowConsumer() throws Exception {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      BoundFragment query = harness.prepareQuery("SELECT id FROM small");

      query.executeIn(session, 1, _ -> Uninterruptibles.sleepUninterruptibly(PAST_IDLE_TIMEOUT));

      assertThat(query.readRows(session)).containsExactly("1");
    }
  }

  @Test
  void repeatsAQueryWhoseTransactionTheServerHasEnded() throws Exception {
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness harness =
            server.createHarness(Map.of("port", proxy.getPort())).discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      BoundFragment query = harness.prepareQuery("SELECT id FROM small");
      query.readRows(session);

      // Each request ends with a Sync. Only the server's error passes.
      proxy.setInterceptor(chunk -> !chunk.contains(SYNC));

      assertThatThrownBy(() -> query.readRows(session))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** OPS1190. */
  @Test
  void returnsACompleteResultOfASessionThatEndsDuringAHeartbeat() throws Exception {
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness harness =
            server.createHarness(Map.of("port", proxy.getPort())).discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      var heartbeat = new CompletableFuture<Boolean>();
      List<Integer> rowCounts = new ArrayList<>();

      harness
          .prepareQuery("SELECT id FROM small")
          .executeIn(
              session,
              1,
              batch -> {
                proxy.setInterceptor(chunk -> !(chunk.equals(SYNC) && heartbeat.complete(true)));
                heartbeat.orTimeout(60, TimeUnit.SECONDS).join();
                terminateTransactions();
                rowCounts.add(batch.rowCount());
              });

      assertThat(rowCounts).containsExactly(1);
    }
  }

  /** OPS1190. A heartbeat to the terminated session resets the connection. */
  @Test
  void reportsTheServersErrorAtTheNextStatement() throws Exception {
    try (ConnectorHarness harness = server.createHarness(Map.of()).discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      BoundFragment query = harness.prepareQuery("SELECT id FROM small");
      query.executeIn(
          session,
          1,
          _ -> {
            terminateTransactions();
            Uninterruptibles.sleepUninterruptibly(PAST_HEARTBEAT);
          });

      // After an idle second, the check for blocked DDL finds the session's end first.
      assertThatThrownBy(() -> query.readRows(session))
          .satisfiesAnyOf(
              error -> assertThat(error).hasMessageContaining("due to administrator command"),
              error -> assertThat(error).isInstanceOf(SnapshotChangedException.class));
    }
  }

  /**
   * The proxy stands for the server's socket buffer, whose size depends on the kernel. It holds the
   * end of the result, and discards it if the planner writes to the ended session, as a reset does.
   */
  @Test
  @KnownBug(
      id = "OPS1190",
      symptom = "BackendUnavailableException.*the server closed the connection")
  void returnsAResultWhoseEndIsInTheSocketBufferOfAnEndedSession() throws Exception {
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness harness =
            server.createHarness(Map.of("port", proxy.getPort())).discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      BoundFragment query = harness.prepareQuery("SELECT content FROM marked");
      var bufferedEnd = new CompletableFuture<Boolean>();
      var termination = new CompletableFuture<Boolean>();
      var isEndDelivered = new CompletableFuture<Boolean>();
      proxy.setInterceptor(
          chunk -> {
            if (chunk.equals(SYNC) && termination.isDone()) {
              isEndDelivered.complete(false);
            } else if (chunk.contains("x".repeat(100))) {
              bufferedEnd.complete(true);
              if (!isEndDelivered.join()) {
                throw new SocketException("Connection reset");
              }
            }
            return true;
          });
      AtomicInteger rowCount = new AtomicInteger();

      query.executeIn(
          session,
          1,
          batch -> {
            if (rowCount.getAndAdd(batch.rowCount()) == 0) {
              bufferedEnd.orTimeout(60, TimeUnit.SECONDS).join();
              terminateTransactions();
              termination.complete(true);
              isEndDelivered
                  .completeOnTimeout(true, PAST_IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                  .join();
            }
          });

      assertThat(rowCount).hasValue(MARKED_ROW_COUNT);
    }
  }

  /** The result exceeds the sockets' buffers, so the server is not idle but blocked in a write. */
  @Test
  @KnownBug(id = "HIST506", symptom = "canceling statement due to lock timeout")
  void releasesTheLocksOfAPlannerThatFallsSilentDuringALargeResult() throws Exception {
    try (CuttingProxy proxy = createProxy();
        ConnectorHarness harness =
            server.createHarness(Map.of("port", proxy.getPort())).discoverTables();
        BackendSession session = harness.openSession(true, 1)) {
      var silence = new CompletableFuture<Boolean>();
      var resumption = new CompletableFuture<Boolean>();
      proxy.setInterceptor(
          chunk -> {
            if (chunk.contains("x".repeat(100))) {
              silence.complete(true);
            }
            return !silence.isDone() || resumption.join();
          });
      BoundFragment query = harness.prepareQuery("SELECT content FROM large");
      var _ = CompletableFuture.runAsync(() -> query.executeIn(session, 1, _ -> {}));
      try {
        waitUntil("the result has begun", Duration.ofSeconds(60), silence::isDone);
        server.executeIn(
            "postgres",
            "SET lock_timeout = %d; TRUNCATE large".formatted(PAST_IDLE_TIMEOUT.toMillis()));
      } finally {
        resumption.complete(true);
      }
    }
  }

  private static void terminateTransactions() {
    try {
      server.executeStatement(
          "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity"
              + " WHERE state = 'idle in transaction'");
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static CuttingProxy createProxy() throws Exception {
    return new CuttingProxy(ServerSocketFactory.getDefault(), server.getPort());
  }
}
