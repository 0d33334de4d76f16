package dev.shunter.engine.execution;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.connector.PinnedSnapshot;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.RetainedSnapshot;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.engine.execution.StagedExecution.Start;
import dev.shunter.engine.retry.RetryCause;
import dev.shunter.engine.retry.RetryPolicy;
import dev.shunter.executor.CapExceededException;
import dev.shunter.executor.ExecutablePlan;
import dev.shunter.executor.Execution;
import dev.shunter.executor.ExecutionStatistics;
import dev.shunter.executor.FragmentControl;
import dev.shunter.executor.FragmentStatistics;
import dev.shunter.executor.memory.QueryMemoryException;
import dev.shunter.model.RowSample;
import dev.shunter.planner.PlanningSubject;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.fallback.PlanSequence;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.planner.search.Policy;
import dev.shunter.planner.search.PushdownLevel;
import dev.shunter.planner.search.Restrictions;
import dev.shunter.planner.staging.MeasuredRows;
import dev.shunter.scheduler.queue.QueryAdmission;
import dev.shunter.segments.read.ReadIndexes;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.RejectedFilterException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs one plan to a complete result, changing the plan if it meets far more or fewer rows than
 * expected, loses its snapshot, or is rejected by a backend. Used once, by one thread.
 */
public final class Attempt implements AutoCloseable {
  private static final int MAXIMUM_ADAPTATION_COUNT = 6;
  private static final long SNAPSHOT_BACKOFF_NANOS = 2_000_000;

  /** On whose behalf an attempt runs. */
  public enum Kind {
    QUERY,
    /** Never changes its plan. It queues and shares statements as the incumbent does. */
    EXPERIMENT
  }

  /**
   * The limits of an attempt.
   *
   * @param rowCap the most rows that one statement of an experiment may move
   * @param user whose share of the queues it takes; experiments share the empty name
   * @param admission shared by all attempts of the query
   */
  public record Limits(
      long deadlineNanos,
      CancellationToken cancellation,
      long rowCap,
      Kind kind,
      String user,
      QueryAdmission admission,
      ReadIndexes readIndexes,
      QueryTimes times) {
    public static Limits createForQuery(
        QueryRequest request, QueryAdmission admission, ReadIndexes readIndexes, QueryTimes times) {
      return new Limits(
          request.deadlineNanos(),
          request.cancellation(),
          0,
          Kind.QUERY,
          request.user(),
          admission,
          readIndexes,
          times);
    }

    public Limits withReadIndexes(ReadIndexes newReadIndexes) {
      return new Limits(
          deadlineNanos, cancellation, rowCap, kind, user, admission, newReadIndexes, times);
    }
  }

  public record RunningPlan(
      PhysicalPlan plan, ExecutablePlan executable, Execution execution, long startNanos) {
    /** Returns the measurements of this plan's run, which are empty before and after it. */
    public ExecutionStatistics getStatistics() {
      return execution.getStatistics(executable);
    }
  }

  private final PlanRunner runner;
  private final PlanningSubject subject;
  private final EvaluationContext context;
  private final Policy policy;
  private final Limits limits;
  private final RunTrace trace;
  private final List<RetryCause> history = new ArrayList<>(0);
  private final Map<String, RetainedSnapshot> retainedSnapshots = new HashMap<>();
  private final Map<String, RetainedSnapshot> pinnedSnapshots = new HashMap<>();
  private PhysicalPlan plan;
  private MeasuredRows measured;
  private volatile @Nullable RunningPlan running;
  private Restrictions restrictions = Restrictions.NONE;
  private @Nullable PlanSequence sequence;

  /** Holds the snapshots, slots and finished results that the next plan may use. */
  private @Nullable Execution openExecution;

  private int adaptationCount;
  private boolean hasDroppedViewFilters;

  public Attempt(
      PlanRunner runner,
      PlanningSubject subject,
      PhysicalPlan plan,
      EvaluationContext context,
      Policy policy,
      Limits limits) {
    this.runner = runner;
    this.subject = subject;
    this.plan = plan;
    this.context = context;
    this.policy = policy;
    this.limits = limits;
    trace = new RunTrace(plan);
    measured = new MeasuredRows(subject, 0);
  }

