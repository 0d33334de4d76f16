package dev.shunter.server.query.race;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.shunter.core.error.SqlException;
import dev.shunter.planner.Alternative;
import dev.shunter.planner.Decision;
import dev.shunter.planner.GuardTiming;
import dev.shunter.planner.QueryClass;
import dev.shunter.planner.search.BackendOperator;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.planner.search.StallSet;
import dev.shunter.server.query.execution.OperatorBreaker;
import dev.shunter.server.query.execution.PlanRunner;
import dev.shunter.server.query.race.AlternativeFinder.Choice;
import dev.shunter.server.query.race.PlanGuard.Role;
import dev.shunter.server.query.race.PlanRace.Run;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts and cancels the runs of one {@link PlanRace}.
 *
 * <p>The invariant behind the bound of 3: if the reference plan is known to need at least time L,
 * then it is running from 2 L after the query's start. L is the duration of its longest cancelled
 * run, or half of its expected time. The exception is an open {@link OperatorBreaker}, which shows
 * that the plan does not complete at all at present.
 */
final class RaceSupervisor implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaceSupervisor.class);
  private static final long SHORTEST_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int ELAPSED_PER_POLL = 6;
  private static final int MAXIMUM_ALTERNATIVE_COUNT = 3;
  private static final int MAXIMUM_SUSPECT_COUNT = 4;

  /** A run is late after this many times its expected duration. */
  private static final double LATE_RATIO = 3;

  /** A measured plan starts as a hedge after this many times its expected duration. */
  private static final double MEASURED_WAIT_RATIO = 1.5;

  /** An unmeasured plan starts once it is predicted to cost less than this many waits. */
  private static final double PREDICTED_COST_RATIO = 3;

  /** Being this many times late, and for at least a second, justifies the costlier remedies. */
  private static final long VERY_LATE_RATIO = 8;

  private static final long SHORTEST_VERY_LATE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A backend that gives no response for this long, while statements wait, is blocked. */
  private static final long BLOCKED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long LONGEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** After a pause of this process every backend seems blocked, until its responses are read. */
  private static final long OBSERVATION_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Under load, a plan is cancelled only after this many times the usual wait. */
  private static final int LOAD_ALLOWANCE = 5;

  private final PlanRace race;
  private final PlanRunner runner;
  private final CongestionMonitor congestion;
  private final HedgeBudget hedgeBudget;
  private final Decision.Guard guard;
  private final QueryClass queryClass;

  /** The reference run's pending statements, and when each was first seen pending. */
  private final Map<Statement, Long> pendingSinceNanos = new IdentityHashMap<>();

  private final Set<Long> failedPlanIds = new HashSet<>();
  private final List<Run> alternatives = new ArrayList<>();

  /** When the reference plan must be running, relative to the start of the race. */
  private long referenceDueNanos;

  private boolean hasRecordedStall;
  private long nowNanos;
  private long elapsedNanos;

  RaceSupervisor(
      PlanRace race, PlanRunner runner, CongestionMonitor congestion, HedgeBudget hedgeBudget) {
    this.race = race;
    this.runner = runner;
    this.congestion = congestion;
    this.hedgeBudget = hedgeBudget;
    guard = race.getGuard();
    queryClass = requireNonNull(race.getDecision().queryClass());
    referenceDueNanos = guard.expectedNanos();
  }

  /** Creates the run with which the race begins: a trial, a fallback or the reference plan. */
  Run createFirstRun() {
    readClock();
    Decision decision = race.getDecision();
    if (decision.reason() == Decision.Reason.TRIAL
        && !runner.compilePlan(decision.plan()).hasOpenBreaker(nowNanos)) {
      Alternative trial = new Alternative(decision.plan(), guard.expectedNanos(), true);
      return createAlternativeRun(new Choice(trial, StallSet.EMPTY), Role.FIRST);
    }
    List<OperatorBreaker> breakers = listOpenBreakers();
    if (!breakers.isEmpty() && !tryAcquireProbe(breakers)) {
      double limitNanos = Math.max(LATE_RATIO * guard.expectedNanos(), getLongestWait(breakers));
      Choice choice = findAlternative(List.of(), each -> each.expectedNanos() <= limitNanos, true);
      if (choice != null) {
        return createAlternativeRun(choice, Role.FALLBACK);
      }
    }
    Role role = decision.plan().equals(guard.referencePlan()) ? Role.FIRST : Role.GUARD;
    return race.createRun(guard.referencePlan(), role, null);
  }

  @Override
  public void run() {
    try {
      for (readClock(); !race.isOver(); readClock()) {
        superviseRuns();
        long pollNanos = Math.max(SHORTEST_POLL_NANOS, elapsedNanos / ELAPSED_PER_POLL);
        long untilDueNanos = referenceDueNanos - (System.nanoTime() - race.getStartNanos());
        LockSupport.parkNanos(
            referenceDueNanos > elapsedNanos ? Math.min(pollNanos, untilDueNanos) : pollNanos);
      }
      recordOutcome();
    } catch (RuntimeException | Error failure) {
      LOGGER.warn("the guard of a query failed unexpectedly", failure);
      if (race.listActiveRuns().stream().noneMatch(Run::isReference)) {
        race.createRun(guard.referencePlan(), Role.GUARD, null).run();
      }
    }
  }

  private void superviseRuns() {
    List<Run> activeRuns = race.listActiveRuns();
    for (Run run : alternatives) {
      if (!activeRuns.contains(run)) {
        failedPlanIds.add(run.attempt.getFirstPlan().getPlanId());
      }
    }
    alternatives.retainAll(activeRuns);
    Run reference = activeRuns.stream().filter(Run::isReference).findAny().orElse(null);
    List<OperatorBreaker> breakers = listOpenBreakers();
    if (race.isOver()) {
      return;
    }
    if (reference != null) {
      if (!breakers.isEmpty() || nowNanos - reference.creationNanos >= guard.delayNanos()) {
        handleLateReference(reference, breakers);
      }
    } else if (alternatives.isEmpty()
        || (elapsedNanos >= referenceDueNanos
            && (breakers.isEmpty()
                || (isVeryLate(elapsedNanos)
                    && areAlternativesLate()
                    && tryAcquireProbe(breakers))))) {
      startReference();
    }
  }

  private void startReference() {
    if (!runner.hasSpareConnections(guard.referencePlan())) {
      alternatives.forEach(Run::withdraw);
      alternatives.clear();
    }
    Thread.startVirtualThread(race.createRun(guard.referencePlan(), Role.GUARD, null));
  }

  private void handleLateReference(Run reference, List<OperatorBreaker> breakers) {
    long runNanos = nowNanos - reference.creationNanos;
    List<Statement> pending = reference.attempt.listPendingStatements();
    pendingSinceNanos.keySet().retainAll(pending);
    pending.forEach(statement -> pendingSinceNanos.putIfAbsent(statement, nowNanos));
    boolean isStalled = !breakers.isEmpty();
    List<Statement> blocked =
        pending.stream().filter(each -> isBlocked(each, reference, isStalled)).toList();
    if (!hasRecordedStall && !blocked.isEmpty() && runNanos >= guard.delayNanos()) {
      recordStalls(blocked, runNanos);
    }
    if (!isStalled && congestion.isCongested(nowNanos)) {
      return;
    }
    Choice choice = findHedge(pending, runNanos, isStalled);
    if (choice != null
        && runner.hasSpareConnections(choice.alternative().plan())
        && hedgeBudget.tryAcquireToken()) {
      Role role = reference.getRole() == Role.FIRST ? Role.HEDGE : Role.FALLBACK;
      Thread.startVirtualThread(createAlternativeRun(choice, role));
    } else if (choice != null
        && alternatives.isEmpty()
        && (isStalled || isVeryLate(isLoaded() ? runNanos / LOAD_ALLOWANCE : runNanos))) {
      // The replacement needs time to finish before the reference plan is due again.
      long sliceNanos = 2 * runNanos - elapsedNanos;
      if (isStalled
          || sliceNanos >= Math.max(runNanos / 2.0, 2 * choice.alternative().expectedNanos())) {
        suspendReference(reference);
        Thread.startVirtualThread(createAlternativeRun(choice, Role.FALLBACK));
      }
    } else if (isStalled && !blocked.isEmpty() && !alternatives.isEmpty()) {
      // Stalled statements occupy the backend's workers, so the hedges wait behind them.
      suspendReference(reference);
    }
  }

  private void suspendReference(Run reference) {
    referenceDueNanos = 2 * (nowNanos - reference.creationNanos);
    alternatives.forEach(run -> run.setRole(Role.FALLBACK));
    pendingSinceNanos.clear();
    reference.withdraw();
  }

  private @Nullable Choice findHedge(List<Statement> pending, long runNanos, boolean isStalled) {
    if (alternatives.size() >= MAXIMUM_ALTERNATIVE_COUNT || !areAlternativesLate()) {
      return null;
    }
    double waitRatio =
        isStalled || queryClass.getTiming().hasLostLastRace() ? 1 : MEASURED_WAIT_RATIO;
    Predicate<Alternative> isAffordable =
        alternative ->
            alternative.isMeasured()
                ? waitRatio * alternative.expectedNanos() <= runNanos
                : alternative.expectedNanos() <= PREDICTED_COST_RATIO * runNanos;
    boolean maySearch = isStalled || runNanos >= GuardTiming.SHORTEST_SEARCH_DELAY_NANOS;
    List<List<Statement>> pendingByRun = new ArrayList<>(List.of(pending));
    alternatives.forEach(run -> pendingByRun.add(run.attempt.listPendingStatements()));
    pendingByRun.removeIf(List::isEmpty);
    List<Statement> allPending = pendingByRun.stream().flatMap(List::stream).toList();
    Choice choice = findAlternative(allPending, isAffordable, maySearch);
    if (choice != null || !(isStalled || isVeryLate(runNanos))) {
      return choice;
    }
    // A statement may only be waiting for another of its run, so one suspect per run suffices.
    return Lists.cartesianProduct(
            pendingByRun.stream()
                .map(each -> each.subList(0, Math.min(each.size(), MAXIMUM_SUSPECT_COUNT)))
                .toList())
        .stream()
        .limit(MAXIMUM_SUSPECT_COUNT)
        .map(suspects -> findAlternative(suspects, isAffordable, true))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable Choice findAlternative(
      List<Statement> lateStatements, Predicate<Alternative> isAffordable, boolean maySearch) {
    Set<Long> excludedIds = new HashSet<>(failedPlanIds);
    excludedIds.add(guard.referencePlan().getPlanId());
    alternatives.forEach(run -> excludedIds.add(run.attempt.getFirstPlan().getPlanId()));
    Predicate<Alternative> isEligible =
        isAffordable.and(alternative -> !excludedIds.contains(alternative.plan().getPlanId()));
    AlternativeFinder finder =
        new AlternativeFinder(
            queryClass,
            race.getDecision().subject(),
            lateStatements,
            runner.listOpenOperators(nowNanos));
    try {
      Choice choice = finder.findMeasuredPlan(isEligible);
      boolean mayKeepAccesses = isVeryLate(elapsedNanos) || !listOpenBreakers().isEmpty();
      return choice == null && maySearch
          ? finder.searchPlan(isEligible, alternatives.isEmpty(), mayKeepAccesses)
          : choice;
    } catch (SqlException _) {
      // A backend was removed, which the reference plan reports.
      return null;
    }
  }

  private Run createAlternativeRun(Choice choice, Role role) {
    Run run = race.createRun(choice.alternative().plan(), role, choice);
    alternatives.add(run);
    return run;
  }

  /** Tests whether no alternative is running that may still be expected to finish soon. */
  private boolean areAlternativesLate() {
    for (Run run : alternatives) {
      double expectedNanos = requireNonNull(run.choice).alternative().expectedNanos();
      long waitedNanos = run.creationNanos - race.getStartNanos();
      if (nowNanos - run.creationNanos < Math.max(LATE_RATIO * expectedNanos, 2 * waitedNanos)) {
        return false;
      }
    }
    return true;
  }

  private boolean isLoaded() {
    return !congestion.isSteady() || runner.hasQueue(guard.referencePlan());
  }

  private boolean isVeryLate(long runNanos) {
    return runNanos >= Math.max(SHORTEST_VERY_LATE_NANOS, VERY_LATE_RATIO * guard.delayNanos());
  }

  /**
   * Tests whether stalled statements seem to occupy a backend. A pause of the whole backend looks
   * the same and is far more common, unless the backend has answered since the statement was due.
   */
  private boolean isBlocked(Statement statement, Run reference, boolean isStalled) {
    String backend = statement.remote().backend();
    boolean mayBePause =
        !isStalled
            && (!congestion.isSteady()
                || runner.isUnresponsive(backend, reference.creationNanos + guard.expectedNanos()));
    long silenceNanos = mayBePause ? LONGEST_PAUSE_NANOS : BLOCKED_NANOS;
    return nowNanos - pendingSinceNanos.getOrDefault(statement, nowNanos) >= OBSERVATION_NANOS
        && runner.isUnresponsive(backend, nowNanos - silenceNanos);
  }

  /** A probe of a blocked backend would show nothing, and would occupy a further worker. */
  private boolean tryAcquireProbe(List<OperatorBreaker> breakers) {
    return breakers.stream()
        .anyMatch(
            breaker ->
                !runner.isUnresponsive(breaker.getOperator().backend(), nowNanos - BLOCKED_NANOS)
                    && breaker.tryAcquireProbe(nowNanos));
  }

  private void recordOutcome() {
    PlanGuard.Outcome outcome = race.findOutcome();
    if (outcome != null && outcome.role() == Role.HEDGE) {
      hedgeBudget.refundToken();
      if (!hasRecordedStall) {
        recordStalls(List.copyOf(pendingSinceNanos.keySet()), outcome.elapsedNanos());
      }
    }
  }

  private void recordStalls(List<Statement> statements, long waitNanos) {
    hasRecordedStall = true;
    statements.stream()
        .flatMap(statement -> BackendOperator.listOperators(statement.remote()).stream())
        .distinct()
        .forEach(operator -> runner.getBreaker(operator).recordStall(waitNanos, nowNanos));
  }

  private List<OperatorBreaker> listOpenBreakers() {
    return runner.compilePlan(guard.referencePlan()).operatorUses().stream()
        .map(PlanRunner.OperatorUse::breaker)
        .distinct()
        .filter(breaker -> breaker.isOpen(nowNanos))
        .toList();
  }

  private static long getLongestWait(List<OperatorBreaker> breakers) {
    return breakers.stream().mapToLong(OperatorBreaker::getLongestWaitNanos).max().orElse(0);
  }

  private void readClock() {
    nowNanos = System.nanoTime();
    elapsedNanos = nowNanos - race.getStartNanos();
  }
}
