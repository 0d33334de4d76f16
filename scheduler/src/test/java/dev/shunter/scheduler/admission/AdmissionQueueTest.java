package dev.shunter.scheduler.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.shunter.scheduler.admission.SimulatedPlanner.Query;
import dev.shunter.testing.KnownBug;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. */
class AdmissionQueueTest {
  private static final String POOL = "pool";
  private static final int LOOKUP_COUNT = 20;
  private static final int TILE_COUNT = 15;
  private static final long REPORT = 100;
  private static final long SLOW_TEMPLATE = 200;

  /** The queries per second of {@link #drawQuery}, whose mean work is 4 ms. */
  private static final double CAPACITY = SimulatedPlanner.CORE_COUNT * 1000 / 4.0;

  private final SimulatedPlanner planner =
      new SimulatedPlanner(Long.getLong("shunter.admission.seed", 1));
  private long nextFingerprint = 1000;

  /** The time that queries wait for their backends. */
  private int delayMillis = 10;

  /** Draws look-ups of 1 ms, tiles of 7.5 ms, reports of 200 ms, and texts that never recur. */
  private Query drawQuery(String user) {
    double draw = planner.random.nextDouble();
    double factor = planner.random.nextExponential();
    int delay = delayMillis / 2 + planner.random.nextInt(delayMillis);
    if (draw < 0.005) {
      return new Query(user, REPORT + planner.random.nextInt(3), delay, 100 + 100 * factor);
    }
    if (draw < 0.315) {
      return new Query(
          user, LOOKUP_COUNT + planner.random.nextInt(TILE_COUNT), delay, 7.5 * factor);
    }
    long fingerprint =
        draw < 0.365 ? nextFingerprint++ : planner.random.nextInt(1 + planner.random.nextInt(20));
    return new Query(user, fingerprint, delay, factor);
  }

  private void addLoad(String user, double load) {
    planner.addArrivals(load * CAPACITY, () -> drawQuery(user));
  }

  private void runLoad(int seconds, double load) {
    planner.runSeconds(seconds, () -> addLoad(POOL, load));
  }

  private void warmUpPool(int connectionCount) {
    planner.openPool(POOL, connectionCount, 0);
    runLoad(5, 0.5);
  }

  private static Predicate<Query> arrivesBetween(int startSeconds, int endSeconds) {
    return query ->
        query.arrivalMillis >= 1000 * startSeconds && query.arrivalMillis < 1000 * endSeconds;
  }

  /** Returns the share of the cores that went into answers within a second. */
  private double computeGoodput(Predicate<Query> filter, int seconds) {
    return planner.queries.stream()
            .filter(filter.and(query -> query.latencyMillis < 1000))
            .mapToDouble(query -> query.workMillis)
            .sum()
        / (1000.0 * seconds * SimulatedPlanner.CORE_COUNT);
  }

  private void assertThatNoQueryIsRefused() {
    assertThat(planner.countQueries(query -> query.isRefused)).as("refused queries").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {213, 5000})
  void noQueryWaitsInAStepOfTheLoad(int connectionCount) {
    planner.openPool(POOL, connectionCount, 0);
    runLoad(10, 0.008);
    runLoad(30, 0.8);
    assertThat(planner.countQueries(query -> query.admissionWaitMillis > 0)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 213, 5000})
  void dashboardsThatRefreshAtOnceAreNotRefused(int connectionCount) {
    warmUpPool(connectionCount);
    for (int refresh = 0; refresh < 4; refresh++) {
      for (int index = 0; index < 40 * 25; index++) {
        planner.addQuery(drawQuery(POOL));
      }
      runLoad(5, 0.5);
    }
    assertThatNoQueryIsRefused();
  }

  /**
   * The seconds before the first refusal are lost, and at four times the capacity also later ones.
   */
  @ParameterizedTest
  @CsvSource({"213, 2", "213, 4", "640, 2", "5000, 2", "5000, 4"})
  void overloadKeepsTheGoodputAndEndsWithIt(int connectionCount, double load) {
    warmUpPool(connectionCount);
    runLoad(60, load);
    runLoad(10, 0.5);
    assertThat(computeGoodput(arrivesBetween(5, 65), 60)).isGreaterThan(load < 4 ? 0.9 : 0.75);
    assertThat(computeGoodput(arrivesBetween(15, 65), 50)).isGreaterThan(load < 4 ? 0.9 : 0.85);
    assertThat(planner.countQueries(arrivesBetween(68, 75).and(query -> query.isRefused))).isZero();
    assertThat(planner.computeP99Millis(arrivesBetween(67, 74)))
        .isLessThan(2 * planner.computeP99Millis(arrivesBetween(0, 5)));
    for (long report = REPORT; report < REPORT + 3; report++) {
      long fingerprint = report;
      assertThat(planner.queries)
          .filteredOn(arrivesBetween(10, 65))
          .filteredOn(query -> query.fingerprint == fingerprint && query.latencyMillis < 5000)
          .as("answered reports")
          .hasSizeGreaterThan(10);
    }
  }

