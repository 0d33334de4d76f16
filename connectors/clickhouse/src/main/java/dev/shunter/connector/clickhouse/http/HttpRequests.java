package dev.shunter.connector.clickhouse.http;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.clickhouse.format.ExternalTable;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.connector.sql.network.PooledRequests;
import dev.shunter.core.connector.DropMonitor;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Searches the servers for the query id of a silent connection. Thread-safe. */
final class HttpRequests implements PooledRequests<HttpConnection> {
  static final String DUPLICATE_ID_ERROR = "QUERY_WITH_SAME_ID_IS_ALREADY_RUNNING";

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpRequests.class);

  /**
   * Behind a load balancer, new connections reach its servers in turn. This count is per server.
   */
  private static final int PROBE_CONNECTION_COUNT = 8;

  /** For this time after its last response, a server may still be behind a load balancer. */
  private static final Duration SERVER_NAME_LIFETIME = Duration.ofHours(1);

  /**
   * @param absenceStartNanos the start of the first of consecutive look-ups that found nothing
   */
  private record Statement(
      String queryId,
      long byteCount,
      Object backoffKey,
      AtomicReference<@Nullable Long> absenceStartNanos) {}

  private final ClickHouseClient client;
  private final Map<HttpConnection, Statement> statements = new ConcurrentHashMap<>();
  private final Map<String, Long> responseNanosByServer =
      Caffeine.newBuilder().expireAfterWrite(SERVER_NAME_LIFETIME).<String, Long>build().asMap();

  HttpRequests(ClickHouseClient client) {
    this.client = client;
  }

  /**
   * @param backoffKey identifies the session, so that a statement also ends if no probe reaches its
   *     server
   */
  void addStatement(HttpConnection connection, String queryId, Query query, Object backoffKey) {
    long byteCount = query.text().length();
    for (ExternalTable table : query.tables()) {
      byteCount += table.content().size();
    }
    statements.put(
        connection, new Statement(queryId, byteCount, backoffKey, new AtomicReference<>()));
  }

  void removeStatement(HttpConnection connection) {
    statements.remove(connection);
  }

  void recordServerName(String name) {
    responseNanosByServer.put(name, System.nanoTime());
  }

  @Override
  public Set<HttpConnection> listRequests() {
    return statements.keySet();
  }

  @Override
  public long getByteCount(HttpConnection connection) {
    return statements.get(connection) instanceof Statement statement ? statement.byteCount : 0;
  }

  @Override
  public @Nullable Object findBackoffKey(HttpConnection connection) {
    return statements.get(connection) instanceof Statement statement ? statement.backoffKey : null;
  }

  /** Each statement has its own probes, so they run concurrently. */
  @Override
  public Map<HttpConnection, Boolean> lookUpRequests(List<HttpConnection> connections) {
    Map<HttpConnection, Boolean> results = new ConcurrentHashMap<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (HttpConnection connection : connections) {
        if (statements.get(connection) instanceof Statement statement) {
          executor.execute(() -> results.put(connection, mayBeRunning(statement)));
        }
      }
    }
    return results;
  }

  private boolean mayBeRunning(Statement statement) {
    long startNanos =
        Objects.requireNonNullElse(statement.absenceStartNanos.get(), System.nanoTime());
    boolean isAbsent = isAbsentOnAllServers(statement, startNanos);
    statement.absenceStartNanos.set(isAbsent ? startNanos : null);
    return !isAbsent;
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
            (int) DropMonitor.INTERVAL.toMillis(),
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
