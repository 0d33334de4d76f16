package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.bolt.BoltConnection;
import dev.shunter.connector.neo4j.bolt.BoltConnection.RecordConsumer;
import dev.shunter.connector.neo4j.bolt.BoltConnection.Request;
import dev.shunter.connector.neo4j.bolt.BoltConnection.Summary;
import dev.shunter.connector.neo4j.bolt.BoltFailureException;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs statements on pooled connections until a deadline or a cancellation. Thread-safe. */
final class StatementRunner {
  private static final int MAXIMUM_TIMEOUT_MILLIS = Integer.MAX_VALUE / 2;

  /** A deadline that expires during a login must not make the backend seem unreachable. */
  private static final int MINIMUM_CONNECT_TIMEOUT_MILLIS =
      (int) Connector.HEALTH_TIMEOUT.toMillis();

  /** Neo4j stops reading a connection with 100 queued messages, which could block both sides. */
  static final int MAXIMUM_PIPELINE_LENGTH = 16;

  private final Neo4jBackend backend;
  private final long deadlineNanos;
  private final List<BoltConnection> activeConnections = new ArrayList<>(1);
  private volatile boolean isCancelled;
  private volatile boolean isNative;

  StatementRunner(Neo4jBackend backend, long deadlineNanos) {
    this.backend = backend;
    this.deadlineNanos = deadlineNanos;
  }

  Neo4jBackend getBackend() {
    return backend;
  }

  boolean isCancelled() {
    return isCancelled;
  }

  synchronized void cancel() {
    isCancelled = true;
    activeConnections.forEach(BoltConnection::close);
  }

  void throwIfCancelled() {
    if (isCancelled) {
      throw new SqlException(
          SqlState.QUERY_CANCELED,
          "the statement in backend \"" + backend.getName() + "\" was cancelled");
    }
  }

  /** Returns the bookmark of the latest commit. */
  String readBookmark() {
    long startNanos = System.nanoTime();
    String bookmark = runStatement(Neo4jBackend.TRIVIAL_QUERY, Map.of(), null, false, (_, _) -> {});
    backend.getTrivialLatency().addSample(System.nanoTime() - startNanos);
    return bookmark;
  }

  /** Returns the bookmark with which to start work of about {@code durationNanos}. */
  String chooseBookmark(long durationNanos) {
    if (!RepeatBudget.isShort(durationNanos) && backend.getBookmarks().hasRecentCommit()) {
      // This also keeps the latency current by which the repeats of long reads are bounded.
      return readBookmark();
    }
    String bookmark =
        backend
            .getBookmarks()
            .findRecentBookmark(durationNanos, backend.getTrivialLatency().getMedianNanos());
    return bookmark == null ? readBookmark() : bookmark;
  }

  /**
   * Runs a statement after the commit of {@code bookmark} has been applied, and returns the
   * bookmark at its end. If the two are equal, no commit overlapped the statement.
   *
   * @param isRejectable whether Shunter can evaluate the statement's operators if it fails
   */
  String runStatement(
      String text,
      Map<String, ?> parameters,
      @Nullable String bookmark,
      boolean isRejectable,
      RecordConsumer consumer) {
    Request request = new Request(text, parameters, bookmark, consumer);
    return runStatements(List.of(request), isRejectable).getFirst().bookmark();
  }

  /** Runs a user's text, whose errors say nothing about the server, and returns its metadata. */
  Map<?, ?> runNativeStatement(String text, Map<String, ?> parameters, RecordConsumer consumer) {
    isNative = true;
    Request request = new Request(text, parameters, null, consumer);
    return runStatements(List.of(request), false).getFirst().metadata();
  }

  /** As {@link #runStatement}, for several statements in one round trip. */
  List<Summary> runStatements(List<Request> requests, boolean isRejectable) {
    while (true) {
      BoltConnection connection = acquireConnection();
      boolean wasIdle = connection.isOpened();
      boolean isOpen = wasIdle;
      try {
        if (!wasIdle) {
          connection.open(
              Math.min(
                  Endpoint.SESSION_CONNECT_TIMEOUT_MILLIS,
                  Math.max(getTimeoutMillis(), MINIMUM_CONNECT_TIMEOUT_MILLIS)));
          isOpen = true;
        }
        List<Summary> summaries = connection.runStatements(requests, getTimeoutMillis());
        backend.getBookmarks().recordBookmark(summaries.getLast().bookmark());
        backend
            .getRepeatAllowance()
            .recordStatement(summaries.stream().mapToLong(Summary::durationNanos).sum());
        return summaries;
      } catch (IOException exception) {
        connection.close();
        throwIfCancelled();
        if (connection.isDropped()) {
          if (connection.hasDeliveredRecord()) {
            throw new SnapshotChangedException(backend.getName());
          }
        } else if (!backend.discardIfStale(connection, wasIdle, exception)) {
          throw isOpen
              ? translateFailure(exception, isRejectable)
              : backend.createUnavailable(exception);
        }
      } catch (RuntimeException | Error exception) {
        connection.close();
        throw exception;
      } finally {
        releaseConnection(connection);
      }
    }
  }

  private static SqlException createTimeout() {
    return new SqlException(
        SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
  }

  private int getTimeoutMillis() {
    long remainingMillis = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
    return Math.clamp(remainingMillis, 1, MAXIMUM_TIMEOUT_MILLIS);
  }

  private SqlException translateFailure(IOException exception, boolean isRejectable) {
    String code = exception instanceof BoltFailureException failure ? failure.getCode() : "";
    if (exception instanceof SocketTimeoutException || code.contains("TransactionTimedOut")) {
      return createTimeout();
    }
    if (isNative
        && code.matches("Neo\\.ClientError\\.(Statement|Procedure|Database)\\..*")
        && !code.endsWith("EntityNotFound")) {
      return NativeQuery.createFailure(
          code.endsWith("AccessMode") ? SqlState.READ_ONLY_SQL_TRANSACTION : SqlState.FDW_ERROR,
          backend.getName(),
          String.valueOf(exception.getMessage()));
    }
    // The server has restarted without the plugin.
    if (code.endsWith("ProcedureNotFound")
        && String.valueOf(exception.getMessage()).contains("shunter.")) {
      return backend.getPlugin().markUnavailable();
    }
    // A server that has terminated a transaction because it shuts down refuses the retry.
    if (code.endsWith("EntityNotFound")
        || code.contains("Bookmark")
        || code.endsWith("Outdated")
        || code.endsWith("Terminated")) {
      SqlException change = new SnapshotChangedException(backend.getName());
      change.addSuppressed(exception);
      return change;
    }
    if (exception instanceof BoltFailureException failure && failure.isOverload()) {
      return new BackendOverloadedException(
          backend.getName(), String.valueOf(exception.getMessage()));
    }
    if (code.isEmpty() || code.contains(".Database.") || code.contains("DatabaseUnavailable")) {
      return backend.createUnavailable(exception);
    }
    return isRejectable && !code.contains(".Security.")
        ? new PushdownRejectedException(backend.getName(), String.valueOf(exception.getMessage()))
        : new SqlException(
            SqlState.FDW_ERROR,
            "backend \"" + backend.getName() + "\": " + exception.getMessage(),
            exception);
  }

  private synchronized BoltConnection acquireConnection() {
    throwIfCancelled();
    activeConnections.add(backend.getPool().acquireConnection());
    return activeConnections.getLast();
  }

  private synchronized void releaseConnection(BoltConnection connection) {
    activeConnections.remove(connection);
    backend.getPool().releaseConnection(connection);
  }
}
