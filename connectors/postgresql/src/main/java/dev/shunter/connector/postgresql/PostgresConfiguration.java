package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.Login;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.connector.sql.network.HostAddress;
import dev.shunter.connector.sql.network.TlsConfiguration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a backend of type {@code postgresql}.
 *
 * @param port omitted: 5432
 * @param failoverHosts the other servers that can become the primary
 * @param schema the schema to expose under the backend's name; omitted: every schema
 */
public record PostgresConfiguration(
    String host,
    @Nullable Integer port,
    List<HostAddress> failoverHosts,
    String database,
    @Nullable String schema,
    String user,
    @Nullable String password,
    @Nullable TlsConfiguration tls) {
  private static final int DEFAULT_PORT = 5432;

  public PostgresConfiguration {
    HostAddress.createEndpoints(host, port == null ? DEFAULT_PORT : port, failoverHosts, tls);
  }

  List<Endpoint> createEndpoints() {
    return HostAddress.createEndpoints(
        host, port == null ? DEFAULT_PORT : port, failoverHosts, tls);
  }

  Login createLogin(Endpoint endpoint) {
    return new Login(endpoint, database, user, password);
  }

  @Override
  public String toString() {
    return createLogin(createEndpoints().getFirst()).toString();
  }
}
