package dev.shunter.engine.execution;

import dev.shunter.executor.ExecutionStatistics;
import dev.shunter.executor.FragmentStatistics;
import dev.shunter.executor.local.LocalStatistics;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.Observation;
import dev.shunter.model.PlanSample;
import dev.shunter.model.RowSample;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.WorkSample;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.search.BlockPlan;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The measurements of one attempt, over all the plans that it ran. Not thread-safe. */
public final class RunTrace {
  /** What an attempt asked of one backend. */
  public record Usage(long statementCount, long transferredRows, long busyNanos) {
    public Usage add(Usage other) {
      return new Usage(
          statementCount + other.statementCount,
          transferredRows + other.transferredRows,
          busyNanos + other.busyNanos);
    }
  }

  /**
   * One run of one plan.
   *
   * @param counts the measured value of each of the plan's counts, or -1
   * @param elapsedNanos {@code wallNanos} without the waits for connections
   * @param local null unless the plan is local
   */
  public record Run(
      PhysicalPlan plan,
      List<FragmentStatistics> fragments,
      long[] counts,
      long elapsedNanos,
      long wallNanos,
      long workNanos,
      @Nullable LocalStatistics local) {
    /** Returns the latency that was predicted before the run. */
    public double getPredictedNanos() {
      return local == null ? plan.getLatencyNanos() : (double) local.estimatedNanos();
    }
  }

  private final List<RowSample> rowSamples = new ArrayList<>();
  private final List<WorkSample> workSamples = new ArrayList<>();
  private final Map<String, Usage> usages = new HashMap<>();
  private Map<String, String> snapshotIds = Map.of();
  private Run lastRun;
  private DiscardedRuns discardedRuns = DiscardedRuns.NONE;
  private int runCount;
  private long elapsedNanos;

  private double pricedWorkNanos;

  public RunTrace(PhysicalPlan plan) {
    lastRun = new Run(plan, List.of(), new long[0], 0, 0, 0, null);
  }

  /**
   * Adds a run and returns its row samples.
   *
   * @param changedBackend the backend whose snapshot the run lost, if any
   */
  List<RowSample> addRun(
      PhysicalPlan plan,
      ExecutionStatistics statistics,
      EstimationContext estimation,
      long runNanos,
      boolean isComplete,
      @Nullable String changedBackend) {
    SampleCollector collector = new SampleCollector(plan, statistics, estimation);
    List<RowSample> newRowSamples = collector.collectRowSamples();
    addRowSamples(newRowSamples);
    SampleCollector.addBounded(
        workSamples, collector.collectWorkSamples(isComplete, changedBackend));
    long runWorkNanos = statistics.busyNanos();
    long busyNanos = runWorkNanos;
    pricedWorkNanos += runWorkNanos * estimation.getTraffic(SiteCosts.CENTRAL).getPrice();
    long waitNanos = 0;
    for (Statement statement : plan.getStatements()) {
      FragmentStatistics fragment = statistics.findFragment(statement.remote().fragmentId());
      if (fragment != null && fragment.statementCount() > 0) {
        long rowCount = fragment.rowCount() + fragment.sentRowCount();
        for (long keyCount : fragment.keyCounts()) {
          rowCount += keyCount;
        }
        usages.merge(
            statement.remote().backend(),
            new Usage(fragment.statementCount(), rowCount, fragment.backendNanos()),
            Usage::add);
        runWorkNanos += fragment.workNanos();
        pricedWorkNanos +=
            fragment.workNanos()
                * statement.work().withSplitCount(fragment.connectionCount()).getSpeedup()
                * estimation.getTraffic(statement.remote().backend()).getPrice();
        busyNanos += fragment.backendNanos();
      }
      waitNanos += fragment == null ? 0 : fragment.slotWaitNanos();
    }
    // Waiting for a connection says nothing about the plan.
    long activeNanos = Math.max(runNanos - waitNanos, Math.min(runNanos, busyNanos));
    discardedRuns = discardedRuns.addRun(lastRun);
    lastRun =
        new Run(
            plan,
            statistics.fragments(),
            collector.collectCounts(),
            activeNanos,
            runNanos,
            runWorkNanos,
            null);
    runCount++;
    elapsedNanos += activeNanos;

    return newRowSamples;
  }

