package dev.shunter.planner.fallback;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.PlanSample;
import dev.shunter.planner.Decision;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.RunResult.Status;
import dev.shunter.planner.fallback.FallbackSelector.Fallback;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.planner.search.StallSet;
import dev.shunter.scheduler.fallback.FallbackSchedule;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The plans that one query runs, one at a time, by its {@link FallbackSchedule}. The query's thread
 * and one timer thread may use it concurrently.
 */
public final class PlanSequence {
  /**
   * One run of the sequence.
   *
   * @param stalls what the run must keep avoiding if it is planned again
   */
  public record Step(PhysicalPlan plan, StallSet stalls, boolean isFallback) {}

  /**
   * The state of the running step.
   *
   * @param plan differs from the step's plan if the query was planned again
   * @param executionNanos the duration of its run without waits in queues
   * @param slowestStatement the unfinished statement with the longest execution time, if any
   */
  public record Progress(
      PhysicalPlan plan,
      long executionNanos,
      List<Statement> unfinishedStatements,
      @Nullable Statement slowestStatement) {}

  /** How often a first run looks for the timeouts of other queries, within its shortest timeout. */
  private static final int CHECKS_PER_TIMEOUT = 8;

  private final Decision decision;

  /** The expected duration of the incumbent on this node. */
  private final double incumbentNanos;

  private final StatementTimeouts timeouts;
  private final LongSupplier clock;
  private final long startNanos;
  private final FallbackSchedule schedule;
  private final List<Statement> lateFallbackStatements = new ArrayList<>(0);
  private final List<Long> triedFallbackIds = new ArrayList<>(0);
  private final Step firstStep;
  private Step step;

  /** The step that the schedule has started, until the query's thread has stopped the last one. */
  private @Nullable Step nextStep;

  /** The sum over the steps before the current one. */
  private @Nullable RunResult discardedResult;

  private long discardedNanos;
  private PhysicalPlan primaryPlan;
  private @Nullable RunResult timedOutResult;
  private @Nullable Statement timedOutStatement;
  private int ownTimeoutCount;
  private boolean hasEnded;
  private @Nullable RunResult unpairedFallback;

  /**
   * Starts the sequence.
   *
   * @param mayUseFallback false for a query that must not run twice, or has a forced plan
   * @param roundTripNanos the least time in which the plan's backends now answer this node, which
   *     the model of the whole cluster need not reflect
   * @param timerDelayNanos see {@link FallbackSchedule#setTimerDelay}
   */
  public PlanSequence(
      Decision decision,
      boolean mayUseFallback,
      long roundTripNanos,
      long timerDelayNanos,
      StatementTimeouts timeouts,
      LongSupplier nanoClock) {
    this.decision = decision;
    incumbentNanos = Math.max(computeExpectedNanos(decision), (double) roundTripNanos);
    this.timeouts = timeouts;
    clock = nanoClock;
    startNanos = clock.getAsLong();
    primaryPlan = decision.plan();
    PlanHistory history = decision.subject().findHistory();
    schedule =
        new FallbackSchedule(
            FallbackSchedule.computeTimeout(incumbentNanos, history != null),
            history == null ? 1 : history.getLatencyRatio(),
            startNanos);
    schedule.setTimerDelay(timerDelayNanos);
    if (mayUseFallback
        && findEarlyFallback(decision.plan().getStatements(), startNanos)
            instanceof Fallback fallback
        && schedule.trySkipPrimaryRun(fallback.expectedNanos(), startNanos)) {
      firstStep = createFallbackStep(fallback);
    } else {
      firstStep = new Step(primaryPlan, StallSet.EMPTY, false);
    }
    step = firstStep;
  }

