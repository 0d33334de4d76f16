package dev.shunter.planner.simulation;

import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.math.Quantiles;
import dev.shunter.core.error.SqlException;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.WorkFeature;
import dev.shunter.planner.Decision;
import dev.shunter.planner.Planner;
import dev.shunter.planner.PlannerFixture;
import dev.shunter.planner.estimation.Work;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.planner.search.Policy;
import dev.shunter.planner.simulation.Simulation.Traffic;
import dev.shunter.scheduler.queue.QueueLimits;
import dev.shunter.testing.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. The system property {@code seedCount} sets the number of seeds. */
class PlanSimulationTest {
  private static final List<Traffic> MIX =
      List.of(
          new Traffic("SELECT amount FROM rows.orders WHERE id = 5", 40),
          new Traffic(
              "SELECT o.amount, c.kind FROM rows.orders o JOIN rows.customers c ON c.id = o.parent WHERE c.parent = 5",
              20),
          new Traffic(
              "SELECT o.kind, count(*) FROM rows.orders o JOIN cols.shipments s ON s.parent = o.id WHERE o.parent = 5 GROUP BY 1",
              10),
          new Traffic("SELECT kind, sum(amount) FROM cols.trips WHERE parent = 5 GROUP BY 1", 5),
          new Traffic(
              "SELECT i.amount FROM rows.orders o JOIN files.invoices i ON i.parent = o.id WHERE o.parent = 5",
              5),
          new Traffic(
              "SELECT c.kind, sum(t.amount) FROM rows.customers c JOIN cols.trips t ON t.id = c.id GROUP BY 1",
              1),
          new Traffic(
              "SELECT c.kind, count(*) FROM rows.customers c JOIN rows.orders o ON o.parent = c.id JOIN files.invoices i ON i.id = o.id GROUP BY 1",
              1));

  private static final PlannerFixture FIXTURE = new PlannerFixture();
  private static final Map<String, List<Decision>> ENUMERATIONS = new HashMap<>();

  private Simulation simulation;

  @BeforeAll
  static void addTables() {
    FIXTURE.addTable("rows", "customers", 50_000, 1_000);
    FIXTURE.addTable("rows", "orders", 1_000_000, 50_000);
    FIXTURE.addTable("cols", "shipments", 400_000_000, 1_000_000);
    FIXTURE.addTable("cols", "trips", 10_000_000, 100);
    FIXTURE.addTable("files", "invoices", 1_000_000, 1_000_000);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seedCount", 16));
  }

  static LongStream listStallSeeds() {
    return listSeeds().filter(seed -> seed != 4);
  }

  @Test
  @KnownBug(id = "KC17", symptom = "JOIN files.invoices.*to be less than")
  void stalledOperatorDelaysNoQueryForLongWithSeed4() {
    stalledOperatorDelaysNoQueryForLong(4);
  }

  /** Only this seed's burst starts plans of over 3 s, which {@link #drainBurst} waits for. */
  @Test
  @KnownBug(id = "KC17", symptom = "runs of the burst have ended")
  void burstEndsWithinThirtySecondsWithSeed8() {
    simulation = new Simulation(FIXTURE, 8);
    runMix(60);
    runMix(20);
    List<SimulatedQuery> queries = runBurst();
    runMix(30);
    assertThat(queries.stream().allMatch(SimulatedQuery::hasEndedAllRuns))
        .as("all runs of the burst have ended")
        .isTrue();
  }

  static LongStream listConvergenceSeeds() {
    return listSeeds().filter(seed -> seed != 11);
  }

