package dev.shunter.segments.replication;

import static dev.shunter.segments.replication.ModelHistory.TABLES;
import static dev.shunter.segments.replication.SimulatedScheduler.MILLISECOND;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.chunk.FileRewrite;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.TableCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Runs queries on three replicas of two publishers, beside writes, loads, compactions, evictions
 * and faults.
 */
final class RandomScenario {
  private static final long DURATION_NANOS = 4000 * MILLISECOND;
  private static final int CLIENT_COUNT = 6;

  private final ModelCluster cluster;
  private final SimulatedScheduler scheduler;
  private final SplittableRandom random;
  private final ModelHistory history;
  private final List<ModelCluster.PublisherNode> publishers = new ArrayList<>();
  private final List<ModelCluster.ReplicaNode> replicas = new ArrayList<>();
  private final Multiset<ModelQuery.Outcome> outcomes =
      EnumMultiset.create(ModelQuery.Outcome.class);

  RandomScenario(long seed, ModelBackend.Tracking tracking, SimulatedLink.Defect defect) {
    cluster = new ModelCluster(seed, tracking, defect);
    scheduler = cluster.scheduler;
    random = scheduler.random;
    history = cluster.backend.history;
  }

  /** Throws at the first wrong answer. */
  Multiset<ModelQuery.Outcome> runQueries() {
    cluster.runScenario(this::runActors);
    return outcomes;
  }

  private void runActors() {
    Stream.generate(cluster::startPublisher).limit(2).forEach(publishers::add);
    Stream.generate(this::startReplica).limit(3).forEach(replicas::add);
    cluster.backend.callListener = (_, _) -> disturbCall();
    // Each write drops a copy that has only a version.
    long writeIntervalNanos =
        (cluster.backend.tracking == ModelBackend.Tracking.VERSION ? 100 : random.nextInt(2, 30))
            * MILLISECOND;
    List<CompletableFuture<Void>> actors = new ArrayList<>();
    actors.add(repeatStep(writeIntervalNanos, this::writeRows));
    actors.add(repeatStep(150 * MILLISECOND, this::injectFault));
    for (int count = 0; count < 2; count++) {
      actors.add(repeatStep(20 * MILLISECOND, this::changeSegments));
    }
    for (int count = 0; count < CLIENT_COUNT; count++) {
      actors.add(repeatStep(4 * MILLISECOND, this::runQuery));
    }
    actors.forEach(scheduler::waitForSignal);
  }

  private CompletableFuture<Void> repeatStep(long intervalNanos, Runnable step) {
    return scheduler.forkTask(
        () -> {
          while (scheduler.getNanos() < DURATION_NANOS && !scheduler.hasFailed()) {
            step.run();
            scheduler.pauseTask(random.nextLong(2 * intervalNanos));
          }
        });
  }

  private ModelCluster.ReplicaNode startReplica() {
    return cluster.startReplica(drawElement(publishers), random.nextInt(2) * 4 * MILLISECOND);
  }

  private void disturbCall() {
    switch (random.nextInt(1000)) {
      case 0 -> throw SqlException.createStatementTimeout();
      case 1, 2, 3, 4 -> scheduler.pauseTask(random.nextLong(100 * MILLISECOND));
      default -> {}
    }
  }

  private void writeRows() {
    long id = random.nextInt(ModelHistory.ID_COUNT);
    if (random.nextInt(8) == 0) {
      history.mergeParts(drawElement(TABLES), id / ModelHistory.PARTITION_WIDTH);
    } else {
      history.writeRows(random.nextBoolean() ? TABLES : List.of(drawElement(TABLES)), id);
    }
  }

  private void changeSegments() {
    ModelCluster.PublisherNode publisher = drawElement(publishers);
    Table table = drawElement(TABLES);
    TableCopy copy = publisher.copiesByTable.get(table);
    if (!copy.isEmpty() && random.nextInt(4) > 0) {
      if (random.nextInt(8) == 0) {
        copy.dropSegments(
            List.of(drawElement(copy.getSegmentMap().getSegments())), DropCause.EVICTION);
      } else if (random.nextInt(4) == 0) {
        rewriteFiles(copy, drawElement(copy.getSegmentMap().getSegments()));
      }
      return;
    }
    try {
      publisher.loadSegments(
          table,
          random.nextInt(3) == 0
              ? List.of(Region.WHOLE_TABLE)
              : List.of(
                  new Region(0, 0, 4),
                  new Region(0, 5, random.nextInt(5, ModelHistory.ID_COUNT)),
                  new Region(1, random.nextInt(2), 2)));
    } catch (SqlException _) {
      // As in the store, a later step repeats the load.
    }
  }

  /** The segment changes while its files are being rewritten. */
  private void rewriteFiles(TableCopy copy, Segment segment) {
    FileRewrite rewrite =
        new FileRewrite(
            segment.getChunks(),
            segment.getChunks().getFiles(),
            copy.getKeyedTable(),
            copy.getKeyColumnIndexes(),
            segment.getColumns(),
            segment.getStorage());
    scheduler.pauseTask(random.nextLong(40 * MILLISECOND));
    copy.replaceChunks(segment, rewrite::applyTo);
  }

  private void injectFault() {
    ModelCluster.ReplicaNode replica = drawElement(replicas);
    Table table = drawElement(TABLES);
    switch (random.nextInt(9)) {
      case 0 -> replica.link.pauseStream(random.nextLong(200 * MILLISECOND));
      case 1 -> replica.connectPublisher(drawElement(publishers));
      case 2 -> {
        replica.link.closeLink();
        replicas.set(replicas.indexOf(replica), startReplica());
        // The queries of the former process end as if it were still connected.
        replica.connectPublisher(drawElement(publishers));
      }
      case 3 -> {
        replica.link.loseRequests();
        reconnectLater(replica);
      }
      case 4 -> {
        replica.link.loseNextMessage();
        reconnectLater(replica);
      }
      case 5 -> restartPublisher(replica.publisher);
      case 6 -> history.writeInFeedGap(table, random.nextInt(ModelHistory.ID_COUNT));
      default -> {
        boolean arePartsDenied = cluster.backend.hasPartRights() && random.nextBoolean();
        history.setRights(table, !arePartsDenied, arePartsDenied);
        scheduler.pauseTask(random.nextLong(60 * MILLISECOND));
        history.setRights(table, false, false);
      }
    }
  }

  private void reconnectLater(ModelCluster.ReplicaNode replica) {
    scheduler.pauseTask(random.nextLong(100 * MILLISECOND));
    replica.connectPublisher(drawElement(publishers));
  }

  /** The former process stays alive for its replicas, as one that is cut off from the others. */
  private void restartPublisher(ModelCluster.PublisherNode publisher) {
    publishers.replaceAll(each -> each.equals(publisher) ? cluster.startPublisher() : each);
    replicas.stream()
        .filter(each -> each.publisher.equals(publisher))
        .forEach(this::reconnectLater);
  }

  private void runQuery() {
    List<ModelQuery.Lookup> lookups =
        Stream.generate(() -> ModelQuery.Lookup.draw(random)).limit(random.nextInt(1, 4)).toList();
    ModelQuery query = drawElement(replicas).startQuery(lookups, random.nextBoolean());
    if (random.nextBoolean()) {
      var _ = query.requestReadIndex();
      scheduler.pauseTask(scheduler.drawNanos(MILLISECOND));
    }
    outcomes.add(
        query.runQuery(
            random.nextLong(60 * MILLISECOND),
            () ->
                scheduler.pauseTask(
                    random.nextInt(3) == 0 ? scheduler.drawNanos(5 * MILLISECOND) : 0)));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
