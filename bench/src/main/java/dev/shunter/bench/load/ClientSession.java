package dev.shunter.bench.load;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.workload.Query;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** One client of the load driver, with at most one connection and one query at a time. */
final class ClientSession {
  private static final Duration RECONNECT_DELAY = Duration.ofMillis(250);

  private final List<Endpoint> endpoints;
  private final Duration timeout;
  private int endpointIndex;
  private @Nullable Connection connection;

  ClientSession(List<Endpoint> endpoints, int endpointIndex, Duration timeout) {
    this.endpoints = endpoints;
    this.endpointIndex = endpointIndex;
    this.timeout = timeout;
  }

  /** Tries the current endpoint and then each other one, and throws the last failure. */
  void connectToAnyEndpoint() throws SQLException {
    for (int attempt = 1; connection == null; attempt++) {
      try {
        connection = endpoints.get(endpointIndex).openConnection(timeout);
      } catch (SQLException e) {
        endpointIndex = (endpointIndex + 1) % endpoints.size();
        if (attempt == endpoints.size()) {
          throw e;
        }
      }
    }
  }

  /** Runs arrivals until the thread is interrupted. Takes none while it has no connection. */
  void serveArrivals(BlockingQueue<LoadDriver.Arrival> arrivals) {
    try {
      while (true) {
        try {
          connectToAnyEndpoint();
        } catch (SQLException _) {
          Thread.sleep(RECONNECT_DELAY);
          continue;
        }
        executeArrival(arrivals.take(), requireNonNull(connection));
      }
    } catch (InterruptedException _) {
      disconnect();
    }
  }

  void disconnect() {
    Connection closedConnection = connection;
    connection = null;
    if (closedConnection != null) {
      try {
        closedConnection.close();
      } catch (SQLException _) {
        // The connection was already lost.
      }
    }
  }

  /** Returns false if the listener failed. */
  static boolean reportRecord(
      LoadDriver.Arrival arrival, QueryRecord record, @Nullable Connection connection) {
    try {
      arrival.listener().acceptRecord(record, connection);
      return true;
    } catch (SQLException _) {
      return false;
    } finally {
      arrival.recordSink().accept(record);
    }
  }

  /** Reports a query that has no response, and was sent at {@code startNanos} or never. */
  static void reportFailure(
      LoadDriver.Arrival arrival, long startNanos, String sqlState, String message) {
    reportRecord(
        arrival,
        new QueryRecord(
            arrival.query(),
            arrival.scheduledNanos(),
            startNanos,
            System.nanoTime(),
            -1,
            -1,
            null,
            new QueryRecord.QueryError(sqlState, message)),
        null);
  }

  /** Runs one query now, after reconnecting if necessary. */
  void executeQuery(Query query, Queue<QueryRecord> records) throws SQLException {
    connectToAnyEndpoint();
    executeArrival(
        new LoadDriver.Arrival(
            query, System.nanoTime(), true, LoadDriver.Listener.NONE, records::add),
        requireNonNull(connection));
  }

  private void executeArrival(LoadDriver.Arrival arrival, Connection openConnection) {
    long startNanos = System.nanoTime();
    Answer answer = null;
    QueryRecord.QueryError error = null;
    long modelVersion = -1;
    try {
      Query query = endpoints.get(endpointIndex).dialect().apply(arrival.query());
      if (arrival.keepsAnswer()) {
        answer = Answer.executeQuery(openConnection, query);
      } else {
        Answer.countRows(openConnection, query);
      }
      if (openConnection instanceof PGConnection postgres
          && postgres.getParameterStatus("shunter.model_version") instanceof String version) {
        modelVersion = Long.parseLong(version);
      }
    } catch (SQLException e) {
      error = QueryRecord.QueryError.convertException(e);
    } catch (RuntimeException e) {
      answer = null;
      error = new QueryRecord.QueryError("08000", e.toString());
    }
    QueryRecord record =
        new QueryRecord(
            arrival.query(),
            arrival.scheduledNanos(),
            startNanos,
            System.nanoTime(),
            endpointIndex,
            modelVersion,
            answer,
            error);
    if (!reportRecord(arrival, record, error == null ? openConnection : null)
        || (error != null
            && (error.sqlState().startsWith("08") || error.sqlState().equals("57P01")))) {
      disconnect();
    }
  }
}
