package dev.shunter.segments.replication;

import static dev.shunter.segments.replication.ModelHistory.TABLES;
import static dev.shunter.segments.replication.SimulatedScheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.shunter.core.catalog.Table;
import dev.shunter.segments.load.BudgetClaim;
import dev.shunter.segments.replication.ModelQuery.Outcome;
import dev.shunter.segments.replication.SharingCluster.Planner;
import dev.shunter.segments.sharing.CopySharing.Membership;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The election of publishers and their streams, in simulated time. */
final class SharingTest {
  private static final long SECOND = 1000 * MILLISECOND;

  private final SharingCluster cluster = new SharingCluster(1, ModelBackend.Tracking.ROWS);
  private final SimulatedScheduler scheduler = cluster.scheduler;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 12, 48})
  void loadsEachTableOnceForAllPlanners(int plannerCount) {
    runWithCopies(
        plannerCount,
        () -> {
          assertThat(cluster.listPublishers()).hasSize(1);
          assertThat(cluster.loadCount).isEqualTo(TABLES.size());
          cluster.backend.history.writeRows(TABLES, 1);
          assertHits(cluster.listPlanners());
        });
  }

  @Test
  void spreadsPublishersOverPlannersAndStandbysOverZones() {
    cluster.backendCount = 5;
    runWithCopies(
        12,
        () -> {
          assertThat(cluster.listPlanners())
              .allMatch(planner -> planner.publishedCopies.size() <= 1);
          for (var backend : cluster.getPlanner("planner0").backends) {
            var status = backend.getStatus();
            assertThat(Iterables.concat(List.of(status.publisher()), status.standbys()))
                .map(name -> cluster.getPlanner(name).zone)
                .hasSize(3)
                .doesNotHaveDuplicates();
          }
        });
  }

  @Test
  void givesThePlannerThatIsReadyFirstOnlyItsShare() {
    cluster.backendCount = 5;
    cluster.runScenario(
        () -> {
          cluster.startPlanners(12);
          cluster.listPlanners().stream().skip(1).forEach(each -> each.reachesBackend = false);
          scheduler.pauseTask(SECOND);
          cluster.listPlanners().forEach(planner -> planner.reachesBackend = true);
          scheduler.pauseTask(500 * MILLISECOND);

          assertThat(cluster.listPlanners())
              .filteredOn(planner -> planner.publishedCopies.size() == 1)
              .hasSize(5);
        });
  }

  @Test
  void keepsItsPublisherWhenPlannersJoin() {
    runWithCopies(
        3,
        () -> {
          Planner publisher = getPublisher();
          cluster.startPlanners(24);
          scheduler.pauseTask(10 * SECOND);

          assertThat(getPublisher()).isEqualTo(publisher);
          assertHits(cluster.listPlanners());
          assertThat(cluster.loadCount).isEqualTo(TABLES.size());
        });
  }

  @Test
  void passesSurplusRolesToNewPlannersWithoutALoad() {
    cluster.backendCount = 5;
    runWithCopies(
        1,
        () -> {
          cluster.startPlanners(6);
          scheduler.pauseTask(10 * SECOND);

          assertThat(cluster.listPlanners())
              .allMatch(planner -> planner.publishedCopies.size() <= 1);
          assertHits(cluster.listPlanners());
          assertThat(cluster.loadCount).isEqualTo(TABLES.size());
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 12})
  void failsOverToTheFirstStandbyAfterACrash(int plannerCount) {
    runWithCopies(
        plannerCount,
        () -> {
          Planner publisher = getPublisher();
          String standby = publisher.backends.getFirst().getStatus().standbys().getFirst();
          publisher.stopProcess();
          scheduler.pauseTask(250 * MILLISECOND);

          assertThat(cluster.listPlanners()).map(Planner::findPublisher).containsOnly(standby);
          cluster.startPlanners(plannerCount);
          waitForCopies();
          assertThat(getPublisher().name).isEqualTo(standby);
        });
  }

  @Test
  void failsOverWhileThePublisherIsStopping() {
    runWithCopies(
        3,
        () -> {
          Planner publisher = getPublisher();
          String standby = publisher.backends.getFirst().getStatus().standbys().getFirst();
          publisher.sharing.close(scheduler.getNanos());
          scheduler.pauseTask(250 * MILLISECOND);

          assertThat(cluster.listPlanners())
              .filteredOn(planner -> !planner.equals(publisher))
              .map(Planner::findPublisher)
              .containsOnly(standby);
        });
  }

  @Test
  void failsOverToTheSecondStandbyIfTheFirstIsPausedToo() {
    runWithCopies(
        12,
        () -> {
          Planner publisher = getPublisher();
          List<String> standbys = publisher.backends.getFirst().getStatus().standbys();
          publisher.pauseFor(5 * SECOND);
          cluster.getPlanner(standbys.getFirst()).pauseFor(5 * SECOND);
          scheduler.pauseTask(2 * SECOND);

          assertThat(cluster.listPlanners())
              .filteredOn(planner -> !planner.isPaused())
              .map(Planner::findPublisher)
              .containsOnly(standbys.getLast());
          scheduler.pauseTask(4 * SECOND);
          assertThat(getPublisher().name).isEqualTo(standbys.getLast());
          assertThat(publisher.copies.getFirst().listCopies()).allMatch(copy -> copy.isEmpty());
          waitForCopies();
        });
  }

  @Test
  void keepsItsPublisherThroughShortPausesAndLongOnesOfOthers() {
    runWithCopies(
        2,
        () -> {
          Planner publisher = getPublisher();
          publisher.pauseFor(500 * MILLISECOND);
          assertHits(cluster.listPlanners());
          getReplica().pauseFor(8 * SECOND);
          scheduler.pauseTask(10 * SECOND);

          assertThat(getPublisher()).isEqualTo(publisher);
          assertHits(cluster.listPlanners());
        });
  }

  @Test
  void sendsStatementsOnAPlannerThatAloneHasLostThePublisher() {
    runWithCopies(
        3,
        () -> {
          Planner publisher = getPublisher();
          Planner standby =
              cluster.getPlanner(publisher.backends.getFirst().getStatus().standbys().getFirst());
          standby.network.cutLink(publisher.name, 10 * SECOND);
          scheduler.pauseTask(5 * SECOND);

          assertThat(getPublisher()).isEqualTo(publisher);
          long startNanos = scheduler.getNanos();
          assertThat(runQuery(standby)).isEqualTo(Outcome.STATEMENTS);
          assertThat(scheduler.getNanos()).isEqualTo(startNanos);
          scheduler.pauseTask(8 * SECOND);
          assertHits(cluster.listPlanners());
        });
  }

  @Test
  void replacesAPublisherThatAloneHasLostTheBackend() {
    runWithCopies(
        3,
        () -> {
          Planner publisher = getPublisher();
          publisher.reachesBackend = false;
          scheduler.pauseTask(4 * SECOND);

          assertThat(getPublisher()).isNotEqualTo(publisher);
        });
  }

  @Test
  void keepsItsPublisherThroughAnOutageOfTheBackend() {
    runWithCopies(
        3,
        () -> {
          Planner publisher = getPublisher();
          publisher.reachesBackend = false;
          scheduler.pauseTask(SECOND);
          cluster.listPlanners().forEach(planner -> planner.reachesBackend = false);
          scheduler.pauseTask(20 * SECOND);
          cluster.listPlanners().forEach(each -> each.reachesBackend = !each.equals(publisher));
          scheduler.pauseTask(SECOND);
          publisher.reachesBackend = true;
          scheduler.pauseTask(10 * SECOND);

          assertThat(getPublisher()).isEqualTo(publisher);
          assertHits(cluster.listPlanners());
        });
  }

  @Test
  void endsTheStreamsOfAPublisherOfAnotherServer() {
    runWithCopies(
        3,
        () -> {
          Planner replica = getReplica();
          long closedCount = replica.network.openedStreamCount;
          cluster.backend.serverIdentity = "promoted";

          assertHits(List.of(replica));
          assertThat(replica.network.openedStreamCount).isEqualTo(closedCount + 1);
        });
  }

  @Test
  void publishesForItselfUntilTheClusterCanShare() {
    cluster.runScenario(
        () -> {
          cluster.startPlanners(3);
          cluster.listPlanners().forEach(planner -> planner.membership = Membership.ALONE);
          waitForCopies();
          assertThat(cluster.listPublishers()).hasSize(3);

          cluster.listPlanners().forEach(planner -> planner.membership = Membership.ELIGIBLE);
          scheduler.pauseTask(SECOND);
          assertThat(cluster.listPublishers()).hasSize(1);
          assertHits(cluster.listPlanners());
          assertThat(cluster.loadCount).isEqualTo(3 * TABLES.size());
        });
  }

  @Test
  void sharesNothingBetweenDifferentConfigurations() {
    runWithCopies(
        3,
        () -> {
          Planner other = cluster.startPlanner(3, "other");
          scheduler.pauseTask(4 * SECOND);

          assertThat(other.findPublisher()).isEqualTo(other.name);
          assertThat(other.backends.getFirst().getStatus().versions()).isEmpty();
        });
  }

  @Test
  void storesNothingWhileItForbidsCopies() {
    runWithCopies(
        3,
        () -> {
          Planner publisher = getPublisher();
          Planner replica = getReplica();
          publisher.copies.getFirst().setByteLimit(0);
          replica.copies.getFirst().setByteLimit(0);
          scheduler.pauseTask(SECOND);

          assertThat(List.of(publisher, replica))
              .allMatch(each -> each.backends.getFirst().getStatus().versions().isEmpty())
              .doesNotContain(getPublisher());
          publisher.copies.getFirst().setByteLimit(1 << 20);
          replica.copies.getFirst().setByteLimit(1 << 20);
          waitForCopies();
        });
  }

  @Test
  void storesATableOnlyOnceItHasTheSameDefinition() {
    runWithCopies(
        3,
        () -> {
          Planner late = cluster.startPlanner(3, "shared");
          Table first = TABLES.getFirst();
          late.knownTables = List.of();
          late.readableTables = List.of(first.withHandle("altered"), TABLES.getLast());
          scheduler.pauseTask(SECOND);
          cluster.backend.history.writeRows(TABLES, 1);
          assertHits(List.of(getPublisher()));
          assertThat(late.backends.getFirst().getStatus().versions())
              .map(version -> version.table())
              .containsExactly(TABLES.getLast());

          late.readableTables = TABLES;
          scheduler.pauseTask(11 * SECOND);
          assertHits(List.of(late));
        });
  }

  @Test
  void sendsALargeDeltaInPartsBeforeItsRound() {
    runWithCopies(
        3,
        () -> {
          Planner replica = getReplica();
          long openedCount = replica.network.openedStreamCount;
          cluster.backend.history.insertRows(TABLES.getFirst(), 30_000);
          var lookup =
              new ModelQuery.Lookup(TABLES.getFirst(), 1, ModelHistory.STATUS_COUNT, false);

          assertThat(replica.startQuery(List.of(lookup), true).runQuery(SECOND, () -> {}))
              .isEqualTo(Outcome.HIT);
          assertThat(replica.backends.getFirst().getStatus().getByteCount()).isGreaterThan(240_000);
          assertThat(replica.network.openedStreamCount).isEqualTo(openedCount);
        });
  }

  @Test
  void disconnectsAReplicaWhoseSendQueueOverflows() {
    runWithCopies(
        3,
        () -> {
          Planner publisher = getPublisher();
          Planner replica = getReplica();
          long openedCount = replica.network.openedStreamCount;
          BudgetClaim claim = new BudgetClaim("x".repeat(1000), 0, 0, 0, 0, false, List.of());
          replica.pauseFor(5 * SECOND);
          int claimCount = 30_000;
          for (int count = 0; count < claimCount; count++) {
            publisher.claimSink.accept(claim);
            if (count % 100 == 0) {
              scheduler.pauseTask(10 * MILLISECOND);
            }
          }
          scheduler.pauseTask(3 * SECOND);

          assertThat(replica.network.openedStreamCount).isEqualTo(openedCount + 1);
          assertThat(cluster.listPlanners())
              .map(planner -> planner.receivedClaims.size())
              .containsExactlyInAnyOrder(0, 0, claimCount);
          assertThat(getPublisher()).isEqualTo(publisher);
          assertHits(cluster.listPlanners());
        });
  }

  private void runWithCopies(int plannerCount, Runnable scenario) {
    cluster.runScenario(
        () -> {
          cluster.startPlanners(plannerCount);
          waitForCopies();
          scenario.run();
        });
  }

  private void waitForCopies() {
    scheduler.pauseTask(4 * SECOND);
    cluster.listPlanners().forEach(this::runQuery);
    scheduler.pauseTask(SECOND);
    assertHits(cluster.listPlanners());
  }

  private void assertHits(List<Planner> planners) {
    assertThat(planners).map(this::runQuery).containsOnly(Outcome.HIT);
  }

  private Outcome runQuery(Planner planner) {
    return planner
        .startQuery(
            TABLES.stream().map(table -> new ModelQuery.Lookup(table, 0, 1, false)).toList(), true)
        .runQuery(SECOND, () -> {});
  }

  private Planner getPublisher() {
    return Iterables.getOnlyElement(cluster.listPublishers());
  }

  private Planner getReplica() {
    return cluster.listPlanners().stream()
        .filter(planner -> !planner.equals(getPublisher()))
        .findFirst()
        .orElseThrow();
  }
}
