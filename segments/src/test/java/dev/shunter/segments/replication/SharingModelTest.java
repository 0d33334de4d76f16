package dev.shunter.segments.replication;

import static dev.shunter.segments.replication.ModelHistory.TABLES;
import static dev.shunter.segments.replication.SimulatedScheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import dev.shunter.segments.replication.ModelBackend.Tracking;
import dev.shunter.segments.replication.ModelQuery.Outcome;
import dev.shunter.segments.replication.SharingCluster.Planner;
import dev.shunter.segments.sharing.CopySharing.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * As {@link ReplicationModelTest}, but the planners elect their publishers while they crash, pause
 * and lose links. Once the faults end, one publisher must serve all.
 */
@Timeout(1800)
final class SharingModelTest {
  private static final int SEED_COUNT = Integer.getInteger("shunter.seeds", 4);
  private static final int MAXIMUM_DETECTION_SEED_COUNT = 100;
  private static final long SECOND = 1000 * MILLISECOND;

  private final Multiset<Outcome> outcomes = EnumMultiset.create(Outcome.class);

  @ParameterizedTest
  @EnumSource
  void answersFromOneCurrentStateAcrossFailovers(Tracking tracking) {
    int adoptionCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SharingCluster cluster = new SharingCluster(seed, tracking);
      assertDoesNotThrow(() -> cluster.runScenario(new Scenario(cluster)), "seed " + seed);
      adoptionCount += cluster.adoptionCount;
    }
    assertThat(adoptionCount).isPositive();

    assertThat(outcomes.count(Outcome.HIT)).isGreaterThan(outcomes.size() / 10);
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "NET_ROWS"})
  void findsAWrongAnswerOfAnAdoptionAcrossAGapOfTheFeed(Tracking tracking) {
    assertThatThrownBy(
            () -> {
              for (int seed = 0; seed < MAXIMUM_DETECTION_SEED_COUNT; seed++) {
                SharingCluster cluster = new SharingCluster(seed, tracking);
                cluster.hidesLateFeedStart = true;
                cluster.runScenario(new Scenario(cluster));
              }
            })
        .hasMessageStartingWith(ModelQuery.WRONG_ANSWER);
  }

  private final class Scenario implements Runnable {
    private static final long DURATION_NANOS = 30 * SECOND;
    private static final int CLIENT_COUNT = 4;

    private final SharingCluster cluster;
    private final SimulatedScheduler scheduler;
    private final SplittableRandom random;
    private final ModelHistory history;
    private final int plannerCount;

    Scenario(SharingCluster cluster) {
      this.cluster = cluster;
      scheduler = cluster.scheduler;
      random = scheduler.random;
      history = cluster.backend.history;
      plannerCount = random.nextInt(2, 8);
    }

    @Override
    public void run() {
      cluster.backendCount = random.nextInt(1, 4);
      cluster.announcementLossRate = random.nextInt(2) * 0.3;
      cluster.startPlanners(plannerCount);
      // Each write drops a copy that has only a version.
      long writeIntervalNanos =
          (cluster.backend.tracking == Tracking.VERSION ? 1000 : 30) * MILLISECOND;
      List<CompletableFuture<Void>> actors = new ArrayList<>();
      actors.add(repeatStep(writeIntervalNanos, this::writeRows));
      actors.add(repeatStep(1200 * MILLISECOND, this::injectFault));
      for (int count = 0; count < CLIENT_COUNT; count++) {
        actors.add(repeatStep(20 * MILLISECOND, this::runQuery));
      }
      actors.forEach(scheduler::waitForSignal);
      checkRecovery();
    }

    private void checkRecovery() {
      cluster.announcementLossRate = 0;
      scheduler.pauseTask(15 * SECOND);
      assertThat(cluster.listPublishers()).hasSize(1);
      assertThat(cluster.listPlanners())
          .map(Planner::findPublisher)
          .containsOnly(cluster.listPublishers().getFirst().name);
      for (int count = 0; count < 3; count++) {
        cluster.listPlanners().forEach(this::runLookup);
        scheduler.pauseTask(SECOND);
      }
      assertThat(cluster.listPlanners()).map(this::runLookup).containsOnly(Outcome.HIT);
    }

    private Outcome runLookup(Planner planner) {
      return planner
          .startQuery(List.of(new ModelQuery.Lookup(TABLES.getFirst(), 1, 0, false)), true)
          .runQuery(SECOND, () -> {});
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

    private void writeRows() {
      long id = random.nextInt(ModelHistory.ID_COUNT);
      if (random.nextInt(100) == 0) {
        history.writeInFeedGap(drawElement(TABLES), id);
      } else {
        history.writeRows(random.nextBoolean() ? TABLES : List.of(drawElement(TABLES)), id);
      }
    }

    private void injectFault() {
      Planner planner =
          drawElement(
              cluster.listPublishers().isEmpty() || random.nextInt(3) == 0
                  ? cluster.listPlanners()
                  : cluster.listPublishers());
      long nanos = random.nextLong(5 * SECOND);
      switch (random.nextInt(8)) {
        case 0 -> {
          planner.stopProcess();
          scheduler.pauseTask(nanos / 5);
          cluster.startPlanners(plannerCount);
        }
        case 1 -> planner.pauseFor(nanos);
        case 2 -> planner.network.closeStreams();
        case 3 -> planner.network.cutLink(drawElement(cluster.listPlanners()).name, nanos);
        case 4 -> cluster.listPlanners().forEach(each -> planner.network.cutLink(each.name, nanos));
        case 5 -> {
          planner.membership = Membership.INELIGIBLE;
          var _ = scheduler.scheduleAction(() -> planner.membership = Membership.ELIGIBLE, nanos);
        }
        case 6 -> {
          // The standbys lose their feeds shortly before they are needed.
          cluster.listPlanners().stream()
              .filter(each -> !cluster.listPublishers().contains(each))
              .forEach(each -> each.copies.getFirst().stopFeed());
          planner.pauseFor(nanos);
        }
        default -> {
          planner.reachesBackend = false;
          var _ = scheduler.scheduleAction(() -> planner.reachesBackend = true, nanos);
        }
      }
    }

    private void runQuery() {
      Planner planner = drawElement(cluster.listPlanners());
      if (!planner.isPaused()) {
        List<ModelQuery.Lookup> lookups =
            Stream.generate(() -> ModelQuery.Lookup.draw(random))
                .limit(random.nextInt(1, 4))
                .toList();
        outcomes.add(
            planner
                .startQuery(lookups, random.nextBoolean())
                .runQuery(
                    random.nextLong(60 * MILLISECOND),
                    () -> scheduler.pauseTask(scheduler.drawNanos(2 * MILLISECOND))));
      }
    }

    private <T> T drawElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
