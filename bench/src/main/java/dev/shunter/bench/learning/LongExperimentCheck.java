package dev.shunter.bench.learning;

import dev.shunter.bench.environment.ClusterControl;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.placement.PolicyRunner;
import dev.shunter.bench.report.CheckList;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.profile.StandinActivity;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Checks, on an idle cluster, that a query of two seconds gets an experiment, and that the backend
 * ends an experiment of an hour while its planner is frozen.
 */
final class LongExperimentCheck {
  private static final Duration QUERY_DURATION = Duration.ofSeconds(2);
  private static final int MAXIMUM_RUN_COUNT = 10;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration EXPERIMENT_WAIT = Duration.ofMillis(500);
  private static final Duration FREEZE_LIMIT = Duration.ofSeconds(30);

  private final ClusterControl cluster;
  private final Sandbox sandbox;
  private final List<Long> endNanos = new ArrayList<>();

  LongExperimentCheck(ClusterControl cluster) {
    this.cluster = cluster;
    sandbox = cluster.environment().getSandbox();
  }

  /** Returns when the check's queries ended, each of which earned a share of an experiment. */
  List<Long> runChecks(CheckList checks) throws SQLException {
    try (Connection connection =
            cluster
                .environment()
                .listPlanners(PolicyRunner.LEARNED)
                .getFirst()
                .openConnection(LoadDriver.DEFAULT_TIMEOUT);
        var query = new LongQuery(cluster.environment())) {
      query.setDuration(QUERY_DURATION);
      int runCount = 0;
      double experimentSeconds = Double.NaN;
      while (Double.isNaN(experimentSeconds) && ++runCount <= MAXIMUM_RUN_COUNT) {
        runQueryBeforeStall(connection, query);
        LockSupport.parkNanos(EXPERIMENT_WAIT.toNanos());
        if (isExperimentActive()) {
          experimentSeconds = timeOrphanedExperiment(endNanos.getLast());
        }
        query.setDuration(QUERY_DURATION);
        // The observation must reach the model before it can cause an experiment.
        LockSupport.parkNanos(QUERY_DURATION.toNanos());
      }
      checks.requireAtMost(
          "runs of a two-second query until its experiment", runCount, MAXIMUM_RUN_COUNT);
      checks.requireAtMost(
          "seconds until the backend ends the experiment of a frozen planner",
          experimentSeconds,
          BudgetAudit.LONGEST_STATEMENT_SECONDS);
    }
    return endNanos;
  }

  /**
   * Runs the query. A statement that starts after its scan, as its experiment does, takes an hour.
   */
  private void runQueryBeforeStall(Connection connection, LongQuery query) throws SQLException {
    CompletableFuture<Void> stall =
        CompletableFuture.runAsync(
            () -> query.setDuration(Duration.ofHours(1)),
            CompletableFuture.delayedExecutor(
                QUERY_DURATION.toMillis() / 2, TimeUnit.MILLISECONDS));
    Answer.executeQuery(connection, LongQuery.QUERY);
    endNanos.add(System.nanoTime());
    stall.join();
  }

  private double timeOrphanedExperiment(long startNanos) {
    String planner = cluster.getPlannerNames().getFirst();
    sandbox.pause(planner);
    try {
      while (isExperimentActive() && System.nanoTime() - startNanos < FREEZE_LIMIT.toNanos()) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
      return (System.nanoTime() - startNanos) / 1e9;
    } finally {
      sandbox.resume(planner);
    }
  }

  private boolean isExperimentActive() {
    StandinActivity activity = sandbox.getStandin(LongQuery.BACKEND).readActivity();
    return IntStream.range(0, activity.activeStatements().size())
        .anyMatch(
            index ->
                BudgetAudit.isExperimentTimeout(activity.activeTimeoutsMillis().get(index))
                    && activity
                        .activeStatements()
                        .get(index)
                        .matches("(?s).*WHERE.*" + LongQuery.FILTERED_COLUMN + ".*"));
  }
}
