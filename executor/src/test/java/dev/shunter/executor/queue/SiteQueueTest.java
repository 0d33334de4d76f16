package dev.shunter.executor.queue;

import static java.util.stream.Collectors.averagingInt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.shunter.executor.queue.SimulatedSite.Query;
import dev.shunter.testing.KnownBug;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. */
class SiteQueueTest {
  private static final int LOOKUP_MILLIS = 10;
  private static final int LOOKUP_FLOW_COUNT = 20;
  private static final int OTHER_FLOW = 99;
  private static final double CAPACITY = SimulatedSite.CORE_COUNT * 1000.0 / LOOKUP_MILLIS;

  private final SimulatedSite site = new SimulatedSite();

  private void addLookups(double load) {
    for (int flow = 0; flow < LOOKUP_FLOW_COUNT; flow++) {
      site.addArrivals("pool", flow, load * CAPACITY / LOOKUP_FLOW_COUNT, LOOKUP_MILLIS);
    }
  }

  private void runLookups(int seconds, double load) {
    site.runSeconds(seconds, () -> addLookups(load));
  }

  private void runBesideLookups(double ratePerSecond, double workMillis) {
    runLookups(2, 0.3);
    site.runSeconds(
        20,
        () -> {
          addLookups(0.3);
          site.addArrivals("pool", OTHER_FLOW, ratePerSecond, workMillis);
        });
  }

  private static boolean isLookup(Query query) {
    return query.request.flow() != OTHER_FLOW;
  }

