package dev.shunter.connector.postgresql.wire;

/**
 * The PostgreSQL process of one connection.
 *
 * @param serverStart the value of {@link #SERVER_START}, which tells apart the servers behind a
 *     load balancer
 * @param transactionStart tells apart the clients of a pooler that use the process in turn; 0 if it
 *     is unknown or irrelevant
 */
record ServerProcess(long processId, long serverStart, long transactionStart) {
  static final String SERVER_START = formatMicroseconds("pg_catalog.pg_postmaster_start_time()");

  /** Returns the SQL expression of the microseconds from 1970 to {@code timestamp}. */
  static String formatMicroseconds(String timestamp) {
    return "(pg_catalog.date_part('epoch', " + timestamp + ") * 1000000)::int8";
  }

  boolean matchesProcess(ServerProcess other) {
    return processId == other.processId
        && serverStart == other.serverStart
        && (transactionStart == other.transactionStart
            || transactionStart == 0
            || other.transactionStart == 0);
  }
}
