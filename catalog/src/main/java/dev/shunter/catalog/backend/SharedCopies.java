package dev.shunter.catalog.backend;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.Protocol;
import dev.shunter.cluster.runtime.Polling;
import dev.shunter.configuration.BackendConfiguration;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.PeriodicTask;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.ValueDigest;
import dev.shunter.peers.ClusterNetwork;
import dev.shunter.peers.Topic;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.sharing.Announcement;
import dev.shunter.segments.sharing.Announcements;
import dev.shunter.segments.sharing.BackendCatalog;
import dev.shunter.segments.sharing.CopySharing;
import dev.shunter.segments.sharing.CopySharing.Membership;
import dev.shunter.segments.sharing.PlannerServices;
import dev.shunter.segments.sharing.SavedVersions;
import dev.shunter.segments.sharing.SharedBackend;
import dev.shunter.segments.table.SystemScheduler;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.transfer.FileExchange;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a planner's {@link CopySharing} on its cluster, for its configured backends. */
public final class SharedCopies implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedCopies.class);
  private static final Duration VERSION_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterNode<?> cluster;
  private final BackendRegistry registry;
  private final FileStorage storage;
  private final FileExchange files;
  private final CopySharing sharing;
  private final SavedVersions savedVersions;
  private final PeriodicTask ticker = new PeriodicTask("copy-sharing");
  private boolean isShared;
  private final AtomicLong tickCount = new AtomicLong();

  /** Must precede the registry's first configuration. */
  public SharedCopies(
      String nodeName,
      @Nullable String zone,
      ClusterNode<?> cluster,
      BackendRegistry registry,
      SegmentStore store,
      FileStorage storage) {
    this.cluster = cluster;
    this.registry = registry;
    this.storage = storage;
    Topic<Announcement> topic = new Topic<>(cluster, "copies.roles.1", Announcement.class);
    Announcements announcements =
        new Announcements(
            nodeName, ThreadLocalRandom.current().nextLong(), zone, topic::sendMessage);
    topic.registerHandler(announcements::receiveAnnouncement);
    ClusterNetwork network = new ClusterNetwork(cluster, nodeName, announcements::findZone);
    files = new FileExchange(storage, network, SystemScheduler.INSTANCE, this::listVersions);
    sharing = new CopySharing(network, announcements, new PlannerServices(store, files));
    savedVersions = new SavedVersions(storage, Protocol.getNewest().getNumber());
    registry.setSharedCopies(this);
    ticker.start(CopySharing.TICK, this::runTick);
  }

  /** Blocks, for a bounded time, until this planner has the copies that its peers have. */
  public void waitForCopies() throws InterruptedException {
    // The running tick may have started before the cluster was known.
    long firstTickCount = tickCount.get() + 2;
    Polling.waitUntil(
        () ->
            tickCount.get() >= firstTickCount
                && !sharing.isCatchingUp()
                && !savedVersions.isRestoring(),
        VERSION_TIMEOUT);
    if (!files.waitForFiles()) {
      LOGGER.warn("This planner starts before it has all files of the copies");
    }
  }

  @Override
  public void close() {
    ticker.close();
    sharing.close(System.nanoTime());
    listBackends().forEach(savedVersions::saveVersions);
    files.close();
  }

  /** Connects a new backend, before any query can use it. */
  void addBackend(ManagedBackend managed, BackendConfiguration configuration) {
    SharedBackend shared =
        sharing.createBackend(
            managed.backend.getName(),
            managed.backend.getCopies(),
            new ManagedCatalog(managed, computeGroup(managed, configuration)));
    managed.backend.setReplica(shared.getReplica());
    managed.sharing = shared;
  }

  private void runTick() {
    // The protocol is unknown while a node recovers, but a cluster never returns to an older one.
    if (!isShared && cluster.getDefinitionStore().supportsProtocol(Protocol.SAVED_TABLES)) {
      isShared = true;
      storage.setShared(true);
    }
    Membership membership =
        cluster.findConnectionRefusal().isEmpty() ? Membership.ELIGIBLE : Membership.INELIGIBLE;
    sharing.runTick(listBackends(), isShared ? membership : Membership.ALONE, System.nanoTime());
    listBackends().forEach(savedVersions::restoreVersions);
    tickCount.incrementAndGet();
  }

  private List<SharedBackend> listBackends() {
    return registry.listManagedBackends().stream()
        .flatMap(managed -> Stream.ofNullable(managed.sharing))
        .toList();
  }

  private List<TableVersion> listVersions() {
    return listBackends().stream()
        .flatMap(backend -> backend.getReplica().listVersions().stream())
        .toList();
  }

  /** Covers all that decides which rows the backend shows, and to whom. */
  private static String computeGroup(ManagedBackend managed, BackendConfiguration configuration) {
    return managed.backend.getName()
        + "/"
        + ValueDigest.computeDigest(
            List.of(
                configuration.connectorKeys(),
                configuration.commonKeys().include(),
                configuration.commonKeys().exclude()));
  }

  private record ManagedCatalog(ManagedBackend managed, String group) implements BackendCatalog {
    @Override
    public String getGroup() {
      return group;
    }

    @Override
    public boolean isAvailable() {
      return managed.backend.isAvailable() && managed.discovery.poller.getFirstSuccess().isDone();
    }

    @Override
    public @Nullable Table findTable(String schema, String name) {
      return managed.getRelations().tables().stream()
          .filter(table -> table.name().equals(name) && table.schema().equals(schema))
          .findFirst()
          .orElse(null);
    }

    @Override
    public void refreshTable(String schema, String name) {
      var _ = managed.discovery.startRead(List.of(new ExposedName(schema, name)));
    }
  }
}
