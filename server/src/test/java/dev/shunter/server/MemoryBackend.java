package dev.shunter.server;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.MaintenanceTask;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Backends of the type {@code memory}, which all have the tables {@code orders} and {@code
 * salaries} with the rows 1 to {@link #ROW_COUNT}. A test can stop them or change their schema.
 */
public final class MemoryBackend implements ConnectorFactory<MemoryBackend.Keys> {
  public static final int ROW_COUNT = 10;

  /** The configuration. The password "wrong" fails everything, and "restricted" only queries. */
  public record Keys(@Nullable String password, @Nullable Path authorityFile) {
    public Keys(@Nullable String password) {
      this(password, null);
    }
  }

  private record Scan(PlanNode.Scan scan) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "scan";
    }
  }

  public final Multiset<String> scannedTableNames = ConcurrentHashMultiset.create();
  public volatile List<String> indexedTableNames = List.of();
  public final AtomicInteger connectorCount = new AtomicInteger();

  /** Counts the calls for connectors and for sessions. */
  public final AtomicInteger closeCount = new AtomicInteger();

  public volatile @Nullable Error healthError;
  public final AtomicInteger nameSearchCount = new AtomicInteger();
  public final AtomicInteger definitionCheckCount = new AtomicInteger();
  public final AtomicInteger discoveryCount = new AtomicInteger();

  public final AtomicInteger listingCount = new AtomicInteger();
  public final AtomicInteger readByNameCount = new AtomicInteger();

  /** The existing tables that reads by name have returned. */
  public final Multiset<String> readTableNames = ConcurrentHashMultiset.create();

  /** Whether the connector lists its tables and reads them by name, without a discovery. */
  public volatile boolean readsByName;

  /** The names of further backends that are down. */
  public volatile Set<String> downNames = Set.of();

  /** The number of further statements that end with a preemption. */
  public final AtomicInteger preemptionCount = new AtomicInteger();

  /** What each statement throws. */
  public volatile @Nullable SqlException statementError;

  public volatile boolean isDown;
  public volatile boolean hasAddedColumn;

  /** Statements wait until this completes. */
  public volatile CompletableFuture<Boolean> statementStart =
      CompletableFuture.completedFuture(true);

  /** Runs whenever the planner prepares a fragment. */
  public volatile Runnable preparationListener = () -> {};

  /** Runs before each session opens, and may block or throw. */
  public volatile Consumer<SessionOptions> sessionListener = _ -> {};

  /** Discoveries wait until this completes. */
  public volatile CompletableFuture<Boolean> discoveryStart =
      CompletableFuture.completedFuture(true);

  /** Searches for a relation's name wait until this completes. */
  public volatile CompletableFuture<Boolean> nameSearchStart =
      CompletableFuture.completedFuture(true);

  /** Names that a search reports, but that no discovery serves. */
  public volatile List<String> unservedNames = List.of();

  public volatile List<UnservedRelation> unservedRelations = List.of();
  public volatile @Nullable MaintenanceTask maintenanceTask;
  public volatile String noteColumnName = "note";
  public volatile Type idType = Type.INTEGER;
  public volatile List<String> tableNames = List.of("orders", "salaries");

  /** For a backend's name, its further schemas, which have the same tables. */
  public volatile Map<String, List<String>> derivedSchemas = Map.of();

  @Override
  public String getType() {
    return "memory";
  }

  @Override
  public Class<Keys> getConfigurationClass() {
    return Keys.class;
  }

  @Override
  public Connector createConnector(String backendName, Keys configuration) {
    connectorCount.incrementAndGet();
    return new MemoryConnector(backendName, configuration);
  }

  @Override
  public boolean derivesSchemas(Keys configuration) {
    return true;
  }

  private final class MemoryConnector implements Connector, BackendSession {
    private final String name;

    private final Keys keys;

    MemoryConnector(String name, Keys keys) {
      this.keys = keys;
      this.name = name;
    }

    @Override
    public Discovery discoverRelations(RelationFilter filter) {
      discoveryCount.incrementAndGet();
      discoveryStart.join();
      checkHealth();
      Discovery discovery = createDiscovery();
      return unservedRelations.isEmpty()
          ? discovery
          : new Discovery(discovery.tables(), unservedRelations);
    }

    @Override
    public @Nullable Discovery readRelations(RelationFilter filter, Set<ExposedName> names) {
      if (!readsByName) {
        return null;
      }
      readByNameCount.incrementAndGet();
      checkHealth();
      List<Table> tables =
          createDiscovery().tables().stream()
              .filter(table -> names.contains(ExposedName.getFrom(table)))
              .toList();
      tables.forEach(table -> readTableNames.add(table.name()));
      return new Discovery(tables, unservedRelations);
    }

    @Override
    public @Nullable RelationListing listRelations(RelationFilter filter) {
      if (!readsByName) {
        return null;
      }
      listingCount.incrementAndGet();
      checkHealth();
      return new RelationListing(
          createDiscovery().tables().stream()
              .map(table -> new ListedRelation(ExposedName.getFrom(table), 0, true))
              .toList(),
          Set.of());
    }

    private Discovery createDiscovery() {
      List<TableColumn> columns =
          List.of(
                  new TableColumn("id", idType, false),
                  new TableColumn(noteColumnName, Type.TEXT, true),
                  new TableColumn("amount", Type.createNumeric(12, 2), true),
                  new TableColumn("added", Type.INTEGER, true))
              .subList(0, hasAddedColumn ? 4 : 3);
      return new Discovery(
          Stream.concat(Stream.of(name), derivedSchemas.getOrDefault(name, List.of()).stream())
              .flatMap(
                  schema ->
                      tableNames.stream()
                          .map(
                              table ->
                                  new Table(
                                      name,
                                      schema,
                                      table,
                                      columns,
                                      List.of(0),
                                      indexedTableNames.contains(table)
                                          ? List.of(List.of(0))
                                          : List.of(),
                                      null)))
              .toList());
    }

    @Override
    public Set<Table> findChangedTables(Set<Table> tables) {
      definitionCheckCount.incrementAndGet();
      checkHealth();
      return Sets.difference(tables, Set.copyOf(createDiscovery().tables()));
    }

    @Override
    public boolean mayHaveRelation(String schema, String relationName) {
      nameSearchCount.incrementAndGet();
      nameSearchStart.join();
      checkHealth();
      return tableNames.contains(relationName) || unservedNames.contains(relationName);
    }

    @Override
    public PreparedFragment prepareFragment(PlanNode fragment) {
      preparationListener.run();
      return fragment instanceof PlanNode.Scan scan ? new Scan(scan) : null;
    }

    @Override
    public BackendSession openSession(SessionOptions options) {
      sessionListener.accept(options);
      return this;
    }

    @Override
    public void checkHealth() {
      if (healthError instanceof Error error) {
        throw error;
      }
      if ("wrong".equals(keys.password())) {
        throw new BackendUnavailableException(name, "authentication failed", null);
      }
      if (isDown || downNames.contains(name)) {
        throw new BackendUnavailableException(name, "stopped by the test", null);
      }
    }

    @Override
    public void executeFragment(
        PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
      statementStart.join();
      scannedTableNames.add(((Scan) fragment).scan().table().getQualifiedName());
      checkHealth();
      if (preemptionCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
        throw SnapshotChangedException.createPreemption(name);
      }
      if (statementError instanceof SqlException error) {
        throw error;
      }
      if ("restricted".equals(keys.password())) {
        throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "permission denied");
      }
      PlanNode.Scan scan = ((Scan) fragment).scan();
      if (!(readsByName ? createDiscovery().tables() : discoverTables()).contains(scan.table())) {
        throw new SnapshotChangedException(name);
      }
      BatchWriter writer =
          new BatchWriter(scan.columns().stream().map(Column::type).toList(), sink);
      for (long id = 1; id <= ROW_COUNT; id++) {
        Object[] row = {id, id % 2 == 0 ? null : "n," + id, BigDecimal.valueOf(150 * id, 2), id};
        for (int index = 0; index < scan.columns().size(); index++) {
          writer.getColumn(index).appendValue(row[scan.columnIndexes().get(index)]);
        }
        writer.endRow();
      }
      writer.finish();
    }

    @Override
    public @Nullable MaintenanceTask findMaintenanceTask() {
      return maintenanceTask;
    }

    @Override
    public void cancel() {}

    @Override
    public void close() {
      closeCount.incrementAndGet();
    }
  }
}