  public RunTrace getTrace() {
    return trace;
  }

  /** Returns the cause of each run after the first. */
  public List<RetryCause> getHistory() {
    return history;
  }

  /** Returns the plan that runs or last ran, or null before the first. Callable from any thread. */
  public @Nullable RunningPlan getRunningPlan() {
    return running;
  }

  /** Makes the attempt follow the steps of {@code planSequence}, whose first plan it has. */
  public void setPlanSequence(PlanSequence planSequence) {
    sequence = planSequence;
    restrictions = restrictions.withStalls(planSequence.getFirstStep().stalls());
  }

  /**
   * Stops the running plan, whose finished statements the next can reuse. Callable from any thread.
   */
  public void abandonRun() {
    if (running instanceof RunningPlan current) {
      current
          .execution()
          .abandonRun(current.plan().getStatements().getFirst().remote().fragmentId());
    }
  }

  /** Makes the attempt read {@code snapshots}, by backend name, each until it is lost. */
  public void setPinnedSnapshots(Map<String, PinnedSnapshot> snapshots) {
    snapshots.forEach(
        (backend, snapshot) -> pinnedSnapshots.put(backend, snapshot.sessionFactory()));
  }

  /** Runs plans until one completes, for an attempt that answers no client. */
  public BatchSource run() {
    try (var _ = this) {
      BatchSource rows = null;
      while (rows == null) {
        rows = tryRunPlan();
      }
      return rows;
    }
  }

  /**
   * Runs the current plan once. Returns null if another run must follow, which is then prepared.
   * Otherwise the attempt has ended, and must be closed before the query waits for anything.
   */
  public @Nullable BatchSource tryRunPlan() {
    if (plan.isLocal()) {
      return LocalRunner.runPlan(
          runner.getLocalRunner().createExecution(subject, plan, context, policy, limits),
          subject,
          trace);
    }
    if (history.isEmpty() && isStaged()) {
      admitPlan();
      Start start = createStages().countInputs(new Start(plan, measured), restrictions);
      plan = start.plan();
      measured = start.measured();
    }
    try {
      return runOrPrepareRetry();
    } catch (SqlException error) {
      close();
      if (error.getState() == SqlState.QUERY_CANCELED
          || sequence == null
          || !sequence.tryRecoverFromFailure(error.getState())) {
        throw error;
      }
      prepareRetry(new RetryCause.ReplacedStep());
      return null;
    }
  }

  /** Releases the snapshots, slots and finished results. */
  @Override
  public void close() {
    if (openExecution instanceof Execution execution) {
      openExecution = null;
      execution.close();
    }
  }

  private @Nullable BatchSource runOrPrepareRetry() {
    try {
      return runPlan();
    } catch (CapExceededException exceeded) {
      if (isPlanFixed()) {
        throw exceeded;
      }
      adaptationCount++;
      prepareRetry(
          sequence != null && sequence.hasNextStep()
              ? new RetryCause.ReplacedStep()
              : new RetryCause.WrongEstimate());
    } catch (SqlException error) {
      close();
      prepareRetry(diagnoseError(error));
    }
    return null;
  }

  /** Returns why another run may avoid {@code error}, or throws the attempt's error. */
  private RetryCause diagnoseError(SqlException error) {
    if (error instanceof SnapshotChangedException change) {
      pinnedSnapshots.remove(change.getBackend());
      return new RetryCause.LostSnapshot(change, trace.getElapsedNanos());
    }
    if (error instanceof PushdownRejectedException rejection) {
      if (isPlanFixed()
          || restrictions.getPushdownLevel(rejection.getBackend()) == PushdownLevel.SCANS) {
        throw rejection;
      }
      return new RetryCause.RejectedPushdown(rejection.getBackend());
    }
    if (hasDroppedViewFilters && Laziness.mayDependOnRow(error.getState())) {
      // The row may be one that the view's filter hides.
      throw new RejectedFilterException();
    }
    Restrictions avoiding = isPlanFixed() ? restrictions : restrictPlans(error);
    if (avoiding.equals(restrictions)) {
      throw error;
    }
    return new RetryCause.FailedOperator(avoiding);
  }

