package dev.shunter.segments.replication;

import static dev.shunter.segments.replication.SimulatedScheduler.MILLISECOND;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BarrierRequest;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PartRights;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.segments.table.BackendAccess;
import dev.shunter.segments.table.TaskScheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Serves a {@link ModelHistory}. Each call takes simulated time, before and after it reads. */
final class ModelBackend implements BackendAccess, Connector, CopySource, PartRights {
  static final String NAME = "model";

  enum Tracking {
    ROWS,
    /** The feed omits the versions that rows have only between two positions. */
    NET_ROWS,
    PARTS,
    /** Parts with rights of their own, whose barriers a filter narrows. */
    FILES,
    VERSION
  }

  /** The calls that a test can delay or fail. */
  enum Call {
    BARRIER,
    /** Proves one instant for several tables of parts, after a barrier has listed them. */
    CUT,
    UPDATE,
    RIGHTS,
    STATEMENT
  }

  record Index(int stateIndex) implements TableState.Position {
    @Override
    public int compareTo(TableState.Position other) {
      return Integer.compare(stateIndex, ((Index) other).stateIndex);
    }
  }

  private record Fragment(PlanNode plan) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return NAME;
    }
  }

  /** Reads one state, which is fixed when it is opened. */
  final class Session implements StateSession {
    final int stateIndex = history.getLastIndex();
    private final List<Table> tables;

    Session(List<Table> tables) {
      this.tables = tables;
    }

    @Override
    public void executeFragment(
        PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
      PlanNode.Scan scan = findScan(((Fragment) fragment).plan);
      runCall(Call.STATEMENT, scan.table());
      sendRows(scan, history.getRows(scan.table(), stateIndex).streamRows().toList(), sink);
    }

    @Override
    public Map<Table, TableState> readStates() {
      Map<Table, TableState> states = new HashMap<>();
      tables.forEach(table -> putState(states, table, new Scope(table, null), stateIndex));
      return states;
    }

    @Override
    public void cancel() {}

    @Override
    public void close() {}
  }

  final ModelHistory history;
  final Tracking tracking;
  final Multiset<Call> calls = EnumMultiset.create(Call.class);

  /** Runs within each call for a table, and may pause or throw. */
  BiConsumer<Call, Table> callListener = (_, _) -> {};

  /** Whether the feed continues across a gap, which is a defect. */
  boolean hidesFeedGaps;

  boolean isFeedLate;
  String serverIdentity = "";

  private final SimulatedScheduler scheduler;

  ModelBackend(SimulatedScheduler scheduler, Tracking tracking) {
    this.scheduler = scheduler;
    this.tracking = tracking;
    history = new ModelHistory(scheduler.random);
  }

  @Override
  public TaskScheduler getScheduler() {
    return scheduler;
  }

  @Override
  public Connector getConnector() {
    return this;
  }

  @Override
  public void failOnOutage(CompletableFuture<?> task) {}

  @Override
  public <T> T runBarrier(long flowKey, long deadlineNanos, Supplier<T> action) {
    scheduler.pauseTask(scheduler.drawNanos(MILLISECOND / 10));
    return action.get();
  }

  @Override
  public <T> T runLoad(long deadlineNanos, Supplier<T> action) {
    return runBarrier(0, deadlineNanos, action);
  }

  @Override
  public CopySource findCopySource() {
    return this;
  }

  @Override
  public ChangeTracking findTracking(Table table) {
    return switch (tracking) {
      case ROWS, NET_ROWS -> new ChangeTracking.Rows(table, table.primaryKey());
      case PARTS, FILES -> ChangeTracking.Coarse.PARTS;
      case VERSION -> ChangeTracking.Coarse.VERSION;
    };
  }

  @Override
  public Map<Scope, TableState> readBarrier(Set<Scope> scopes, long deadlineNanos) {
    return readBarrier(BarrierRequest.createJoint(scopes, deadlineNanos));
  }

  @Override
  public Map<Scope, TableState> readBarrier(BarrierRequest request) {
    calls.add(Call.BARRIER);
    int firstIndex = history.getLastIndex();
    scheduler.pauseTask(MILLISECOND + scheduler.drawNanos(MILLISECOND));
    Map<Scope, TableState> states = new HashMap<>();
    for (Scope scope : request.scopes()) {
      callListener.accept(Call.BARRIER, scope.table());
      putState(states, scope, scope, drawIndexSince(firstIndex));
    }
    if (tracking == Tracking.PARTS && !request.jointScopes().isEmpty()) {
      request.earlyStates().accept(Map.copyOf(states));
      runCall(Call.CUT, ModelHistory.TABLES.getFirst());
    }
    int jointIndex = drawIndexSince(firstIndex);
    states.keySet().removeAll(request.jointScopes());
    request.jointScopes().forEach(scope -> putState(states, scope, scope, jointIndex));
    return states;
  }

  @Override
  public Object getBarrierGroup(Scope scope) {
    return tracking == Tracking.FILES ? List.of(scope.table(), scope.partitions() == null) : NAME;
  }

  @Override
  public TableChanges readChanges(
      Table table,
      BitSet columns,
      TableState.Position from,
      TableState.Position to,
      long timeoutNanos) {
    runCall(Call.UPDATE, table);
    if (isFeedLate) {
      scheduler.pauseTask(10_000 * MILLISECOND);
      return TableChanges.Gap.LATE;
    }
    int fromIndex = ((Index) from).stateIndex;
    int toIndex = ((Index) to).stateIndex;
    List<RowChange> changes = new ArrayList<>();
    for (int index = fromIndex + 1; index <= toIndex; index++) {
      if (history.getRows(table, index).changes() instanceof List<RowChange> reported) {
        changes.addAll(reported);
      } else if (!hidesFeedGaps) {
        return TableChanges.Gap.RESET;
      }
    }
    if (tracking == Tracking.ROWS) {
      return new TableChanges.Rows(changes);
    }
    List<List<Long>> oldRows = history.getRows(table, fromIndex).streamRows().toList();
    List<List<Long>> newRows = history.getRows(table, toIndex).streamRows().toList();
    return new TableChanges.Rows(
        Stream.concat(
                oldRows.stream()
                    .filter(row -> !newRows.contains(row))
                    .map(row -> new RowChange(List.of(row.getFirst()), null)),
                newRows.stream()
                    .filter(row -> !oldRows.contains(row))
                    .map(row -> new RowChange(null, List.copyOf(row))))
            .toList(),
        true);
  }

  /** A replaced part remains readable for a few states. */
  @Override
  public void loadParts(
      PlanNode fragment, Set<?> parts, long deadlineNanos, BiConsumer<Object, Batch> sink) {
    PlanNode.Scan scan = findScan(fragment);
    runCall(Call.UPDATE, scan.table());
    Set<Object> readableParts = new HashSet<>();
    for (int age = 0; age < 3; age++) {
      readableParts.addAll(history.getRows(scan.table(), history.getLastIndex() - age).parts());
    }
    if (!readableParts.containsAll(parts)) {
      throw new SnapshotChangedException(NAME);
    }
    for (Object part : parts) {
      sendRows(scan, ((ModelHistory.Part) part).rows(), batch -> sink.accept(part, batch));
    }
  }

  @Override
  public List<KeyRange> findKeyRanges(Table table, Object part) {
    long firstId = ((ModelHistory.Part) part).partition() * ModelHistory.PARTITION_WIDTH;
    return List.of(new KeyRange(0, firstId, firstId + ModelHistory.PARTITION_WIDTH - 1));
  }

  @Override
  public Object findPartitions(PlanNode.Filter filter, EvaluationContext context) {
    return tracking == Tracking.FILES
            && filter.predicate()
                instanceof
                Expression.Comparison(
                    _,
                    Expression.ColumnReference(Column column),
                    Expression.Literal(Long id, _))
            && column.equals(findScan(filter).columns().getFirst())
        ? id / ModelHistory.PARTITION_WIDTH
        : null;
  }

  @Override
  public List<?> encodePosition(TableState.Position position) {
    return List.of((long) ((Index) position).stateIndex);
  }

  @Override
  public TableState.Position decodePosition(List<?> values) {
    return new Index(Math.toIntExact((Long) values.getFirst()));
  }

  @Override
  public List<?> encodePart(Object part) {
    return List.of(((ModelHistory.Part) part).serial());
  }

  @Override
  public Object decodePart(List<?> values) {
    return history.getPart((Long) values.getFirst());
  }

  @Override
  public String identifyServer() {
    return serverIdentity;
  }

  @Override
  public boolean hasPartRights() {
    return tracking == Tracking.FILES;
  }

  @Override
  public boolean canReadParts(
      Set<?> parts, long earliestNanos, long deadlineNanos, CancellationToken cancellation) {
    Table table = ((ModelHistory.Part) parts.iterator().next()).table();
    boolean isReadable = !history.getRows(table, history.getLastIndex()).arePartsDenied();
    runCall(Call.RIGHTS, table);
    return isReadable;
  }

  @Override
  public PreparedFragment prepareFragment(PlanNode fragment) {
    return new Fragment(fragment);
  }

  @Override
  public Session openSession(SessionOptions options) {
    return new Session(List.of());
  }

  @Override
  public Session openSession(SessionOptions options, List<Table> tables) {
    return new Session(tables);
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    return new Discovery(ModelHistory.TABLES);
  }

  @Override
  public String describeFeed() {
    return tracking.name();
  }

  @Override
  public void checkHealth() {}

  @Override
  public void close() {}

  private void runCall(Call call, Table table) {
    calls.add(call);
    scheduler.pauseTask(scheduler.drawNanos(2 * MILLISECOND));
    callListener.accept(call, table);
  }

  private int drawIndexSince(int firstIndex) {
    return scheduler.random.nextInt(firstIndex, history.getLastIndex() + 1);
  }

  private <K> void putState(Map<K, TableState> states, K key, Scope scope, int stateIndex) {
    ModelHistory.TableRows rows = history.getRows(scope.table(), stateIndex);
    if (rows.isRevoked()) {
      return;
    }
    Set<ModelHistory.Part> parts = Set.copyOf(rows.parts());
    Predicate<Object> isInScope =
        part -> ((ModelHistory.Part) part).partition() == (Long) scope.partitions();
    states.put(
        key,
        switch (tracking) {
          case ROWS, NET_ROWS -> new Index(stateIndex);
          case PARTS, FILES ->
              scope.partitions() == null
                  ? new TableState.Parts(parts)
                  : new TableState.Parts(
                      Set.copyOf(Sets.filter(parts, isInScope::test)), isInScope);
          case VERSION ->
              new TableState.Version(
                  parts.stream().map(ModelHistory.Part::serial).sorted().toList());
        });
  }

  private void sendRows(PlanNode.Scan scan, List<List<Long>> rows, BatchSink sink) {
    BatchWriter writer = new BatchWriter(Lists.transform(scan.columns(), Column::type), sink);
    for (List<Long> row : rows) {
      for (int index = 0; index < scan.columns().size(); index++) {
        writer.getColumn(index).appendValue(row.get(scan.columnIndexes().get(index)));
      }
      writer.endRow();
    }
    writer.finish();
  }

  private static PlanNode.Scan findScan(PlanNode fragment) {
    return (PlanNode.Scan) (fragment instanceof PlanNode.Filter filter ? filter.input() : fragment);
  }
}
