package dev.shunter.bench.slowdown;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.math.Quantiles;
import dev.shunter.bench.history.Execution;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The three assertions that together imply P3. Each method describes the queries that violate one.
 */
final class BoundAssertions {
  private static final double TOLERATED_RATIO = 1.5;

  /** A planner skips a plan for this long after a timeout. */
  private static final Duration TIMEOUT_LIFETIME = Duration.ofSeconds(2);

  static final double MINIMUM_TIMEOUT_MILLIS = 250;

  /** Fewer concurrent runs cannot show that the client and the planner were responsive. */
  private static final int MINIMUM_CONCURRENT_COUNT = 5;

  private static final double TOLERATED_WAIT_SHARE = 0.01;
  private static final int TOLERATED_WAIT_COUNT = 20;

  private BoundAssertions() {}

  /**
   * Assertion 1: a query's first plan is within 1.5 times of its best-known plan. A challenger is
   * known to be faster if each of its last five runs beat the fastest of their rivals by that
   * ratio.
   */
  static List<String> findSlowerFirstPlans(List<Execution> queries, List<Execution> history) {
    Map<List<String>, Map<String, List<Execution>>> experiments =
        history.stream()
            .filter(Execution::isExploration)
            .sorted(Comparator.comparingLong(Execution::endNanos).reversed())
            .collect(
                Collectors.groupingBy(
                    BoundAssertions::getIncumbentKey, Collectors.groupingBy(Execution::planId)));
    return describeMatches(
        queries,
        query ->
            !query.reason().equals("fallback")
                && experiments.getOrDefault(getIncumbentKey(query), Map.of()).values().stream()
                    .anyMatch(
                        runs ->
                            isKnownFaster(
                                runs, query.getStartNanos() - ClassHistory.MODEL_LAG.toNanos())));
  }

  /**
   * Assertion 2: the discarded time is at most twice a proven lower bound of the best-known plan's
   * latency. The proof is the query's own timeout, or a recent one on its planner.
   */
  static List<String> findExcessDiscards(List<Execution> queries, List<Execution> history) {
    List<Execution> longRuns =
        history.stream().filter(run -> run.elapsedMillis() >= MINIMUM_TIMEOUT_MILLIS).toList();
    return describeMatches(
        queries,
        query -> {
          Execution.Breakdown times = query.breakdown();
          boolean hasSkippedIncumbent =
              times.lowerBoundMillis() > query.elapsedMillis()
                  || (query.reason().equals("fallback")
                      && times.discardedMillis() < MINIMUM_TIMEOUT_MILLIS);
          return times.discardedMillis() > 2 * times.lowerBoundMillis()
              || (hasSkippedIncumbent
                  && longRuns.stream().noneMatch(run -> mayHaveTimedOutBefore(run, query)));
        });
  }

  /**
   * The assertions are void for time that a planner does not report. Finds the runs whose client
   * time exceeds the bound of {@code elapsed_ms} plus the 90th percentile of the unreported times
   * of their planner's concurrent runs.
   */
  static List<String> findUnreportedTimes(List<Run> runs) {
    Map<String, List<Run>> runsByPlanner =
        runs.stream()
            .filter(run -> run.execution() != null)
            .collect(Collectors.groupingBy(run -> requireNonNull(run.execution()).planner()));
    return runsByPlanner.values().stream()
        .flatMap(
            plannerRuns -> plannerRuns.stream().filter(run -> hasUnreportedTime(run, plannerRuns)))
        .map(run -> "%.1f ms at the client: %s".formatted(run.getMillis(), run.execution()))
        .toList();
  }

  /**
   * Assertion 3, as far as it is visible outside the queues: a query waits only while other queries
   * execute. The queues assert their exact rule themselves.
   */
  static List<String> findIdleWaits(List<Execution> queries, List<Execution> history) {
    return findIdleWaitsAbove(0, queries, history);
  }

  /** A queue that delays every statement also raises the medians and the twins' times. */
  static List<String> findFrequentIdleWaits(List<Execution> queries, List<Execution> history) {
    List<String> waits = findIdleWaitsAbove(SlowdownCheck.ALLOWANCE_MILLIS, queries, history);
    return waits.size() > Math.max(TOLERATED_WAIT_COUNT, TOLERATED_WAIT_SHARE * queries.size())
        ? waits
        : List.of();
  }

  private static List<String> findIdleWaitsAbove(
      double allowanceMillis, List<Execution> queries, List<Execution> history) {
    NavigableMap<Long, List<Execution>> historyByEnd =
        history.stream()
            .collect(Collectors.groupingBy(Execution::endNanos, TreeMap::new, Collectors.toList()));
    return describeMatches(
        queries,
        query -> {
          double remainingMillis = query.breakdown().queueMillis() - allowanceMillis;
          for (Iterator<Execution> others =
                  Iterables.concat(historyByEnd.tailMap(query.getStartNanos()).values()).iterator();
              remainingMillis > 0 && others.hasNext(); ) {
            Execution other = others.next();
            long overlapNanos =
                Math.min(query.endNanos(), other.endNanos())
                    - Math.max(query.getStartNanos(), other.getStartNanos());
            if (overlapNanos > 0 && other.planner().equals(query.planner())) {
              remainingMillis -= Math.min(overlapNanos / 1e6, other.breakdown().executionMillis());
            }
          }
          return remainingMillis > 0;
        });
  }

  private static boolean hasUnreportedTime(Run run, List<Run> plannerRuns) {
    double excessMillis =
        (run.getMillis() - SlowdownCheck.NOISE_MILLIS) / SlowdownCheck.BOUND
            - getElapsedMillis(run);
    if (excessMillis <= 0) {
      return false;
    }
    List<Double> unreportedMillis =
        plannerRuns.stream()
            .filter(
                other ->
                    other.getStartNanos() < run.record().endNanos()
                        && other.record().endNanos() > run.getStartNanos()
                        && !other.equals(run))
            .map(other -> other.getMillis() - getElapsedMillis(other))
            .toList();
    return unreportedMillis.size() >= MINIMUM_CONCURRENT_COUNT
        && excessMillis > Quantiles.percentiles().index(90).compute(unreportedMillis);
  }

  private static double getElapsedMillis(Run run) {
    return requireNonNull(run.execution()).elapsedMillis();
  }

  private static boolean isKnownFaster(List<Execution> newestFirst, long timeNanos) {
    List<Execution> runs =
        newestFirst.stream()
            .filter(run -> run.endNanos() <= timeNanos)
            .limit(ClassHistory.KNOWN_RUN_COUNT)
            .toList();
    double rivalMillis =
        runs.stream().mapToDouble(run -> run.breakdown().rivalMillis()).min().orElse(0);
    return runs.size() == ClassHistory.KNOWN_RUN_COUNT
        && runs.stream()
            .allMatch(
                run ->
                    run.errorCode() == null
                        && TOLERATED_RATIO * run.breakdown().executionMillis() < rivalMillis);
  }

  private static boolean mayHaveTimedOutBefore(Execution run, Execution query) {
    return run.planner().equals(query.planner())
        && run.getStartNanos() < query.getStartNanos()
        && run.endNanos() > query.getStartNanos() - TIMEOUT_LIFETIME.toNanos();
  }

  private static List<String> getIncumbentKey(Execution execution) {
    return List.of(execution.classId(), execution.breakdown().incumbentPlanId());
  }

  private static List<String> describeMatches(
      List<Execution> queries, Predicate<Execution> isViolation) {
    return queries.stream().filter(isViolation).map(Execution::toString).toList();
  }
}