  private void prepareRetry(RetryCause cause) {
    if (RetryPolicy.decideRetry(cause, history) instanceof RetryPolicy.Fail(var error)) {
      throw error;
    }
    history.add(cause);
    switch (cause) {
      case RetryCause.LostSnapshot(var change, _) -> prepareSnapshotRetry(change);
      case RetryCause.ReplacedStep _ -> startNextStep(Objects.requireNonNull(sequence));
      case RetryCause.RejectedPushdown(var backend) -> replan(lowerPushdownLevel(backend));
      case RetryCause.FailedOperator(var avoiding) -> replan(avoiding);
      default -> replan(restrictions);
    }
  }

  private void startNextStep(PlanSequence planSequence) {
    PlanSequence.Step step =
        planSequence.startNextStep(
            trace.createResult(RunResult.Status.CUT_OFF, subject.estimation().model()));
    retainedSnapshots.clear();
    restrictions = restrictions.withStalls(step.stalls());
    plan = step.plan();
  }

  /**
   * Returns restrictions that exclude the parts of the plan which may have caused {@code error}.
   */
  private Restrictions restrictPlans(SqlException error) {
    boolean hasLoop = !plan.getBatchedFragmentIds().isEmpty();
    if (error instanceof QueryMemoryException) {
      // Neither the tied rows of a loop nor the inputs of a statement can spill.
      if (hasLoop && restrictions.allowsReductions()) {
        return restrictions.withoutReductions();
      }
      boolean sendsRows =
          plan.getStatements().stream()
              .map(Statement::remote)
              .anyMatch(
                  remote ->
                      !remote.tables().isEmpty()
                          || remote.keySets().stream().anyMatch(keys -> !keys.isScalar()));
      return sendsRows ? restrictions.withoutSentRows() : restrictions;
    }
    // A partial aggregate or a loop's sort key can overflow on rows that a later join removes.
    return error.getState().canDependOnValue() && (hasLoop || plan.hasPartialAggregation())
        ? restrictions.withoutReductions()
        : restrictions;
  }

  private Restrictions lowerPushdownLevel(String backend) {
    PushdownLevel level =
        restrictions.withRejection(backend, plan, context.timeZone()).getPushdownLevel(backend);
    if (level != PushdownLevel.SCANS && subject.query().filteringBackends().contains(backend)) {
      level = PushdownLevel.VIEW_FILTERS;
    }
    if (level == PushdownLevel.VIEW_FILTERS && subject.query().viewFilters().isEmpty()) {
      level = PushdownLevel.SCANS;
    }
    hasDroppedViewFilters |=
        level == PushdownLevel.SCANS && !subject.query().viewFilters().isEmpty();
    return restrictions.withPushdownLevel(backend, level);
  }

  /** A refusal must precede the counts of the inputs, and depend on the plan's own statements. */
  private void admitPlan() {
    PlanRunner.CompiledPlan compiled = runner.compilePlan(plan);
    try (Execution execution = runner.createExecution(context, limits, Map.of(), null)) {
      execution.admitPlan(compiled.executable(), fragmentId -> getControl(compiled, fragmentId));
    }
  }

  private Execution getOrOpenExecution() {
    if (openExecution == null) {
      Map<String, RetainedSnapshot> snapshots = new HashMap<>(pinnedSnapshots);
      snapshots.putAll(retainedSnapshots);
      openExecution =
          runner.createExecution(
              context, limits, Map.copyOf(snapshots), runner.findTableSizes(subject, plan, policy));
    }
    return openExecution;
  }

