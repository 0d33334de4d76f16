package dev.shunter.bench.slowdown;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.history.Execution;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.testing.KnownBug;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants violations of each assertion of P3, and of the comparison with pinned twins. */
class BoundCheckTest {
  @ParameterizedTest
  @CsvSource({"5, 60, 20, 1", "4, 60, 20, 0", "5, 70, 20, 0", "5, 60, 6, 0"})
  void findsAnIncumbentThatOutlivesFiveFasterExperiments(
      int pairCount, double challengerMillis, double second, int expectedCount) {
    List<Execution> history =
        IntStream.range(0, pairCount)
            .mapToObj(
                index ->
                    createExecution(
                        index,
                        "experiment",
                        new Execution.Breakdown("first", challengerMillis, 0, 0, 0, 100)))
            .toList();
    Execution query =
        createExecution(second, "best_known", new Execution.Breakdown("first", 100, 0, 0, 0, 0));
    assertThat(BoundAssertions.findSlowerFirstPlans(List.of(query), history))
        .hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"500, 250, 0", "501, 250, 1", "1, 0, 1"})
  void findsDiscardedTimeAboveTwiceTheLowerBound(
      double discardedMillis, double boundMillis, int expectedCount) {
    List<Execution> queries =
        List.of(
            createExecution(
                1,
                "best_known",
                new Execution.Breakdown("first", 900, 0, discardedMillis, boundMillis, 0)));
    assertThat(BoundAssertions.findExcessDiscards(queries, queries)).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "4, 1", "0, 1"})
  void findsAFallbackWithoutARecentTimeout(double second, int expectedCount) {
    List<Execution> queries =
        List.of(
            createExecution(1, "fallback", new Execution.Breakdown("first", 300, 0, 260, 260, 0)),
            createExecution(
                second, "fallback", new Execution.Breakdown("first", 40, 0, 0, 250, 0)));
    assertThat(BoundAssertions.findExcessDiscards(queries, queries)).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"1000, 0", "100, 1"})
  void findsAWaitThatOtherExecutionsDoNotExplain(double otherMillis, int expectedCount) {
    List<Execution> queries =
        List.of(
            createExecution(
                1, "best_known", new Execution.Breakdown("first", otherMillis, 0, 0, 0, 0)),
            createExecution(1, "best_known", new Execution.Breakdown("first", 10, 900, 0, 0, 0)));
    assertThat(BoundAssertions.findIdleWaits(queries, queries)).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"3000, 31, 60, 31", "3000, 30, 60, 0", "3000, 3000, 14, 0", "100, 20, 60, 0"})
  void findsShortIdleWaitsIfTheyAreFrequent(
      int queryCount, int waitCount, double waitMillis, int expectedCount) {
    List<Execution> queries =
        IntStream.range(0, queryCount)
            .mapToObj(
                index ->
                    createExecution(
                        index,
                        "best_known",
                        new Execution.Breakdown(
                            "first", 10, index < waitCount ? waitMillis : 0, 0, 0, 0)))
            .toList();
    assertThat(BoundAssertions.findFrequentIdleWaits(queries, queries)).hasSize(expectedCount);
  }

  /** All runs start at once, and report 10 ms. */
  @ParameterizedTest
  @CsvSource({"400, 12, 10, 1", "120, 12, 10, 0", "400, 120, 10, 0", "400, 12, 4, 0"})
  void findsAClientTimeThatThePlannerDoesNotReport(
      double clientMillis, double otherMillis, int otherCount, int expectedCount) {
    Execution execution =
        createExecution(0, "best_known", new Execution.Breakdown("first", 10, 0, 0, 0, 0));
    List<Run> runs =
        IntStream.rangeClosed(0, otherCount)
            .mapToObj(
                index ->
                    new Run(
                        createRecord("planted", index == 0 ? clientMillis : otherMillis),
                        execution))
            .toList();
    assertThat(BoundAssertions.findUnreportedTimes(runs)).hasSize(expectedCount);
  }

  /** The load varies 100-fold, and each run has its own noise. */
  @ParameterizedTest
  @CsvSource({
    "1, 1, 0, false",
    "1, 3.5, 0, true",
    "10, 5, 0, true",
    "200, 1, 5000, true",
    "3000, 1, 60000, true"
  })
  void findsQueriesThatAreSlowerThanTheirTwins(
      int interval, double factor, double delayMillis, boolean isViolation) {
    var random = new SplittableRandom(1);
    var comparison = new PinnedComparison();
    for (int index = 0; index < 3000; index++) {
      double millis = 2 * Math.pow(100, random.nextDouble());
      double learnedMillis = index % interval == 0 ? factor * millis + delayMillis : millis;
      comparison.addPair(
          createRecord("planted", learnedMillis, random), createRecord("planted", millis, random));
    }
    assertThat(!comparison.findViolations().isEmpty()).isEqualTo(isViolation);
  }

  /** The rare template has 40 pairs, and noise causes hundreds of excesses of the other. */
  @ParameterizedTest
  @CsvSource({"1, false", "4, true"})
  void findsARareTemplateThatIsSlowerThanItsTwins(double factor, boolean isViolation) {
    var random = new SplittableRandom(1);
    var comparison = new PinnedComparison();
    for (int index = 0; index < 20_000; index++) {
      boolean isRare = index % 500 == 0;
      String name = isRare ? "rare" : "frequent";
      comparison.addPair(
          createRecord(name, isRare ? factor * 10 : 10, random), createRecord(name, 10, random));
    }
    assertThat(comparison.findViolations()).allMatch(violation -> violation.startsWith("rare:"));
    assertThat(!comparison.findViolations().isEmpty()).isEqualTo(isViolation);
  }

  /** The pairs of 30 s at 1,200 queries/s. Noise delays as many of them by more. */
  @Test
  @KnownBug(id = "LIM4", symptom = "the violations")
  void findsOnePercentOfQueriesThatAreFourTimesSlower() {
    var random = new SplittableRandom(1);
    var comparison = new PinnedComparison();
    for (int index = 0; index < 1800; index++) {
      comparison.addPair(
          createRecord("any", index % 100 == 0 ? 40 : 10, random), createRecord("any", 10, random));
    }
    assertThat(comparison.findViolations()).as("the violations").isNotEmpty();
  }

  private static QueryRecord createRecord(
      String templateName, double millis, SplittableRandom random) {
    double noisyMillis =
        millis * Math.exp(0.4 * random.nextGaussian()) + (random.nextInt(100) == 0 ? 50 : 0);
    return createRecord(templateName, noisyMillis);
  }

  private static QueryRecord createRecord(String templateName, double millis) {
    return new QueryRecord(
        Query.createAdHoc(templateName, "TABLE sales.orders"),
        0,
        0,
        (long) (millis * 1e6),
        0,
        1,
        new Answer(List.of(), List.of()),
        null);
  }

  private static Execution createExecution(
      double startSecond, String reason, Execution.Breakdown breakdown) {
    double millis = breakdown.executionMillis() + breakdown.queueMillis();
    return new Execution(
        (long) (startSecond * 1e9 + millis * 1e6),
        "planner1",
        null,
        "class",
        reason.equals("best_known") ? "first" : "second",
        "",
        reason,
        reason.equals("experiment"),
        millis,
        null,
        breakdown);
  }
}
