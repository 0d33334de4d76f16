package dev.shunter.connector.mysql;

import dev.shunter.connector.sql.jdbc.JdbcConnector;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;

/** Creates the connectors of type {@code mysql}, which serve MySQL and MariaDB. */
public final class MySqlConnectorFactory implements ConnectorFactory<MySqlConfiguration> {
  @Override
  public String getType() {
    return "mysql";
  }

  @Override
  public Class<MySqlConfiguration> getConfigurationClass() {
    return MySqlConfiguration.class;
  }

  @Override
  public Connector createConnector(String backendName, MySqlConfiguration configuration) {
    Endpoint endpoint = configuration.createEndpoint();
    return new JdbcConnector(
        backendName, endpoint, new MySqlEngine(backendName, endpoint, configuration));
  }
}
