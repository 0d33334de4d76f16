package dev.shunter.bench.load;

import dev.shunter.bench.workload.Query;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * What a client saw of one query. Times are {@link System#nanoTime} values.
 *
 * @param scheduledNanos the arrival time, from which latency counts
 * @param startNanos when a connection began to send it
 * @param endpointIndex the index of the server's URL, or -1 if the query was never sent
 * @param modelVersion the connection's last reported model version, or -1
 * @param answer null after an error, and for a query outside the checked sample
 */
public record QueryRecord(
    Query query,
    long scheduledNanos,
    long startNanos,
    long endNanos,
    int endpointIndex,
    long modelVersion,
    @Nullable Answer answer,
    @Nullable QueryError error) {
  /** A SQLSTATE and its message. */
  public record QueryError(String sqlState, String message) {
    public static QueryError convertException(SQLException exception) {
      return new QueryError(
          String.valueOf(exception.getSQLState()),
          String.valueOf(exception.getMessage()).lines().findFirst().orElse(""));
    }
  }

  /** Returns the time from arrival to the last row, which is infinite for an error. */
  public double getLatencyMillis() {
    return error == null ? (endNanos - scheduledNanos) / 1e6 : Double.POSITIVE_INFINITY;
  }
}
