package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.schema.TableDeclaration;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.connector.sql.network.HostAddress;
import dev.shunter.connector.sql.network.PreferredHostConnector;
import dev.shunter.connector.sql.network.TlsConfiguration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a backend of type {@code neo4j}.
 *
 * @param port of the Bolt protocol; omitted: 7687
 * @param allowStaleReads must be true if there are {@code failoverHosts}
 * @param database omitted: the user's home database
 * @param user omitted: no authentication
 * @param tables by name; labels and relationship types that none mentions are discovered
 */
public record Neo4jConfiguration(
    String host,
    @Nullable Integer port,
    List<HostAddress> failoverHosts,
    @Nullable Boolean allowStaleReads,
    @Nullable String database,
    @Nullable String user,
    @Nullable String password,
    @Nullable TlsConfiguration tls,
    Map<String, TableDeclaration> tables) {
  private static final int DEFAULT_PORT = 7687;

  public Neo4jConfiguration {
    if ((user == null) != (password == null)) {
      throw new IllegalArgumentException("user and password must be given together");
    }
    PreferredHostConnector.validateKeys(failoverHosts, allowStaleReads);
    HostAddress.createEndpoints(host, port == null ? DEFAULT_PORT : port, failoverHosts, tls);
  }

  List<Endpoint> createEndpoints() {
    return HostAddress.createEndpoints(
        host, port == null ? DEFAULT_PORT : port, failoverHosts, tls);
  }

  Map<String, String> createAuthentication() {
    return user == null || password == null
        ? Map.of("scheme", "none")
        : Map.of("scheme", "basic", "principal", user, "credentials", password);
  }

  /** Omits the password. */
  @Override
  public String toString() {
    return createEndpoints().getFirst().toString();
  }
}