  /** The pool is full while queries take only 20 ms. */
  @Test
  @KnownBug(id = "KC9", symptom = "goodput behind a small pool")
  void overloadOfCheapQueriesBehindASmallPoolKeepsTheGoodput() {
    planner.openPool(POOL, 160, 0);
    for (double load : new double[] {0.3, 2, 2}) {
      planner.runSeconds(
          8,
          () ->
              planner.addArrivals(
                  load * SimulatedPlanner.CORE_COUNT * 1000,
                  () -> new Query(POOL, planner.random.nextInt(5), 5, 1)));
    }
    assertThat(computeGoodput(arrivesBetween(13, 23), 10))
        .as("goodput behind a small pool")
        .isGreaterThan(0.9);
  }

  @Test
  void overloadOfOneUserRefusesNoOther() {
    planner.openPool("other", 213, 0);
    warmUpPool(640);
    planner.runSeconds(
        30,
        () -> {
          addLoad(POOL, 3);
          addLoad("other", 0.2);
        });
    assertThat(planner.computeP99Millis(arrivesBetween(8, 33).and(q -> q.user.equals("other"))))
        .isLessThan(200);
    assertThat(planner.countQueries(query -> query.isRefused && query.user.equals("other")))
        .isZero();
  }

  /** Queries of 1 ms wait only for a thread, and those of 20 ms for the CPU's queue. */
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "1, 20", "3, 20"})
  void overloadingUsersDivideThePlannerByTheirShares(int share, int workMillis) {
    planner.shares.setShare(POOL, share);
    planner.openPool(POOL, 2000, 0);
    planner.openPool("other", 2000, 0);
    for (double load : new double[] {0.2, 1.2, 1.2}) {
      planner.runSeconds(
          6,
          () -> {
            for (String user : List.of(POOL, "other")) {
              planner.addArrivals(
                  load * SimulatedPlanner.CORE_COUNT * 1000 / workMillis,
                  () -> new Query(user, planner.random.nextInt(5), 10, workMillis));
            }
          });
    }
    assertThat(computeGoodput(arrivesBetween(12, 17).and(query -> query.user.equals(POOL)), 5))
        .isCloseTo(share / (share + 1.0), within(0.1));
  }

  @Test
  void roleThatPrefersWaitingIsServedAtTheCapacity() {
    planner.prefersWaiting = true;
    warmUpPool(640);
    runLoad(20, 2);
    runLoad(25, 0);
    assertThat(planner.queries).allMatch(query -> Double.isFinite(query.latencyMillis));
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 320, 1000})
  void closedLoopIsServedAtTheCapacity(int connectionCount) {
    planner.openPool(POOL, 1, 0);
    runLoad(5, 0.01);
    planner.openPool(POOL, connectionCount, 0);
    for (int index = 0; index < connectionCount; index++) {
      planner.startClosedLoop(() -> drawQuery(POOL));
    }
    runLoad(30, 0);
    assertThatNoQueryIsRefused();
    assertThat(planner.countQueries(_ -> true)).isGreaterThan((long) (0.9 * 30 * CAPACITY));
  }

  /** The backends' distance grows, but not their load, so the concurrency must follow. */
  @ParameterizedTest
  @ValueSource(ints = {60, 300})
  void limitFitsDistantBackends(int newDelayMillis) {
    warmUpPool(5000);
    delayMillis = newDelayMillis;
    runLoad(30, 0.5);
    assertThatNoQueryIsRefused();
    assertThat(
            planner.countQueries(
                arrivesBetween(15, 35).and(query -> query.admissionWaitMillis > 0)))
        .isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1500})
  void slowBackendBelowItsCapacityCausesNoRefusal(int slowDelayMillis) {
    warmUpPool(640);
    planner.runSeconds(
        30,
        () ->
            planner.addArrivals(
                0.5 * CAPACITY,
                () -> {
                  Query query = drawQuery(POOL);
                  return query.fingerprint % 5 == 4
                      ? new Query(POOL, query.fingerprint, slowDelayMillis, query.workMillis)
                      : query;
                }));
    assertThatNoQueryIsRefused();
  }

  @Test
  void pausedBackendLeavesThePoolToTheOthers() {
    warmUpPool(213);
    planner.runSeconds(
        10,
        () -> {
          addLoad(POOL, 0.5);
          planner.addArrivals(
              50,
              () ->
                  new Query(
                      POOL,
                      SLOW_TEMPLATE + planner.random.nextInt(5),
                      15_010 - planner.nowMillis,
                      1));
        });
    runLoad(2, 0.5);
    Predicate<Query> isOther = query -> query.fingerprint / 100 != SLOW_TEMPLATE / 100;
    assertThat(planner.countQueries(isOther.and(query -> query.isRefused))).isZero();
    assertThat(planner.computeP99Millis(isOther.and(arrivesBetween(5, 16)))).isLessThan(100);
  }

  /** STR641, STR881: each client has its own connection, and runs look-ups and then a report. */
  @ParameterizedTest
  @CsvSource({"21, 0, 1, 1", "21, 19, 7, 1", "21, 0, 30, 1", "30, 0, 10, 6", "40, 0, 100, 1"})
  void clientsThatAlternateBetweenLookupsAndReportsAreNotRefused(
      int clientCount, int unusedCount, int lookupCount, int reportTemplateCount) {
    planner.openPool(POOL, clientCount, unusedCount);
    for (int index = 0; index < clientCount; index++) {
      AtomicInteger sentCount = new AtomicInteger(index);
      long report = REPORT + index % reportTemplateCount;
      planner.startClosedLoop(
          () ->
              sentCount.incrementAndGet() % (lookupCount + 1) == 0
                  ? new Query(POOL, report, 10, 2000)
                  : new Query(POOL, 0, 10, 1));
    }
    runLoad(60, 0);
    assertThatNoQueryIsRefused();
  }

  /** STR641: the clients were mostly idle, and then each runs one report. */
  @ParameterizedTest
  @CsvSource({"21, 0", "21, 19", "40, 0", "200, 0"})
  void clientsThatRunOneReportEachAreNotRefused(int clientCount, int unusedCount) {
    planner.openPool(POOL, clientCount, unusedCount);
    runLoad(5, 0.02);
    for (int index = 1; index < clientCount; index++) {
      planner.addQuery(new Query(POOL, SLOW_TEMPLATE, 10, 2000));
    }
    runLoad(2, 0);
    planner.addQuery(new Query(POOL, SLOW_TEMPLATE, 10, 2000));
    runLoad(60, 0);
    assertThat(planner.queries).allMatch(query -> Double.isFinite(query.latencyMillis));
  }

  /** HIST31: the first load of an idle planner takes seconds, and fills the pool. */
  @Test
  void coldLoadOnAPlannerThatWasIdleIsNotRefused() {
    planner.openPool(POOL, 218, 0);
    runLoad(35, 0);
    runLoad(3, 0.005);
    planner.speed = 0.02;
    runLoad(2, 0.2);
    planner.speed = 1;
    runLoad(10, 0.2);
    assertThatNoQueryIsRefused();
  }

  @Test
  void fewLongExecutionsDoNotDelayAFrequentTemplate() {
    warmUpPool(213);
    for (int index = 0; index < 20; index++) {
      planner.addQuery(new Query(POOL, 0, 60_000, 1));
    }
    runLoad(30, 0.5);
    assertThat(planner.countQueries(query -> query.admissionWaitMillis > 0)).isZero();
  }

  /** The long queries have their own texts, or the template of the short one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shortQueryDoesNotWaitForTheEndOfLongOnes(boolean isRepeated) {
    planner.openPool(POOL, 30, 0);
    for (int index = 0; index < 20; index++) {
      planner.addQuery(new Query(POOL, isRepeated ? 0 : nextFingerprint++, 600_000, 1));
    }
    runLoad(10, 0);
    Query lookup = planner.addQuery(new Query(POOL, 0, 10, 1));
    runLoad(1, 0);
    assertThat(lookup.latencyMillis).isLessThan(20);
  }

  /** REV1, STR882. {@code unusedCount} idle connections belong to a second pool of the user. */
  @ParameterizedTest
  @CsvSource({"24, 0", "40, 0", "64, 0", "64, 12", "64, 20", "64, 24", "41, 39", "40, 41"})
  void slowTemplateLeavesItsPoolToTheOthers(int connectionCount, int unusedCount) {
    planner.openPool(POOL, connectionCount, unusedCount);
    assertThatSlowTemplateDelaysNoLookup(0.1);
  }

  /** The look-ups need less than half of a connection. */
  @ParameterizedTest
  @CsvSource({"17, 0.005", "21, 0.02"})
  @KnownBug(id = "HIST60", symptom = "p99 of the look-ups")
  void slowTemplateLeavesAPoolOfJustOver16ConnectionsToTheOthers(int connectionCount, double load) {
    planner.openPool(POOL, connectionCount, 0);
    assertThatSlowTemplateDelaysNoLookup(load);
  }

  @Test
  void closedConnectionsAreNotIdle() {
    planner.openPool(POOL, 40, 100);
    planner.closeUnusedConnections(POOL, 100);
    assertThatSlowTemplateDelaysNoLookup(0.1);
  }

  /** A pool of 40 fills, while a second pool of its user has 60 idle connections. */
  @Test
  @KnownBug(id = "HIST60", symptom = "p99 of the look-ups")
  void slowTemplateLeavesItsPoolToTheOthersBesideALargerIdlePool() {
    planner.openPool(POOL, 40, 60);
    assertThatSlowTemplateDelaysNoLookup(0.1);
  }

  private void assertThatSlowTemplateDelaysNoLookup(double load) {
    runLoad(5, load);
    planner.runSeconds(
        20,
        () -> {
          addLoad(POOL, load);
          planner.addArrivals(8, () -> new Query(POOL, SLOW_TEMPLATE, 10, 2000));
        });
    assertThat(planner.computeP99Millis(arrivesBetween(15, 24).and(q -> q.fingerprint < REPORT)))
        .as("p99 of the look-ups")
        .isLessThan(200);
  }
}
