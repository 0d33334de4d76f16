package dev.shunter.bench.placement;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.ClusterControl;
import dev.shunter.bench.load.ClosedLoop;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.peak.ResourceUsage;
import dev.shunter.bench.peak.Target;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.PeakWorkload;
import dev.shunter.bench.workload.Query;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs one query of each template of the peak mix alone under several plans, to show where the
 * learned plan is slower, or takes more CPU time, than another.
 */
record CandidateProfiler(
    BenchEnvironment environment,
    PeakWorkload workload,
    List<String> fixedPolicies,
    int candidateLimit) {
  private static final Duration WARM_UP_DURATION = Duration.ofMillis(80);
  private static final Duration MEASURED_DURATION = Duration.ofMillis(300);

  void printProfiles() throws SQLException {
    new ClusterControl(environment).setExplorationPaused(true);
    TextTable table = new TextTable(34, "plan", "p50 ms", "CPU ms", "rows", "placement");
    table.printHeadings();
    try (var runner =
        new PolicyRunner(
            environment.listPlanners(PolicyRunner.LEARNED).getFirst(),
            _ -> null,
            new ArrayDeque<>())) {
      for (String templateName : workload.getTemplateNames()) {
        Query query = workload.drawQuery(templateName);
        List<String> policies = new ArrayList<>(fixedPolicies);
        policies.addFirst(PolicyRunner.LEARNED);
        policies.addAll(runner.listCandidates(query, candidateLimit).values());
        table.printRow(templateName);
        for (String policy : policies) {
          table.printRow(
              "  " + policy, measurePolicy(query, policy), runner.describePlan(query, policy));
        }
      }
    }
    new ClusterControl(environment).setExplorationPaused(false);
  }

  /** The CPU time includes the backends' work for the writers. */
  private List<Double> measurePolicy(Query query, String policy) {
    Target target = Target.createShunter(environment, PolicyRunner.LEARNED);
    try (ClosedLoop loop = new ClosedLoop(environment.listPlanners(policy), 1)) {
      loop.runQueries(() -> query, WARM_UP_DURATION);
      ResourceUsage start = ResourceUsage.readUsage(target);
      List<QueryRecord> records = loop.runQueries(() -> query, MEASURED_DURATION);
      ResourceUsage usage =
          ResourceUsage.readUsage(target).subtractUsage(start).divideBy(records.size());
      return List.of(
          LatencySummary.summarizeRecords(records).p50Millis(),
          usage.getServerCpuMillis(),
          usage.transferredRowCount());
    }
  }
}
