package dev.shunter.connector.postgresql.wire;

/**
 * The PostgreSQL process of one connection.
 *
 * @param serverStart the value of {@link #SERVER_START}, which tells apart the servers behind a
 *     load balancer
 */
record ServerProcess(long processId, long serverStart) {
  static final String SERVER_START =
      "(pg_catalog.date_part('epoch', pg_catalog.pg_postmaster_start_time()) * 1000000)::int8";
}
