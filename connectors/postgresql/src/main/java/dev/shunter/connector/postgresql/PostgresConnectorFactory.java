package dev.shunter.connector.postgresql;

import dev.shunter.connector.sql.network.FailoverConnector;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import java.util.concurrent.atomic.AtomicReference;

/** Creates the connectors of type {@code postgresql}. */
public final class PostgresConnectorFactory implements ConnectorFactory<PostgresConfiguration> {
  @Override
  public String getType() {
    return "postgresql";
  }

  @Override
  public Class<PostgresConfiguration> getConfigurationClass() {
    return PostgresConfiguration.class;
  }

  @Override
  public Connector createConnector(String backendName, PostgresConfiguration configuration) {
    AtomicReference<DatabaseProfile> profile = new AtomicReference<>(DatabaseProfile.UNKNOWN);
    return FailoverConnector.createConnector(
        backendName,
        configuration.createEndpoints(),
        endpoint ->
            new PostgresConnector(
                backendName, configuration.createLogin(endpoint), configuration.schema(), profile),
        new PostgresFailbackPolicy());
  }
}
