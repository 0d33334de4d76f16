package dev.shunter.connector.sql.jdbc;

import dev.shunter.connector.sql.jdbc.JdbcEngine.ErrorKind;
import dev.shunter.connector.sql.network.ConnectionPool;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Future;

/** The connections to one server, and the requests that belong to no session. */
record JdbcBackend(
    String name,
    Endpoint endpoint,
    JdbcEngine engine,
    ConnectionPool<JdbcConnection> pool,
    LoginBackoff backoff) {
  static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(Endpoint.RESPONSE_TIMEOUT_MILLIS);

  /** A request that is safe to repeat. */
  @FunctionalInterface
  interface Request<T> {
    T run(JdbcConnection connection) throws SQLException;
  }

  /** Runs {@code request}, and repeats it if an idle connection turns out to be lost. */
  <T> T runRequest(Duration timeout, Request<T> request) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (JdbcConnection connection = pool.acquireConnection();
        ;
        connection = pool.createConnection()) {
      boolean isReused = connection.isLoggedIn();
      try {
        return runUntil(deadlineNanos, connection, request);
      } catch (SQLException exception) {
        connection.close();
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new BackendUnavailableException(
              name, endpoint + ": no response within " + timeout.toMillis() + " ms", exception);
        }
        if (!isReused || engine.classifyError(exception) != ErrorKind.UNAVAILABLE) {
          throw createConnectionFailure(exception);
        }
      } finally {
        pool.releaseConnection(connection);
      }
    }
  }

  /** Runs {@code request}, and closes {@code connection} if it has not ended by the deadline. */
  <T> T runUntil(long deadlineNanos, JdbcConnection connection, Request<T> request)
      throws SQLException {
    Future<?> timer = Timeouts.scheduleAction(connection::close, deadlineNanos - System.nanoTime());
    try {
      ensureOpen(connection);
      return request.run(connection);
    } finally {
      timer.cancel(false);
      if (System.nanoTime() - deadlineNanos >= 0) {
        // The timer must not close the connection under its next user.
        connection.close();
      }
    }
  }

  /** Logs in, unless {@code connection} is open. */
  void ensureOpen(JdbcConnection connection) throws SQLException {
    if (connection.isLoggedIn()) {
      return;
    }
    backoff.claimLogin();
    try {
      connection.logIn(endpoint, engine);
    } catch (SQLException exception) {
      backoff.recordFailure(exception);
      throw exception;
    }
    backoff.recordSuccess();
  }

  void cancelStatement(JdbcConnection target) {
    runRequest(
        RESPONSE_TIMEOUT,
        connection -> {
          engine.cancelStatement(connection, target);
          return true;
        });
  }

  /** A refused connection is no overload, which would fail all queries of a shared statement. */
  SqlException createConnectionFailure(SQLException exception) {
    String reason = endpoint + ": " + exception.getMessage();
    return engine.classifyError(exception) == ErrorKind.CONNECTION_LIMIT
        ? new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "backend \"" + name + "\" has no free connection: " + reason)
        : new BackendUnavailableException(name, reason, exception);
  }
}
