package dev.shunter.bench.slowdown;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.history.Execution;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.QueryClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Plants violations beside two minutes of noisy traffic, in which each plan runs against itself.
 */
class SlowdownCheckTest {
  private static final int DURATION_SECONDS = 120;
  private static final double PAUSE_SECOND = 50;
  private static final String HOT_KEY = "hot";

  private boolean isPauseAFault = true;
  private final List<Run> runs = new ArrayList<>();
  private final List<Execution> executions = new ArrayList<>();
  private final Map<String, Double> planMillis =
      new HashMap<>(Map.of("fast", 10.0, "twin", 10.0, "slow", 1000.0));

  /**
   * Times vary log-normally, 1% get a delay of up to 50 ms, and a fault pauses the planner for 2 s.
   */
  @BeforeEach
  void addNoisyTraffic() {
    var random = new SplittableRandom(1);
    for (double second = 0; second < DURATION_SECONDS; second += random.nextExponential() / 200) {
      double pauseMillis =
          second >= PAUSE_SECOND ? Math.max(0, 1000 * (PAUSE_SECOND + 2 - second)) : 0;
      double noiseMillis = random.nextInt(100) == 0 ? random.nextDouble(50) : 0;
      addRun(
          "background" + random.nextInt(20),
          second,
          random.nextBoolean() ? "fast" : "twin",
          10 * Math.exp(0.6 * random.nextGaussian()) + noiseMillis + pauseMillis);
    }
  }

  @Test
  void acceptsAPlanAgainstItselfAndCountsItsSlowRuns() {
    SlowdownReport report = checkRuns();
    assertThat(report.slowRuns())
        .hasSizeGreaterThan(500)
        .extracting(SlowdownReport.SlowRun::cause)
        .containsOnly(SlowdownReport.Cause.LOAD, SlowdownReport.Cause.NOISE);
  }

  @Test
  void findsADelayOfAllTemplatesWithoutAFault() {
    isPauseAFault = false;
    assertThat(checkRuns().listViolations())
        .hasSizeGreaterThan(300)
        .allMatch(slow -> slow.cause() == SlowdownReport.Cause.SCHEDULING);
  }

  @ParameterizedTest
  @CsvSource({"100, 200", "50.5, 3000"})
  void findsADelayAboveTheNoiseOrTheFault(double second, double millis) {
    addRun("planted", 1, "fast", 10);
    addRun("planted", second, "fast", millis);
    assertViolations(1, SlowdownReport.Cause.SCHEDULING);
  }

  @Test
  void findsAPermanentChangeToASlowerPlan() {
    for (int index = 0; index < 2 * DURATION_SECONDS; index++) {
      addRun("planted", index / 2.0, index < 40 ? "fast" : "slow", index < 40 ? 10 : 1000);
    }
    assertViolations(200, SlowdownReport.Cause.PLAN);
  }

  @Test
  void findsASlowerPlanBelowTheNoise() {
    planMillis.put("slow", 60.0);
    for (int second = 0; second < 40; second++) {
      addRun("planted", second, second < 20 ? "fast" : "slow", second < 20 ? 10 : 60);
    }
    assertViolations(20, SlowdownReport.Cause.PLAN);
  }

  @ParameterizedTest
  @CsvSource({"10, 200", "NaN, 200", "10, NaN"})
  void findsASlowerPlanBelowTheNoiseThatAlternatesWithTheBestKnownPlan(
      double fastReplayMillis, double slowReplayMillis) {
    planMillis.putAll(Map.of("fast", fastReplayMillis, "slow", slowReplayMillis));
    addRun("planted", 1, "fast", 10);
    for (int second = 10; second < 40; second++) {
      addRun("planted", second, "fast", 10);
      addRun("planted", second + 0.5, "slow", 200);
    }
    assertViolations(30, SlowdownReport.Cause.PLAN);
  }

  /** LIM4: the faster plan ran only in an earlier phase, and one of the two cannot be replayed. */
  @ParameterizedTest
  @CsvSource({"NaN, 50, 50, 28", "10, NaN, 50, 28", "NaN, NaN, 50, 28", "10, NaN, 25, 0"})
  void findsASlowerPlanThatAnswersAWholePhase(
      double fastReplayMillis, double slowReplayMillis, double slowMillis, int violationCount) {
    planMillis.putAll(Map.of("fast", fastReplayMillis, "slow", slowReplayMillis));
    for (int second = 0; second < 30; second++) {
      addExecution("planted", "fast", toNanos(second - 60), 10);
      QueryRecord record = createRecord("planted", "", second, slowMillis, null);
      runs.add(new Run(record, addExecution("planted", "slow", record.endNanos(), slowMillis)));
    }
    assertViolations(violationCount, SlowdownReport.Cause.PLAN);
  }

