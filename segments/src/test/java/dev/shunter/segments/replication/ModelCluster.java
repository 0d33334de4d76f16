package dev.shunter.segments.replication;

import com.google.common.collect.Maps;
import dev.shunter.core.catalog.Table;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import dev.shunter.segments.table.TableCopy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** The publishers and replicas of one {@link ModelBackend}. */
final class ModelCluster {
  private static final long BYTE_LIMIT = 1 << 20;

  final class PublisherNode {
    final BackendCopies copies = createCopies();
    final List<Miss> misses = new ArrayList<>();
    final Publisher publisher = new Publisher(copies, misses::add);
    final Map<Table, TableCopy> copiesByTable = Maps.toMap(ModelHistory.TABLES, copies::findCopy);

    void loadSegments(Table table, List<Region> regions) {
      BitSet columns = BitSet.valueOf(new long[] {0b111});
      copiesByTable
          .get(table)
          .loadSegments(
              new SegmentLoad(
                  regions.stream().map(region -> new Segment(region, columns)).toList(),
                  BYTE_LIMIT,
                  ModelQuery.computeDeadlineNanos()));
    }
  }

  final class ReplicaNode {
    final BackendCopies copies = createCopies();
    final Replica replica = new Replica(scheduler);
    private final long requestIntervalNanos;
    PublisherNode publisher;
    SimulatedLink link;

    ReplicaNode(long requestIntervalNanos) {
      this.requestIntervalNanos = requestIntervalNanos;
    }

    void connectPublisher(PublisherNode newPublisher) {
      if (link != null) {
        link.closeLink();
      }
      publisher = newPublisher;
      link =
          new SimulatedLink(
              scheduler,
              publisher.publisher,
              replica,
              requestIntervalNanos,
              defect,
              () -> connectPublisher(publisher));
    }

    ModelQuery startQuery(List<ModelQuery.Lookup> lookups, boolean hasAllParameters) {
      return new ModelQuery(backend, copies, replica, lookups, hasAllParameters);
    }
  }

  final SimulatedScheduler scheduler;
  final ModelBackend backend;

  private final SimulatedLink.Defect defect;
  private final List<BackendCopies> allCopies = new ArrayList<>();

  ModelCluster(long seed, ModelBackend.Tracking tracking, SimulatedLink.Defect defect) {
    this.defect = defect;
    scheduler = new SimulatedScheduler(seed);
    backend = new ModelBackend(scheduler, tracking);
    backend.hidesFeedGaps = defect == SimulatedLink.Defect.CROSSED_FEED_GAP;
  }

  PublisherNode startPublisher() {
    return new PublisherNode();
  }

  ReplicaNode startReplica(PublisherNode publisher, long requestIntervalNanos) {
    ReplicaNode node = new ReplicaNode(requestIntervalNanos);
    node.connectPublisher(publisher);
    return node;
  }

  /** Runs {@code scenario} as a task, and then stops all nodes. */
  void runScenario(Runnable scenario) {
    scheduler.runUntilIdle(
        () -> {
          try {
            scenario.run();
          } finally {
            allCopies.forEach(copies -> copies.setByteLimit(0));
          }
        });
  }

  private BackendCopies createCopies() {
    BackendCopies copies = new BackendCopies(backend);
    copies.setByteLimit(BYTE_LIMIT);
    allCopies.add(copies);
    return copies;
  }
}