  private BatchSource runPlan() {
    Execution execution = getOrOpenExecution();
    PlanRunner.CompiledPlan compiled = runner.compilePlan(plan);
    // Every run of a query starts here, whatever has discarded the previous one.
    if (compiled.hasSideEffects() && context.session() instanceof UserSession session) {
      session.undoSideEffects();
    }
    long startNanos = System.nanoTime();
    var current = new RunningPlan(plan, compiled.executable(), execution, startNanos);
    running = current;
    BatchSource rows = null;
    boolean hasExceededCap = false;
    String changedBackend = null;
    try (var _ =
        isStaged()
            ? createStages().monitorRun(new Start(plan, measured), restrictions, current)
            : null) {
      rows = execution.run(compiled.executable(), fragmentId -> getControl(compiled, fragmentId));
    } catch (CapExceededException exceeded) {
      hasExceededCap = true;
      throw exceeded;
    } catch (SnapshotChangedException change) {
      changedBackend = change.getBackend();
      throw change;
    } finally {
      ExecutionStatistics statistics = execution.getStatistics();
      List<RowSample> samples =
          trace.addRun(
              plan,
              statistics,
              subject.estimation(),
              System.nanoTime() - startNanos,
              rows != null,
              changedBackend);
      recordCompletions(statistics);
      if (hasExceededCap) {
        measured = measured.addSamples(samples);
      }
    }
    trace.setSnapshotIds(execution.getSnapshotIds());
    return rows;
  }

  private void recordCompletions(ExecutionStatistics statistics) {
    for (FragmentStatistics fragment : statistics.fragments()) {
      if (sequence != null && fragment.isComplete() && fragment.statementCount() > 0) {
        sequence.recordCompletion(
            plan.getStatement(fragment.fragmentId()), fragment.backendNanos());
      }
    }
  }

  private FragmentControl getControl(PlanRunner.CompiledPlan compiled, int fragmentId) {
    FragmentControl control = compiled.controls().getOrDefault(fragmentId, FragmentControl.DEFAULT);
    if (isPlanFixed()) {
      return FragmentControls.replaceCaps(control, limits.rowCap());
    }
    if (!isAdaptive()) {
      return FragmentControls.replaceCaps(control, FragmentControl.NO_CAP);
    }
    boolean isFirstRun = subject.estimation().model().histories().find(subject.classKey()) == null;
    return isFirstRun
        ? FragmentControls.tightenInputCap(control, plan.getStatement(fragmentId))
        : control;
  }

  private void prepareSnapshotRetry(SnapshotChangedException change) {
    if (change.isPreemption()) {
      return;
    }
    if (change.getRetainedSnapshot() instanceof RetainedSnapshot snapshot) {
      retainedSnapshots.put(change.getBackend(), snapshot);
      return;
    }
    runner.getBackends().requestRefresh(change.getBackend(), subject.query().tables());
    if (isPlanFixed() || restrictions.unstableBackends().contains(change.getBackend())) {
      long delayNanos =
          ThreadLocalRandom.current()
              .nextLong(RetryPolicy.countConflicts(history) * SNAPSHOT_BACKOFF_NANOS);
      LockSupport.parkNanos(delayNanos);
      trace.addDelay(delayNanos);
    } else {
      replan(restrictions.withUnstableBackend(change.getBackend()));
    }
  }

  private void replan(Restrictions newRestrictions) {
    restrictions = newRestrictions;
    retainedSnapshots.clear();
    plan = measured.subject().replan(policy, restrictions);
  }

  private boolean isAdaptive() {
    return !isPlanFixed()
        && (policy.kind() == Policy.Kind.LEARNED || policy.kind() == Policy.Kind.PRIOR)
        && adaptationCount < MAXIMUM_ADAPTATION_COUNT
        && !hasSideEffects();
  }

  /** Such a plan gets neither copies nor caps, since not every effect can be undone. */
  private boolean hasSideEffects() {
    return runner.compilePlan(plan).hasSideEffects();
  }

  private boolean isStaged() {
    return StagedExecution.isWorthStaging(plan)
        && isAdaptive()
        && !runner.compilePlan(plan).isVolatile();
  }

  private StagedExecution createStages() {
    return new StagedExecution(runner, context, limits, trace);
  }

  private boolean isPlanFixed() {
    return limits.kind() != Kind.QUERY;
  }
}
