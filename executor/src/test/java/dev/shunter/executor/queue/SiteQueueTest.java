package dev.shunter.executor.queue;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.executor.queue.SimulatedSite.Query;
import org.junit.jupiter.api.Test;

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

  @Test
  void overloadKeepsTheGoodputAndEndsAtOnce() {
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
        .isGreaterThan((long) (0.9 * 60 * CAPACITY));
    assertThat(site.getP99Millis(query -> query.arrivalMillis > 67_000))
        .isLessThan(3 * LOOKUP_MILLIS);
  }

  @Test
  void burstAndPauseCauseNoRefusalAndNoRequeue() {
    runLookups(2, 0.3);
    runLookups(1, 2.5);
    runLookups(5, 0.3);
    site.isPaused = true;
    runLookups(3, 0.02);
    site.isPaused = false;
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
}
