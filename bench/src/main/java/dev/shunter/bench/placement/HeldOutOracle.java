package dev.shunter.bench.placement;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.profile.Operator;
import dev.shunter.sandbox.profile.Profile;
import dev.shunter.sandbox.support.Tasks;
import java.sql.SQLException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the fastest plan of a query, and times it and the fixed policies. With a size factor, plans
 * are ranked at the stand-ins' normal speed by their modelled times at that factor, and only the
 * fastest one then runs at full length.
 */
record HeldOutOracle(Sandbox sandbox, PolicyRunner runner, HeldOutBenchmark.Options options) {
  /**
   * A candidate is cut off at this multiple of the best candidate's real time, plus the constant.
   */
  private static final double CUTOFF_RATIO = 2;

  private static final double CUTOFF_MILLIS = 200;

  private static final int FINALIST_COUNT = 3;
  private static final Comparator<Map.Entry<String, Timing>> FASTEST_FIRST =
      Map.Entry.comparingByValue(
          Comparator.comparing(Timing::isLowerBound).thenComparingDouble(Timing::millis));

  /** A plan that takes longer runs only once. */
  private static final double SINGLE_RUN_MILLIS = 2000;

  /**
   * The reference times of one query.
   *
   * @param cold the first run of the fastest plan
   * @param warm a later run of that plan
   * @param ranked its time in the ranking, which shows the error of modelled times
   */
  record Result(Timing cold, Timing warm, Timing ranked, Map<String, Timing> fixedPolicies) {}

  /** Multiplies every cost of the stand-ins, except that of a statement, by {@code factor}. */
  static void setSizeFactor(Sandbox sandbox, double factor) {
    Map<Operator, Double> slowdowns =
        Stream.of(Operator.values()).collect(Collectors.toMap(operator -> operator, _ -> factor));
    Tasks.runConcurrently(
        "scale the stand-ins",
        sandbox.getSpecification().schema().backends().keySet(),
        backend ->
            sandbox
                .getStandin(backend)
                .updateProfile(
                    profile ->
                        new Profile(
                            profile.workerCount(),
                            profile.capabilities(),
                            profile.unitMicros(),
                            slowdowns)));
  }

  Result measureQuery(Query query) throws SQLException {
    boolean isScaled = options.sizeFactor() > 1;
    if (isScaled) {
      setSizeFactor(sandbox, 1);
      runner.setClock(new StandinClock(sandbox, options.sizeFactor()));
    }
    Map<String, Timing> firstRuns = runCandidates(query);
    Map<String, Timing> medians = new HashMap<>();
    for (var finalist :
        firstRuns.entrySet().stream().sorted(FASTEST_FIRST).limit(FINALIST_COUNT).toList()) {
      medians.put(
          finalist.getKey(),
          repeatPolicy(query, finalist.getKey(), finalist.getValue(), options.timeoutMillis()));
    }
    Map<String, Timing> fixedPolicies = new HashMap<>();
    for (String policy : options.fixedPolicies()) {
      Timing firstRun = runner.timeQuery(query, policy, options.timeoutMillis());
      firstRuns.put(policy, firstRun);
      fixedPolicies.put(policy, repeatPolicy(query, policy, firstRun, options.timeoutMillis()));
    }
    medians.putAll(fixedPolicies);
    Map.Entry<String, Timing> fastest = Collections.min(medians.entrySet(), FASTEST_FIRST);
    Timing cold = requireNonNull(firstRuns.get(fastest.getKey()));
    if (isScaled) {
      runner.setClock(null);
      setSizeFactor(sandbox, options.sizeFactor());
      cold = runner.timeQuery(query, fastest.getKey(), options.getScaledTimeoutMillis());
    }
    // The minimum of noisy times is too low, so the plan runs again, and no first run counts as
    // faster.
    Timing warm = repeatPolicy(query, fastest.getKey(), cold, options.getScaledTimeoutMillis());
    return new Result(
        cold.millis() < warm.millis() ? warm : cold, warm, fastest.getValue(), fixedPolicies);
  }

  private Map<String, Timing> runCandidates(Query query) throws SQLException {
    Map<String, Timing> timings = new LinkedHashMap<>();
    double bestMillis = Double.POSITIVE_INFINITY;
    double cutoffMillis = options.timeoutMillis();
    for (String policy : runner.listCandidates(query, options.candidateLimit()).values()) {
      long startNanos = System.nanoTime();
      Timing timing = runner.timeQuery(query, policy, cutoffMillis);
      timings.put(policy, timing);
      if (!timing.isLowerBound() && timing.millis() < bestMillis) {
        bestMillis = timing.millis();
        cutoffMillis =
            Math.min(
                options.timeoutMillis(),
                CUTOFF_RATIO * (System.nanoTime() - startNanos) / 1e6 + CUTOFF_MILLIS);
      }
    }
    return timings;
  }

  private Timing repeatPolicy(Query query, String policy, Timing firstRun, double timeoutMillis)
      throws SQLException {
    return firstRun.millis() > SINGLE_RUN_MILLIS
        ? firstRun
        : requireNonNull(
            runner
                .alternatePolicies(
                    query,
                    List.of(policy),
                    options.repetitionCount(),
                    timeoutMillis,
                    SINGLE_RUN_MILLIS / options.repetitionCount())
                .get(policy));
  }
}
