package dev.shunter.bench.placement;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.ClusterControl;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.generated.GeneratedSchema;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxSpecification;
import dev.shunter.sandbox.data.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs each query of a {@link GeneratedSchema} three times, and only then looks for its best plan.
 */
record HeldOutBenchmark(Options options, Queue<String> failures) {
  private static final int RUN_COUNT = 3;
  private static final double MAXIMUM_SCALED_TIMEOUT_MILLIS = 600_000;

  /** The time that the observations of one round get to reach the model. */
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

  /**
   * The settings of a run.
   *
   * @param sizeFactor the factor on the stand-ins' modelled times
   * @param timeoutMillis the longest run at factor 1
   * @param explainedRatio the ratio to the oracle above which the plans of a query are printed
   */
  record Options(
      List<String> fixedPolicies,
      int candidateLimit,
      int repetitionCount,
      int trainingSeconds,
      double sizeFactor,
      double timeoutMillis,
      double explainedRatio) {
    double getScaledTimeoutMillis() {
      return Math.max(
          timeoutMillis, Math.min(MAXIMUM_SCALED_TIMEOUT_MILLIS, sizeFactor * timeoutMillis));
    }
  }

  /** Returns the RESULT line. */
  String measureQueries(BenchEnvironment environment, List<Query> queries) throws SQLException {
    Sandbox sandbox = environment.getSandbox();
    SandboxSpecification specification = sandbox.getSpecification();
    // DuckDB reads the generated files, which needs no further disk space and warms no backend.
    Map<Query, Answer> expectedAnswers = new HashMap<>();
    try (Connection reference = environment.getDataset().openDatabase()) {
      for (Query query : queries) {
        expectedAnswers.put(query, Answer.executeQuery(reference, query));
      }
    }
    if (options.sizeFactor() > 1) {
      HeldOutOracle.setSizeFactor(sandbox, options.sizeFactor());
      // The probes since the start measured the unscaled speeds.
      new ClusterControl(environment).eraseModel();
    }
    Endpoint planner = environment.listPlanners(PolicyRunner.LEARNED).getFirst();
    trainModel(
        planner,
        new GeneratedSchema(specification.seed(), specification.scale()).createTrainingQueries());
    try (var runner = new PolicyRunner(planner, expectedAnswers::get, failures)) {
      var reader = new PlanReader(sandbox.getCluster().planners().getFirst());
      List<List<PlannedRun>> rounds = new ArrayList<>();
      for (int round = 1; round <= RUN_COUNT; round++) {
        System.out.printf("Run %d of %d queries%n", round, queries.size());
        LockSupport.parkNanos(ROUND_INTERVAL.toNanos());
        rounds.add(
            PlannedRun.runQueries(
                runner, reader, queries, PolicyRunner.LEARNED, options.getScaledTimeoutMillis()));
      }
      // Probes would change the model, and with it the numbers of the candidates.
      new ClusterControl(environment).setExplorationPaused(true);
      var oracle = new HeldOutOracle(sandbox, runner, options);
      var report = new HeldOutReport(options.fixedPolicies());
      for (int index = 0; index < queries.size(); index++) {
        Query query = queries.get(index);
        int queryIndex = index;
        List<PlannedRun> runs = rounds.stream().map(round -> round.get(queryIndex)).toList();
        HeldOutOracle.Result result = oracle.measureQuery(query);
        double ratio =
            report.addQuery(query, runs.stream().map(PlannedRun::timing).toList(), result);
        if (ratio > options.explainedRatio()) {
          System.out.print(query.text().indent(4));
          runs.getFirst().printPlan("first");
          runs.getLast().printPlan("third");
          new PlannedRun(result.warm(), reader.readPlan(runner.readLastObservationId()))
              .printPlan("oracle");
        }
      }
      return report.formatResultLine(specification.seed(), options.sizeFactor());
    }
  }

  private void trainModel(Endpoint planner, Iterator<Query> queries) throws SQLException {
    long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(options.trainingSeconds());
    int answerCount = 0;
    try (Connection connection = planner.openConnection()) {
      for (long nanos = endNanos - System.nanoTime();
          nanos > 0;
          nanos = endNanos - System.nanoTime()) {
        Sql.executeStatement(
            connection, "SET statement_timeout = " + (1 + TimeUnit.NANOSECONDS.toMillis(nanos)));
        Query query = queries.next();
        try {
          Answer.executeQuery(connection, query);
          answerCount++;
        } catch (SQLException exception) {
          if (System.nanoTime() < endNanos) {
            failures.add("training: " + exception.getMessage() + ": " + query);
          }
        }
      }
    }
    System.out.printf("Trained on %d other queries%n", answerCount);
  }
}
