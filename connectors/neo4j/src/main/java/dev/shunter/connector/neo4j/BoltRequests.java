package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.bolt.BoltConnection;
import dev.shunter.connector.sql.network.PooledRequests;
import dev.shunter.core.connector.Connector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tests whether the server has a transaction for a silent connection. */
record BoltRequests(Neo4jBackend backend) implements PooledRequests<BoltConnection> {
  /** A user needs no privilege to list their own transactions. */
  private static final String BUSY_CONNECTIONS = "SHOW TRANSACTIONS YIELD connectionId";

  @Override
  public List<BoltConnection> listRequests() {
    return backend.getPool().listConnections();
  }

  @Override
  public Object findBackoffKey(BoltConnection connection) {
    return connection.getRunningRequests().stream()
        .map(request -> List.of(request.text(), request.parameters()))
        .toList()
        .hashCode();
  }

  @Override
  public Map<BoltConnection, Boolean> lookUpRequests(List<BoltConnection> connections) {
    List<List<?>> busyIds = backend.queryRows(BUSY_CONNECTIONS, Map.of(), Connector.HEALTH_TIMEOUT);
    Map<BoltConnection, Boolean> results = new HashMap<>();
    for (BoltConnection connection : connections) {
      results.put(
          connection,
          !(connection.findConnectionId() instanceof String id) || busyIds.contains(List.of(id)));
    }
    return results;
  }
}
