package dev.shunter.connector.mongodb;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCredential;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.TlsTrust;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;

/** Creates the connectors of type {@code mongodb}. */
public final class MongoConnectorFactory implements ConnectorFactory<MongoConfiguration> {
  private static final int CONNECT_TIMEOUT_SECONDS = 2;
  private static final int IDLE_TIMEOUT_SECONDS = 60;
  private static final int CONCURRENT_HANDSHAKE_LIMIT = 32;

  @Override
  public String getType() {
    return "mongodb";
  }

  @Override
  public Class<MongoConfiguration> getConfigurationClass() {
    return MongoConfiguration.class;
  }

  @Override
  public boolean supportsNativeQueries() {
    return true;
  }

  @Override
  public Connector createConnector(String backendName, MongoConfiguration configuration) {
    ConnectionString uri = configuration.parseUri();
    MongoClientSettings.Builder settings =
        MongoClientSettings.builder()
            .applicationName("shunter")
            .applyToClusterSettings(
                cluster ->
                    cluster
                        .serverSelectionTimeout(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .serverSelector(ServerPin::selectServers))
            .applyToSocketSettings(
                socket -> socket.connectTimeout(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS))
            .applyConnectionString(uri)
            // The executor limits concurrency, so the pool never makes a statement wait.
            .applyToConnectionPoolSettings(
                pool ->
                    pool.maxSize(0)
                        .maxConnecting(CONCURRENT_HANDSHAKE_LIMIT)
                        .maxConnectionIdleTime(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    if (Boolean.TRUE.equals(uri.isLoadBalanced())) {
      settings.addCommandListener(RouterRecorder.LISTENER);
    }
    if (configuration.user() != null && configuration.password() != null) {
      settings.credential(
          MongoCredential.createCredential(
              configuration.user(),
              Objects.requireNonNullElse(configuration.authenticationDatabase(), "admin"),
              configuration.password().toCharArray()));
    }
    if (configuration.authorityFile() != null) {
      SSLContext context = TlsTrust.createContext(configuration.authorityFile());
      settings.applyToSslSettings(tls -> tls.enabled(true).context(context));
    }
    return new MongoConnector(backendName, settings.build(), configuration);
  }

  @Override
  public String describeNamespace(MongoConfiguration configuration) {
    return "database \"" + configuration.database() + "\"";
  }
}