  @Test
  @KnownBug(id = "KC17", symptom = "regret")
  void plansConvergeAndExplorationEndsWithSeed11() {
    plansConvergeAndExplorationEnds(11);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 4, 11})
  void noFallbackInABurstTakesThreeTimesItsPinnedTwin(long seed) {
    assertThat(listSlowQueriesOfBurst(seed).stream().filter(query -> query.hasUsedFallback).count())
        .isZero();
  }

  static LongStream listBacklogSeeds() {
    return LongStream.of(1, 11);
  }

  static LongStream listTwinSeeds() {
    return listSeeds().filter(seed -> listBacklogSeeds().noneMatch(other -> other == seed));
  }

  @ParameterizedTest
  @MethodSource("listTwinSeeds")
  void noQueryOfABurstTakesThreeTimesItsPinnedTwin(long seed) {
    assertThat(listSlowQueriesOfBurst(seed).size()).as("queries above the bound").isZero();
  }

  @ParameterizedTest
  @MethodSource("listBacklogSeeds")
  @KnownBug(id = "KC5", symptom = "queries above the bound")
  void noQueryBehindItsPlansBacklogTakesThreeTimesItsPinnedTwin(long seed) {
    noQueryOfABurstTakesThreeTimesItsPinnedTwin(seed);
  }

  /** LIM33. Also compares twins with equal plans, and has no allowance. */
  @Test
  @KnownBug(id = "KC5", symptom = "queries above the bound")
  void noQueryOfABurstTakesThreeTimesItsPinnedTwinWithoutAnAllowance() {
    assertThat(
            runPairsInBurst(2).stream()
                .filter(pair -> pair.getFirst().latencyNanos > 3 * pair.getLast().latencyNanos)
                .count())
        .as("queries above the bound")
        .isZero();
  }

  /** LIM33. The bound refers to the plan's time on an idle system. */
  @Test
  @KnownBug(id = "KC5", symptom = "queries above the bound")
  void noQueryOfABurstTakesThreeTimesItsFastestPlan() {
    simulation = new Simulation(FIXTURE, 1);
    runMix(60);
    Map<String, Double> fastestNanos = new HashMap<>();
    MIX.forEach(traffic -> fastestNanos.put(traffic.text(), computeFastestNanos(traffic.text())));
    assertBurstWithinBound(fastestNanos);
  }

  /** LIM32. The bound refers to the median of the same query's runs before the burst. */
  @Test
  @KnownBug(id = "KC5", symptom = "queries above the bound")
  void noQueryOfABurstTakesThreeTimesItsMedian() {
    simulation = new Simulation(FIXTURE, 1);
    runMix(60);
    List<SimulatedQuery> queries = runMix(20);
    runMix(10);
    assertBurstWithinBound(
        queries.stream()
            .collect(
                groupingBy(
                    query -> query.text,
                    mapping(
                        query -> query.latencyNanos,
                        collectingAndThen(toList(), nanos -> Quantiles.median().compute(nanos))))));
  }

  private void assertBurstWithinBound(Map<String, Double> bestKnownNanos) {
    List<SimulatedQuery> queries = runBurst();
    runMix(30);
    assertThat(queries).allMatch(query -> query.isAnswered);
    assertThat(
            queries.stream()
                .filter(query -> query.latencyNanos > 3 * bestKnownNanos.get(query.text))
                .count())
        .as("queries above the bound")
        .isZero();
  }

  /** Returns pairs of a query and its pinned twin. */
  private List<List<SimulatedQuery>> runPairsInBurst(long seed) {
    simulation = new Simulation(FIXTURE, seed);
    runMix(60);
    List<List<SimulatedQuery>> pairs = new ArrayList<>();
    for (int index = 0; index < 700; index++) {
      String text = MIX.get(index % MIX.size()).text();
      simulation.loop.scheduleTask(index * 4e6, () -> pairs.add(simulation.startPair(text)));
    }
    List<SimulatedQuery> queries = new ArrayList<>(runBurst());
    pairs.forEach(queries::addAll);
    drainBurst(queries);
    // The pairs add two thirds to the burst's long queries.
    runMix(30);
    assertThat(pairs).allMatch(pair -> pair.getFirst().isAnswered && pair.getLast().isAnswered);
    return pairs;
  }

  /** Twins with the same plan differ only by chance, as does any statement by up to 200 ms. */
  private List<SimulatedQuery> listSlowQueriesOfBurst(long seed) {
    return runPairsInBurst(seed).stream()
        .filter(
            pair ->
                pair.getFirst().hasUsedFallback
                    || pair.getFirst().decision.plan().getPlanId()
                        != pair.getLast().decision.plan().getPlanId())
        .filter(pair -> pair.getFirst().latencyNanos > 3.0 * pair.getLast().latencyNanos + 200e6)
        .map(List::getFirst)
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listConvergenceSeeds")
  void plansConvergeAndExplorationEnds(long seed) {
    simulation = new Simulation(FIXTURE, seed);
    runMix(300);
    int changeCount = countPlanChanges();
    List<SimulatedQuery> queries = runMix(300);

    runMix(10);
    assertThat(queries).allMatch(SimulatedQuery::hasEndedAllRuns);
    assertThat(computeBusyShare(queries, query -> query.discardedBusyNanos))
        .as("discarded runs without a stall")
        .isLessThan(0.001);
    assertThat(computeRegret(queries)).as("regret").isLessThan(1.5);
    assertThat(countPlanChanges() - changeCount).as("plan changes").isLessThanOrEqualTo(2);
    assertThat(computeBusyShare(queries, query -> query.experimentBusyNanos))
        .as("experiments")
        .isLessThan(0.02);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void plansFollowAnOperatorThatSlowsDownAndRecovers(long seed) {
    simulation = new Simulation(FIXTURE, seed);
    runMix(60);
    for (double factor : new double[] {20, 1 / 20.0}) {
      simulation.getBackend("cols").multiplyUnitCost(WorkFeature.AGGREGATED_ROW, factor);
      runMix(30);
      assertThat(computeRegret(runMix(10))).as("regret after factor %s", factor).isLessThan(1.5);
    }
  }

  @ParameterizedTest
  @MethodSource("listStallSeeds")
  void stalledOperatorDelaysNoQueryForLong(long seed) {
    simulation = new Simulation(FIXTURE, seed);
    runMix(60);
    simulation.getBackend("rows").multiplyUnitCost(WorkFeature.JOINED_ROW, 1e6);
    List<SimulatedQuery> queries = runMix(20);
    List<SimulatedQuery> laterQueries = runMix(20);
    Map<String, Double> fastestNanos = new HashMap<>();
    for (SimulatedQuery query : queries) {
      assertThat(query.isAnswered).as(query.text).isTrue();
      assertThat((double) query.latencyNanos)
          .as(query.text)
          .isLessThan(
              1e9 + 3 * fastestNanos.computeIfAbsent(query.text, this::computeFastestNanos));
    }
    assertThat(computeRegret(laterQueries)).as("regret").isLessThan(3);
  }

  /** HIST1620. Without permits, no experiment would test the former plan again. */
  @ParameterizedTest
  @ValueSource(longs = {2, 6, 13, 15, 16})
  void briefStallLeavesNoSlowerPlan(long seed) {
    simulation = new Simulation(FIXTURE, seed);
    runMix(60);
    simulation.isExplorationPaused = true;
    List<Traffic> joins = List.of(MIX.get(1));
    double regret = computeRegret(simulation.runTraffic(joins, ofSeconds(5)));

    simulation.getBackend("rows").multiplyUnitCost(WorkFeature.JOINED_ROW, 1e6);
    List<SimulatedQuery> queries = simulation.runTraffic(joins, Duration.ofMillis(400));
    simulation.getBackend("rows").multiplyUnitCost(WorkFeature.JOINED_ROW, 1e-6);
    simulation.runTraffic(joins, ofSeconds(10));

    assertThat(queries).anyMatch(query -> query.hasUsedFallback);
    assertThat(computeRegret(simulation.runTraffic(joins, ofSeconds(5)))).isLessThan(1.1 * regret);
  }

  /** KC4. A timer that is 300 ms late cannot end a fallback before twice the timeout of 250 ms. */
  @ParameterizedTest
  @CsvSource({"0, true", "300, false"})
  void lateTimerPreventsAStartWithAFallback(long delayMillis, boolean startsWithFallback) {
    simulation = new Simulation(FIXTURE, 1);
    runMix(60);
    simulation.timerDelayNanos = Duration.ofMillis(delayMillis).toNanos();
    simulation.getBackend("rows").multiplyUnitCost(WorkFeature.JOINED_ROW, 1e6);
    boolean hasStartedWithFallback = false;
    for (int index = 0; index < 100; index++) {
      hasStartedWithFallback |= simulation.startQuery(MIX.get(1).text()).hasUsedFallback;
      simulation.runTraffic(List.of(), Duration.ofMillis(10));
    }
    assertThat(hasStartedWithFallback).isEqualTo(startsWithFallback);
  }

  /** KC1: the planners have 63 connections to 12 workers. These seeds push the joins down. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 6, 9, 15, 16, 23})
  void stalledOperatorDoesNotOccupyAllWorkers(long seed) {
    simulation = new Simulation(FIXTURE, seed, 12, new QueueLimits(21, 21, true));
    List<Traffic> mix = new ArrayList<>(List.of(new Traffic(MIX.getFirst().text(), 360)));
    for (int columnCount = 0; columnCount < 24; columnCount++) {
      String columns = "SELECT " + "o.day, ".repeat(columnCount);
      mix.add(new Traffic(MIX.get(1).text().replace("SELECT ", columns), 17));
    }
    simulation.runTraffic(mix, ofSeconds(10));
    simulation.getBackend("rows").multiplyUnitCost(WorkFeature.JOINED_ROW, 1e9);
    List<SimulatedQuery> queries = simulation.runTraffic(mix, ofSeconds(20));
    simulation.runTraffic(mix, ofSeconds(1));

    assertThat(queries).anyMatch(query -> query.hasUsedFallback);
    assertThat(
            queries.stream().filter(query -> !query.isAnswered || query.latencyNanos > 1e9).count())
        .as("queries over 1 s")
        .isZero();
  }

  /** Most queries take over 1 s. */
  @Test
  @KnownBug(id = "KC1", symptom = "queries over 1 s")
  void stalledOperatorDoesNotOccupyAllWorkersWithSeed29() {
    stalledOperatorDoesNotOccupyAllWorkers(29);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void burstCausesFewTimeoutsAndLeavesThePlansAsGood(long seed) {
    simulation = new Simulation(FIXTURE, seed);
    runMix(60);
    double regret = computeRegret(runMix(20));
    List<SimulatedQuery> queries = runBurst();
    drainBurst(queries);
    assertThat(queries.stream().allMatch(SimulatedQuery::hasEndedAllRuns))
        .as("all runs of the burst have ended")
        .isTrue();
    assertThat(computeBusyShare(queries, query -> query.discardedBusyNanos))
        .as("discarded runs")
        .isLessThan(0.05);
    assertThat(computeRegret(runMix(20))).as("regret").isLessThan(1.25 * regret);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void dailyQueryOfTenMinutesIsFastByItsThirdRun(long seed) {
    simulation = new Simulation(FIXTURE, seed);
    String text =
        "SELECT c.kind, sum(t.amount) FROM rows.customers c JOIN cols.trips t ON t.id = c.id GROUP BY 1";
    Decision predicted =
        FIXTURE.choosePlan(
            new Planner(_ -> FIXTURE, _ -> {}), FIXTURE.getModel(), text, Policy.LEARNED, 0);
    Work work =
        Collections.max(
                predicted.plan().getStatements(), Comparator.comparingDouble(Statement::nanos))
            .work();
    double factor = 40e9 / computeFastestNanos(text);
    for (String site : List.of("rows", "cols", SiteCosts.CENTRAL)) {
      for (WorkFeature feature : WorkFeature.values()) {
        simulation.getBackend(site).multiplyUnitCost(feature, factor);
      }
    }
    SimulatedBackend backend = simulation.getBackend(work.site());
    backend.multiplyAccessCost(
        work.accessShape(), 600e9 / backend.computeNanos(work, predicted.subject().estimation()));
    assertThat(runDaily(text, 3).latencyNanos).isLessThan((long) (3 * computeFastestNanos(text)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void queryGetsAnExperimentFromItsSecondRun(long seed) {
    simulation = new Simulation(FIXTURE, seed);
    String text = MIX.get(5).text();
    assertThat(runDaily(text, 1).experimentBusyNanos).isZero();
    assertThat(runDaily(text, 1).experimentBusyNanos).isPositive();

    simulation = new Simulation(FIXTURE, seed);
    SimulatedQuery volatileQuery = runDaily(text.replace(" FROM", ", random() FROM"), 2);
    assertThat(volatileQuery.experimentBusyNanos).as("with a volatile function").isZero();
  }

  /** LIM33. */
  @Test
  @KnownBug(id = "LIM3", symptom = "the experiment of a first run")
  void firstRunThatIsPredictedToBeLongGetsAnExperiment() {
    simulation = new Simulation(FIXTURE, 1);
    SimulatedQuery query =
        runDaily(
            "SELECT s.kind, sum(s.amount) FROM rows.orders o JOIN cols.shipments s ON s.parent = o.id GROUP BY 1",
            1);
    assertThat(query.decision.getExpectedNanos()).isGreaterThan(1e9);
    assertThat(query.experimentBusyNanos).as("the experiment of a first run").isPositive();
  }

  /** Returns the last of {@code runCount} daily runs. */
  private SimulatedQuery runDaily(String text, int runCount) {
    SimulatedQuery query = null;
    for (int day = 1; day <= runCount; day++) {
      query = simulation.startQuery(text);
      simulation.loop.runUntil(simulation.loop.getNanoTime() + Duration.ofDays(1).toNanos());
      assertThat(query.hasEndedAllRuns()).isTrue();
    }
    return query;
  }

  private List<SimulatedQuery> runBurst() {
    List<Traffic> burst =
        MIX.stream().map(traffic -> new Traffic(traffic.text(), 100 * traffic.rate())).toList();
    return simulation.runTraffic(burst, ofSeconds(3));
  }

  /** Long statements may run 12 at a time in the cluster, and the mix can need half of those. */
  private void drainBurst(List<SimulatedQuery> queries) {
    double workNanos =
        queries.stream()
            .mapToDouble(query -> simulation.computeNanos(query.decision, query.decision.plan()))
            .filter(nanos -> nanos > 3e9)
            .sum();
    runMix(30 + (int) (workNanos / 6e9));
  }

  private List<SimulatedQuery> runMix(int seconds) {
    return simulation.runTraffic(MIX, ofSeconds(seconds));
  }

  /** Returns the incumbents' total time over that of the fastest plans of a wide enumeration. */
  private double computeRegret(List<SimulatedQuery> queries) {
    Map<String, Double> fastestNanos = new HashMap<>();
    double total = 0;
    double fastestTotal = 0;
    for (SimulatedQuery query : queries) {
      total += simulation.computeNanos(query.decision, query.decision.plan());
      fastestTotal += fastestNanos.computeIfAbsent(query.text, this::computeFastestNanos);
    }
    return total / fastestTotal;
  }

  private double computeFastestNanos(String text) {
    return ENUMERATIONS.computeIfAbsent(text, PlanSimulationTest::enumeratePlans).stream()
        .mapToDouble(decision -> simulation.computeNanos(decision, decision.plan()))
        .min()
        .orElseThrow();
  }

  private static List<Decision> enumeratePlans(String text) {
    Planner planner = new Planner(_ -> FIXTURE, Runnable::run);
    List<Decision> decisions = new ArrayList<>();
    try {
      while (true) {
        Policy policy = new Policy(Policy.Kind.CANDIDATE, decisions.size());
        decisions.add(FIXTURE.choosePlan(planner, FIXTURE.getModel(), text, policy, 0));
      }
    } catch (SqlException _) {
      return decisions;
    }
  }

  private static double computeBusyShare(
      List<SimulatedQuery> queries, ToDoubleFunction<SimulatedQuery> selector) {
    return queries.stream().mapToDouble(selector).sum()
        / queries.stream().mapToDouble(query -> query.busyNanos).sum();
  }

  private int countPlanChanges() {
    return simulation.getModel().histories().toMap().values().stream()
        .mapToInt(PlanHistory::changeCount)
        .sum();
  }
}
