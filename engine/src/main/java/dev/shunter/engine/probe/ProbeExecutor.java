package dev.shunter.engine.probe;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.Backend;
import dev.shunter.executor.Execution;
import dev.shunter.executor.ExecutionRequest;
import dev.shunter.executor.FragmentControl;
import dev.shunter.executor.QueryExecutor;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the statements of one probe in one backend, until one deadline. Not thread-safe. */
final class ProbeExecutor {
  /** A probe ignores the rows of a result beyond this size. */
  static final long MAXIMUM_BYTE_COUNT = 64 << 20;

  /** The rows of a plan, and the time of its last statement. */
  record Result(List<Batch> batches, long backendNanos) {
    int getRowCount() {
      return batches.stream().mapToInt(Batch::rowCount).sum();
    }

    /** Returns the first column, which must hold integers or times and no null. */
    long[] readNumbers() {
      return batches.stream()
          .flatMap(
              batch -> IntStream.range(0, batch.rowCount()).mapToObj(batch.getColumn(0)::getValue))
          .mapToLong(Long.class::cast)
          .toArray();
    }
  }

  private final QueryExecutor executor;
  private final Backend backend;
  private final long deadlineNanos;
  private long busyNanos;

  ProbeExecutor(QueryExecutor executor, Backend backend, long deadlineNanos) {
    this.executor = executor;
    this.backend = backend;
    this.deadlineNanos = deadlineNanos;
  }

  Connector getConnector() {
    return backend.getConnector();
  }

  /** Returns the time that all statements so far have taken in the backend. */
  Duration getBusyTime() {
    return Duration.ofNanos(busyNanos);
  }

  boolean canPush(PlanNode fragment) {
    return getConnector().prepareFragment(fragment) != null;
  }

  /** Pushes as much of a chain of unary operators as the backend takes. */
  PlanNode pushDown(PlanNode node) {
    return getConnector().prepareFragment(node) instanceof PreparedFragment prepared
        ? createRemote(node, prepared, List.of())
        : Plans.mapChildren(node, this::pushDown);
  }

  PlanNode createRemote(PlanNode fragment, PreparedFragment prepared, List<PlanNode> sentTables) {
    return new Remote(
        sentTables.size(), backend.getName(), fragment, prepared, List.of(), sentTables);
  }

  /**
   * Throws 53000 instead of waiting for a connection, and 57014 after half of the remaining time,
   * which leaves time for another method.
   */
  Result runPlan(PlanNode plan, Object... parameters) {
    ExecutionRequest request =
        new ExecutionRequest(
            new EvaluationContext(List.of(parameters), ZoneOffset.UTC, 0, null),
            _ -> backend,
            deadlineNanos - (deadlineNanos - System.nanoTime()) / 2,
            new CancellationToken(),
            Long.MAX_VALUE,
            true);
    Execution execution = executor.createExecution(request);
    try (execution;
        BatchSource rows = execution.run(executor.compile(plan), _ -> FragmentControl.DEFAULT)) {
      List<Batch> batches = new ArrayList<>();
      long byteCount = 0;
      for (var iterator = rows.readBatches();
          byteCount < MAXIMUM_BYTE_COUNT && iterator.hasNext(); ) {
        batches.add(iterator.next());
        byteCount += batches.getLast().estimateByteCount();
      }
      return new Result(batches, execution.getStatistics().fragments().getLast().backendNanos());
    } finally {
      execution
          .getStatistics()
          .fragments()
          .forEach(fragment -> busyNanos += fragment.backendNanos());
    }
  }

  /**
   * Returns null if the backend cannot run one method of measuring, so that the next can be tried.
   * An overload or an outage is thrown, since a later probe can then still use this method.
   */
  static <T> @Nullable T tryMethod(Supplier<@Nullable T> method) {
    try {
      return method.get();
    } catch (SqlException failure) {
      if (failure instanceof BackendUnavailableException
          || failure.getState() == SqlState.INSUFFICIENT_RESOURCES) {
        throw failure;
      }
      return null;
    }
  }
}
