package dev.shunter.connector.sql.jdbc;

import static java.util.stream.Collectors.toSet;

import dev.shunter.connector.sql.SqlStatement;
import dev.shunter.connector.sql.StatementGenerator;
import dev.shunter.connector.sql.network.ConnectionPool;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.DropMonitor;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The connector of an engine with a JDBC driver and snapshot transactions. Its tables appear in one
 * schema, which has the backend's name.
 */
public final class JdbcConnector implements Connector {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(60);

  private final JdbcBackend backend;
  private final DropMonitor<JdbcConnection> dropMonitor;

  public JdbcConnector(String backendName, Endpoint endpoint, JdbcEngine engine) {
    backend =
        new JdbcBackend(
            backendName,
            endpoint,
            engine,
            new ConnectionPool<>(JdbcConnection::new, IDLE_TIMEOUT),
            new LoginBackoff(System::nanoTime));
    dropMonitor = new DropMonitor<>(backendName, new JdbcRequests(backend));
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    return readRelations(
        filter,
        listRelations(filter).relations().stream().map(ListedRelation::name).collect(toSet()));
  }

  @Override
  public RelationListing listRelations(RelationFilter filter) {
    return new RelationListing(
        readCatalog(DISCOVERY_TIMEOUT, backend.engine()::listRelations).stream()
            .filter(relation -> filter.isIncluded(backend.name(), relation.name().name()))
            .toList(),
        Set.of());
  }

  @Override
  public Discovery readRelations(RelationFilter filter, Set<ExposedName> names) {
    return readDefinitions(ExposedName.selectNames(names, backend.name()), DISCOVERY_TIMEOUT);
  }

  @Override
  public boolean mayHaveRelation(String schema, String name) {
    return !searchRelations(Set.of(new ExposedName(schema, name))).isEmpty();
  }

  @Override
  public Set<ExposedName> searchRelations(Set<ExposedName> names) {
    Discovery found =
        readDefinitions(ExposedName.selectNames(names, backend.name()), HEALTH_TIMEOUT);
    return ExposedName.retainNames(
        names,
        backend.name(),
        Stream.concat(
                found.tables().stream().map(Table::name),
                found.unservedRelations().stream().map(UnservedRelation::name))
            .collect(toSet()));
  }

  @Override
  public Set<Table> findChangedTables(Set<Table> tables) {
    return selectChangedTables(tables, readDefinitions(collectNames(tables), HEALTH_TIMEOUT));
  }

  @Override
  public @Nullable PreparedFragment prepareFragment(PlanNode fragment) {
    return StatementGenerator.tryGenerate(fragment, backend.engine().createDialect(null, Map.of()))
            instanceof SqlStatement statement
        ? new JdbcFragment(fragment, statement.text(), backend.engine())
        : null;
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    return new JdbcSession(backend, options);
  }

  /** A snapshot belongs to one connection. */
  @Override
  public boolean allowsConcurrentStatements() {
    return false;
  }

  @Override
  public void checkHealth() {
    backend.pool().runHealthCheck(this::pingServer);
    dropMonitor.startInspection();
  }

  @Override
  public void checkNewConnection() {
    backend.pool().runOnNewConnection(this::pingServer);
  }

  @Override
  public void closeIdleConnections(int retainedCount) {
    backend.pool().closeIdleConnections(retainedCount);
  }

  @Override
  public void close() {
    backend.pool().close();
  }

  static Set<String> collectNames(Set<Table> tables) {
    return tables.stream().map(Table::name).collect(toSet());
  }

  /**
   * Returns the entries of {@code tables} that differ from {@code current} in more than indexes.
   */
  static Set<Table> selectChangedTables(Set<Table> tables, Discovery current) {
    return tables.stream()
        .filter(
            table ->
                current.tables().stream()
                    .noneMatch(
                        other ->
                            Objects.equals(other.handle(), table.handle())
                                && other.columns().equals(table.columns())
                                && other.primaryKey().equals(table.primaryKey())))
        .collect(toSet());
  }

  private Discovery readDefinitions(Set<String> names, Duration timeout) {
    return names.isEmpty()
        ? new Discovery(List.of())
        : readCatalog(timeout, connection -> backend.engine().readRelations(connection, names));
  }

  private <T> T readCatalog(Duration timeout, JdbcBackend.Request<T> request) {
    return backend.runRequest(
        timeout,
        connection -> {
          backend.engine().reloadPrivileges(connection);
          return request.run(connection);
        });
  }

  /** A server that refuses a further connection is alive. */
  private void pingServer() {
    try {
      backend.runRequest(HEALTH_TIMEOUT, connection -> connection.queryRows("SELECT 1"));
    } catch (SqlException exception) {
      if (exception.getState() != SqlState.INSUFFICIENT_RESOURCES) {
        throw exception;
      }
    }
  }
}
