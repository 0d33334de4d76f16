package dev.shunter.segments.replication;

import static dev.shunter.segments.replication.ModelHistory.TABLES;
import static dev.shunter.segments.replication.SimulatedScheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.shunter.segments.replication.ModelBackend.Tracking;
import dev.shunter.segments.replication.ModelQuery.Outcome;
import dev.shunter.segments.replication.SharingCluster.Planner;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A new publisher takes over the copies of its predecessor, in simulated time. */
final class StandbyTest {
  private static final long SECOND = 1000 * MILLISECOND;

  private SharingCluster cluster;

  @ParameterizedTest
  @EnumSource
  void servesEachQueryFromCopiesAcrossFailovers(Tracking tracking) {
    runWithCopies(
        tracking,
        6,
        () -> {
          for (int count = 0; count < 3; count++) {
            getPublisher().stopProcess();
            if (tracking != Tracking.VERSION) {
              cluster.backend.history.writeRows(TABLES, count);
            }
            assertHits();
            cluster.scheduler.pauseTask(2 * SECOND);
          }
          assertThat(cluster.loadCount).isEqualTo(TABLES.size());
          assertThat(cluster.adoptionCount).isEqualTo(3 * TABLES.size());
        });
  }

  @Test
  void followsTheFeedOnlyOnThePublisherAndItsStandbys() {
    runWithCopies(
        Tracking.ROWS,
        12,
        () -> {
          cluster.startPlanners(24);
          getPublisher().pauseFor(3 * SECOND);
          cluster.scheduler.pauseTask(10 * SECOND);
          List<String> expected =
              new ArrayList<>(getPublisher().backends.getFirst().getStatus().standbys());
          expected.add(getPublisher().name);
          assertThat(cluster.listPlanners())
              .filteredOn(planner -> planner.feeds.getFirst().isRunning())
              .map(planner -> planner.name)
              .containsExactlyInAnyOrderElementsOf(expected);
        });
  }

  @Test
  void reloadsATableWhoseChangesTheStandbyHasMissed() {
    runWithCopies(
        Tracking.ROWS,
        3,
        () -> {
          getPublisher().stopProcess();
          cluster.backend.history.writeRows(TABLES, 1);
          cluster.listPlanners().forEach(planner -> planner.copies.getFirst().stopFeed());
          waitForCopies();
          assertThat(cluster.adoptionCount).isZero();
          assertThat(cluster.loadCount).isEqualTo(2 * TABLES.size());
        });
  }

  @Test
  void answersWithoutATableWhoseAdoptionIsSlow() {
    runWithCopies(
        Tracking.ROWS,
        3,
        () -> {
          cluster.backend.callListener =
              (call, table) -> {
                if (call == ModelBackend.Call.UPDATE && table.equals(TABLES.getLast())) {
                  cluster.scheduler.pauseTask(3 * SECOND);
                }
              };
          getPublisher().stopProcess();
          cluster.backend.history.writeRows(TABLES, 1);
          cluster.scheduler.pauseTask(SECOND);
          assertThat(cluster.listPlanners())
              .map(planner -> runQuery(planner, 1))
              .containsOnly(Outcome.HIT);
          cluster.backend.callListener = (_, _) -> {};
          cluster.scheduler.pauseTask(3 * SECOND);
          assertHits();
          assertThat(cluster.loadCount).isEqualTo(TABLES.size());
        });
  }

  @Test
  void movesARoleWithItsCopiesToAnAddedPlanner() {
    cluster = new SharingCluster(1, Tracking.PARTS);
    cluster.backendCount = 3;
    cluster.runScenario(
        () -> {
          cluster.startPlanners(1);
          waitForCopies();
          cluster.startPlanners(3);
          cluster.scheduler.pauseTask(20 * SECOND);
          assertThat(cluster.listPlanners()).allMatch(each -> each.publishedCopies.size() == 1);
          assertThat(getPublisher().name).isNotEqualTo("planner0");
          assertHits();
          assertThat(cluster.loadCount).isEqualTo(TABLES.size());
        });
  }

  @Test
  void movesARoleOnceToAPlannerThatReturns() {
    cluster = new SharingCluster(1, Tracking.PARTS);
    cluster.backendCount = 3;
    cluster.runScenario(
        () -> {
          cluster.startPlanners(3);
          waitForCopies();
          getPublisher().stopProcess();
          cluster.scheduler.pauseTask(10 * SECOND);
          List<Planner> survivors = cluster.listPlanners();
          int startCount = survivors.stream().mapToInt(each -> each.publisherStartCount).sum();
          cluster.startPlanners(3);
          cluster.scheduler.pauseTask(20 * SECOND);
          assertThat(cluster.listPlanners()).allMatch(each -> each.publishedCopies.size() == 1);
          assertThat(survivors.stream().mapToInt(each -> each.publisherStartCount).sum())
              .isEqualTo(startCount);
        });
  }

  private void runWithCopies(Tracking tracking, int plannerCount, Runnable scenario) {
    cluster = new SharingCluster(1, tracking);
    cluster.runScenario(
        () -> {
          cluster.startPlanners(plannerCount);
          waitForCopies();
          scenario.run();
        });
  }

  private void waitForCopies() {
    cluster.scheduler.pauseTask(4 * SECOND);
    cluster.listPlanners().forEach(planner -> runQuery(planner, TABLES.size()));
    cluster.scheduler.pauseTask(3 * SECOND);
    assertHits();
  }

  private void assertHits() {
    assertThat(cluster.listPlanners())
        .map(planner -> runQuery(planner, TABLES.size()))
        .containsOnly(Outcome.HIT);
  }

  private Outcome runQuery(Planner planner, int tableCount) {
    return planner
        .startQuery(
            TABLES.stream()
                .limit(tableCount)
                .map(table -> new ModelQuery.Lookup(table, 0, 1, false))
                .toList(),
            true)
        .runQuery(SECOND, () -> {});
  }

  private Planner getPublisher() {
    return Iterables.getOnlyElement(cluster.listPublishers());
  }
}
