package dev.shunter.scheduler.queue;

import static java.util.stream.Collectors.averagingInt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.shunter.scheduler.queue.SimulatedSite.Query;
import dev.shunter.testing.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. */
class SiteQueueTest {
  private static final int LOOKUP_MILLIS = 10;
  private static final int LOOKUP_FLOW_COUNT = 20;
  private static final int OTHER_FLOW = 99;
  private static final double CAPACITY = SimulatedSite.CORE_COUNT * 1000.0 / LOOKUP_MILLIS;

  private static final long LONG_NANOS = 2 * SlotRequest.LONG_NANOS;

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
    runBesideLookups(1, ratePerSecond, workMillis);
  }

  /** {@code ratePerSecond} is the sum over {@code templateCount} templates. */
  private void runBesideLookups(int templateCount, double ratePerSecond, double workMillis) {
    runLookups(2, 0.3);
    site.runSeconds(
        20,
        () -> {
          addLookups(0.3);
          for (int index = 0; index < templateCount; index++) {
            site.addArrivals("pool", OTHER_FLOW + index, ratePerSecond / templateCount, workMillis);
          }
        });
  }

  private static boolean isLookup(Query query) {
    return query.request.flowKey() < OTHER_FLOW;
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 5000})
  void coldBackendCausesNoRefusal(int connectionCount) {
    site.openPool(connectionCount);
    for (int second = 1; second <= 10; second++) {
      site.speed = 0.01 * second * second;
      runLookups(1, 0.5);
    }
    runLookups(30, 0.5);
    assertThat(site.queries).as("refused queries").noneMatch(query -> query.isRefused);
    assertThat(site.getP99Millis(query -> query.arrivalMillis > 20_000)).isLessThan(100);
  }

  /** HIST31: the site serves many queries before it is fast enough to drain its backlog. */
  @ParameterizedTest
  @ValueSource(ints = {300, 5000})
  void slowStartCausesNoRefusal(int connectionCount) {
    site.openPool(connectionCount);
    site.speed = 0.4;
    runLookups(25, 0.5);
    site.speed = 1;
    runLookups(30, 0.5);
    assertThat(site.queries).as("refused queries").noneMatch(query -> query.isRefused);
  }

  @Test
  void backlogOfAPauseDrainsWithoutARefusal() {
    site.openPool(300);
    runLookups(2, 0.5);
    site.speed = 0;
    runLookups(8, 0.5);
    site.speed = 1;
    runLookups(20, 0.5);
    assertThat(site.queries).noneMatch(query -> query.isRefused);
  }

  /**
   * HIST53: a pool sends the arrivals of an outage of 8 s, and continues at half the site's
   * capacity.
   */
  @ParameterizedTest
  @ValueSource(ints = {640, 5000})
  void clientBacklogDrainsWithoutARefusal(int connectionCount) {
    site.openPool(connectionCount);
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
    site.openPool(640);
    runLookups(10, 2);
    runLookups(60, 0.98);
    assertThat(site.queries).noneMatch(query -> query.isRefused && query.arrivalMillis > 13_000);
  }

  /** A pool whose connections are always busy is a closed loop, which cannot overload a site. */
  @ParameterizedTest
  @ValueSource(ints = {100, 300, 600, 2000})
  void exhaustedPoolIsServedAtTheSiteCapacity(int connectionCount) {
    site.openPool(connectionCount);
    runLookups(20, 2);
    assertThat(site.queries).noneMatch(query -> query.isRefused);
    assertThat(site.queries.stream().filter(query -> Double.isFinite(query.latencyMillis)).count())
        .isGreaterThan((long) (0.9 * 20 * CAPACITY));
  }

  @Test
  void exhaustedPoolIsRefusedIfItsStatementsWaitForSeconds() {
    site.openPool(5000);
    runLookups(20, 20);
    assertThat(site.queries).anyMatch(query -> query.isRefused);
  }

  @Test
  void saturatingUserLeavesLargerStatementsOfAnotherUserTheirShare() {
    List<Query> reports =
        Stream.generate(
                () ->
                    site.addQuery(new SlotRequest("analyst", OTHER_FLOW, 500_000_000, false), 500))
            .limit(30)
            .toList();
    runLookups(10, 2);
    assertThat(reports).allMatch(report -> report.latencyMillis < 10_000);
  }

  @Test
  void lookupsOfADistantSiteAreLimitedOnlyByConnections() {
    SiteQueue queue = new SimulatedTimer().createQueue(new QueueLimits(16, 2, true));
    queue.setRoundTripNanos(30_000_000);
    for (int flow = 0; flow < 100; flow++) {
      queue.enqueue(new SlotRequest("pool", flow, 32_000_000, false), new CompletableFuture<>());
    }
    assertThat(queue.getActiveCount()).isEqualTo(16);
  }

  /** KC3: the first runs after a restart take many seconds. */
  @Test
  void restartedSiteRefusesNoExecutionOfAFrequentStatement() {
    site.openPool(200);
    site.speed = 0.001;
    site.runSeconds(15, () -> site.addArrivals("pool", 0, 100, LOOKUP_MILLIS));
    site.speed = 1;
    site.runSeconds(10, () -> site.addArrivals("pool", 0, 100, LOOKUP_MILLIS));
    assertThat(site.queries).noneMatch(query -> query.isRefused);
  }

  /** KC10. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overloadIsRefusedBeforeQueriesTimeOut(boolean isCold) {
    if (!isCold) {
      runLookups(3, 0.3);
    }
    site.runSeconds(40, () -> site.addArrivals("pool", site.queries.size() % 20, 200, 80));
    site.runSeconds(60, () -> {});
    assertThat(site.getP99Millis(query -> !query.isRefused)).isLessThan(25_000);
  }

  /** HIST5: the statements of a locked table never complete, so they never become warm. */
  @Test
  void lockedTableDoesNotDelayOthers() {
    site.runSeconds(
        10,
        () -> {
          addLookups(0.1);
          site.addArrivals("pool", OTHER_FLOW, 60, 1e6);
        });
    assertThat(site.getP99Millis(query -> isLookup(query) && query.arrivalMillis < 9000))
        .isLessThan(10 * LOOKUP_MILLIS);
  }

  /** HIST43: the statements are expected to be short. */
  @Test
  void planThatKeepsProvingLongIsRefused() {
    runBesideLookups(30, 1500);
    assertThat(site.queries.stream().filter(query -> !isLookup(query) && query.isRefused))
        .hasSizeGreaterThan(300);
    assertThat(site.queries).noneMatch(query -> isLookup(query) && query.isRefused);
    assertThat(site.getP99Millis(query -> isLookup(query) && query.arrivalMillis > 7000))
        .isLessThanOrEqualTo(2 * LOOKUP_MILLIS);
  }

  @Test
  void lookupThatWaitedForALockDoesNotWaitForLongStatements() {
    for (int index = 0; index < 4; index++) {
      site.addQuery(new SlotRequest("pool", 100 + index, LONG_NANOS, false), 20_000);
    }
    Query lookup = site.addQuery("pool", OTHER_FLOW, LOOKUP_MILLIS);
    lookup.lockEndMillis = lookup.arrivalMillis + 500;
    site.runSeconds(5, () -> site.addArrivals("pool", 0, 100, LOOKUP_MILLIS));
    assertThat(lookup.latencyMillis).as("latency of the look-up").isLessThan(1500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100})
  void usersDivideABusySiteByTheirShares(int share) {
    site.queue.setQueuedLimit(20_000);
    site.shares.setShare("pool", share);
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

  @ParameterizedTest
  @ValueSource(ints = {300, 3500, 5000})
  void overloadKeepsTheGoodputAndEndsAtOnce(int connectionCount) {
    site.timeoutMillis = 100;
    assertOverloadKeepsTheGoodput(connectionCount);
  }

  /** LIM1, LIM35. */
  @ParameterizedTest
  @ValueSource(ints = {3500, 5000})
  void overloadKeepsTheGoodputAndEndsAtOnceByDefault(int connectionCount) {
    assertOverloadKeepsTheGoodput(connectionCount);
  }

  /** KC9. */
  @Test
  void overloadBehindAFullPoolKeepsTheGoodputByDefault() {
    assertOverloadKeepsTheGoodput(300);
  }

  private void assertOverloadKeepsTheGoodput(int connectionCount) {
    site.openPool(connectionCount);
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
  void burstAndPauseCauseNoRefusal() {
    site.openPool(1000);
    runLookups(2, 0.3);
    runLookups(1, 2.5);
    runLookups(5, 0.3);
    site.speed = 0;
    runLookups(3, 0.02);
    site.speed = 1;
    runLookups(5, 0.3);
    assertThat(site.queries).noneMatch(query -> query.isRefused);
  }

  @Test
  void stalledStatementsDoNotFillTheBackend() {
    runBesideLookups(30, 1e6);
    assertThat(site.getP99Millis(SiteQueueTest::isLookup)).isLessThan(10 * LOOKUP_MILLIS);
  }

  @Test
  void servesStatementsThatAreAllUnderestimated() {
    site.runSeconds(40, () -> site.addArrivals("dashboard", site.queries.size() % 20, 20, 300));
    assertThat(site.getP99Millis(query -> query.arrivalMillis < 30_000)).isLessThan(5000);
  }

  @Test
  void overestimatedStatementsUseAllCores() {
    for (int index = 0; index < 400; index++) {
      site.addQuery(new SlotRequest("dashboard", OTHER_FLOW, LONG_NANOS, false), 20);
    }
    assertThat(site.queries).noneMatch(query -> query.isRefused);
    site.runSeconds(5, () -> {});
    // As long statements they would need 2,700 ms.
    assertThat(site.getP99Millis(_ -> true)).isLessThan(1500);
  }

  @Test
  void overestimatedLookupsDoNotWaitBehindLongStatements() {
    for (int index = 0; index < 10; index++) {
      site.addQuery("analyst" + index, OTHER_FLOW, 1e6);
    }
    runLookups(2, 0.1);
    for (int index = 0; index < 200; index++) {
      site.addQuery(new SlotRequest("pool", index % 2, LONG_NANOS, false), LOOKUP_MILLIS);
    }
    runLookups(3, 0.3);
    assertThat(
            site.getP99Millis(
                query -> isLookup(query) && query.request.estimateNanos() == LONG_NANOS))
        .isLessThan(1000);
  }

  @Test
  void sessionsThatWaitForAnotherSiteLeaveAQuarterOfTheSlots() {
    SiteQueue queue = new SimulatedTimer().createQueue(QueueLimits.createUnshared(16));
    for (int flow = 0; flow < 100; flow++) {
      queue.enqueue(new SlotRequest("pool", flow, 0, true), new CompletableFuture<>());
    }
    assertThat(queue.getActiveCount()).isEqualTo(12);
  }

  /** HIST31. */
  @Test
  void flowThatProvesShortDoesNotStarveTheLongStatementsOfItsUser() {
    SlotRequest lookup = new SlotRequest("pool", 0, LONG_NANOS, false);
    for (int index = 0; index < 20_000; index++) {
      site.addQuery(lookup, LOOKUP_MILLIS + index % 7);
    }
    site.runSeconds(1, () -> {});
    Query report = site.addQuery(new SlotRequest("pool", OTHER_FLOW, LONG_NANOS, false), 200);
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
    Query other = site.addQuery("other", OTHER_FLOW + 1, 1000);
    runLookups(110, 0.1);
    assertThat(other.latencyMillis).isLessThan(1500);
    assertThat(site.getP99Millis(query -> !isLookup(query))).isFinite();
    assertThat(site.getP99Millis(SiteQueueTest::isLookup)).isLessThan(1.5 * LOOKUP_MILLIS);
  }

  /** REV1: the pool is too small for any limit of the site. */
  @ParameterizedTest
  @CsvSource({"32, 20, 2000", "213, 30, 2000", "213, 100, 1000000", "640, 400, 50"})
  void slowTemplateLeavesItsPoolToTheOthers(int connectionCount, int rate, int workMillis) {
    site.openPool(connectionCount);
    runBesideLookups(rate, workMillis);
    assertThatOnlySlowQueriesAreAffected();
  }

  /** HIST60. */
  @ParameterizedTest
  @CsvSource({"3, 32, 20, 2000", "4, 213, 30, 2000", "20, 213, 30, 2000", "5, 213, 100, 1000000"})
  void severalSlowTemplatesLeaveTheirPoolToTheOthers(
      int templateCount, int connectionCount, int rate, int workMillis) {
    site.openPool(connectionCount);
    runBesideLookups(templateCount, rate, workMillis);
    assertThatOnlySlowQueriesAreAffected();
  }

  /** Ten clients with their own connections send the same messages, and must be served. */
  @Test
  @KnownBug(id = "HIST60", symptom = "p99 of the look-ups")
  void slowTemplateLeavesASmallPoolToTheOthers() {
    site.openPool(10);
    runBesideLookups(10, 2000);
    assertThatOnlySlowQueriesAreAffected();
  }

  /** The running statements of all templates become long, and their queries fill the pool. */
  @ParameterizedTest
  @CsvSource({"64, 0.03", "213, 0.06", "213, 0.08", "213, 0.12", "213, 0.3", "640, 0.3"})
  void repeatedPausesCauseNoRefusal(int connectionCount, double load) {
    site.openPool(connectionCount);
    for (int pauseSeconds : new int[] {1, 2, 3, 3}) {
      site.speed = 1;
      runLookups(10, load);
      site.speed = 0;
      runLookups(pauseSeconds, load);
    }
    site.speed = 1;
    runLookups(10, load);
    assertThat(site.queries.stream().filter(query -> query.isRefused).count()).isZero();
  }

  private void assertThatOnlySlowQueriesAreAffected() {
    assertThat(site.queries).noneMatch(query -> isLookup(query) && query.isRefused);
    assertThat(
            site.getP99Millis(
                query ->
                    isLookup(query)
                        && query.arrivalMillis > 12_000
                        && query.arrivalMillis < 21_000))
        .as("p99 of the look-ups")
        .isLessThan(10 * LOOKUP_MILLIS);
    assertThat(site.queries).anyMatch(query -> query.isRefused);
  }

  /** No query of a closed loop waits for a connection, so its slow template harms no other. */
  @ParameterizedTest
  @ValueSource(ints = {40, 320})
  void closedLoopWithASlowTemplateIsNotRefused(int connectionCount) {
    site.openPool(connectionCount);
    for (int index = 0; index < 5000; index++) {
      site.addQuery("pool", index % 4, index % 4 == 0 ? 500 : LOOKUP_MILLIS);
    }
    site.runSeconds(60, () -> {});
    assertThat(site.queries).noneMatch(query -> query.isRefused);
  }

  @Test
  void poolWithOneSlowTemplateIsNotRefused() {
    site.openPool(213);
    site.runSeconds(60, () -> site.addArrivals("pool", OTHER_FLOW, 30, 2000));
    assertThat(site.queries).noneMatch(query -> query.isRefused);
  }

  @Test
  void distinctStatementsThatOverloadASiteAreRefused() {
    runLookups(3, 0.3);
    site.runSeconds(10, () -> site.addArrivals("pool", site.queries.size(), 300, 80));
    assertThat(site.queries).anyMatch(query -> query.isRefused);
  }
}
