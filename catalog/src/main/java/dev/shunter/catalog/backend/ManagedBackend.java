package dev.shunter.catalog.backend;

import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.configuration.BackendConfiguration;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.PeriodicTask;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.FactRecordingConnector;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.executor.Backend;
import dev.shunter.segments.sharing.SharedBackend;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A configured backend with its background tasks. */
final class ManagedBackend implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManagedBackend.class);

  static final Duration RETIREMENT_POLL_INTERVAL = Duration.ofSeconds(5);

  final Backend backend;
  final TableDiscovery discovery;
  final HealthMonitor health;
  volatile @Nullable SharedBackend sharing;
  private final StagedStores stores = new StagedStores();
  private final @Nullable Thread hostRecordRemoval;
  private volatile BackendConfiguration configuration;

  /**
   * @param isStaged whether nothing may be committed to {@code catalogStore} before {@link
   *     #commitStagedWrites}
   */
  ManagedBackend(
      String name,
      BackendConfiguration configuration,
      ClusterState cluster,
      CatalogStore catalogStore,
      boolean isStaged,
      Consumer<ManagedBackend> onTablesChanged) {
    this.configuration = configuration;
    if (!isStaged) {
      stores.commitWrites();
    }
    backend = new Backend(name, configuration.createConnector(name));
    if (backend.getConnector() instanceof FactRecordingConnector connector) {
      connector.setFacts(new BackendFacts(name, catalogStore, cluster));
    }
    PrimaryStore primaryStore =
        stores.wrapPrimaryStore(
            new CatalogPrimaryStore(catalogStore, name, cluster.createRecoveryTest()));
    if (backend.getConnector() instanceof PrimaryTrackingConnector connector) {
      connector.setPrimaryStore(primaryStore);
      hostRecordRemoval = null;
    } else {
      hostRecordRemoval = UnusedHostRecord.startRemoval(primaryStore);
    }
    backend.enableMerging();
    backend.getQueue().setQueuedLimit(configuration.commonKeys().maxQueued());
    backend.getCopies().setByteLimit(configuration.commonKeys().getCopyByteLimit());
    // Every member may use one connection before it has a lease.
    backend.setConnectionLimit(1);
    InferredTableWatcher watcher =
        backend.getConnector().findInferredSchema() instanceof InferredSchema schema
            ? new InferredTableWatcher(
                schema.getCatalog(),
                stores.wrapTableStore(
                    new CatalogTableStore(catalogStore, name, cluster.releasedFacts())),
                cluster.readiness())
            : null;
    discovery =
        new TableDiscovery(
            backend,
            configuration.commonKeys().createFilter(),
            this::getRefreshInterval,
            new SharedRevision(
                catalogStore,
                name,
                () -> stores.isCommitted() && cluster.leadership().getAsBoolean()),
            watcher,
            () -> onTablesChanged.accept(this));
    health = new HealthMonitor(backend, discovery.poller::requestPoll);
  }

  /** Returns the reason of a connector's failure, without a prefix that names the backend. */
  static String describeFailure(Throwable failure) {
    return failure instanceof SqlException
        ? String.valueOf(failure.getMessage())
            .replaceFirst("^backend \"\\w+\" is unreachable: ", "")
        : failure.toString();
  }

  /** Tests whether the connector can stay if the configuration becomes {@code other}. */
  boolean canAdopt(BackendConfiguration other) {
    return configuration.connectorKeys().equals(other.connectorKeys())
        && configuration.authorityTexts().equals(other.authorityTexts())
        && configuration.commonKeys().include().equals(other.commonKeys().include())
        && configuration.commonKeys().exclude().equals(other.commonKeys().exclude());
  }

  /** Runs a query, and returns why the backend answers none, or null if it does. */
  @Nullable String findQueryFailure() {
    if (!getStatus().isAvailable()) {
      return describeUnavailability();
    }
    if (discovery.getState().listing() instanceof RelationListing listing) {
      Set<ExposedName> names =
          listing.relations().stream()
              .filter(relation -> !relation.isHidden())
              .limit(TestQuery.MAXIMUM_TABLE_COUNT)
              .map(RelationListing.ListedRelation::name)
              .collect(Collectors.toSet());
      try {
        TableRefresher.requireRead(this, discovery.startLoad(names));
      } catch (BackendUnavailableException failure) {
        return failure.getReason();
      }
    }
    List<Table> tables = getRelations().tables();
    return tables.isEmpty()
        ? "it serves no table"
        : TestQuery.findFailure(backend.getConnector(), tables);
  }

  String describeUnavailability() {
    return Objects.requireNonNullElse(getStatus().error(), "its tables have not been read yet");
  }

  /** After a failure, a discovery proposes the changes again, or reports why it cannot. */
  void commitStagedWrites() {
    try {
      stores.commitWrites();
    } catch (SqlException failure) {
      LOGGER.warn(
          "Cannot commit the discovery of backend {}: {}", backend.getName(), failure.getMessage());
      discovery.poller.requestPoll();
    }
  }

  void adoptConfiguration(BackendConfiguration newConfiguration) {
    configuration = newConfiguration;
    backend.getQueue().setQueuedLimit(newConfiguration.commonKeys().maxQueued());
    backend.getCopies().setByteLimit(newConfiguration.commonKeys().getCopyByteLimit());
  }

  void requireNativeQueries() {
    String name = backend.getName();
    if (!configuration.factory().supportsNativeQueries()) {
      throw SqlException.createUnsupported(
          "a native query in backend \"%s\" of type %s"
              .formatted(name, configuration.commonKeys().type()));
    }
    if (!configuration.commonKeys().nativeQueries()) {
      throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "native queries are disabled in backend \"" + name + "\"")
          .withHint("An operator enables them with backends." + name + ".native_queries.");
    }
  }

  int getMaxConnections() {
    return configuration.commonKeys().maxConnections();
  }

  /** Returns the {@code concurrency} of the whole cluster. */
  int getConcurrency() {
    if (configuration.commonKeys().concurrency() instanceof Integer declared) {
      return declared;
    }
    OptionalInt coreCount = discovery.poller.getCoreCount();
    // A statement also spends time in the network, on disk and in this planner.
    return coreCount.isPresent()
        ? Math.ceilDiv(4 * coreCount.getAsInt(), 3)
        : Math.ceilDiv(getMaxConnections(), 2);
  }

  /** Returns the relations whose definitions have been read. */
  Discovery getRelations() {
    return discovery.getState().definitions();
  }

  BackendStatus getStatus() {
    String outageReason = health.getOutageReason();
    return new BackendStatus(
        backend.getName(),
        configuration.commonKeys().type(),
        outageReason == null && discovery.getState().isComplete(),
        outageReason != null ? outageReason : discovery.poller.getFailureReason(),
        discovery.getState().countTables(),
        backend.getConnectionLimit(),
        backend.getActiveCount(),
        backend.getQueuedCount(),
        backend.getSavedStatementCount(),
        backend.getCopies().getStatistics(),
        sharing instanceof SharedBackend shared ? shared.getStatus() : SharedBackend.Status.NONE);
  }

  /** Closes the backend in the background, after the queries that still use it. */
  void retire() {
    discovery.close();
    Thread.ofPlatform().name("retired-" + backend.getName()).daemon().start(this::closeWhenUnused);
  }

  /** The registry no longer applies the health checks, which the remaining queries still need. */
  private void closeWhenUnused() {
    try (this;
        var task = new PeriodicTask("retired-availability")) {
      task.start(HealthMonitor.UPDATE_INTERVAL, health::updateAvailability);
      do {
        Thread.sleep(RETIREMENT_POLL_INTERVAL);
      } while (backend.isInUse());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private Duration getRefreshInterval() {
    return configuration.commonKeys().refreshInterval();
  }

  @Override
  public void close() {
    if (hostRecordRemoval != null) {
      hostRecordRemoval.interrupt();
    }
    health.close();
    discovery.close();
    backend.getCopies().setByteLimit(0);
    backend.getConnector().close();
  }
}
