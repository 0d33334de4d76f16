package dev.shunter.engine.distribution;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.Backend;
import dev.shunter.executor.ExecutablePlan;
import dev.shunter.executor.Execution;
import dev.shunter.executor.ExecutionRequest;
import dev.shunter.executor.FragmentControl;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.scheduler.queue.QueryAdmission;
import dev.shunter.scheduler.queue.SlotRequest;
import dev.shunter.segments.read.ReadIndexes;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Runs plans in this node's executor, with some of their subtrees supplied by the caller. */
record NestedExecution(
    QueryExecutor executor, EvaluationContext context, String user, long deadlineNanos) {
  /** The rows of a subtree. Production ends when the sink throws. */
  interface RowSource extends PreparedFragment {
    void produceRows(BatchSink sink);

    @Override
    default String getNativeText() {
      return "supplied rows";
    }
  }

  private static final String BACKEND_NAME = "supplied";

  NestedExecution withCancellation(CancellationToken cancellation) {
    return new NestedExecution(
        executor, context.withCancellation(cancellation), user, deadlineNanos);
  }

  /** Runs {@code plan} with {@code source} as its subtree {@code input}, and the sent tables. */
  BatchSource runPlan(PlanNode plan, PlanNode input, RowSource source, List<List<Batch>> tables) {
    AtomicInteger fragmentCount = new AtomicInteger();
    ExecutablePlan executable =
        executor.compile(supplyLeaves(plan, input, source, tables, fragmentCount));
    Backend backend = new Backend(BACKEND_NAME, new SourceConnector());
    ExecutionRequest request =
        new ExecutionRequest(
            context,
            _ -> backend,
            deadlineNanos,
            context.cancellation(),
            Long.MAX_VALUE,
            false,
            Map.of(),
            user,
            null,
            new QueryAdmission(0),
            new ReadIndexes(),
            new QueryTimes());
    try (Execution execution = executor.createExecution(request)) {
      // A heavy fragment is never restarted in another lane.
      return execution.run(
          executable,
          _ ->
              new FragmentControl(
                  FragmentControl.NO_CAP, FragmentControl.NO_CAP, 1, SlotRequest.LONG_NANOS));
    }
  }

  private static PlanNode supplyLeaves(
      PlanNode node,
      PlanNode input,
      RowSource source,
      List<List<Batch>> tables,
      AtomicInteger fragmentCount) {
    RowSource rows;
    if (node.equals(input)) {
      rows = source;
    } else if (node instanceof PlanNode.SentTable table) {
      rows = sink -> tables.get(table.tableIndex()).forEach(sink::accept);
    } else {
      return Plans.mapChildren(
          node, child -> supplyLeaves(child, input, source, tables, fragmentCount));
    }
    return new PlanNode.Remote(
        fragmentCount.getAndIncrement(),
        BACKEND_NAME,
        new PlanNode.Values(node.columns(), List.of()),
        rows,
        List.of(),
        List.of());
  }

  private static final class SourceConnector implements Connector, BackendSession {
    @Override
    public Discovery discoverRelations(RelationFilter filter) {
      return new Discovery(List.of());
    }

    @Override
    public @Nullable PreparedFragment prepareFragment(PlanNode fragment) {
      return null;
    }

    @Override
    public BackendSession openSession(SessionOptions options) {
      return this;
    }

    @Override
    public void executeFragment(
        PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
      ((RowSource) fragment).produceRows(sink);
    }

    @Override
    public void checkHealth() {}

    @Override
    public void cancel() {}

    @Override
    public void close() {}
  }
}
