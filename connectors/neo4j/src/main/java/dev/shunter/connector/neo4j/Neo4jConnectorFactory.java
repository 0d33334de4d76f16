package dev.shunter.connector.neo4j;

import dev.shunter.connector.sql.network.PreferredHostConnector;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;

/** Creates the connectors of type {@code neo4j}. */
public final class Neo4jConnectorFactory implements ConnectorFactory<Neo4jConfiguration> {
  @Override
  public String getType() {
    return "neo4j";
  }

  @Override
  public Class<Neo4jConfiguration> getConfigurationClass() {
    return Neo4jConfiguration.class;
  }

  @Override
  public boolean supportsNativeQueries() {
    return true;
  }

  @Override
  public Connector createConnector(String backendName, Neo4jConfiguration configuration) {
    return PreferredHostConnector.createConnector(
        backendName,
        configuration.createEndpoints(),
        endpoint -> new Neo4jConnector(backendName, endpoint, configuration),
        new Neo4jFailbackPolicy(configuration.database()));
  }
}
