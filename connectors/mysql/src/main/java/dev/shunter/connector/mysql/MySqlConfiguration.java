package dev.shunter.connector.mysql;

import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.connector.sql.network.TlsConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a backend of type {@code mysql}.
 *
 * @param port omitted: 3306
 */
public record MySqlConfiguration(
    String host,
    @Nullable Integer port,
    String database,
    String user,
    @Nullable String password,
    @Nullable TlsConfiguration tls) {
  private static final int DEFAULT_PORT = 3306;

  public MySqlConfiguration {
    var _ = new Endpoint(host, port == null ? DEFAULT_PORT : port, tls);
    if (database.isEmpty()) {
      throw new IllegalArgumentException("database must not be empty");
    }
  }

  Endpoint createEndpoint() {
    return new Endpoint(host, port == null ? DEFAULT_PORT : port, tls);
  }

  @Override
  public String toString() {
    return createEndpoint() + "/" + database;
  }
}