  /**
   * Timeouts raise the incumbent's mean, and with it its next timeouts. So while a far faster plan
   * wins its pairs, the incumbent times out as soon as that plan may replace it.
   */
  private static double computeExpectedNanos(Decision decision) {
    double nanos = decision.getExpectedNanos();
    if (decision.subject().findHistory() instanceof PlanHistory history) {
      for (PlanRecord record : history.getChallengers()) {
        if (record.runCount() > 0 && record.comparison().isWinning()) {
          double timeoutNanos = FallbackSchedule.FALLBACK_RATIO * Math.exp(record.logElapsed());
          if (timeoutNanos < decision.getExpectedNanos()) {
            nanos = Math.min(nanos, timeoutNanos / FallbackSchedule.TIMEOUT_RATIO);
          }
        }
      }
    }
    return nanos;
  }

  public Step getFirstStep() {
    return firstStep;
  }

  public synchronized Step getStep() {
    return step;
  }

  /** Tests whether the running step must be stopped, so that {@link #startNextStep} can follow. */
  public synchronized boolean hasNextStep() {
    return nextStep != null && !hasEnded;
  }

  /**
   * Runs {@code stopAction} if {@link #hasNextStep}, before that step can start, and returns
   * whether it did.
   */
  public synchronized boolean stopIfReplaced(Runnable stopAction) {
    if (hasNextStep()) {
      stopAction.run();
    }
    return hasNextStep();
  }

  /** Tests whether a fallback runs, or is the next step. */
  public synchronized boolean isFallbackRunning() {
    return schedule.isFallbackRunning();
  }

  /** See {@link FallbackSchedule#setTimerDelay}. */
  public synchronized void setTimerDelay(long delayNanos) {
    schedule.setTimerDelay(delayNanos);
  }

  /** Tests whether the incumbent is the only plan that has run. */
  public synchronized boolean hasRunOnlyIncumbent() {
    return discardedResult == null && !step.isFallback;
  }

  /** Returns the run of the fallback that has answered, unless it has a pair with the incumbent. */
  public synchronized @Nullable RunResult findUnpairedFallback() {
    return unpairedFallback;
  }

  /** Returns the time from the start of the query to that of its last step. */
  public synchronized long getDiscardedNanos() {
    return discardedNanos;
  }

  /** Returns the latency that timeouts have shown the best-known plan to exceed, or 0. */
  public synchronized long getLowerBoundNanos() {
    return schedule.getLowerBoundNanos();
  }

  /** Returns the time until {@link #checkTimeout} is due. */
  public synchronized long getCheckDelayNanos(Progress progress) {
    return Math.min(
        getRemainingNanos(progress),
        FallbackSchedule.computeUnconfirmedTimeout(incumbentNanos) / CHECKS_PER_TIMEOUT);
  }

  private synchronized long getRemainingNanos(Progress progress) {
    long remainingNanos =
        schedule.getRemainingNanos(
            nextStep == null ? progress.executionNanos : 0, clock.getAsLong());
    if (schedule.isFallbackRunning() || progress.plan.equals(step.plan)) {
      return remainingNanos;
    }
    return Math.max(
        remainingNanos,
        FallbackSchedule.computeTimeout(progress.plan.getLatencyNanos(), false)
            - progress.executionNanos);
  }

  /** Chooses the next step if the running one is due. May search for a plan. */
  public void checkTimeout(Progress progress) {
    if (tryEndConflictingFallback()) {
      return;
    }
    shortenUnconfirmedTimeout(progress);
    if (getRemainingNanos(progress) > 0) {
      if (getLowerBoundNanos() == 0
          && progress.plan.equals(decision.plan())
          && findEarlyFallback(progress.unfinishedStatements, clock.getAsLong())
              instanceof Fallback fallback) {
        scheduleEarlyFallback(progress, fallback);
      }
      return;
    }
    synchronized (this) {
      if (hasEnded) {
        return;
      }
      if (schedule.isFallbackRunning()) {
        endOverdueFallback(progress);
        return;
      }
      finishRetry();
      ownTimeoutCount++;
      timedOutStatement = progress.slowestStatement;
      if (timedOutStatement != null) {

        long nowNanos = clock.getAsLong();
        timeouts.recordTimeout(timedOutStatement, nowNanos - progress.executionNanos, nowNanos);
      }
    }
    Fallback fallback = findUntriedFallback(progress);
    if ((fallback == null
            || fallback.expectedNanos() * FallbackSchedule.FALLBACK_RATIO > progress.executionNanos)
        && !triedFallbackIds.isEmpty()) {
      clearTriedFallbacks();
      fallback = findUntriedFallback(progress);
    }
    scheduleFallback(progress, fallback);
  }

