package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.bolt.BoltConnection;
import dev.shunter.connector.neo4j.bolt.BoltFailureException;
import dev.shunter.connector.neo4j.schema.PropertySampler;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import dev.shunter.connector.sql.network.ConnectionPool;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.vector.ObjectVector;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** What the sessions of one backend share: idle connections and caches. */
final class Neo4jBackend {
  private static final long MAXIMUM_SAMPLE_BYTE_COUNT = 64 << 20;
  static final String TRIVIAL_QUERY = "RETURN 1";

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final String name;
  private final Endpoint endpoint;
  private final ConnectionPool<BoltConnection> pool;
  private final List<TableDeclaration> versionedTables;
  private final SchemaCheck schemaCheck = new SchemaCheck();
  private final FragmentHistory fragmentHistory = new FragmentHistory();
  private final PropertySampler sampler = new PropertySampler(this::queryRows);
  private final RepeatAllowance repeatAllowance = new RepeatAllowance();
  private final TrivialLatency trivialLatency = new TrivialLatency();
  private final TableSizes tableSizes = new TableSizes();
  private final BookmarkCache bookmarks = new BookmarkCache();
  private final ServerPlugin plugin;

  Neo4jBackend(String name, Endpoint endpoint, Neo4jConfiguration configuration) {
    this.name = name;
    plugin = new ServerPlugin(name);
    versionedTables =
        configuration.tables().values().stream().filter(TableDeclaration::isVersioned).toList();
    this.endpoint = endpoint;
    Map<String, String> authentication = configuration.createAuthentication();
    pool =
        new ConnectionPool<>(
            () -> new BoltConnection(endpoint, configuration.database(), authentication),
            IDLE_TIMEOUT);
  }

  String getName() {
    return name;
  }

  ConnectionPool<BoltConnection> getPool() {
    return pool;
  }

  List<TableDeclaration> getVersionedTables() {
    return versionedTables;
  }

  SchemaCheck getSchemaCheck() {
    return schemaCheck;
  }

  FragmentHistory getFragmentHistory() {
    return fragmentHistory;
  }

  BookmarkCache getBookmarks() {
    return bookmarks;
  }

  RepeatAllowance getRepeatAllowance() {
    return repeatAllowance;
  }

  ServerPlugin getPlugin() {
    return plugin;
  }

  TrivialLatency getTrivialLatency() {
    return trivialLatency;
  }

  TableSizes getTableSizes() {
    return tableSizes;
  }

  PropertySampler getSampler() {
    return sampler;
  }

  /**
   * Runs a statement that belongs to no session. Only a sample can exceed {@link
   * #MAXIMUM_SAMPLE_BYTE_COUNT}; its further rows are dropped.
   */
  List<List<?>> queryRows(String text, Map<String, ?> parameters, Duration timeout) {
    List<List<?>> rows = new ArrayList<>();
    AtomicLong byteCount = new AtomicLong();
    new StatementRunner(this, System.nanoTime() + timeout.toNanos())
        .runStatement(
            text,
            parameters,
            null,
            false,
            (row, _) -> {
              if (byteCount.getAndAdd(ObjectVector.estimateValueByteCount(row))
                  < MAXIMUM_SAMPLE_BYTE_COUNT) {
                rows.add(row);
              }
            });
    return rows;
  }

  /** Tests whether a connection was lost while it was idle, and if so drops the other idle ones. */
  boolean discardIfStale(BoltConnection connection, boolean wasIdle, IOException failure) {
    boolean isStale =
        wasIdle
            && (failure instanceof BoltFailureException refusal
                ? refusal.isLoginExpired()
                : (connection.isAwaitingResponse()
                    && !(failure instanceof SocketTimeoutException)));
    if (isStale) {
      pool.closeIdleConnections();
      plugin.requestDetection();
    }
    return isStale;
  }

  BackendUnavailableException createUnavailable(IOException cause) {
    plugin.requestDetection();
    String reason =
        cause instanceof EOFException ? "the connection was closed" : cause.getMessage();
    return new BackendUnavailableException(name, endpoint + ": " + reason, cause);
  }
}
