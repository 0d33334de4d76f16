package dev.shunter.connector.clickhouse;

import dev.shunter.connector.sql.network.PreferredHostConnector;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;

/** Creates the connectors of type {@code clickhouse}. */
public final class ClickHouseConnectorFactory implements ConnectorFactory<ClickHouseConfiguration> {
  @Override
  public String getType() {
    return "clickhouse";
  }

  @Override
  public Class<ClickHouseConfiguration> getConfigurationClass() {
    return ClickHouseConfiguration.class;
  }

  @Override
  public boolean supportsNativeQueries() {
    return true;
  }

  @Override
  public Connector createConnector(String backendName, ClickHouseConfiguration configuration) {
    return PreferredHostConnector.createConnector(
        backendName,
        configuration.createEndpoints(),
        endpoint -> new ClickHouseConnector(backendName, endpoint, configuration));
  }

  @Override
  public String describeNamespace(ClickHouseConfiguration configuration) {
    return "database \"" + configuration.database() + "\"";
  }
}