  /** Returns whether another step follows the running one, which has failed with {@code state}. */
  public synchronized boolean tryRecoverFromFailure(SqlState state) {
    if (step.isFallback && state == SqlState.SERIALIZATION_FAILURE) {
      timeouts.recordConflict(step.plan, startNanos, clock.getAsLong());
    }
    if (step.isFallback && schedule.isFallbackRunning()) {
      scheduleRetry();
    }
    return step.isFallback;
  }

  /** Requires {@link #hasNextStep}. {@code totalResult} is the sum over all steps so far. */
  public synchronized Step startNextStep(RunResult totalResult) {
    if (!step.isFallback && ownTimeoutCount > 0) {
      timedOutResult = selectStepResult(totalResult);
      primaryPlan = step.plan;
    }
    discardedResult = totalResult;
    discardedNanos = schedule.getDiscardedNanos();
    step = requireNonNull(nextStep);
    nextStep = null;
    return step;
  }

  /** Records that a statement of the query returned all its rows in {@code nanos}. */
  public synchronized void recordCompletion(Statement statement, long nanos) {
    if (nanos < schedule.getTimeoutNanos()) {
      timeouts.recordCompletion(statement, clock.getAsLong());
    }
  }

  /** Ends the query and returns its samples. {@code totalResult} is the sum over all steps. */
  public synchronized List<PlanSample> finishQuery(RunResult totalResult) {
    hasEnded = true;
    finishRetry();
    RunResult result = selectStepResult(totalResult);
    RunResult timedOut = timedOutResult;
    if (discardedResult != null && !step.isFallback) {
      // A retry runs the best-known plan, so its duration is a lower bound too.
      schedule.raiseLowerBound(clock.getAsLong() - startNanos - discardedNanos);
    }
    if (result.status() == Status.FAILED) {
      return List.of();
    }
    if (result.status() != Status.COMPLETED && timedOut != null) {
      return List.of(
          timedOut
              .withMinimum(step.isFallback ? 0 : result.elapsedNanos())
              .createSample(decision, primaryPlan, null));
    }
    if (step.isFallback && result.status() == Status.COMPLETED) {
      timeouts.recordFallback(step.plan, true, startNanos, clock.getAsLong());
      unpairedFallback = result.withLastPlan(step.plan);
    }
    if (!step.isFallback || timedOut == null) {
      return List.of(result.createSample(decision, step.plan, null));
    }
    int timeoutCount =
        timedOutStatement == null ? 1 : timeouts.countTimeouts(timedOutStatement, startNanos);
    boolean isPair =
        timeoutCount > 0
            && primaryPlan.equals(decision.plan())
            && result.elapsedNanos() < timedOut.elapsedNanos();
    unpairedFallback = isPair ? null : unpairedFallback;
    return List.of(
        timedOut.createSample(decision, primaryPlan, null),
        result.createSample(decision, step.plan, isPair ? timedOut : null));
  }

  /**
   * Returns the duration of the slowest plan that may replace the incumbent before its own timeout.
   * One timeout may have been an accident, so it justifies only a plan within the bound of P3.
   */
  private double computeReplacementLimit(int timeoutCount) {
    return decision.getExpectedNanos() * Math.pow(PlanHistory.SLOWDOWN_BOUND, timeoutCount);
  }

