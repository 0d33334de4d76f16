package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.cypher.CypherGenerator;
import dev.shunter.connector.neo4j.schema.GraphTable;
import dev.shunter.connector.neo4j.schema.SchemaReader;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.DropMonitor;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Access to one Neo4j database, whose labels and relationship types are tables. */
final class Neo4jConnector implements Connector {
  private final Map<String, TableDeclaration> declarations;
  private final Neo4jBackend backend;
  private final Neo4jCopySource copySource;
  private final DropMonitor<?> dropMonitor;

  Neo4jConnector(String backendName, Endpoint endpoint, Neo4jConfiguration configuration) {
    declarations = configuration.tables();
    backend = new Neo4jBackend(backendName, endpoint, configuration);
    copySource = new Neo4jCopySource(backend);
    dropMonitor = new DropMonitor<>(backendName, new BoltRequests(backend));
  }

  Neo4jBackend getBackend() {
    return backend;
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    return readTables(filter, _ -> true);
  }

  @Override
  public Discovery readRelations(RelationFilter filter, Set<ExposedName> names) {
    return readTables(filter, ExposedName.selectNames(names, backend.getName())::contains);
  }

  @Override
  public RelationListing listRelations(RelationFilter filter) {
    return createSchemaReader().listRelations(declarations, filter);
  }

  private SchemaReader createSchemaReader() {
    checkHealth();
    backend.getPlugin().detectIfRequested(backend::queryRows);
    return new SchemaReader(backend.getName(), backend::queryRows, backend.getSampler());
  }

  private Discovery readTables(RelationFilter filter, Predicate<String> isSelected) {
    Discovery discovery = createSchemaReader().readRelations(declarations, filter, isSelected);
    backend
        .getTableSizes()
        .countElements(
            discovery.tables().stream().map(GraphTable::getDeclaration).toList(),
            backend::queryRows);
    return discovery;
  }

  @Override
  public boolean mayHaveRelation(String schema, String name) {
    return !searchRelations(Set.of(new ExposedName(schema, name))).isEmpty();
  }

  @Override
  public Set<ExposedName> searchRelations(Set<ExposedName> names) {
    return ExposedName.selectNames(names, backend.getName()).isEmpty()
        ? Set.of()
        : ExposedName.retainNames(
            names,
            backend.getName(),
            SchemaReader.listUndeclaredTables(backend::queryRows, declarations));
  }

  @Override
  public InferredSchema findInferredSchema() {
    return backend.getSampler().getSchema();
  }

  @Override
  public @Nullable PreparedFragment prepareFragment(PlanNode fragment) {
    try {
      return new Neo4jFragment(
          fragment,
          CypherGenerator.generateStatement(fragment, null, false).text(),
          CypherGenerator.isFullScan(fragment));
    } catch (UnsupportedPushdownException exception) {
      return null;
    }
  }

  /** The count store knows one label or relationship type, or a type with one endpoint's label. */
  @Override
  public @Nullable PreparedFragment prepareRowEstimate(Table table) {
    TableDeclaration declaration = GraphTable.getDeclaration(table);
    return declaration.excludedLabel() == null
        ? new Neo4jSession.StoreCount(
            declaration.listCountedPatterns().stream()
                .map(pattern -> "MATCH " + pattern + " RETURN count(*) AS n")
                .collect(Collectors.joining(" UNION ALL ")))
        : null;
  }

  /** A sort key is wrapped in a check of its type, which no index serves. */
  @Override
  public boolean canSortByIndex() {
    return false;
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    return copySource.openSession(options, List.of());
  }

  /** While the graph is written, the ids of two sessions would rarely be equal. */
  @Override
  public boolean hasSnapshotIds() {
    return !backend.getBookmarks().hasRecentCommit();
  }

  @Override
  public void verifyRowsRetained(Table table, String snapshotId) {
    if (LogPosition.parseSnapshotId(snapshotId) instanceof LogPosition position) {
      new FormerFractions(backend, table).verifyNoneAt(position);
    }
  }

  @Override
  public CopySource findCopySource() {
    return copySource;
  }

  @Override
  public OptionalInt readCoreCount() {
    return backend
        .queryRows(
            "CALL dbms.queryJmx('java.lang:type=OperatingSystem') YIELD attributes RETURN attributes.AvailableProcessors.value",
            Map.of(),
            HEALTH_TIMEOUT)
        .stream()
        .mapToInt(row -> ((Number) row.getFirst()).intValue())
        .findFirst();
  }

  @Override
  public void checkHealth() {
    backend.getPool().runHealthCheck(this::pingServer);
    dropMonitor.startInspection();
    backend.getPlugin().startDetectionIfRequested(backend::queryRows);
  }

  @Override
  public void checkNewConnection() {
    backend.getPool().runOnNewConnection(this::pingServer);
  }

  private void pingServer() {
    try {
      new StatementRunner(backend, System.nanoTime() + HEALTH_TIMEOUT.toNanos()).readBookmark();
    } catch (BackendUnavailableException exception) {
      throw exception;
    } catch (SqlException exception) {
      if (exception.getCause() instanceof IOException cause) {
        throw backend.createUnavailable(cause);
      }
      String reason =
          exception.getState() == SqlState.QUERY_CANCELED
              ? "no response within " + HEALTH_TIMEOUT.toSeconds() + " s"
              : "its health check failed: " + exception.getMessage();
      throw new BackendUnavailableException(backend.getName(), reason, exception);
    }
  }

  @Override
  public void closeIdleConnections(int retainedCount) {
    backend.getPool().closeIdleConnections(retainedCount);
  }

  @Override
  public void close() {
    backend.getPool().close();
  }
}
