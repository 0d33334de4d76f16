package dev.shunter.connector.clickhouse;

import dev.shunter.connector.clickhouse.catalog.ClickHouseCatalog;
import dev.shunter.connector.clickhouse.copy.TrackedTable;
import dev.shunter.connector.clickhouse.dialect.ClickHouseDialect;
import dev.shunter.connector.clickhouse.dialect.ScanTranslator;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.ServerSettings;
import dev.shunter.connector.clickhouse.pruning.ZoneMapCache;
import dev.shunter.connector.clickhouse.snapshot.TokenReader;
import dev.shunter.connector.sql.SqlStatement;
import dev.shunter.connector.sql.StatementGenerator;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.MaintenanceTask;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Access to one database of a ClickHouse server, through its HTTP interface. */
final class ClickHouseConnector implements Connector {

  private final ClickHouseClient client;
  private final ClickHouseCatalog catalog;
  private final TokenReader tokenReader = new TokenReader();
  private final ZoneMapCache zoneMaps;
  private final CopySource copySource;

  ClickHouseConnector(
      String backendName, Endpoint endpoint, ClickHouseConfiguration configuration) {

    client =
        new ClickHouseClient(
            backendName,
            endpoint,
            configuration.database(),
            Objects.requireNonNullElse(configuration.user(), "default"),
            Objects.requireNonNullElse(configuration.password(), ""),
            Boolean.TRUE.equals(configuration.allowStaleReads()));
    catalog = new ClickHouseCatalog(client, configuration.getDeclarations());
    zoneMaps = new ZoneMapCache(client, tokenReader);
    copySource = new ClickHouseCopySource(client, this::openStateSession);
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    client.loadSettings();
    return catalog.discoverRelations(filter);
  }

  @Override
  public Discovery readRelations(RelationFilter filter, Set<ExposedName> names) {
    client.loadSettings();
    return catalog.readRelations(filter, ExposedName.selectNames(names, client.getBackendName()));
  }

  @Override
  public RelationListing listRelations(RelationFilter filter) {
    client.loadSettings();
    return catalog.listRelations(filter);
  }

  @Override
  public Set<Table> findChangedTables(Set<Table> tables) {
    return catalog.findChangedTables(tables);
  }

  @Override
  public boolean mayHaveRelation(String schema, String name) {
    return !searchRelations(Set.of(new ExposedName(schema, name))).isEmpty();
  }

  @Override
  public Set<ExposedName> searchRelations(Set<ExposedName> names) {
    String schema = client.getBackendName();
    return ExposedName.retainNames(
        names, schema, catalog.searchRelations(ExposedName.selectNames(names, schema)));
  }

  @Override
  public @Nullable PreparedFragment prepareFragment(PlanNode fragment) {
    ServerSettings settings = client.getSettings();
    if (!settings.allowsPushdown() && !(fragment instanceof PlanNode.Scan)) {
      return null;
    }
    SqlStatement statement =
        StatementGenerator.tryGenerate(
            fragment, new ClickHouseDialect(null, new ScanTranslator(settings, Map.of())));
    return statement == null ? null : new ClickHouseFragment(fragment, statement.text(), settings);
  }

  @Override
  public @Nullable PreparedFragment prepareRowEstimate(Table table) {
    return ProbeFragment.prepareRowEstimate(table);
  }

  @Override
  public @Nullable PreparedFragment prepareSample(PlanNode.Scan scan, int rowCount) {
    return ProbeFragment.prepareSample(scan, rowCount);
  }

  @Override
  public CopySource findCopySource() {
    return copySource;
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    return openStateSession(options, Map.of());
  }

  private StateSession openStateSession(
      SessionOptions options, Map<Table, TrackedTable> copiedTables) {
    return new ReorderingSession(
        sessionOptions ->
            new ClickHouseSession(client, tokenReader, zoneMaps, sessionOptions, copiedTables),
        options);
  }

  @Override
  public void closeIdleConnections(int retainedCount) {
    client.closeIdleConnections(retainedCount);
  }

  @Override
  public OptionalInt readCoreCount() {
    return client.queryTexts("SELECT toString(getSetting('max_threads'))", 1).stream()
        .mapToInt(row -> Integer.parseInt(row.getString(0)))
        .findFirst();
  }

  @Override
  public void checkHealth() {
    client.checkHealth();
  }

  @Override
  public void checkNewConnection() {
    client.checkNewConnection();
  }

  @Override
  public @Nullable MaintenanceTask findMaintenanceTask() {
    return zoneMaps.findPendingBuild();
  }

  @Override
  public void close() {
    client.close();
  }
}