  /** Returns a fallback if other queries have timed out in one of {@code statements}. */
  private @Nullable Fallback findEarlyFallback(List<Statement> statements, long nowNanos) {
    List<Statement> lateStatements = new ArrayList<>(0);
    int timeoutCount = 0;
    for (Statement statement : statements) {
      int count = timeouts.countTimeouts(statement, nowNanos);
      if (count > 0) {
        lateStatements.add(statement);
        timedOutStatement = statement;
        timeoutCount = Math.max(timeoutCount, count);
      }
    }
    if (timeoutCount == 0) {
      return null;
    }
    double limitNanos =
        Math.min(computeReplacementLimit(timeoutCount), (double) schedule.getTimeoutNanos());
    Fallback fallback =
        findFallback(lateStatements, Set.of(decision.plan().getPlanId()), limitNanos);
    return fallback == null
            || fallback.expectedNanos() > limitNanos
            // A prediction can be wrong by the whole bound, so it needs one more timeout.
            || (!isMeasured(fallback.plan())
                && fallback.expectedNanos() > computeReplacementLimit(timeoutCount - 1))
            || timeouts.hasFallbackFailed(fallback.plan(), nowNanos)
        ? null
        : fallback;
  }

  private @Nullable Fallback findFallback(
      List<Statement> lateStatements, Set<Long> excludedPlanIds, double limitNanos) {
    // Several timeouts of other queries implicate the operator, so no plan with it is eligible.
    boolean isOperatorStalled =
        lateStatements.stream()
            .anyMatch(
                each ->
                    timeouts.countOperatorTimeouts(each, startNanos)
                        > Math.max(1, ownTimeoutCount));
    // A statement without an operator may have waited for the workers that stalled operators hold.
    boolean hasLateOperator =
        lateStatements.stream()
            .anyMatch(each -> timeouts.countOperatorTimeouts(each, startNanos) > 0);
    Predicate<PhysicalPlan> isEligible =
        plan ->
            !excludedPlanIds.contains(plan.getPlanId())
                && !timeouts.hasConflict(plan, clock.getAsLong())
                && (hasLateOperator || !timeouts.hasTimedOutOperator(plan, clock.getAsLong()));
    try {
      return FallbackSelector.selectFallback(
          decision,
          lateStatements,
          isEligible,
          isOperatorStalled || ownTimeoutCount == 0 ? Double.POSITIVE_INFINITY : limitNanos);
    } catch (SqlException _) {
      // The search exceeded its budget or lost a backend, which must not fail the primary plan.
      return null;
    }
  }

  /**
   * Under load an operator still completes other statements, so only a stall shortens the timeout.
   */
  private synchronized void shortenUnconfirmedTimeout(Progress progress) {
    long timeoutNanos = FallbackSchedule.computeUnconfirmedTimeout(incumbentNanos);
    if (ownTimeoutCount == 0
        && schedule.getLowerBoundNanos() == 0
        && decision.reason() == Decision.Reason.BEST_KNOWN
        && progress.executionNanos >= timeoutNanos
        && progress.slowestStatement != null
        && timeouts.isOperatorUnconfirmed(progress.slowestStatement, startNanos)) {
      schedule.shortenTimeout(timeoutNanos);
    }
  }

  private synchronized void scheduleEarlyFallback(Progress progress, Fallback fallback) {
    if (!hasEnded && schedule.trySkipPrimaryRun(fallback.expectedNanos(), clock.getAsLong())) {
      // Only the minimum timeout has kept such a run from timing out itself, so its class learns
      // too.
      ownTimeoutCount +=
          progress.executionNanos > FallbackSchedule.TIMEOUT_RATIO * incumbentNanos ? 1 : 0;
      nextStep = createFallbackStep(fallback);
    }
  }

  private synchronized void scheduleFallback(Progress progress, @Nullable Fallback fallback) {
    if (hasEnded) {
      return;
    }
    // A query that was planned again has more rows than the estimates of its class assume.
    double sizeRatio = Math.max(1, progress.plan.getLatencyNanos() / step.plan.getLatencyNanos());
    double expectedNanos =
        fallback == null ? Double.POSITIVE_INFINITY : sizeRatio * fallback.expectedNanos();
    if (schedule.tryStartFallback(progress.executionNanos, expectedNanos, clock.getAsLong())) {
      nextStep = createFallbackStep(requireNonNull(fallback));
    } else {
      clearTriedFallbacks();
    }
  }

