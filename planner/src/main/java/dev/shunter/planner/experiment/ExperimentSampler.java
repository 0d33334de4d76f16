package dev.shunter.planner.experiment;

import static java.util.Objects.requireNonNull;

import dev.shunter.model.PlanComparison;
import dev.shunter.model.PlanRecord;
import dev.shunter.planner.Decision;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.search.PhysicalPlan;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides which of one node's executions request a permit. Thread-safe. */
public final class ExperimentSampler {
  /** The time for the result of an experiment to appear in the model. */
  private static final long FEEDBACK_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final DoubleSupplier random;
  private final long rowCap;
  private final DecayingValue deniedPriority = new DecayingValue();
  private volatile int nodeCount = 1;

  /**
   * Creates a sampler.
   *
   * @param random returns uniformly distributed values from 0 to 1
   * @param rowCap the most rows that one statement of an experiment may move
   */
  public ExperimentSampler(DoubleSupplier random, long rowCap) {
    this.random = random;
    this.rowCap = rowCap;
  }

  public void setNodeCount(int count) {
    nodeCount = count;
  }

  /**
   * Tests whether {@link #proposeExperiment} is due. All nodes together sample a class about twice
   * per {@code FEEDBACK_NANOS}, and never its first run, since the query may not recur.
   */
  public boolean trySampleQuery(Decision decision, long nowNanos) {
    if (decision.reason() != Decision.Reason.BEST_KNOWN
        || !(decision.queryClass() instanceof QueryClass queryClass)
        || !queryClass.needsChallengers(decision.plan())
        || (decision.search() == null && !queryClass.isExperimentDue(nowNanos))) {
      return false;
    }
    queryClass.postponeExperiments(
        nowNanos + (long) (FEEDBACK_NANOS * (1 + random.getAsDouble() * (nodeCount - 1))));
    return true;
  }

  /**
   * Returns the experiment to request a permit for, or null. It may build plans, so it must not run
   * on a query's path.
   *
   * @param rival the incumbent's run
   * @param isOverloaded tests whether a backend of a plan is unavailable or has a queue
   */
  public @Nullable Experiment proposeExperiment(
      Decision sampled, RunResult rival, Predicate<PhysicalPlan> isOverloaded, long nowNanos) {
    QueryClass queryClass = requireNonNull(sampled.queryClass());
    List<PhysicalPlan> plans = queryClass.buildKnownPlans(sampled.subject());
    Decision decision = sampled.withCurrentPrediction(plans);
    ExperimentSelector.Selection selection =
        ExperimentSelector.selectChallenger(decision, plans, rowCap);
    if (selection == null) {
      return null;
    }
    Challenger challenger = selection.challenger();
    // Under overload, a pair compares the backends' loads more than the plans.
    if (challenger.logRatio() > -PlanComparison.HYSTERESIS
        && (isOverloaded.test(challenger.plan()) || isOverloaded.test(decision.plan()))) {
      return null;
    }
    double priority =
        selection.savedShare() * decision.getExpectedNanos() * queryClass.getRunRate(nowNanos);
    // While permits are denied, experiments are sampled in proportion to their priority.
    return priority >= random.getAsDouble() * deniedPriority.getValue(nowNanos)
        ? new Experiment(decision, challenger, rival, priority)
        : null;
  }

  /**
   * Returns an experiment that gives the run of a fallback a pair with the incumbent, or null.
   * While queries start with their fallback, they provide none.
   */
  public @Nullable Experiment proposeRetest(
      Decision decision, RunResult fallback, Predicate<PhysicalPlan> isOverloaded) {
    if (isOverloaded.test(decision.plan())) {
      return null;
    }
    PlanRecord record = requireNonNull(decision.subject().findHistory()).getBestPlan();
    return new Experiment(decision, new Challenger(decision.plan(), record, 0, 0), fallback, 0);
  }

  /** Moves the priority below which experiments are thinned out. */
  public void recordResponse(Experiment experiment, boolean isGranted, long nowNanos) {
    double target = isGranted ? 0 : experiment.getPriority();
    deniedPriority.addValue((target - deniedPriority.getValue(nowNanos)) / 2, nowNanos);
  }
}
