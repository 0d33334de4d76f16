package dev.shunter.systemtest.conformance;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.executor.Backend;
import dev.shunter.executor.Execution;
import dev.shunter.executor.ExecutionRequest;
import dev.shunter.executor.ExecutorOptions;
import dev.shunter.executor.FragmentControl;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.segments.read.FragmentScans;
import dev.shunter.systemtest.support.SharedFixtures;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** An in-memory backend that keeps every committed state, and tracks changes in any of the ways. */
final class VersionedConnector implements Connector, CopySource {
  static final String NAME = "memory";
  static final List<Table> TABLES = List.of(createTable("a"), createTable("b"));
  private static final int PART_WIDTH = 4000;

  enum Tracking {
    ROWS,
    PARTS,
    VERSION
  }

  /** The rows of each table by {@code id}, and the changes since the previous state. */
  record State(
      Map<Table, SortedMap<Long, List<Object>>> rows, Map<Table, List<RowChange>> changes) {}

  private record Index(int index) implements TableState.Position {
    @Override
    public int compareTo(TableState.Position other) {
      return Integer.compare(index, ((Index) other).index);
    }
  }

  /** The rows of a range of ids, as the state {@code stateIndex} has last changed them. */
  private record Part(long firstId, int stateIndex) {}

  private record Fragment(PlanNode plan) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "memory";
    }
  }

  /** Runs in each reading of changes, and may block. The feed is then never late by chance. */
  volatile Runnable feedListener;

  private final List<State> states;
  private final Tracking tracking;
  private final IntSupplier stateChooser;
  private final Predicate<PlanNode> isPushed;
  private static final QueryExecutor EXECUTOR =
      new QueryExecutor(ExecutorOptions.createDefault(SharedFixtures.createDirectory("spill")));

  /** {@code stateChooser} returns the index in {@code states} that a new session reads. */
  VersionedConnector(
      List<State> states,
      Tracking tracking,
      IntSupplier stateChooser,
      Predicate<PlanNode> isPushed) {
    this.states = states;
    this.tracking = tracking;
    this.stateChooser = stateChooser;
    this.isPushed = isPushed;
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    return new Discovery(TABLES);
  }

  @Override
  public PreparedFragment prepareFragment(PlanNode fragment) {
    return FragmentScans.isLeaf(fragment) || (!hasReference(fragment) && isPushed.test(fragment))
        ? new Fragment(fragment)
        : null;
  }

  @Override
  public CopySource findCopySource() {
    return this;
  }

  @Override
  public ChangeTracking findTracking(Table table) {
    return tracking == Tracking.ROWS
        ? new ChangeTracking.Rows(table, List.of(0))
        : ChangeTracking.Coarse.valueOf(tracking.name());
  }

  @Override
  public Map<CopySource.Scope, TableState> readBarrier(
      Set<CopySource.Scope> scopes, long deadlineNanos) {
    int stateIndex = stateChooser.getAsInt();
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(2_000_000));
    return Maps.toMap(scopes, scope -> getTableState(scope.table(), stateIndex));
  }

  @Override
  public TableChanges readChanges(
      Table table,
      BitSet columns,
      TableState.Position from,
      TableState.Position to,
      long timeoutNanos) {
    if (feedListener != null) {
      feedListener.run();
    } else if (ThreadLocalRandom.current().nextInt(20) == 0) {
      return TableChanges.Gap.LATE;
    }
    return new TableChanges.Rows(
        IntStream.rangeClosed(((Index) from).index + 1, ((Index) to).index)
            .boxed()
            .flatMap(index -> states.get(index).changes.get(table).stream())
            .toList());
  }

  @Override
  public void loadParts(
      PlanNode fragment, Set<?> parts, long deadlineNanos, BiConsumer<Object, Batch> sink) {
    for (Part part : Iterables.filter(parts, Part.class)) {
      evaluatePlan(
          fragment,
          FragmentArguments.NONE.context(),
          table ->
              states
                  .get(part.stateIndex)
                  .rows
                  .get(table)
                  .subMap(part.firstId, part.firstId + PART_WIDTH),
          batch -> sink.accept(part, batch));
    }
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    return openSession(options, List.of());
  }

  @Override
  public StateSession openSession(SessionOptions options, List<Table> tables) {
    int stateIndex = stateChooser.getAsInt();
    return new MemorySession(
        states.get(stateIndex).rows::get,
        Maps.toMap(tables, table -> getTableState(table, stateIndex)));
  }

  @Override
  public String describeFeed() {
    return tracking.name();
  }

  @Override
  public void checkHealth() {}

  @Override
  public void close() {}

  private final class MemorySession implements StateSession {
    private final Function<Table, SortedMap<Long, List<Object>>> rows;
    private final Map<Table, TableState> tableStates;

    MemorySession(
        Function<Table, SortedMap<Long, List<Object>>> rows, Map<Table, TableState> tableStates) {
      this.rows = rows;
      this.tableStates = tableStates;
    }

    @Override
    public void executeFragment(
        PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
      evaluatePlan(((Fragment) fragment).plan, arguments.context(), rows, sink);
    }

    @Override
    public Map<Table, TableState> readStates() {
      return tableStates;
    }

    @Override
    public void cancel() {}

    @Override
    public void close() {}
  }

  private TableState getTableState(Table table, int stateIndex) {
    if (tracking == Tracking.ROWS) {
      return new Index(stateIndex);
    }
    Map<Long, Part> parts = new HashMap<>();
    for (long id = 0; id <= states.getFirst().rows.get(table).lastKey(); id += PART_WIDTH) {
      parts.put(id, new Part(id, 0));
    }
    for (int index = 1; index <= stateIndex; index++) {
      for (RowChange change : states.get(index).changes.get(table)) {
        long id = (Long) Objects.requireNonNullElse(change.oldKey(), change.newRow()).getFirst();
        parts.put(id - id % PART_WIDTH, new Part(id - id % PART_WIDTH, index));
      }
    }
    return tracking == Tracking.PARTS
        ? new TableState.Parts(Set.copyOf(parts.values()))
        : new TableState.Version(parts);
  }

  /** Evaluates all but the scans with an executor that has no copies. */
  private void evaluatePlan(
      PlanNode plan,
      EvaluationContext context,
      Function<Table, SortedMap<Long, List<Object>>> rows,
      BatchSink sink) {
    if (plan instanceof PlanNode.Scan scan) {
      BatchWriter writer = new BatchWriter(Lists.transform(scan.columns(), Column::type), sink);
      for (List<Object> row : rows.apply(scan.table()).values()) {
        for (int index = 0; index < scan.columns().size(); index++) {
          writer.getColumn(index).appendValue(row.get(scan.columnIndexes().get(index)));
        }
        writer.endRow();
      }
      writer.finish();
      return;
    }
    State state = new State(Maps.toMap(TABLES, rows::apply), Map.of());
    Backend backend =
        new Backend(NAME, new VersionedConnector(List.of(state), tracking, () -> 0, _ -> false));
    ExecutionRequest request =
        new ExecutionRequest(
            context,
            _ -> backend,
            System.nanoTime() + Duration.ofMinutes(1).toNanos(),
            new CancellationToken(),
            Long.MAX_VALUE,
            false);
    try (Execution execution = EXECUTOR.createExecution(request);
        BatchSource result =
            execution.run(
                EXECUTOR.compile(placeScans(plan, new AtomicInteger())),
                _ -> FragmentControl.DEFAULT)) {
      result.readBatches().forEachRemaining(sink::accept);
    }
  }

  private static boolean hasReference(PlanNode node) {
    return node instanceof PlanNode.Reference
        || Plans.getChildren(node).stream().anyMatch(VersionedConnector::hasReference);
  }

  private static PlanNode placeScans(PlanNode node, AtomicInteger nextId) {
    return node instanceof PlanNode.Scan
        ? new PlanNode.Remote(
            nextId.getAndIncrement(), NAME, node, new Fragment(node), List.of(), List.of())
        : Plans.mapChildren(node, child -> placeScans(child, nextId));
  }

  private static Table createTable(String name) {
    return new Table(
        NAME,
        NAME,
        name,
        List.of(
            new TableColumn("id", Type.BIGINT, false),
            new TableColumn("link", Type.INTEGER, true),
            new TableColumn("day", Type.DATE, true),
            new TableColumn("label", Type.TEXT, true)),
        List.of(0),
        List.of(List.of(0), List.of(1), List.of(2)),
        null);
  }
}
