package dev.shunter.planner.experiment;

import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanSample;
import dev.shunter.planner.Decision;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.search.PhysicalPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * One run of a challenger, which repeats a query after the incumbent has ended, or of the incumbent
 * after a fallback. Immutable.
 */
public final class Experiment {
  /**
   * Shorter differences are scheduling noise, and cancelling a statement costs more than they do.
   */
  private static final long NOISE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The backend's own timeout follows the cut-off by this much. */
  private static final long DEADLINE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Decision decision;
  private final Challenger challenger;
  private final RunResult rival;
  private final double priority;

  Experiment(Decision decision, Challenger challenger, RunResult rival, double priority) {
    this.decision = decision;
    this.challenger = challenger;
    this.priority = priority;
    // An incumbent that was cut off before its measured mean is assumed to need that mean.
    this.rival =
        rival.status() == RunResult.Status.CUT_OFF
            ? rival.withMinimum((long) decision.getExpectedNanos())
            : rival;
  }

  public PhysicalPlan getPlan() {
    return challenger.plan();
  }

  public long getRivalNanos() {
    return rival.elapsedNanos();
  }

  /** Returns the duration after which the challenger has lost by enough to be rejected. */
  public long getCutOffNanos() {
    return (long) (PlanHistory.DRIFT_RATIO * rival.elapsedNanos())
        + NOISE_NANOS
        + challenger.getWarmUpNanos();
  }

  /** Returns the busy time to reserve in each backend of the plan. */
  public long getReservationNanos() {
    return (getCutOffNanos() + DEADLINE_MARGIN_NANOS) * countConnections();
  }

  /**
   * Returns the timeout within which the plan cannot be busy for over {@code reservedNanos} in a
   * backend.
   */
  public long computeTimeout(long reservedNanos) {
    return reservedNanos / countConnections();
  }

  /** Lists the sample that the end of the challenger provides, if any. */
  public List<PlanSample> listSamples(RunResult result) {
    if (result.status() == RunResult.Status.FAILED) {
      return List.of();
    }
    boolean isComparable =
        rival.status() == RunResult.Status.COMPLETED
            || (result.status() == RunResult.Status.COMPLETED
                && result.elapsedNanos() < rival.elapsedNanos());
    // A plan that cannot complete must not look fast for having failed early.
    long failureNanos =
        (long) (PlanHistory.SLOWDOWN_BOUND * Math.max(rival.costNanos(), rival.elapsedNanos()))
            + challenger.getWarmUpNanos();
    RunResult measured =
        result.status() == RunResult.Status.PLAN_FAILED ? result.withMinimum(failureNanos) : result;
    if (getPlan().getPlanId() != decision.plan().getPlanId()) {
      return List.of(measured.createSample(decision, getPlan(), isComparable ? rival : null));
    }
    PlanSample incumbentRun = measured.createSample(decision, getPlan(), null);
    return result.status() == RunResult.Status.COMPLETED
            || measured.elapsedNanos() > rival.elapsedNanos()
        ? List.of(incumbentRun, rival.createSample(decision, rival.lastPlan(), measured))
        : List.of(incumbentRun);
  }

  double getPriority() {
    return priority;
  }

  /** Returns the most statements and parallel ranges that the plan has in one backend. */
  private int countConnections() {
    Map<String, Integer> counts = new HashMap<>();
    getPlan()
        .getStatements()
        .forEach(
            each -> counts.merge(each.remote().backend(), each.work().splitCount(), Integer::sum));
    return counts.values().stream().reduce(1, Math::max);
  }
}
