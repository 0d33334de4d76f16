package dev.shunter.bench.slowdown;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.ParameterDomains;
import dev.shunter.bench.workload.PeakWorkload;
import dev.shunter.sandbox.support.Tasks;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares, from outside, queries with twins that are pinned to the best-known plan. A twin has the
 * same text, parameters, user, planner and arrival time.
 */
public final class PinnedComparison {
  /** The rate of pairs over that of the load. */
  private static final double RATE_SHARE = 0.05;

  private static final double MINIMUM_PLANNER_RATE = 1;
  private static final int MINIMUM_CONNECTION_COUNT = 2;

  /** Many small differences must not hide a few large ones, so each magnitude has its own test. */
  private static final List<Integer> EXCESS_MILLIS = List.of(0, 10, 100, 1000, 10_000);

  /** A query under the learned policy, and its twin. */
  record Pair(QueryRecord learned, QueryRecord pinned) {}

  private final Queue<Pair> pairs = new ConcurrentLinkedQueue<>();

  /** Sends pairs to every planner, beside a load of {@code rateAtSecond} that the caller sends. */
  public void sendPairs(
      BenchEnvironment environment,
      int loadConnectionCount,
      DoubleUnaryOperator rateAtSecond,
      Duration duration,
      long seed)
      throws SQLException {
    List<Endpoint> learned = environment.listPlanners("learned");
    List<Endpoint> pinned = environment.listPlanners("pinned");
    ParameterDomains domains = environment.getDomains();
    double share = RATE_SHARE / learned.size();
    int connectionCount = Math.max(MINIMUM_CONNECTION_COUNT, (int) (share * loadConnectionCount));
    DoubleUnaryOperator plannerRate =
        rateAtSecond.andThen(rate -> rate == 0 ? 0 : Math.max(MINIMUM_PLANNER_RATE, share * rate));
    Tasks.runConcurrently(
        "send pairs of queries",
        IntStream.range(0, learned.size()).boxed().toList(),
        index -> {
          // Equal seeds give both drivers the same queries at the same times.
          long plannerSeed = seed + index;
          try (var learnedDriver =
                  new LoadDriver(
                      List.of(learned.get(index)),
                      connectionCount,
                      LoadDriver.DEFAULT_TIMEOUT,
                      plannerSeed);
              var pinnedDriver =
                  new LoadDriver(
                      List.of(pinned.get(index)),
                      connectionCount,
                      LoadDriver.DEFAULT_TIMEOUT,
                      plannerSeed)) {
            Map<LoadDriver, List<QueryRecord>> records = new ConcurrentHashMap<>();
            var start = new Phaser(2);
            Tasks.runConcurrently(
                "send queries",
                List.of(learnedDriver, pinnedDriver),
                driver -> {
                  var workload = new PeakWorkload(domains, plannerSeed);
                  start.arriveAndAwaitAdvance();
                  records.put(
                      driver,
                      driver.runLoad(workload, plannerRate, duration, LoadDriver.Listener.NONE));
                });
            Streams.forEachPair(
                requireNonNull(records.get(learnedDriver)).stream(),
                requireNonNull(records.get(pinnedDriver)).stream(),
                this::addPair);
          }
        });
  }

  public List<QueryRecord> listRecords() {
    return pairs.stream().flatMap(pair -> Stream.of(pair.learned, pair.pinned)).toList();
  }

  void addPair(QueryRecord learned, QueryRecord pinned) {
    pairs.add(new Pair(learned, pinned));
  }

  long countAnsweredPairs() {
    return pairs.stream().filter(pair -> pair.pinned.error() == null).count();
  }

  /**
   * Describes each magnitude at which queries exceed 3 times their twins more often than the
   * reverse. Noise affects both alike, so this is a sign test, at 3 standard deviations. A single
   * excess of 10 s is no noise. A failed query counts with the time that it took.
   */
  List<String> findViolations() {
    List<String> violations = new ArrayList<>();
    for (int excessMillis : EXCESS_MILLIS) {
      long slowerCount = countExcesses(Pair::learned, Pair::pinned, excessMillis);
      long fasterCount = countExcesses(Pair::pinned, Pair::learned, excessMillis);
      if (excessMillis == EXCESS_MILLIS.getLast()
          ? slowerCount > 0
          : slowerCount - fasterCount > 3 * Math.sqrt((double) slowerCount + fasterCount)) {
        violations.add(
            "%d queries exceeded 3 times their pinned twin by over %d ms, and %d twins their query"
                .formatted(slowerCount, excessMillis, fasterCount));
      }
    }
    return violations;
  }

  void printSummary() {
    System.out.printf(
        "  P3: %d pairs; queries above 3x their pinned twin / the reverse: %s%n",
        countAnsweredPairs(),
        EXCESS_MILLIS.stream()
            .map(
                millis ->
                    "%d / %d by over %d ms"
                        .formatted(
                            countExcesses(Pair::learned, Pair::pinned, millis),
                            countExcesses(Pair::pinned, Pair::learned, millis),
                            millis))
            .collect(Collectors.joining(", ")));
  }

  private long countExcesses(
      Function<Pair, QueryRecord> slower, Function<Pair, QueryRecord> faster, int excessMillis) {
    return pairs.stream()
        .filter(
            pair ->
                faster.apply(pair).error() == null
                    && new Run(slower.apply(pair), null).getMillis()
                        > SlowdownCheck.BOUND * new Run(faster.apply(pair), null).getMillis()
                            + excessMillis)
        .count();
  }
}
