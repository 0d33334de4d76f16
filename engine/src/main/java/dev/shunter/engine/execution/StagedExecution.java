package dev.shunter.engine.execution;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.catalog.backend.BackendDirectory;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.ExecutionStatistics;
import dev.shunter.executor.FragmentStatistics;
import dev.shunter.model.Model;
import dev.shunter.model.RowSample;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.planner.search.Policy;
import dev.shunter.planner.search.Restrictions;
import dev.shunter.planner.staging.FilterCount;
import dev.shunter.planner.staging.MeasuredRows;
import dev.shunter.segments.read.ReadIndexes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the inputs of a long plan, so that an overestimated input does not make it run for long.
 * Inputs that cost little are counted before the plan starts, and the others are checked as they
 * end. The caps of {@link FragmentControls} catch underestimates.
 */
final class StagedExecution {
  /** Evaluating a filter on a sample takes up to a millisecond. */
  private static final double SAMPLED_PLAN_NANOS = 15e6;

  /** What a further round trip and search cost; a plan's share must cover it. */
  private static final double MEASUREMENT_NANOS = 2.5e6;

  /** The share of a plan's predicted time that counts may take before its class's first run. */
  private static final double FIRST_RUN_SHARE = 0.05;

  /** The share before later runs, whose parameters usually select similar rows. */
  private static final double LATER_RUN_SHARE = 0.01;

  /** Counts within this ratio of the fastest run together, and time out at this times the share. */
  private static final double DURATION_RATIO = 3;

  private static final long SHORTEST_CHECK_INTERVAL_NANOS = 4_000_000;
  private static final int ELAPSED_PER_CHECK_INTERVAL = 16;
  private static final Policy COUNT_POLICY = new Policy(Policy.Kind.PUSH, 0);

  private final PlanRunner runner;
  private final EvaluationContext context;
  private final RunLimits limits;
  private final RunTrace trace;

  /** The plan to start, and the measurements behind it. */
  record Start(PhysicalPlan plan, MeasuredRows measured) {}

  StagedExecution(PlanRunner runner, EvaluationContext context, RunLimits limits, RunTrace trace) {
    this.runner = runner;
    this.context = context;
    this.limits = limits;
    this.trace = trace;
  }

  /** A backend's load makes no plan long, since measuring would add to that load. */
  private static boolean isLongerThan(Start start, double nanos) {
    if (start.plan.getLatencyNanos() < nanos) {
      return false;
    }
    Model model = start.measured.subject().estimation().model();
    return start.plan.getLatencyNanos()
        > nanos
            * Math.exp(
                start.plan.getBackends().stream().mapToDouble(model::getLogLoad).max().orElse(0));
  }

  private static double getMeasurementShare(MeasuredRows measured) {
    return measured.subject().findHistory() == null ? FIRST_RUN_SHARE : LATER_RUN_SHARE;
  }

  static boolean isWorthStaging(PhysicalPlan plan) {
    return plan.getStatements().size() > 1
        && plan.getLatencyNanos() > SAMPLED_PLAN_NANOS
        && !plan.getBackends().contains(BackendDirectory.SYSTEM_BACKEND);
  }

  /**
   * Consults the samples, and then counts inputs from the cheapest up. A faster plan that this
   * reveals lowers the budget.
   */
  Start countInputs(Start start, Restrictions restrictions) {
    PhysicalPlan plan = start.plan;
    MeasuredRows measured = start.measured;
    boolean isFirstRun = measured.subject().findHistory() == null;
    if (isFirstRun) {
      measured =
          measured.addSamples(
              runner.getTableSamples().estimateFilters(measured.subject(), context));
      plan = measured.revisePlan(plan, 0, restrictions);
    }
    double share = getMeasurementShare(measured);
    if (!isLongerThan(new Start(plan, measured), MEASUREMENT_NANOS / share)
        || share * plan.getLikelyLatencyNanos() < MEASUREMENT_NANOS) {
      return new Start(plan, measured);
    }
    Deque<FilterCount> counts = new ArrayDeque<>(FilterCount.listCounts(measured.subject()));
    while (!counts.isEmpty()
        && getNanos(counts.getFirst()) <= share * plan.getLikelyLatencyNanos()) {
      double budgetNanos = share * plan.getLikelyLatencyNanos();
      double longestNanos = Math.min(budgetNanos, DURATION_RATIO * getNanos(counts.getFirst()));
      List<FilterCount> stage = new ArrayList<>();
      while (!counts.isEmpty() && getNanos(counts.getFirst()) <= longestNanos) {
        FilterCount count = counts.removeFirst();
        if (!isReadSooner(count, plan)) {
          stage.add(count);
        }
      }
      List<RowSample> samples = runCounts(stage, (long) (DURATION_RATIO * budgetNanos));
      trace.addRowSamples(samples);
      measured = measured.addSamples(samples);
      plan = measured.revisePlan(plan, 0, restrictions);
    }
    return new Start(plan, measured);
  }

