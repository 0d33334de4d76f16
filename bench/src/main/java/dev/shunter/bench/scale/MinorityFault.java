package dev.shunter.bench.scale;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.ErrorReport;
import dev.shunter.bench.load.LatencySummary;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.report.TextTable;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Compares what the surviving planners' clients see before and after a minority fails at once. */
final class MinorityFault {
  /** The first seconds after the fault, which contain the election. */
  private static final Duration TRANSITION = Duration.ofSeconds(5);

  /** Reported, but not part of the exit code, because it depends on the machines. */
  private static final double P99_TARGET_RATIO = 1.5;

  private final ScaleTarget target;
  private final Kind kind;
  private final List<String> planners;
  private final List<String> declaredPlanners;

  enum Kind {
    KILL,
    PAUSE,
    EXTERNAL
  }

  record Outcome(List<QueryRecord> records, String resultLine, boolean hasPassed) {}

  /** {@code declaredPlanners} are those that fail; if empty, the largest minority does. */
  MinorityFault(ScaleTarget target, Kind kind, List<String> declaredPlanners) {
    this.declaredPlanners = declaredPlanners;
    this.target = target;
    this.kind = kind;
    planners =
        target.getSandbox().getCluster().planners().stream().map(PlannerDescription::name).toList();
    if (planners.size() < 3) {
      throw new SandboxException(
          "--fault needs at least 3 planners, but there are " + planners.size());
    }
    if (!planners.containsAll(declaredPlanners) || 2 * declaredPlanners.size() >= planners.size()) {
      throw new SandboxException("--fault-planners must name a minority of " + planners);
    }
  }

  Outcome runLoad(LoadDriver driver, Supplier<Query> workload, double rate, Duration phase)
      throws SQLException {
    String leader = findLeader();
    List<String> minority = declaredPlanners.isEmpty() ? selectMinority(leader) : declaredPlanners;
    int witnessIndex =
        planners.indexOf(
            planners.stream().filter(name -> !minority.contains(name)).toList().getLast());
    System.out.printf("%nIn %d s, fail %s; %s leads%n", phase.toSeconds(), minority, leader);

    var tracker = new ObservationTracker(target.getEndpoints().get(witnessIndex));
    CompletableFuture<Void> injection =
        CompletableFuture.runAsync(
            () -> Tasks.runConcurrently("fail a planner", minority, this::failPlanner),
            CompletableFuture.delayedExecutor(phase.toNanos(), TimeUnit.NANOSECONDS));
    try {
      List<QueryRecord> records =
          driver.runLoad(workload, _ -> rate, phase.multipliedBy(2), tracker);
      injection.join();
      List<String> failed =
          declaredPlanners.isEmpty() ? findFailedPlanners(witnessIndex) : minority;
      return reportOutcome(records, tracker, leader, failed);
    } finally {
      if (kind == Kind.PAUSE) {
        minority.forEach(target.getSandbox()::resume);
      }
    }
  }

  private List<String> selectMinority(String leader) {
    List<String> candidates = new ArrayList<>(planners);
    candidates.remove(leader);
    candidates.addFirst(leader);
    return candidates.subList(0, (planners.size() - 1) / 2);
  }

  private void failPlanner(String name) {
    Sandbox sandbox = target.getSandbox();
    switch (kind) {
      case KILL -> sandbox.kill(name);
      case PAUSE -> sandbox.pause(name);
      case EXTERNAL -> {}
    }
  }

  private String findLeader() throws SQLException {
    List<String> leaders = queryNames(0, "is_leader");
    if (leaders.isEmpty()) {
      throw new SandboxException("the cluster has no leader");
    }
    return leaders.getFirst();
  }

  private List<String> findFailedPlanners(int witnessIndex) throws SQLException {
    return queryNames(witnessIndex, "lower(state) = 'unreachable'");
  }

