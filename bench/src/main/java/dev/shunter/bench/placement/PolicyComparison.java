package dev.shunter.bench.placement;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.answer.AnswerCheck;
import dev.shunter.bench.answer.AnswerComparison;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.report.TextTable;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/** Runs recorded queries under each policy, and compares the answers with the recorded ones. */
public final class PolicyComparison {
  private static final List<String> POLICIES = List.of("learned", "pull", "push", "bind");
  private static final int MAXIMUM_SAMPLE_SIZE = 1000;

  private PolicyComparison() {}

  /** Returns whether no query failed and all answers were equal. */
  public static boolean comparePolicies(
      BenchEnvironment environment, List<QueryRecord> records, Duration duration) {
    List<QueryRecord> shuffled =
        new ArrayList<>(records.stream().filter(record -> record.answer() != null).toList());
    Collections.shuffle(shuffled, new SplittableRandom(0));
    Queue<QueryRecord> sample =
        new ConcurrentLinkedQueue<>(shuffled.stream().limit(MAXIMUM_SAMPLE_SIZE).toList());
    List<Queue<Double>> latencies =
        POLICIES.stream().<Queue<Double>>map(_ -> new ConcurrentLinkedQueue<>()).toList();
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    List<Endpoint> planners = environment.listPlanners("learned");
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 6);
    long endNanos = System.nanoTime() + duration.toNanos();
    Tasks.runConcurrently(
        "compare policies",
        IntStream.range(0, threadCount).boxed().toList(),
        threadIndex -> {
          try (Connection connection =
              planners.get(threadIndex % planners.size()).openConnection()) {
            int firstPolicyIndex = 0;
            for (QueryRecord record = sample.poll();
                record != null && System.nanoTime() < endNanos;
                record = sample.poll()) {
              // The first run of a query warms caches, so the policies take turns at it.
              firstPolicyIndex++;
              for (int step = 0; step < POLICIES.size(); step++) {
                int policyIndex = (firstPolicyIndex + step) % POLICIES.size();
                latencies
                    .get(policyIndex)
                    .add(repeatQuery(connection, POLICIES.get(policyIndex), record, failures));
              }
            }
          }
        });
    printLatencies(
        latencies.stream()
            .map(
                values ->
                    LatencySummary.summarizeLatencies(
                        values.stream().mapToDouble(Double::doubleValue)))
            .toList());
    new AnswerCheck(latencies.stream().mapToInt(Queue::size).sum(), List.copyOf(failures))
        .printSummary();
    return failures.isEmpty();
  }

  private static double repeatQuery(
      Connection connection, String policy, QueryRecord record, Queue<String> failures)
      throws SQLException {
    Sql.executeStatement(connection, "SET shunter.policy = " + Sql.quoteLiteral(policy));
    String difference;
    double latencyMillis = Double.POSITIVE_INFINITY;
    try {
      long startNanos = System.nanoTime();
      Answer answer = Answer.executeQuery(connection, record.query());
      latencyMillis = (System.nanoTime() - startNanos) / 1e6;
      difference =
          AnswerComparison.findDifference(record.query(), requireNonNull(record.answer()), answer);
    } catch (SQLException e) {
      difference = e.getMessage();
    }
    if (difference != null) {
      failures.add(policy + ": " + difference + "\n    " + record.query());
    }
    return latencyMillis;
  }

  private static void printLatencies(List<LatencySummary> summaries) {
    TextTable table = new TextTable(8, "policy", LatencySummary.HEADINGS, "mean / learned");
    table.printHeadings();
    for (int index = 0; index < POLICIES.size(); index++) {
      table.printRow(
          POLICIES.get(index),
          summaries.get(index).getCells(),
          summaries.get(index).meanMillis() / summaries.getFirst().meanMillis());
    }
  }
}
