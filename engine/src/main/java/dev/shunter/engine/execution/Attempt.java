package dev.shunter.engine.execution;

import dev.shunter.core.connector.PinnedSnapshot;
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
import dev.shunter.model.RowSample;
import dev.shunter.planner.PlanningSubject;
import dev.shunter.planner.RunResult;
import dev.shunter.planner.fallback.PlanSequence;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Policy;
import dev.shunter.planner.staging.MeasuredRows;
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
  private final RunLimits limits;
  private final RunTrace trace;
  private final AttemptRestrictions restrictions;
  private final List<RetryCause> history = new ArrayList<>(0);
  private final Map<String, RetainedSnapshot> retainedSnapshots = new HashMap<>();
  private final Map<String, RetainedSnapshot> pinnedSnapshots = new HashMap<>();
  private PhysicalPlan plan;
  private MeasuredRows measured;
  private volatile @Nullable RunningPlan running;

  private @Nullable PlanSequence sequence;

  /** Holds the snapshots, slots and finished results that the next plan may use. */
  private @Nullable Execution openExecution;

  private int adaptationCount;

  public Attempt(
      PlanRunner runner,
      PlanningSubject subject,
      PhysicalPlan plan,
      EvaluationContext context,
      Policy policy,
      RunLimits limits) {
    this.runner = runner;
    this.subject = subject;
    this.plan = plan;
    this.context = context;
    this.policy = policy;
    this.limits = limits;
    trace = new RunTrace(plan);
    restrictions = new AttemptRestrictions(subject.query(), context.timeZone());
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
    restrictions.setStalls(planSequence.getFirstStep().stalls());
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
      Start start =
          createStages().countInputs(new Start(plan, measured), restrictions.getCurrent());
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
    RetryCause cause;
    try {
      if (runPlan() instanceof BatchSource rows) {
        return rows;
      }
      cause = new RetryCause.OutdatedCopy();
    } catch (CapExceededException exceeded) {
      if (limits.isExperiment()) {
        throw exceeded;
      }
      adaptationCount++;
      cause =
          sequence != null && sequence.hasNextStep()
              ? new RetryCause.ReplacedStep()
              : new RetryCause.WrongEstimate();
    } catch (SnapshotChangedException change) {
      close();
      pinnedSnapshots.remove(change.getBackend());
      cause = new RetryCause.LostSnapshot(change, trace.getElapsedNanos());
    } catch (SqlException error) {
      close();
      if (limits.isExperiment()) {
        throw error;
      }
      cause = restrictions.avoidError(error, plan);
    }
    prepareRetry(cause);
    return null;
  }

  private void prepareRetry(RetryCause cause) {
    if (RetryPolicy.decideRetry(cause, history) instanceof RetryPolicy.Fail(var error)) {
      throw error;
    }
    history.add(cause);
    switch (cause) {
      case RetryCause.LostSnapshot(var change, _) -> prepareSnapshotRetry(change);
      case RetryCause.ReplacedStep _ -> startNextStep(Objects.requireNonNull(sequence));
      case RetryCause.OutdatedCopy _ -> {}
      default -> replan();
    }
  }

  private void startNextStep(PlanSequence planSequence) {
    PlanSequence.Step step =
        planSequence.startNextStep(
            trace.createResult(RunResult.Status.CUT_OFF, subject.estimation().model()));
    retainedSnapshots.clear();
    restrictions.setStalls(step.stalls());
    plan = step.plan();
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

  private @Nullable BatchSource runPlan() {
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
            ? createStages()
                .monitorRun(new Start(plan, measured), restrictions.getCurrent(), current)
            : null) {
      rows =
          execution.tryRun(compiled.executable(), fragmentId -> getControl(compiled, fragmentId));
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
    if (limits.isExperiment()) {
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
    if (limits.isExperiment() || !restrictions.addUnstableBackend(change.getBackend())) {
      long delayNanos =
          ThreadLocalRandom.current()
              .nextLong(RetryPolicy.countConflicts(history) * SNAPSHOT_BACKOFF_NANOS);
      LockSupport.parkNanos(delayNanos);
      trace.addDelay(delayNanos);
    } else {
      replan();
    }
  }

  private void replan() {
    retainedSnapshots.clear();
    plan = measured.subject().replan(policy, restrictions.getCurrent());
  }

  private boolean isAdaptive() {
    return !limits.isExperiment()
        && (policy.kind() == Policy.Kind.LEARNED || policy.kind() == Policy.Kind.PRIOR)
        && adaptationCount < MAXIMUM_ADAPTATION_COUNT
        && !runner.compilePlan(plan).hasSideEffects();
  }

  private boolean isStaged() {
    return StagedExecution.isWorthStaging(plan)
        && isAdaptive()
        && !runner.compilePlan(plan).isVolatile();
  }

  private StagedExecution createStages() {
    return new StagedExecution(runner, context, limits, trace);
  }
}
