package dev.shunter.catalog.backend;

import static dev.shunter.catalog.backend.StatementWaits.waitForRuns;
import static dev.shunter.catalog.backend.StatementWaits.waitInStatement;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.DeclaredSchemas;
import dev.shunter.catalog.SchemaOwners;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.configuration.BackendConfiguration;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.concurrent.PeriodicTask;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.FragmentDistributor;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.core.connector.SplittingConnector;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.executor.Backend;
import dev.shunter.segments.sharing.SharedBackend;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.sql.QueryTemplate;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The configured backends, and the catalog of their tables. Thread-safe. */
public final class BackendRegistry implements BackendDirectory, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackendRegistry.class);
  private static final Duration FIRST_DISCOVERY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration SCHEMA_COMMIT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RESUMPTION_DURATION = Duration.ofSeconds(1);
  private static final int SYSTEM_CONNECTION_LIMIT = 4096;

  private final ClusterState cluster;
  private final FunctionRegistry functions;
  private final CatalogStore catalogStore;
  private final Backend systemBackend;
  private final Discovery systemTables;
  private final PeriodicTask scheduler = new PeriodicTask("backend-availability");
  private final PeriodicTask schemaCommitTask = new PeriodicTask("declared-schemas");
  private final long creationNanos = System.nanoTime();
  final PauseDetector pauses = new PauseDetector(creationNanos);

  /** Not in service. One outlives a rejected reload only to finish a slow first discovery. */
  private final List<ManagedBackend> candidates = new CopyOnWriteArrayList<>();

  private volatile Map<String, ManagedBackend> backends = Map.of();
  private final TableRefresher refresher = new TableRefresher(() -> backends);
  private SnapshotBuilder snapshots;
  private volatile CatalogSnapshot catalog;
  private @Nullable FragmentDistributor distributor;
  private @Nullable PeerHostCheck hostCheck;
  private @Nullable SharedCopies sharedCopies;
  private List<View> views = List.of();

  /** Whether a configuration is in service, so that the next one can be rejected. */
  private volatile boolean isConfigured;

  private volatile SchemaOwners schemaOwners = new SchemaOwners(Map.of(), views);
  private volatile Supplier<Collection<View>> createdViews = List::of;
  private volatile BiConsumer<QueryTemplate, CatalogSnapshot> ownerGrantCheck = (_, _) -> {};

  public BackendRegistry(
      Connector systemConnector,
      FunctionRegistry functions,
      ClusterState cluster,
      CatalogStore catalogStore) {
    this.functions = functions;
    this.catalogStore = catalogStore;
    this.cluster = cluster;
    systemBackend = new Backend(SYSTEM_BACKEND, systemConnector);
    systemBackend.setConnectionLimit(SYSTEM_CONNECTION_LIMIT);
    systemTables = new Discovery(systemConnector.discoverTables());
    snapshots = new SnapshotBuilder(systemTables, backends, views, schemaOwners, 0);
    catalog = snapshots.updateSnapshot();
    scheduler.start(
        HealthMonitor.UPDATE_INTERVAL,
        () -> {
          pauses.findPauseEnd(System.nanoTime());
          backends.values().forEach(managed -> managed.health.updateAvailability());
        });
    schemaCommitTask.start(SCHEMA_COMMIT_INTERVAL, this::commitDeclaredSchemas);
  }

  /**
   * Tests whether a pause of this process may have caused a timeout in work that started at {@code
   * timeNanos}. Work that starts just after a pause can share a check or a probe from before it, so
   * a true result is returned only once those have failed too.
   */
  public boolean wasPausedSince(long timeNanos) {
    long pauseEndNanos = pauses.findPauseEnd(System.nanoTime());
    long resumptionEndNanos = pauseEndNanos + RESUMPTION_DURATION.toNanos();
    if (pauseEndNanos == creationNanos || resumptionEndNanos - timeNanos <= 0) {
      return false;
    }
    Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(resumptionEndNanos - System.nanoTime()));
    return true;
  }

  /**
   * Adds, replaces and removes backends and views. A new connector takes over after its first
   * attempt at discovery, so queries see no gap. Must not be called concurrently.
   *
   * @throws ReloadRejectedException and changes nothing, if a working backend or view would fail
   */
  public void applyConfiguration(
      Map<String, BackendConfiguration> configurations, List<View> newViews) {
    Map<String, ManagedBackend> previous = backends;
    Map<String, ManagedBackend> next = new LinkedHashMap<>();
    configurations.forEach((name, keys) -> next.put(name, obtainBackend(name, keys)));
    SchemaOwners newOwners = new SchemaOwners(configurations, newViews);
    waitForRuns(
        next.values().stream().map(managed -> managed.discovery.poller.getFirstPoll()),
        FIRST_DISCOVERY_TIMEOUT);
    long connectorGeneration =
        catalog.getConnectorGeneration() + (next.values().containsAll(previous.values()) ? 0 : 1);
    SnapshotBuilder newSnapshots =
        new SnapshotBuilder(systemTables, next, newViews, newOwners, connectorGeneration);
    try {
      rejectRegressions(next, newViews, newSnapshots);
      commitDeclaredSchemas();
    } catch (RuntimeException exception) {
      closeCandidates(
          candidate ->
              candidate.discovery.poller.getFirstPoll().isDone() || !next.containsValue(candidate));
      throw exception;
    }
    next.values().forEach(ManagedBackend::commitStagedWrites);
    isConfigured = true;
    candidates.removeIf(next::containsValue);
    closeCandidates(_ -> true);
    synchronized (this) {
      boolean isChanged = !next.equals(previous) || !newViews.equals(views);
      configurations.forEach(
          (name, keys) -> Objects.requireNonNull(next.get(name)).adoptConfiguration(keys));
      backends = next;
      views = newViews;
      schemaOwners = newOwners;
      if (isChanged) {
        snapshots = newSnapshots;
        catalog = snapshots.updateSnapshot();
      }
    }
    previous.values().stream()
        .filter(managed -> !next.containsValue(managed))
        .forEach(ManagedBackend::retire);
  }

  List<ManagedBackend> listManagedBackends() {
    return List.copyOf(backends.values());
  }

  /** Must precede the first configuration. */
  public void setDistributor(FragmentDistributor newDistributor) {
    distributor = newDistributor;
  }

  /** Must precede the first configuration. */
  public void setHostCheck(PeerHostCheck newHostCheck) {
    hostCheck = newHostCheck;
  }

  /** See {@link SharedCopies#waitForCopies}. */
  public void waitForCopies() throws InterruptedException {
    if (sharedCopies != null) {
      sharedCopies.waitForCopies();
    }
  }

  void setSharedCopies(SharedCopies newSharedCopies) {
    sharedCopies = newSharedCopies;
  }

  /**
   * Makes later configurations keep the views of {@code source} working.
   *
   * @param grantCheck throws unless the owners of a template's views may read their relations
   */
  public void setCreatedViews(
      Supplier<Collection<View>> source, BiConsumer<QueryTemplate, CatalogSnapshot> grantCheck) {
    ownerGrantCheck = grantCheck;
    createdViews = source;
  }

  public TableRefresher getRefresher() {
    return refresher;
  }

  /** Records that a query reads {@code table}, so that its definition is kept up to date. */
  public void recordUse(Table table) {
    if (backends.get(table.backend()) instanceof ManagedBackend managed) {
      managed.discovery.poller.recordUse(ExposedName.getFrom(table));
    }
  }

  public CatalogSnapshot getCatalog() {
    return catalog;
  }

  public InferredNameCommands createNameCommands() {
    return new InferredNameCommands(this, catalogStore);
  }

  public List<BackendStatus> listStatuses() {
    return backends.values().stream().map(ManagedBackend::getStatus).toList();
  }

  @Override
  public @Nullable String findPublisher(String backend) {
    return backends.get(backend) instanceof ManagedBackend managed
            && managed.sharing instanceof SharedBackend shared
        ? shared.getStatus().publisher()
        : null;
  }

  /** Returns the copies that this planner publishes. */
  public List<TableCopy> listCopies() {
    return backends.values().stream()
        .flatMap(managed -> managed.backend.getCopies().listCopies().stream())
        .toList();
  }

  /**
   * Runs {@link PrimaryTrackingConnector#resetPrimary} for the backend {@code name}. If that no
   * longer has {@code failover_hosts}, deletes its record and returns an empty string.
   */
  public String resetPrimary(String name) {
    if (findTrackingConnector(name) instanceof PrimaryTrackingConnector connector) {
      var reset =
          CompletableFuture.supplyAsync(connector::resetPrimary, Thread::startVirtualThread);
      waitInStatement(reset);
      return reset.resultNow();
    }
    PrimaryStore store = new CatalogPrimaryStore(catalogStore, name, cluster.createRecoveryTest());
    if (!store.getPrimaries().isEmpty()) {
      while (!store.replacePrimaries(store.getPrimaries(), List.of())) {
        LOGGER.debug("Another planner has changed the recorded primaries of {}", name);
      }
      return "";
    }
    throw new SqlException(
        SqlState.UNDEFINED_OBJECT,
        "\"%s\" is not a PostgreSQL backend with failover_hosts".formatted(name));
  }

  @Nullable PrimaryTrackingConnector findTrackingConnector(String name) {
    return backends.get(name) instanceof ManagedBackend managed
            && managed.backend.getConnector() instanceof PrimaryTrackingConnector connector
        ? connector
        : null;
  }

  /** Waits briefly for the first discoveries that began only once the cluster was ready. */
  public void loadInferredSchemas() {
    if (cluster.readiness().getAsBoolean()) {
      waitForRuns(
          backends.values().stream()
              .map(managed -> managed.discovery)
              .filter(TableDiscovery::infersSchema)
              .map(discovery -> discovery.poller.getFirstPoll()),
          FIRST_DISCOVERY_TIMEOUT);
    }
  }

  @Override
  public Backend getBackend(String name) {
    ManagedBackend managed = backends.get(name);
    if (managed != null) {
      return managed.backend;
    }
    if (name.equals(SYSTEM_BACKEND)) {
      return systemBackend;
    }
    throw new BackendUnavailableException(name, "it was removed from the configuration", null);
  }

  /** Throws unless the configuration enables the native queries of the backend {@code name}. */
  public void requireNativeQueries(String name) {
    if (!(backends.get(name) instanceof ManagedBackend managed)) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "backend \"" + name + "\" does not exist");
    }
    managed.requireNativeQueries();
  }

  @Override
  public List<Table> listTables() {
    return backends.values().stream()
        .flatMap(managed -> managed.getRelations().tables().stream())
        .toList();
  }

  @Override
  public void requestRefresh(String backend, List<Table> tables) {
    if (backends.get(backend) instanceof ManagedBackend managed) {
      managed.discovery.poller.recordSuspects(
          tables.stream()
              .filter(table -> table.backend().equals(backend))
              .map(ExposedName::getFrom)
              .toList());
    }
  }

  @Override
  public void close() {
    scheduler.close();
    schemaCommitTask.close();
    closeCandidates(_ -> true);
    backends.values().forEach(ManagedBackend::close);
  }

  private void commitDeclaredSchemas() {
    if (cluster.readiness().getAsBoolean()) {
      new DeclaredSchemas(catalogStore)
          .commitSchemas(
              schemaOwners.listDerivableSchemas(
                  (name, schema) ->
                      backends.get(name) instanceof ManagedBackend managed
                          && managed.discovery.getState().lacksSchema(schema)));
    }
  }

  private ManagedBackend obtainBackend(String name, BackendConfiguration configuration) {
    for (ManagedBackend existing : Iterables.concat(backends.values(), candidates)) {
      if (existing.backend.getName().equals(name) && existing.canAdopt(configuration)) {
        return existing;
      }
    }
    ManagedBackend candidate =
        new ManagedBackend(
            name, configuration, cluster, catalogStore, isConfigured, this::publishTables);
    if (distributor != null
        && candidate.backend.getConnector() instanceof SplittingConnector connector) {
      connector.setDistributor(distributor);
    }
    if (hostCheck instanceof PeerHostCheck check
        && candidate.backend.getConnector() instanceof PrimaryTrackingConnector connector) {
      connector.setPeerCheck(host -> check.isHostInUse(name, host));
    }
    if (sharedCopies != null) {
      sharedCopies.addBackend(candidate, configuration);
    }
    candidates.add(candidate);
    return candidate;
  }

  private void closeCandidates(Predicate<ManagedBackend> isObsolete) {
    List<ManagedBackend> obsolete = candidates.stream().filter(isObsolete).toList();
    candidates.removeAll(obsolete);
    obsolete.forEach(ManagedBackend::close);
  }

  private void rejectRegressions(
      Map<String, ManagedBackend> next, List<View> newViews, SnapshotBuilder newSnapshots) {
    next.forEach(
        (name, replacement) -> {
          ManagedBackend current = backends.get(name);
          if (current != null
              && !current.equals(replacement)
              && replacement.findQueryFailure() instanceof String failure
              && current.findQueryFailure() == null) {
            throw new ReloadRejectedException("backends." + name, failure);
          }
        });
    Collection<View> created = createdViews.get();
    DeclaredSchemas declared = new DeclaredSchemas(catalogStore);
    new ViewRegressionCheck(
            functions,
            declared.restrictCatalog(catalog, created, Set.of()).withCreatedViews(created),
            declared
                .restrictCatalog(newSnapshots.updateSnapshot(), created, Set.of())
                .withCreatedViews(created),
            name ->
                backends.get(name) instanceof ManagedBackend current
                    && current.findQueryFailure() != null,
            ownerGrantCheck)
        .rejectRegressions(created, newViews);
  }

  /** A candidate's discovery changes nothing. */
  private synchronized void publishTables(ManagedBackend source) {
    if (backends.containsValue(source)) {
      catalog = snapshots.updateSnapshot();
    }
  }
}