  /** Adds the only run of a local plan, which trains no row count and no unit cost. */
  void addLocalRun(LocalStatistics statistics, EstimationContext estimation, long runNanos) {
    long busyNanos = statistics.busyNanos();
    PhysicalPlan plan = lastRun.plan();
    pricedWorkNanos += busyNanos * estimation.getTraffic(SiteCosts.CENTRAL).getPrice();
    lastRun = new Run(plan, List.of(), new long[0], runNanos, runNanos, busyNanos, statistics);
    runCount++;
    elapsedNanos += runNanos;
  }

  void setLocalPrediction(LocalStatistics statistics) {
    lastRun = new Run(lastRun.plan(), List.of(), new long[0], 0, 0, 0, statistics);
  }

  /** Returns the states that the result was read from, by backend. */
  public Map<String, String> getSnapshotIds() {
    return snapshotIds;
  }

  void setSnapshotIds(Map<String, String> idsByBackend) {
    snapshotIds = idsByBackend;
  }

  void addRowSamples(List<RowSample> samples) {
    SampleCollector.addBounded(rowSamples, samples);
  }

  void addUsages(RunTrace other) {
    other.usages.forEach((backend, usage) -> usages.merge(backend, usage, Usage::add));
  }

  /** Returns the time for which the last runs of {@code traces} occupied each backend. */
  public static Map<String, Duration> sumBusyTime(List<RunTrace> traces) {
    Map<String, Duration> busyTime = new HashMap<>();
    for (RunTrace trace : traces) {
      Run run = trace.getLastRun();
      for (FragmentStatistics fragment : run.fragments()) {
        // Each parallel range of a statement occupies a connection for all its duration.
        Statement statement = run.plan().getStatement(fragment.fragmentId());
        busyTime.merge(
            statement.remote().backend(),
            Duration.ofNanos(fragment.backendNanos() * statement.work().splitCount()),
            Duration::plus);
      }
    }
    return busyTime;
  }

  public Run getLastRun() {
    return lastRun;
  }

  /** Returns the runs before the last one. */
  public DiscardedRuns getDiscardedRuns() {
    return discardedRuns;
  }

  public int getRunCount() {
    return runCount;
  }

  public Map<String, Usage> getUsages() {
    return usages;
  }

  public long getElapsedNanos() {
    return elapsedNanos;
  }

  /** Adds time that the attempt spent between runs. */
  void addDelay(long nanos) {
    elapsedNanos += nanos;
  }

  /** Summarizes the whole attempt, so that a plan's cost includes its retries. */
  public RunResult createResult(RunResult.Status status, Model model) {
    long costNanos = (long) BlockPlan.combineCost(elapsedNanos, pricedWorkNanos);
    return new RunResult(status, lastRun.plan(), costNanos, elapsedNanos, getLogLoad(model));
  }

  /** Returns the logarithm of the factor by which load and prices raise the cost of any plan. */
  private float getLogLoad(Model model) {
    double weightedSum = 0;
    double busyNanos = 1;
    for (Map.Entry<String, Usage> usage : usages.entrySet()) {
      if (model.sites().find(Hashes.hashText(usage.getKey())) instanceof SiteCosts site) {
        double logPrice = Math.log(BlockPlan.combineCost(1, site.traffic().getPrice()));
        weightedSum += (site.logLoad() + logPrice) * usage.getValue().busyNanos();
      }
      busyNanos += usage.getValue().busyNanos();
    }
    return (float) (weightedSum / busyNanos);
  }

  public Observation createObservation(boolean isDiagnostic, List<PlanSample> plans) {
    return new Observation(
        System.currentTimeMillis(), isDiagnostic, plans, rowSamples, workSamples, List.of());
  }
}
