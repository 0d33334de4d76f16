package dev.shunter.planner.race;

import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.StallSet;
import org.jspecify.annotations.Nullable;

/** One plan's attempt in a {@link Race}. Runs share neither snapshots nor results. */
public final class Run {
  /** Why a plan runs. */
  public enum Role {
    /** The best-known plan, or the best predicted one while none is measured. */
    INCUMBENT,
    /** A challenger that starts with the incumbent, under a permit. */
    EXPERIMENT,
    /** A challenger that starts when the incumbent is late. */
    HEDGE
  }

  /** How a run ended. */
  public enum Status {
    COMPLETED,
    /** It was cancelled or timed out, so its time is a lower bound. */
    CUT_OFF,
    /** It failed for a reason that another plan may avoid, such as a row cap or a lost snapshot. */
    PLAN_FAILED,
    /** It failed for a reason that says nothing about its cost, such as an outage. */
    FAILED
  }

  /**
   * The measurements of a run, with all its retries.
   *
   * @param lastPlan differs from the run's plan if it was planned again
   */
  public record Result(
      Status status, PhysicalPlan lastPlan, long costNanos, long elapsedNanos, float logLoad) {
    Result withMinimum(long nanos) {
      return new Result(
          status, lastPlan, Math.max(nanos, costNanos), Math.max(nanos, elapsedNanos), logLoad);
    }
  }

  private final PhysicalPlan plan;
  private final Role role;
  private final StallSet stalls;

  /** The race's elapsed time at the start of this run. */
  final long startNanos;

  /** The race's elapsed time from which this run is late. */
  final double lateNanos;

  final long warmUpNanos;
  boolean isCancelled;
  @Nullable Result result;

  Run(
      PhysicalPlan plan,
      Role role,
      StallSet stalls,
      long startNanos,
      double lateNanos,
      long warmUpNanos) {
    this.plan = plan;
    this.role = role;
    this.stalls = stalls;
    this.startNanos = startNanos;
    this.lateNanos = lateNanos;
    this.warmUpNanos = warmUpNanos;
  }

  /** Returns another run of this plan, which starts at the race's elapsed time {@code nanos}. */
  Run createRestart(long nanos) {
    return new Run(plan, role, stalls, nanos, nanos + lateNanos - startNanos, warmUpNanos);
  }

  public PhysicalPlan getPlan() {
    return plan;
  }

  public Role getRole() {
    return role;
  }

  /** Returns what the run must keep avoiding if it is planned again. */
  public StallSet getStalls() {
    return stalls;
  }
}
