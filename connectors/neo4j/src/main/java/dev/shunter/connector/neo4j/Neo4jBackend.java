package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.bolt.BoltConnection;
import dev.shunter.connector.neo4j.bolt.BoltConnection.RecordConsumer;
import dev.shunter.connector.neo4j.bolt.BoltConnection.Request;
import dev.shunter.connector.neo4j.bolt.BoltFailureException;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import dev.shunter.connector.sql.network.ConnectionPool;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.connector.BackendUnavailableException;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What the sessions of one backend share: idle connections and the latest bookmark. */
final class Neo4jBackend {
  static final String TRIVIAL_QUERY = "RETURN 1";

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final String name;
  private final Endpoint endpoint;
  private final ConnectionPool<BoltConnection> pool;
  private final List<TableDeclaration> versionedTables;
  private final IndexTypeCheck indexTypeCheck = new IndexTypeCheck();
  private final FragmentHistory fragmentHistory = new FragmentHistory();
  private final BookmarkCache bookmarks = new BookmarkCache();

  Neo4jBackend(String name, Neo4jConfiguration configuration) {
    this.name = name;
    versionedTables =
        configuration.tables().values().stream().filter(TableDeclaration::isVersioned).toList();
    endpoint = configuration.createEndpoint();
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

  IndexTypeCheck getIndexTypeCheck() {
    return indexTypeCheck;
  }

  FragmentHistory getFragmentHistory() {
    return fragmentHistory;
  }

  BookmarkCache getBookmarks() {
    return bookmarks;
  }

  /** Runs a statement, and returns the bookmark at its end. */
  String runStatement(BoltConnection connection, Request request, RecordConsumer consumer)
      throws IOException {
    String bookmark = connection.runStatement(request, consumer);
    bookmarks.recordBookmark(bookmark);
    return bookmark;
  }

  /** Runs a statement that belongs to no session. */
  List<List<?>> queryRows(String text, int timeoutMillis) {
    while (true) {
      BoltConnection connection = pool.acquireConnection();
      boolean wasIdle = connection.isOpened();
      try {
        if (!wasIdle) {
          connection.open(timeoutMillis);
        }
        List<List<?>> rows = new ArrayList<>();
        runStatement(
            connection,
            new Request(text, Map.of(), null, timeoutMillis),
            (row, _) -> rows.add(row));
        return rows;
      } catch (IOException exception) {
        connection.close();
        if (!discardIfStale(connection, wasIdle, exception)) {
          throw createUnavailable(exception);
        }
      } finally {
        pool.releaseConnection(connection);
      }
    }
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
    }
    return isStale;
  }

  BackendUnavailableException createUnavailable(IOException cause) {
    String reason =
        cause instanceof EOFException ? "the connection was closed" : cause.getMessage();
    return new BackendUnavailableException(name, endpoint + ": " + reason, cause);
  }
}
