package dev.shunter.server.query.probe;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.CapExceededException;
import dev.shunter.executor.FragmentControl;
import dev.shunter.model.Hashes;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.WorkSample;
import dev.shunter.planner.PlanningSubject;
import dev.shunter.planner.Policy;
import dev.shunter.planner.estimation.Valuation;
import dev.shunter.planner.search.LogicalQuery;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Placement;
import dev.shunter.planner.search.Restrictions;
import dev.shunter.server.query.execution.Attempt;
import dev.shunter.server.query.execution.PlanRunner;
import dev.shunter.server.query.execution.RunTrace;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans and runs the queries of one probe, and keeps their traces. Not thread-safe. */
final class ProbeExecutor {
  /** A probe ignores the rows of a result beyond this size. */
  static final long MAXIMUM_BYTE_COUNT = 64 << 20;

  private static final Policy PUSH = new Policy(Policy.Kind.PUSH, 0);
  private static final EvaluationContext CONTEXT =
      new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null);

  private final PlanRunner runner;
  private final List<RunTrace> traces = new ArrayList<>();
  private Valuation valuation;

  ProbeExecutor(PlanRunner runner, Valuation valuation) {
    this.runner = runner;
    this.valuation = valuation;
  }

  List<RunTrace> getTraces() {
    return traces;
  }

  List<WorkSample> getLastWorkSamples() {
    return traces.getLast().createObservation(false, List.of()).workSamples();
  }

  /** Makes later queries count their work with statistics that the model does not have yet. */
  void assumeStatistics(TableStatistics statistics) {
    ModelDelta delta = ModelDelta.createEmpty();
    delta.tables().put(Hashes.hashText(statistics.name()), statistics);
    valuation = new Valuation(valuation.model().applyDelta(delta), List.of(), valuation.hasher());
  }

  /** Returns the plan that pushes as much of a query as its backend takes. */
  PhysicalPlan pushQuery(LogicalQuery query) {
    return createSubject(query).replan(PUSH, Restrictions.NONE);
  }

  @Nullable PhysicalPlan buildPlan(LogicalQuery query, Placement placement) {
    return createSubject(query).createSearch(Restrictions.NONE).buildPlan(placement);
  }

  /** Returns the batches that have rows, or null if the deadline passed. */
  @Nullable List<Batch> runQuery(LogicalQuery query, long deadlineNanos) {
    try {
      return runPlan(query, pushQuery(query), deadlineNanos, FragmentControl.NO_CAP);
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.QUERY_CANCELED) {
        return null;
      }
      throw failure;
    }
  }

  /**
   * Runs a plan that only refines the statistics. Returns null after any failure, since a busy
   * backend, a concurrent write or one bad value must not cost a table its row count.
   */
  @Nullable List<Batch> tryPlan(
      LogicalQuery query, PhysicalPlan plan, long deadlineNanos, long rowCap) {
    try {
      return runPlan(query, plan, deadlineNanos, rowCap);
    } catch (CapExceededException | SqlException _) {
      return null;
    }
  }

  private List<Batch> runPlan(
      LogicalQuery query, PhysicalPlan plan, long deadlineNanos, long rowCap) {
    Attempt.Limits limits = new Attempt.Limits(deadlineNanos, new CancellationToken(), rowCap);
    Attempt attempt = new Attempt(runner, createSubject(query), plan, CONTEXT, PUSH, limits);
    traces.add(attempt.getTrace());
    try (BatchSource rows = attempt.run()) {
      List<Batch> batches = new ArrayList<>();
      long byteCount = 0;
      for (var iterator = rows.readBatches();
          byteCount < MAXIMUM_BYTE_COUNT && iterator.hasNext(); ) {
        batches.add(iterator.next());
        byteCount += batches.getLast().estimateByteCount();
      }
      batches.removeIf(batch -> batch.rowCount() == 0);
      return batches;
    }
  }

  private PlanningSubject createSubject(LogicalQuery query) {
    return new PlanningSubject(
        query, 0, 0, valuation, name -> runner.getBackends().getBackend(name).getConnector());
  }
}
