package dev.shunter.connector.clickhouse.http;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.clickhouse.format.ExternalTable;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a connection that waits for a statement which the server does not run. A slow statement is
 * silent too, but the server knows its query id. Thread-safe.
 */
final class DropDetector {
  static final String DUPLICATE_ID_ERROR = "QUERY_WITH_SAME_ID_IS_ALREADY_RUNNING";

  private static final Logger LOGGER = LoggerFactory.getLogger(DropDetector.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** On a slow link, the server waits one more interval for each such part of a request. */
  private static final int REQUEST_BYTES_PER_INTERVAL = 64 << 10;

  /**
   * Behind a load balancer, new connections reach its servers in turn. This count is per server.
   */
  private static final int PROBE_CONNECTION_COUNT = 8;

  /** For this time after its last response, a server may still be behind a load balancer. */
  private static final Duration SERVER_NAME_LIFETIME = Duration.ofHours(1);

  private record Statement(String queryId, long timeoutNanos, AtomicBoolean isInspected) {}

  private final ClickHouseClient client;
  private final Map<HttpConnection, Statement> statements = new ConcurrentHashMap<>();
  private final Map<String, Long> responseNanosByServer =
      Caffeine.newBuilder().expireAfterWrite(SERVER_NAME_LIFETIME).<String, Long>build().asMap();

  DropDetector(ClickHouseClient client) {
    this.client = client;
  }

  /**
   * @param dropCount of the session's earlier connections. Each doubles the timeout, so that a
   *     statement also ends if no probe reaches its server
   */
  void addStatement(HttpConnection connection, String queryId, Query query, int dropCount) {
    long byteCount = query.text().length();
    for (ExternalTable table : query.tables()) {
      byteCount += table.content().size();
    }
    long intervalCount =
        byteCount / REQUEST_BYTES_PER_INTERVAL + (1L << Math.min(dropCount, Short.SIZE));
    statements.put(
        connection,
        new Statement(queryId, INTERVAL.toNanos() * intervalCount, new AtomicBoolean()));
  }

  void removeStatement(HttpConnection connection) {
    statements.remove(connection);
  }

  void recordServerName(String name) {
    responseNanosByServer.put(name, System.nanoTime());
  }

  /** Starts to inspect the silent statements, without blocking. */
  void inspectStatements() {
    statements.forEach(
        (connection, statement) -> {
          if (connection.getBlockedNanos() > statement.timeoutNanos
              && statement.isInspected.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> inspectStatement(connection, statement));
          }
        });
  }

  /** At the first of two probes, a response may have been in transit. */
  private void inspectStatement(HttpConnection connection, Statement statement) {
    long startNanos = System.nanoTime();
    try {
      boolean wasAbsent = isAbsentOnAllServers(statement, startNanos);
      Thread.sleep(INTERVAL);
      if (wasAbsent
          && statement.equals(statements.get(connection))
          && isAbsentOnAllServers(statement, startNanos)
          && connection.getBlockedNanos() > System.nanoTime() - startNanos) {
        connection.closeAsDropped();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      statement.isInspected.set(false);
    }
  }

  /**
   * A server that neither the probes nor any other request since {@code startNanos} has reached has
   * left its load balancer.
   */
  private boolean isAbsentOnAllServers(Statement statement, long startNanos) {
    try {
      Set<String> probedNames = new HashSet<>();
      AtomicBoolean isAbsent = new AtomicBoolean(isAbsent(statement.queryId, probedNames));
      for (int index = 0;
          index < PROBE_CONNECTION_COUNT * Math.max(1, responseNanosByServer.size())
              && isAbsent.get();
          index++) {
        client
            .getPool()
            .runOnNewConnection(() -> isAbsent.set(isAbsent(statement.queryId, probedNames)));
      }
      return isAbsent.get()
          && responseNanosByServer.entrySet().stream()
              .allMatch(
                  server ->
                      server.getValue() - startNanos < 0 || probedNames.contains(server.getKey()));
    } catch (SqlException exception) {
      LOGGER.debug("Could not find a statement in backend {}", client.getBackendName(), exception);
      return false;
    }
  }

  /**
   * Without a grant on system.processes, a running statement shows in the refusal to reuse its id.
   *
   * @param probedNames receives the name of the server that responds
   */
  private boolean isAbsent(String queryId, Set<String> probedNames) {
    boolean canList = client.canKillQueries();
    if (!canList && !client.getSettings().canKeepRunningQuery()) {
      return false;
    }
    String probeId = canList ? client.createQueryId() : queryId;
    QueryRunner runner =
        QueryRunner.createAdministrative(
            client,
            (int) INTERVAL.toMillis(),
            client.getSettings().getParameters() + (canList ? "" : "&replace_running_query=0"));
    runner.setQueryId(probeId);
    String query;
    if (canList && client.areQueryIdsReplaced()) {
      query = formatAbsenceQuery("startsWith(query, " + quoteText(formatIdComment(queryId)) + ")");
    } else {
      // A proxy that assigns its own ids hides the statement.
      query =
          (canList
                  ? formatAbsenceQuery("query_id = " + quoteText(queryId)) + " AND"
                  : "SELECT '' WHERE")
              + " queryID() = "
              + quoteText(probeId);
    }
    List<Row> rows = runner.queryUnlessRefused(query, 1, DUPLICATE_ID_ERROR);
    probedNames.add(runner.getServerName());
    return rows != null && !rows.isEmpty();
  }

  private static String formatAbsenceQuery(String condition) {
    return "SELECT '' WHERE NOT EXISTS (SELECT 1 FROM system.processes WHERE " + condition + ")";
  }

  /** Formats the prefix that identifies a statement behind a proxy which replaces its id. */
  static String formatIdComment(String queryId) {
    return "/* " + queryId + " */";
  }
}