  @BeforeEach
  void finishRecovery() {
    site.finishRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 5000})
  void coldBackendCausesNoRefusal(int connectionCount) {
    site.openPool("pool", connectionCount);
    site.clients.startRecovery();
    for (int second = 1; second <= 10; second++) {
      site.speed = 0.01 * second * second;
      runLookups(1, 0.5);
    }
    runLookups(30, 0.5);
    assertThat(site.queries).noneMatch(query -> query.isRefused);
    assertThat(site.getP99Millis(query -> query.arrivalMillis > 20_000)).isLessThan(100);
  }

  /** HIST31: the site serves many queries before it is fast enough to drain its backlog. */
  @ParameterizedTest
  @ValueSource(ints = {300, 5000})
  void recoveryLastsUntilItsBacklogHasDrained(int connectionCount) {
    site.openPool("pool", connectionCount);
    site.clients.startRecovery();
    site.speed = 0.4;
    runLookups(25, 0.5);
    site.speed = 1;
    runLookups(30, 0.5);
    assertThat(site.queries).noneMatch(query -> query.isRefused);
    assertThat(site.clients.isRecovering()).isFalse();
  }

  @Test
  void backlogOfAPauseDrainsWithoutARefusal() {
    site.openPool("pool", 300);
    runLookups(2, 0.5);
    site.speed = 0;
    runLookups(8, 0.5);
    site.speed = 1;
    runLookups(20, 0.5);
    assertThat(site.queries).noneMatch(query -> query.isRefused);
  }

  @Test
  void clientBacklogDrainsWithoutARefusalDuringARecovery() {
    site.clients.startRecovery();
    assertClientBacklogIsServed();
  }

  /** A lost majority starts no recovery on a planner that keeps running. */
  @Test
  @KnownBug(id = "HIST53", symptom = "refused queries")
  void clientBacklogDrainsWithoutARefusalOnAWarmPlanner() {
    assertClientBacklogIsServed();
  }

  /** A pool sends the arrivals of an outage of 8 s, and continues at half the site's capacity. */
  private void assertClientBacklogIsServed() {
    site.openPool("pool", 5000);
    for (int index = 0; index < 8 * 0.5 * CAPACITY; index++) {
      site.addQuery("pool", index % LOOKUP_FLOW_COUNT, LOOKUP_MILLIS);
    }
    runLookups(20, 0.5);
    assertThat(site.queries.stream().filter(query -> query.isRefused).count())
        .as("refused queries")
        .isZero();
    assertThat(site.getP99Millis(query -> query.arrivalMillis > 15_000)).isLessThan(100);
  }

  @Test
  void siteNearItsCapacityRefusesNothing() {
    site.openPool("pool", 640);
    runLookups(10, 2);
    runLookups(60, 0.98);
    assertThat(site.queries).noneMatch(query -> query.isRefused && query.arrivalMillis > 13_000);
  }

  /** KC9: a pool whose connections are all busy is a closed loop, which cannot overload a site. */
  @ParameterizedTest
  @ValueSource(ints = {100, 300, 600, 2000})
  void exhaustedPoolIsServedAtTheSiteCapacity(int connectionCount) {
    site.openPool("pool", connectionCount);
    runLookups(20, 2);
    assertThat(site.queries).noneMatch(query -> query.isRefused);
    assertThat(site.queries.stream().filter(query -> Double.isFinite(query.latencyMillis)).count())
        .isGreaterThan((long) (0.9 * 20 * CAPACITY));
  }

  @Test
  void exhaustedPoolIsRefusedIfItsStatementsWaitForSeconds() {
    site.openPool("pool", 5000);
    runLookups(20, 20);
    assertThat(site.queries).anyMatch(query -> query.isRefused);
  }

  /** KC10. */
  @Test
  void overloadDuringARecoveryIsRefusedBeforeQueriesTimeOut() {
    site.clients.startRecovery();
    site.runSeconds(40, () -> site.addArrivals("pool", site.queries.size() % 20, 200, 80));
    site.runSeconds(60, () -> {});
    assertThat(site.getP99Millis(query -> !query.isRefused)).isLessThan(25_000);
  }

  /** HIST5: the statements of a locked table never complete, so they never become warm. */
  @Test
  void lockedTableDoesNotDelayOthersDuringARecovery() {
    site.clients.startRecovery();
    site.runSeconds(
        10,
        () -> {
          addLookups(0.1);
          site.addArrivals("pool", OTHER_FLOW, 60, 1e6);
        });
    assertThat(site.getP99Millis(query -> isLookup(query) && query.arrivalMillis < 9000))
        .isLessThan(10 * LOOKUP_MILLIS);
  }

  @Test
  void recoveryDoesNotPreventSheddingForever() {
    site.clients.startRecovery();
    site.runSeconds(40, () -> site.addArrivals("pool", site.queries.size() % 20, 200, 80));
    assertThat(site.queries).anyMatch(query -> query.isRefused);
  }

  /** HIST41: the limit of 10 s drains each backlog before it is a minute old. */
  @Test
  void repeatedBacklogsDoNotExtendARecoveryForever() {
    site.clients.startRecovery();
    for (int cycle = 0; cycle < 6; cycle++) {
      site.runSeconds(10, () -> site.addArrivals("pool", 0, 150, 80));
      site.runSeconds(15, () -> site.addArrivals("pool", 0, 50, 80));
    }
    assertThat(site.clients.isRecovering()).isFalse();
  }

  /** HIST43: the statements are expected to be short, and move to the long lane. */
  @Test
  void planThatKeepsProvingLongIsRefused() {
    runBesideLookups(30, 1500);
    assertThat(site.queries.stream().filter(query -> !isLookup(query) && query.isRefused))
        .hasSizeGreaterThan(300);
    assertThat(site.queries).noneMatch(query -> isLookup(query) && query.isRefused);
  }

  @Test
  @KnownBug(id = "HIST43", symptom = "restarted statements")
  void planThatKeepsProvingLongStartsInTheLongLane() {
    runBesideLookups(30, 1500);
    assertThat(site.queries.stream().filter(query -> query.requeueCount > 0).count())
        .as("restarted statements")
        .isLessThan(20);
  }

  @Test
  @KnownBug(id = "HIST51", symptom = "latency of the look-up")
  void lookupThatWaitedForALockDoesNotWaitForLongStatements() {
    for (int index = 0; index < 4; index++) {
      site.addQuery(new SlotRequest("pool", 100 + index, true, false), 20_000);
    }
    Query lookup = site.addQuery("pool", OTHER_FLOW, LOOKUP_MILLIS);
    lookup.lockEndMillis = lookup.arrivalMillis + 500;
    site.runSeconds(5, () -> site.addArrivals("pool", 0, 100, LOOKUP_MILLIS));
    assertThat(lookup.latencyMillis).as("latency of the look-up").isLessThan(1500);
  }

  @Test
  void recoveryToleratesASteadyBacklogOnlyForAWhile() {
    site.clients.startRecovery();
    site.runSeconds(2, () -> site.addArrivals("pool", 0, 200, 80));
    site.runSeconds(68, () -> site.addArrivals("pool", 0, 102, 80));
    assertThat(site.queries).noneMatch(query -> query.isRefused && query.arrivalMillis < 40_000);
    assertThat(site.queries).anyMatch(query -> query.isRefused);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100})
  void usersDivideABusySiteByTheirShares(int share) {
    site.clients.addConnection("pool");
    site.clients.setShare("pool", share);
    for (int index = 0; index < 10_000; index++) {
      site.addQuery("pool", index % LOOKUP_FLOW_COUNT, LOOKUP_MILLIS);
      site.addQuery("analyst" + index % 3, index % LOOKUP_FLOW_COUNT, LOOKUP_MILLIS);
    }
    site.runSeconds(10, () -> {});
    assertThat(
            site.queries.stream()
                .filter(query -> Double.isFinite(query.latencyMillis))
                .collect(averagingInt(query -> query.request.user().equals("pool") ? 0 : 1)))
        .isCloseTo(3.0 / (3 + share), within(0.1))
        .isPositive();
  }

  /** A full pool looks like a closed loop, so the queries wait in the client. */
  @Test
  @KnownBug(id = "KC9", symptom = "queries answered within 1 s")
  void overloadBehindAFullPoolKeepsTheGoodput() {
    overloadKeepsTheGoodputAndEndsAtOnce(300);
  }

  @ParameterizedTest
  @ValueSource(ints = {3500, 5000})
  void overloadKeepsTheGoodputAndEndsAtOnce(int connectionCount) {
    site.openPool("pool", connectionCount);
    runLookups(5, 0.3);
    runLookups(60, 2);
    runLookups(10, 0.5);
    assertThat(
            site.queries.stream()
                .filter(
                    query ->
                        query.arrivalMillis > 5000
                            && query.arrivalMillis < 65_000
                            && query.latencyMillis < 1000)
                .count())
        .as("queries answered within 1 s")
        .isGreaterThan((long) (0.9 * 60 * CAPACITY));
    assertThat(site.getP99Millis(query -> query.arrivalMillis > 67_000))
        .isLessThan(3 * LOOKUP_MILLIS);
  }

  @Test
  void burstAndPauseCauseNoRefusalAndNoRequeue() {
    runLookups(2, 0.3);
    runLookups(1, 2.5);
    runLookups(5, 0.3);
    site.speed = 0;
    runLookups(3, 0.02);
    site.speed = 1;
    runLookups(5, 0.3);
    assertThat(site.queries).noneMatch(query -> query.isRefused || query.requeueCount > 0);
  }

  @Test
  void stalledStatementsDoNotFillTheBackend() {
    runBesideLookups(30, 1e6);
    assertThat(site.getP99Millis(SiteQueueTest::isLookup)).isLessThan(10 * LOOKUP_MILLIS);
    assertThat(site.queries).allMatch(query -> query.requeueCount <= 1);
  }

  @Test
  void longHedgeRunsWhileStalledStatementsHoldEveryLongSlot() {
    for (int index = 0; index < 6; index++) {
      site.addQuery("user" + index, OTHER_FLOW, 1e6);
    }
    runLookups(1, 0.1);
    SimulatedSite.Query hedge = site.addQuery(SlotRequest.HEDGE_USER, OTHER_FLOW, 500);
    runLookups(2, 0.1);
    assertThat(hedge.latencyMillis).isLessThan(1000);
  }

  @Test
  void nothingIsRequeuedWhileEveryStatementIsSlow() {
    site.runSeconds(40, () -> site.addArrivals("dashboard", site.queries.size() % 20, 20, 300));
    assertThat(site.queries)
        .noneMatch(query -> query.arrivalMillis > 10_000 && query.requeueCount > 0);
    assertThat(site.getP99Millis(query -> query.arrivalMillis < 30_000)).isLessThan(5000);
  }

  @Test
  void longLaneWidensForStatementsThatProveShort() {
    for (int index = 0; index < 400; index++) {
      site.addQuery(new SlotRequest("dashboard", OTHER_FLOW, true, false), 20);
    }
    assertThat(site.queries).noneMatch(query -> query.isRefused);
    site.runSeconds(5, () -> {});
    // The three leased slots alone would need 2,700 ms.
    assertThat(site.getP99Millis(_ -> true)).isLessThan(1500);
  }

  @Test
  void requeuedLookupsDoNotWaitBehindLongStatements() {
    for (int index = 0; index < 10; index++) {
      site.addQuery("analyst" + index, OTHER_FLOW, 1e6);
    }
    runLookups(2, 0.1);
    for (int index = 0; index < 200; index++) {
      site.addQuery(new SlotRequest("pool", index % 2, true, false), LOOKUP_MILLIS);
    }
    runLookups(3, 0.3);
    assertThat(site.getP99Millis(query -> isLookup(query) && query.request.isLong()))
        .isLessThan(1000);
  }

  @Test
  void firstRunsAfterARestartAreNotRequeued() {
    site.clients.startRecovery();
    for (int flow = OTHER_FLOW; flow < OTHER_FLOW + 6; flow++) {
      site.addQuery("pool", flow, 1000);
    }
    runLookups(3, 0.1);
    assertThat(site.queries).noneMatch(query -> query.requeueCount > 0);
  }

  @Test
  void sessionsThatWaitForAnotherSiteLeaveAQuarterOfTheSlots() {
    SiteQueue queue = new SiteQueue("site", SlotLimits.createUnshared(16), () -> 0);
    for (int flow = 0; flow < 100; flow++) {
      queue.enqueue(new SlotRequest("pool", flow, false, true), new CompletableFuture<>());
    }
    assertThat(queue.getActiveCount()).isEqualTo(12);
  }

  @Test
  void slotsBeyondTheLeaseDoNotStarveTheLongLane() {
    SiteQueue queue = new SiteQueue("site", new SlotLimits(16, 1, 4, true), () -> 0);
    SlotRequest report = new SlotRequest("analyst", 0, true, false);
    Slot first = queue.tryAcquire(report);
    assertThat(queue.tryAcquire(new SlotRequest(SlotRequest.HEDGE_USER, 1, true, false)))
        .isNotNull();
    queue.release(first);
    assertThat(queue.tryAcquire(report)).isNotNull();
  }

  /** HIST31: a suspended slot is beyond the lease, as is that of a flow that proves short. */
  @Test
  void ownSlotsBeyondTheLeaseDoNotStarveALongStatement() {
    SiteQueue queue = new SiteQueue("site", new SlotLimits(16, 1, 4, true), () -> 0);
    Slot repeating = queue.tryAcquire(new SlotRequest("pool", 0, true, false));
    SlotRequest report = new SlotRequest("pool", OTHER_FLOW, true, false);
    assertThat(queue.tryAcquire(report)).isNull();

    new SlotLender(queue, repeating).lendOwnConnections(() -> {});

    assertThat(queue.tryAcquire(report)).isNotNull();
    assertThat(queue.tryAcquire(report)).isNull();
  }

  /** HIST31. */
  @Test
  void flowThatProvesShortDoesNotStarveTheLongStatementsOfItsUser() {
    site.setLimits(new SlotLimits(64, 1, 16, true));
    SlotRequest lookup = new SlotRequest("pool", 0, true, false);
    for (int index = 0; index < 20_000; index++) {
      site.addQuery(lookup, LOOKUP_MILLIS + index % 7);
    }
    site.runSeconds(1, () -> {});
    Query report = site.addQuery(new SlotRequest("pool", OTHER_FLOW, true, false), 200);
    site.runSeconds(10, () -> {});
    assertThat(report.latencyMillis).isLessThan(5000);
  }

  @Test
  void saturatingPlanDoesNotStarveTheOthers() {
    runBesideLookups(400, 50);
    assertThat(site.getP99Millis(SiteQueueTest::isLookup)).isLessThan(10 * LOOKUP_MILLIS);
    assertThat(site.queries).anyMatch(query -> query.isRefused);
  }

  @Test
  void thirtyLongQueriesAllFinishAndLeaveASlotForAnotherUser() {
    for (int index = 0; index < 30; index++) {
      site.addQuery("analyst", OTHER_FLOW, 12_000);
    }
    runLookups(30, 0.1);
    Query other = site.addQuery("other", OTHER_FLOW, 1000);
    runLookups(110, 0.1);
    assertThat(other.latencyMillis).isLessThan(1500);
    assertThat(site.getP99Millis(query -> !isLookup(query))).isFinite();
    assertThat(site.getP99Millis(SiteQueueTest::isLookup)).isLessThan(1.5 * LOOKUP_MILLIS);
  }

  /** HIST7. */
  @Test
  void lendsALongSlotDuringTheWait() {
    SiteQueue queue = new SiteQueue("site", new SlotLimits(16, 1, 4, true), () -> 0);
    SlotRequest report = new SlotRequest("analyst", 0, true, false);
    Slot slot = queue.tryAcquire(report);
    SlotRequest otherReport = new SlotRequest("other", 0, true, false);
    assertThat(queue.tryAcquire(otherReport)).isNull();

    new SlotLender(queue, slot)
        .lendOwnConnections(
            () -> assertThat(queue.tryAcquire(otherReport)).isNotNull().satisfies(queue::release));

    queue.release(slot);
    assertThat(queue.tryAcquire(report)).isNotNull();
    assertThat(queue.tryAcquire(otherReport)).isNull();
  }

  @Test
  void lendsAHeldSlotOnlyDuringTheWait() {
    SiteQueue queue = new SiteQueue("site", SlotLimits.createUnshared(2), () -> 0);
    SlotRequest request = new SlotRequest("user", 0, false, true);
    Slot slot = queue.tryAcquire(request);

    new SlotLender(queue, slot)
        .lendOwnConnections(
            () -> assertThat(queue.tryAcquire(request)).isNotNull().satisfies(queue::release));

    assertThat(queue.tryAcquire(request)).isNull();
    queue.release(slot);
    assertThat(queue.getActiveCount()).isZero();
  }
}
