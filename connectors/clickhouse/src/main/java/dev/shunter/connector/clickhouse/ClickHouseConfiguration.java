package dev.shunter.connector.clickhouse;

import dev.shunter.connector.clickhouse.catalog.Declarations;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.connector.sql.network.HostAddress;
import dev.shunter.connector.sql.network.PreferredHostConnector;
import dev.shunter.connector.sql.network.TlsConfiguration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a backend of type {@code clickhouse}.
 *
 * @param port of the HTTP interface; omitted: 8123
 * @param allowStaleReads must be true if there are {@code failoverHosts}
 * @param user omitted: {@code default}
 * @param primaryKeys by table, the columns that are expected to be unique
 * @param versionColumns by table, an integer or timestamp column that gives snapshots of an
 *     append-only table: every insert is atomic, and its values exceed those of all earlier inserts
 * @param timestampColumns by table, the DateTime columns that hold local times as if they were UTC
 * @param externalTables the relations that are outside the backend's snapshot
 */
public record ClickHouseConfiguration(
    String host,
    @Nullable Integer port,
    List<HostAddress> failoverHosts,
    @Nullable Boolean allowStaleReads,
    String database,
    @Nullable String user,
    @Nullable String password,
    @Nullable TlsConfiguration tls,
    Map<String, List<String>> primaryKeys,
    Map<String, String> versionColumns,
    Map<String, List<String>> timestampColumns,
    List<String> externalTables) {
  private static final int DEFAULT_PORT = 8123;

  public ClickHouseConfiguration {
    PreferredHostConnector.validateKeys(failoverHosts, allowStaleReads);
    HostAddress.createEndpoints(host, port == null ? DEFAULT_PORT : port, failoverHosts, tls);
  }

  Declarations getDeclarations() {
    return new Declarations(
        database, primaryKeys, versionColumns, timestampColumns, externalTables);
  }

  List<Endpoint> createEndpoints() {
    return HostAddress.createEndpoints(
        host, port == null ? DEFAULT_PORT : port, failoverHosts, tls);
  }

  @Override
  public String toString() {
    return createEndpoints().getFirst() + "/" + database;
  }
}