  /** The earlier fallbacks may only have needed more time, so they become eligible again. */
  private void clearTriedFallbacks() {
    lateFallbackStatements.clear();
    triedFallbackIds.clear();
  }

  private @Nullable Fallback findUntriedFallback(Progress progress) {
    List<Statement> lateStatements = new ArrayList<>(lateFallbackStatements);
    if (progress.slowestStatement != null) {
      lateStatements.add(progress.slowestStatement);
    }
    Set<Long> excludedPlanIds = new HashSet<>(triedFallbackIds);
    excludedPlanIds.add(getStep().plan.getPlanId());
    excludedPlanIds.add(progress.plan.getPlanId());
    return findFallback(lateStatements, excludedPlanIds, (double) progress.executionNanos);
  }

  /** Otherwise each waiting query would run the whole fallback, only to fail in the same way. */
  private synchronized boolean tryEndConflictingFallback() {
    boolean hasConflict =
        !hasEnded
            && nextStep == null
            && schedule.isFallbackRunning()
            && timeouts.hasConflict(step.plan, clock.getAsLong());
    if (hasConflict) {
      scheduleRetry();
    }
    return hasConflict;
  }

  private void endOverdueFallback(Progress progress) {
    if (primaryPlan.getBackends().containsAll(step.plan.getBackends())) {
      // The best-known plan would have waited in the same queues.
      schedule.raiseLowerBound(
          clock.getAsLong() - startNanos - schedule.getDiscardedNanos() - progress.executionNanos);
    }
    if (timedOutStatement != null) {
      schedule.raiseLowerBound(timeouts.measureStall(timedOutStatement, startNanos));
      long nowNanos = clock.getAsLong();
      if (timeouts.countTimeouts(timedOutStatement, nowNanos) > 0
          && timeouts.hasFallbackCompletedSince(step.plan, startNanos)) {
        // Other queries have shown the fallback to be the best-known plan.
        schedule.raiseLowerBound(nowNanos - startNanos);
      }
    }
    if (getRemainingNanos(progress) > 0) {
      return;
    }
    OptionalLong retryAgeNanos =
        timedOutStatement == null
            ? OptionalLong.empty()
            : timeouts.tryStartRetry(timedOutStatement, this, clock.getAsLong());
    if (retryAgeNanos.isPresent()) {
      schedule.raiseLowerBound(retryAgeNanos.getAsLong());
      return;
    }
    if (nextStep == null && progress.slowestStatement != null) {
      lateFallbackStatements.add(progress.slowestStatement);
    }
    scheduleRetry();
  }

  private void finishRetry() {
    if (timedOutStatement != null) {
      timeouts.finishRetry(timedOutStatement, this);
    }
  }

  private void scheduleRetry() {
    if (discardedResult == null && step.isFallback) {
      timeouts.recordFallback(step.plan, false, startNanos, clock.getAsLong());
    }
    schedule.startRetry(clock.getAsLong());
    nextStep = new Step(findFastestPlan(), StallSet.EMPTY, false);
  }

  private boolean isMeasured(PhysicalPlan plan) {
    return decision.subject().findHistory() instanceof PlanHistory history
        && history.findPlan(plan.getPlanId()) instanceof PlanRecord record
        && record.runCount() > 0;
  }

  private PhysicalPlan findFastestPlan() {
    return decision.subject().findHistory() instanceof PlanHistory history
            && history.getLatencyRatio() > 1
            && decision.queryClass() instanceof QueryClass queryClass
            && queryClass.findOrBuildPlan(decision.subject(), history.getFastestPlan())
                instanceof PhysicalPlan plan
            && !plan.isLocal()
        ? plan
        : decision.plan();
  }

  private Step createFallbackStep(Fallback fallback) {
    triedFallbackIds.add(fallback.plan().getPlanId());
    return new Step(fallback.plan(), fallback.stalls(), true);
  }

  private RunResult selectStepResult(RunResult totalResult) {
    return discardedResult == null ? totalResult : totalResult.subtractResult(discardedResult);
  }
}
