package dev.shunter.connector.sql.jdbc;

import static java.util.stream.Collectors.toMap;

import dev.shunter.connector.sql.network.PooledRequests;
import java.util.List;
import java.util.Map;

/** Finds the statements of silent connections in the server's process list. */
record JdbcRequests(JdbcBackend backend) implements PooledRequests<JdbcConnection> {
  @Override
  public List<JdbcConnection> listRequests() {
    return backend.pool().listConnections().stream().filter(JdbcConnection::isLoggedIn).toList();
  }

  @Override
  public Object findBackoffKey(JdbcConnection connection) {
    return connection.getStatementHash();
  }

  @Override
  public Map<JdbcConnection, Boolean> lookUpRequests(List<JdbcConnection> connections) {
    List<JdbcConnection> running =
        backend.runRequest(
            JdbcBackend.RESPONSE_TIMEOUT,
            connection -> backend.engine().selectRunningConnections(connection, connections));
    return connections.stream().collect(toMap(connection -> connection, running::contains));
  }
}