  @Test
  void findsLongRunsThatAlternateWithTheBestKnownPlan() {
    planMillis.putAll(Map.of("short", 2000.0, "long", 600_000.0));
    for (int second = 0; second < DURATION_SECONDS; second += 4) {
      addRun("planted", second, "short", 2000);
      addRun("planted", second + 2, "long", 600_000);
    }
    // The first long run starts before any plan is known.
    assertViolations(29, SlowdownReport.Cause.PLAN);
  }

  @Test
  void findsDelayedRunsThatAreLabelledAsFallbacks() {
    for (int index = 0; index < 400; index++) {
      boolean isDelayed = index >= 50 && index % 10 == 0;
      addRun("planted", index / 10.0, isDelayed ? "twin" : "fast", isDelayed ? 5000 : 10);
    }
    assertViolations(35, SlowdownReport.Cause.SCHEDULING);
  }

  @Test
  void findsTheSecondRunOfARareClass() {
    addRun("planted", 1, "fast", 10);
    addRun("planted", 100, "slow", 1000);
    assertViolations(1, SlowdownReport.Cause.PLAN);
  }

  @Test
  void findsATimeout() {
    addRun("planted", 1, "fast", 10);
    runs.add(
        new Run(
            createRecord("planted", "", 60, 20_000, new QueryRecord.QueryError("57014", "timeout")),
            null));
    assertViolations(1, SlowdownReport.Cause.SCHEDULING);
  }

  @Test
  void findsAPlanThatIsServedDespiteFasterExperiments() {
    for (int second = 0; second < 20; second++) {
      addRun("planted", second, "slow", 1000);
      addExecution("planted", "fast", toNanos(second + 1.5));
    }
    assertViolations(11, SlowdownReport.Cause.PLAN);
  }

  @Test
  void acceptsAHotKeyForWhichEveryPlanIsSlow() {
    addRun("planted", 1, "fast", 10);
    QueryRecord record = createRecord("planted", HOT_KEY, 100, 1000, null);
    runs.add(new Run(record, addExecution("planted", "fast", record.endNanos())));
    SlowdownReport report = checkRuns();
    assertThat(report.listViolations()).isEmpty();
    assertThat(report.slowRuns())
        .extracting(SlowdownReport.SlowRun::cause)
        .contains(SlowdownReport.Cause.PARAMETERS);
  }

  private void assertViolations(int expectedCount, SlowdownReport.Cause expectedCause) {
    assertThat(checkRuns().listViolations())
        .hasSize(expectedCount)
        .allMatch(
            slow -> slow.cause() == expectedCause && slow.run().getTemplate().equals("planted"));
  }

  private SlowdownReport checkRuns() {
    return SlowdownCheck.checkRuns(
        runs,
        executions,
        (query, planId, timeoutMillis) ->
            Math.min(
                timeoutMillis,
                requireNonNull(planMillis.get(planId))
                    * (query.parameters().contains(HOT_KEY) ? 100 : 1)),
        run ->
            isPauseAFault
                && run.record().endNanos() >= toNanos(PAUSE_SECOND)
                && run.getStartNanos() <= toNanos(PAUSE_SECOND + 2));
  }

  private void addRun(String template, double second, String planId, double millis) {
    QueryRecord record = createRecord(template, "", second, millis, null);
    runs.add(new Run(record, addExecution(template, planId, record.endNanos())));
  }

  /**
   * The planner claims that every run was an exploring fallback of 1 ms, which the check must
   * ignore.
   */
  private Execution addExecution(String classId, String planId, long endNanos) {
    return addExecution(classId, planId, endNanos, 1);
  }

  private Execution addExecution(String classId, String planId, long endNanos, double millis) {
    executions.add(
        new Execution(
            endNanos,
            "planner1",
            null,
            classId,
            planId,
            planId,
            "fallback",
            true,
            millis,
            null,
            new Execution.Breakdown(planId, millis, 0, 0, 0, 0)));
    return executions.getLast();
  }

  private static QueryRecord createRecord(
      String template,
      String key,
      double second,
      double millis,
      QueryRecord.@Nullable QueryError error) {
    return new QueryRecord(
        new Query(template, QueryClass.LOOKUP, "TABLE sales.orders", List.of(key)),
        toNanos(second),
        toNanos(second),
        toNanos(second + millis / 1000),
        0,
        1,
        error == null ? new Answer(List.of(), List.of()) : null,
        error);
  }

  private static long toNanos(double seconds) {
    return (long) (seconds * 1e9);
  }
}