  private List<String> queryNames(int plannerIndex, String condition) throws SQLException {
    try (Connection connection =
        target.getEndpoints().get(plannerIndex).openConnection(ScaleTarget.RESPONSE_TIMEOUT)) {
      return Answer.executeText(connection, "SELECT name FROM shunter.nodes WHERE " + condition)
          .rows();
    }
  }

  private boolean isOnFailedPlanner(QueryRecord record, List<String> failed) {
    return record.endpointIndex() >= 0 && failed.contains(planners.get(record.endpointIndex()));
  }

  /** Returns the start of the first query that a failed planner did not answer. */
  private long findFaultNanos(List<QueryRecord> records, List<String> failed) {
    return records.stream()
        .filter(record -> isOnFailedPlanner(record, failed) && record.error() != null)
        .mapToLong(QueryRecord::startNanos)
        .min()
        .orElseGet(
            () ->
                records.stream()
                    .filter(record -> isOnFailedPlanner(record, failed))
                    .mapToLong(QueryRecord::endNanos)
                    .max()
                    .orElseThrow(() -> new SandboxException("no planner with clients has failed")));
  }

  private Outcome reportOutcome(
      List<QueryRecord> records, ObservationTracker tracker, String leader, List<String> failed) {
    long faultNanos = findFaultNanos(records, failed);
    List<QueryRecord> surviving =
        records.stream().filter(record -> !isOnFailedPlanner(record, failed)).toList();
    ErrorReport.printErrors(surviving);
    // The first seconds compile the tracker's statements, which would flatter the comparison.
    long startNanos = records.getFirst().scheduledNanos();
    long settledNanos = startNanos + (faultNanos - startNanos) / 3;
    LatencySummary before = summarizeInterval(surviving, settledNanos, faultNanos);
    LatencySummary transition =
        summarizeInterval(surviving, faultNanos, faultNanos + TRANSITION.toNanos());
    LatencySummary after = summarizeInterval(surviving, faultNanos, Long.MAX_VALUE);
    LatencySummary lag = Tasks.callStep("wait for training", tracker::waitForLags);
    int errorCount = LatencySummary.summarizeRecords(surviving).errorCount();
    int regressionCount = VersionOrder.countRegressions(records);
    String resultLine =
        TextTable.formatResultLine(
            "planners",
            planners.size(),
            "fault",
            kind.name().toLowerCase(Locale.ROOT),
            "failed_planners",
            failed.size(),
            "leader_failed",
            failed.contains(leader),
            "survivor_errors",
            errorCount,
            "version_regressions",
            regressionCount,
            "observations",
            lag.queryCount(),
            "lost_observations",
            lag.errorCount(),
            "unidentified_observations",
            tracker.getUnidentifiedCount(),
            "unobserved_queries",
            tracker.getUnobservedCount(),
            "lag_p99_ms",
            lag.p99Millis(),
            "lag_max_ms",
            lag.maximumMillis(),
            "p50_before_ms",
            before.p50Millis(),
            "p50_after_ms",
            after.p50Millis(),
            "p99_before_ms",
            before.p99Millis(),
            "p99_first_5s_ms",
            transition.p99Millis(),
            "p99_after_ms",
            after.p99Millis(),
            "p99_within_1.5x",
            after.p99Millis() <= P99_TARGET_RATIO * before.p99Millis());
    return new Outcome(
        records,
        resultLine,
        (!declaredPlanners.isEmpty()
                || (failed.size() == (planners.size() - 1) / 2 && failed.contains(leader)))
            && tracker.getUnobservedCount() == 0
            && errorCount == 0
            && regressionCount == 0
            && lag.maximumMillis() <= ObservationTracker.TRAINING_LIMIT.toMillis());
  }

  private static LatencySummary summarizeInterval(
      List<QueryRecord> records, long startNanos, long endNanos) {
    return LatencySummary.summarizeRecords(
        records.stream()
            .filter(
                record ->
                    record.scheduledNanos() >= startNanos && record.scheduledNanos() < endNanos)
            .toList());
  }
}
