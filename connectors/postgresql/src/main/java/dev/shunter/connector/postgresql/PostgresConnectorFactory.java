package dev.shunter.connector.postgresql;

import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
  public boolean supportsNativeQueries() {
    return true;
  }

  @Override
  public Connector createConnector(String backendName, PostgresConfiguration configuration) {
    AtomicReference<DatabaseProfile> profile = new AtomicReference<>(DatabaseProfile.UNKNOWN);
    List<Endpoint> endpoints = configuration.createEndpoints();
    Function<Endpoint, PostgresConnector> hostFactory =
        endpoint ->
            new PostgresConnector(
                backendName, configuration.createLogin(endpoint), configuration.schema(), profile);
    return endpoints.size() == 1
        ? hostFactory.apply(endpoints.getFirst())
        : new PrimaryConnector(backendName, endpoints, hostFactory);
  }

  @Override
  public boolean derivesSchemas(PostgresConfiguration configuration) {
    return configuration.schema() == null;
  }

  @Override
  public @Nullable String describeNamespace(PostgresConfiguration configuration) {
    return configuration.schema() == null ? null : "schema \"" + configuration.schema() + "\"";
  }
}
