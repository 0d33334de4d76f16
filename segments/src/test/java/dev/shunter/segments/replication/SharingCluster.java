package dev.shunter.segments.replication;

import static dev.shunter.segments.replication.SimulatedScheduler.MILLISECOND;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.file.CopyLimits;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.load.BudgetClaim;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.sharing.Announcement;
import dev.shunter.segments.sharing.Announcements;
import dev.shunter.segments.sharing.BackendCatalog;
import dev.shunter.segments.sharing.CopyServices;
import dev.shunter.segments.sharing.CopySharing;
import dev.shunter.segments.sharing.CopySharing.Membership;
import dev.shunter.segments.sharing.SharedBackend;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.transfer.ChunkReader;
import dev.shunter.segments.transfer.FileExchange;
import dev.shunter.segments.transfer.SimulatedNetwork;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Planners that elect the publishers of one {@link ModelBackend}, in simulated time. */
final class SharingCluster {
  private static final long BYTE_LIMIT = 1 << 20;
  private static final int ZONE_COUNT = 3;

  /** One process. It loads each table that misses whole. */
  final class Planner implements CopyServices {
    final String name;
    final String zone;
    final SimulatedNetwork network;
    final List<BackendCopies> copies = new ArrayList<>();
    final List<PlannerFeed> feeds = new ArrayList<>();
    final List<SharedBackend> backends = new ArrayList<>();
    final Set<BackendCopies> publishedCopies = new HashSet<>();
    final List<BudgetClaim> receivedClaims = new ArrayList<>();

    /** The definitions that it has read, and those that it would read. */
    List<Table> knownTables = ModelHistory.TABLES;

    List<Table> readableTables = ModelHistory.TABLES;
    Membership membership = Membership.ELIGIBLE;
    boolean reachesBackend = true;
    int publisherStartCount;
    Consumer<BudgetClaim> claimSink;

    private final Announcements announcements;
    private final FileExchange files;
    final CopySharing sharing;
    private final Set<TableCopy> loadingCopies = new HashSet<>();
    private long pauseEndNanos;
    private boolean isStopped;

    private Planner(int index, String configuration) {
      name = "planner" + index;
      zone = "zone" + index % ZONE_COUNT;
      network = new SimulatedNetwork(scheduler, networks, name, zone);
      announcements =
          new Announcements(name, scheduler.random.nextLong(), zone, this::sendAnnouncement);
      files =
          new FileExchange(
              new FileStorage(CopyLimits.createInMemory(BYTE_LIMIT)), network, scheduler, List::of);
      sharing = new CopySharing(network, announcements, this);
      for (int number = 0; number < backendCount; number++) {
        feeds.add(new PlannerFeed(backend, hidesLateFeedStart));
        copies.add(new BackendCopies(feeds.getLast().access));
        copies.getLast().setByteLimit(BYTE_LIMIT);
        backends.add(
            sharing.createBackend(
                "backend" + number, copies.getLast(), new Catalog(number + "/" + configuration)));
      }
      scheduleTick();
    }

    /** Returns the publisher of the first backend, which all queries read. */
    String findPublisher() {
      return backends.getFirst().getStatus().publisher();
    }

    ModelQuery startQuery(List<ModelQuery.Lookup> lookups, boolean hasAllParameters) {
      return new ModelQuery(
          backend, copies.getFirst(), backends.getFirst().getReplica(), lookups, hasAllParameters);
    }

    void pauseFor(long nanos) {
      pauseEndNanos = scheduler.getNanos() + nanos;
      network.pauseFor(nanos);
    }

    boolean isPaused() {
      return scheduler.getNanos() < pauseEndNanos;
    }

    void stopProcess() {
      isStopped = true;
      planners.remove(name);
      network.leaveNetwork();
      files.close();
      copies.forEach(each -> each.setByteLimit(0));
      sharing.runTick(List.of(), Membership.ALONE, scheduler.getNanos());
    }

    @Override
    public void startPublishing(BackendCopies published, Consumer<BudgetClaim> newClaimSink) {
      publishedCopies.add(published);
      publisherStartCount++;
      claimSink = newClaimSink;
    }

    @Override
    public void stopPublishing(BackendCopies published) {
      publishedCopies.remove(published);
    }

    @Override
    public void adoptCopy(BackendCopies published, TableCopy copy) {
      adoptionCount++;
    }

