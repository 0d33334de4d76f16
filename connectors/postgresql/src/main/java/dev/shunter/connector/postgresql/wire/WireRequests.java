package dev.shunter.connector.postgresql.wire;

import static java.util.stream.Collectors.toMap;

import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.connector.sql.network.ConnectionPool;
import dev.shunter.connector.sql.network.PooledRequests;
import dev.shunter.core.type.Type;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Tests whether a silent connection's server process is busy, or waits for the client too. */
record WireRequests(
    ConnectionPool<WireConnection> pool, Function<WireStatement, List<Row>> queryRunner)
    implements PooledRequests<WireConnection> {
  /** Returns at least the row of the asking process. */
  private static final WireStatement BUSY_PROCESSES =
      WireStatement.createPrepared(
          "SELECT pid, %s, coalesce(%s, 0) FROM pg_catalog.pg_stat_get_activity(NULL) WHERE wait_event_type IS DISTINCT FROM 'Client'"
              .formatted(
                  ServerProcess.SERVER_START, ServerProcess.formatMicroseconds("xact_start")),
          Type.INTEGER,
          Type.BIGINT,
          Type.BIGINT);

  @Override
  public List<WireConnection> listRequests() {
    return pool.listConnections().stream()
        .filter(connection -> connection.isPooler() || connection.findServerProcess() != null)
        .toList();
  }

  @Override
  public long getByteCount(WireConnection connection) {
    return connection.getRequestByteCount();
  }

  @Override
  public Map<WireConnection, Boolean> lookUpRequests(List<WireConnection> connections) {
    List<ServerProcess> busyProcesses =
        queryRunner.apply(BUSY_PROCESSES).stream()
            .map(row -> new ServerProcess(row.getLong(0), row.getLong(1), row.getLong(2)))
            .toList();
    return connections.stream()
        .collect(toMap(Function.identity(), connection -> !isAbandoned(connection, busyProcesses)));
  }

  /** A pooler serves its queue in order, so a request that a later one has overtaken is lost. */
  private static boolean isAbandoned(WireConnection connection, List<ServerProcess> busyProcesses) {
    return !(connection.findServerProcess() instanceof ServerProcess process)
        || (process.serverStart() == busyProcesses.getFirst().serverStart()
            && busyProcesses.stream().noneMatch(process::matchesProcess));
  }
}