  /**
   * Abandons the run that the caller starts next, if its finished statements show that another plan
   * would end sooner. Returns null for a short plan, or what to close when the run has ended.
   */
  @Nullable QueryTasks monitorRun(
      Start start, Restrictions restrictions, Attempt.RunningPlan running) {
    if (!isLongerThan(start, MEASUREMENT_NANOS / getMeasurementShare(start.measured))) {
      return null;
    }
    QueryTasks tasks = new QueryTasks(runner.getExecutor(), limits);
    CountDownLatch end = new CountDownLatch(1);
    tasks.getCancellation().addListener(_ -> end.countDown());
    tasks.startTask(
        () ->
            WorkMeter.getCurrent()
                .runBlocking(() -> checkUntilEnd(start, restrictions, running, end)));
    return tasks;
  }

  private void checkUntilEnd(
      Start start, Restrictions restrictions, Attempt.RunningPlan running, CountDownLatch end) {
    long startNanos = System.nanoTime();
    int checkedCount = 0;
    boolean hasFasterPlan = false;
    while (!Uninterruptibles.awaitUninterruptibly(
        end,
        SHORTEST_CHECK_INTERVAL_NANOS
            + (System.nanoTime() - startNanos) / ELAPSED_PER_CHECK_INTERVAL,
        TimeUnit.NANOSECONDS)) {
      ExecutionStatistics statistics = running.getStatistics();
      List<RowSample> samples =
          new SampleCollector(start.plan, statistics, start.measured.subject().estimation())
              .collectRowSamples();
      samples.removeIf(RowSample::isLowerBound);
      if (!hasFasterPlan && samples.size() > checkedCount) {
        checkedCount = samples.size();
        MeasuredRows measured = start.measured.addSamples(samples);
        long elapsedNanos = System.nanoTime() - startNanos;
        PhysicalPlan revised =
            WorkMeter.getCurrent()
                .runComputation(() -> measured.revisePlan(start.plan, elapsedNanos, restrictions));
        hasFasterPlan = revised.getPlanId() != start.plan.getPlanId();
      }
      // The needless statement may not have started at the check that found the faster plan.
      if (hasFasterPlan && end.getCount() > 0) {
        statistics.fragments().stream()
            .filter(FragmentStatistics::isPending)
            .forEach(fragment -> running.execution().abandonRun(fragment.fragmentId()));
      }
    }
  }

  private List<RowSample> runCounts(List<FilterCount> counts, long timeoutNanos) {
    long nowNanos = System.nanoTime();
    RunLimits countLimits =
        limits.withDeadline(
            nowNanos + Math.min(timeoutNanos, limits.deadlineNanos() - nowNanos),
            new ReadIndexes());
    List<RowSample> samples = new CopyOnWriteArrayList<>();
    List<Attempt> attempts = new ArrayList<>();
    try (QueryTasks tasks = new QueryTasks(runner.getExecutor(), countLimits)) {
      for (FilterCount count : counts) {
        Attempt attempt =
            new Attempt(runner, count.subject(), count.plan(), context, COUNT_POLICY, countLimits);
        attempts.add(attempt);
        // A count also evaluates its filter on rows that the query never selects, so it may fail.
        tasks.startTask(() -> samples.add(count.createSample(runCount(attempt))));
      }
      tasks.joinTasks();
    }
    attempts.forEach(attempt -> trace.addUsages(attempt.getTrace()));
    return samples;
  }

  private static long runCount(Attempt attempt) {
    try (BatchSource rows = attempt.run()) {
      return (Long) Objects.requireNonNull(rows.readBatches().next().getColumn(0).getValue(0));
    }
  }

  /**
   * Tests whether the plan's own statement on the counted table ends long before the count would.
   */
  private static boolean isReadSooner(FilterCount count, PhysicalPlan plan) {
    List<Table> counted =
        count.plan().getStatements().stream().flatMap(StagedExecution::streamTables).toList();
    return plan.getStatements().stream()
        .filter(
            statement ->
                statement.startNanos() + statement.time().median()
                    < getNanos(count) / DURATION_RATIO)
        .flatMap(StagedExecution::streamTables)
        .anyMatch(counted::contains);
  }

  private static Stream<Table> streamTables(Statement statement) {
    return statement.work().scans().stream().map(access -> access.scan().table());
  }

  private static double getNanos(FilterCount count) {
    return count.plan().getLatencyNanos();
  }
}
