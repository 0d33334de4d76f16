package dev.shunter.server.query;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.Execution;
import dev.shunter.executor.ExecutionRequest;
import dev.shunter.executor.ExecutorOptions;
import dev.shunter.executor.FragmentControl;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.server.MemoryBackend;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A backend of the type {@code stalling}, whose tables {@code a} and {@code b} have the rows 1 to
 * 100 in the columns {@code id} and {@code parent}. It evaluates any fragment without a sent table.
 * A statement that a test selects keeps one of the workers until it is cancelled or resumed.
 */
final class StallingBackend implements ConnectorFactory<MemoryBackend.Keys>, Connector {
  private record Fragment(PlanNode root) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "fragment";
    }
  }

  final AtomicInteger stallCount = new AtomicInteger();
  final AtomicInteger cancellationCount = new AtomicInteger();
  volatile Predicate<PlanNode> shouldStall = _ -> false;
  volatile Runnable translationListener = () -> {};
  volatile Runnable healthListener = () -> {};
  volatile boolean isDown;

  private final QueryExecutor executor;
  private final int workerCount;
  private int busyWorkerCount;

  StallingBackend(Path spillDirectory, int workerCount) {
    executor = new QueryExecutor(ExecutorOptions.createDefault(spillDirectory));
    this.workerCount = workerCount;
  }

  static boolean containsNode(PlanNode fragment, Class<? extends PlanNode> kind) {
    List<PlanNode> nodes = new ArrayList<>();
    Plans.visitAll(fragment, nodes::add);
    return nodes.stream().anyMatch(kind::isInstance);
  }

  synchronized void resumeStatementsUnless(Predicate<PlanNode> keepsStalling) {
    shouldStall = keepsStalling;
    notifyAll();
  }

  synchronized int getBusyWorkerCount() {
    return busyWorkerCount;
  }

  @Override
  public String getType() {
    return "stalling";
  }

  @Override
  public Class<MemoryBackend.Keys> getConfigurationClass() {
    return MemoryBackend.Keys.class;
  }

  @Override
  public Connector createConnector(String backendName, MemoryBackend.Keys configuration) {
    return this;
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    List<TableColumn> columns =
        List.of(
            new TableColumn("id", Type.BIGINT, false),
            new TableColumn("parent", Type.BIGINT, false));
    return new Discovery(
        Stream.of("a", "b")
            .map(name -> new Table("store", "store", name, columns, List.of(0), List.of(), null))
            .toList());
  }

  @Override
  public PreparedFragment prepareFragment(PlanNode fragment) {
    translationListener.run();
    return containsNode(fragment, PlanNode.SentTable.class) ? null : new Fragment(fragment);
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    return new Session();
  }

  @Override
  public void checkHealth() {
    healthListener.run();
    if (isDown) {
      throw new BackendUnavailableException("store", "stopped by the test", null);
    }
  }

  @Override
  public void close() {}

  private static PlanNode replaceScans(PlanNode node) {
    if (!(node instanceof PlanNode.Scan scan)) {
      return Plans.mapChildren(node, StallingBackend::replaceScans);
    }
    return new PlanNode.Values(
        scan.columns(),
        LongStream.rangeClosed(1, 100)
            .mapToObj(
                id ->
                    Collections.<Expression>nCopies(
                        scan.columns().size(), new Expression.Literal(id, Type.BIGINT)))
            .toList());
  }

  private final class Session implements BackendSession {
    private final CancellationToken cancellation = new CancellationToken();

    @Override
    public void executeFragment(
        PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
      PlanNode root = ((Fragment) fragment).root();
      synchronized (StallingBackend.this) {
        while (busyWorkerCount == workerCount) {
          awaitChange();
        }
        busyWorkerCount++;
        try {
          if (shouldStall.test(root)) {
            stallCount.incrementAndGet();
            while (shouldStall.test(root)) {
              awaitChange();
            }
          }
        } finally {
          busyWorkerCount--;
          StallingBackend.this.notifyAll();
        }
      }
      long deadlineNanos = System.nanoTime() + Duration.ofMinutes(5).toNanos();
      ExecutionRequest request =
          new ExecutionRequest(
              arguments.context(), _ -> null, deadlineNanos, cancellation, 1 << 30, false);
      try (Execution execution = executor.createExecution(request);
          BatchSource rows =
              execution.run(executor.compile(replaceScans(root)), _ -> FragmentControl.DEFAULT)) {
        rows.readBatches().forEachRemaining(sink::accept);
      }
    }

    @Override
    public void cancel() {
      cancellationCount.incrementAndGet();
      cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "the session was cancelled"));
      synchronized (StallingBackend.this) {
        StallingBackend.this.notifyAll();
      }
    }

    @Override
    public void close() {}

    private void awaitChange() {
      cancellation.throwIfCancelled();
      try {
        StallingBackend.this.wait();
      } catch (InterruptedException interrupt) {
        throw new IllegalStateException(interrupt);
      }
    }
  }
}