    @Override
    public FileStorage getStorage() {
      return FileStorage.IN_MEMORY;
    }

    @Override
    public void recordMiss(BackendCopies missed, Miss miss) {
      if (publishedCopies.contains(missed) && loadingCopies.add(miss.copy())) {
        scheduler.startTask(() -> loadTable(miss.copy()));
      }
    }

    @Override
    public void receiveClaim(BudgetClaim claim) {
      receivedClaims.add(claim);
    }

    @Override
    public void keepFiles(List<TableVersion> versions) {}

    @Override
    public ChunkReader createChunkReader(String publisherName) {
      return files.createReader(publisherName);
    }

    private void loadTable(TableCopy copy) {
      try {
        copy.loadSegments(
            new SegmentLoad(
                List.of(new Segment(Region.WHOLE_TABLE, BitSet.valueOf(new long[] {0b111}))),
                BYTE_LIMIT,
                ModelQuery.computeDeadlineNanos()));
        loadCount++;
      } catch (SqlException _) {
        // As in the store, a later miss repeats the load.
      } finally {
        loadingCopies.remove(copy);
      }
    }

    private void scheduleTick() {
      var _ =
          scheduler.scheduleAction(
              this::runTick, CopySharing.TICK.toNanos() + scheduler.random.nextLong(MILLISECOND));
    }

    private void runTick() {
      if (!isStopped) {
        if (!isPaused()) {
          sharing.runTick(backends, membership, scheduler.getNanos());
        }
        scheduleTick();
      }
    }

    /** The cluster relays announcements around a cut link. */
    private void sendAnnouncement(List<String> peers, Announcement announcement) {
      for (String peer : peers) {
        if (planners.get(peer) instanceof Planner recipient
            && scheduler.random.nextDouble() >= announcementLossRate) {
          var _ =
              scheduler.scheduleAction(
                  () -> recipient.announcements.receiveAnnouncement(announcement),
                  scheduler.drawNanos(MILLISECOND));
        }
      }
    }

    private final class Catalog implements BackendCatalog {
      private final String group;

      Catalog(String group) {
        this.group = group;
      }

      @Override
      public String getGroup() {
        return group;
      }

      @Override
      public boolean isAvailable() {
        return reachesBackend;
      }

      @Override
      public Table findTable(String schema, String tableName) {
        return knownTables.stream()
            .filter(table -> table.name().equals(tableName))
            .findAny()
            .orElse(null);
      }

      @Override
      public void refreshTable(String schema, String tableName) {
        var _ = scheduler.scheduleAction(() -> knownTables = readableTables, 20 * MILLISECOND);
      }
    }
  }

  final SimulatedScheduler scheduler;
  final ModelBackend backend;
  int backendCount = 1;
  double announcementLossRate;

  /** Whether a copy is adopted across the gap before a feed's start, which is a defect. */
  boolean hidesLateFeedStart;

  /** The successful loads of all planners. */
  int loadCount;

  int adoptionCount;

  private final Map<String, Planner> planners = new TreeMap<>();
  private final Map<String, SimulatedNetwork> networks = new TreeMap<>();

  SharingCluster(long seed, ModelBackend.Tracking tracking) {
    scheduler = new SimulatedScheduler(seed);
    backend = new ModelBackend(scheduler, tracking);
  }

  Planner startPlanner(int index, String configuration) {
    Planner planner = new Planner(index, configuration);
    planners.put(planner.name, planner);
    return planner;
  }

  /** Starts the planners with the indexes below {@code count} that are not running. */
  void startPlanners(int count) {
    IntStream.range(0, count)
        .filter(index -> !planners.containsKey("planner" + index))
        .forEach(index -> startPlanner(index, "shared"));
  }

  Planner getPlanner(String name) {
    return planners.get(name);
  }

  List<Planner> listPlanners() {
    return List.copyOf(planners.values());
  }

  /** Returns the planners that publish the first backend. */
  List<Planner> listPublishers() {
    return planners.values().stream()
        .filter(planner -> planner.publishedCopies.contains(planner.copies.getFirst()))
        .toList();
  }

  /** Runs {@code scenario} as a task, and then stops all planners. */
  void runScenario(Runnable scenario) {
    scheduler.runUntilIdle(
        () -> {
          try {
            scenario.run();
          } finally {
            listPlanners().forEach(Planner::stopProcess);
          }
        });
  }
}
