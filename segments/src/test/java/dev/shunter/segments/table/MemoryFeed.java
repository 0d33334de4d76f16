package dev.shunter.segments.table;

import com.google.common.collect.Maps;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.replication.LocalChannel;
import dev.shunter.segments.replication.Replica;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A backend with one table, whose loaded rows and reported changes a test sets. */
public class MemoryFeed implements BackendAccess, Connector, CopySource {
  record Sequence(int number) implements TableState.Position {
    @Override
    public int compareTo(TableState.Position other) {
      return Integer.compare(number, ((Sequence) other).number);
    }
  }

  private record Fragment(PlanNode.Scan scan) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "memory";
    }
  }

  volatile List<List<Object>> rows = List.of();
  volatile Sequence position = new Sequence(0);
  volatile Supplier<TableChanges> changes = () -> TableChanges.NONE;

  static Replica connectReplica(BackendCopies copies) {
    return LocalChannel.connectReplica(copies, new SegmentStore(copies.getByteLimit(), _ -> {}));
  }

  public BackendCopies createCopies() {
    BackendCopies copies = new BackendCopies(this);
    copies.setByteLimit(Long.MAX_VALUE);
    return copies;
  }

  @Override
  public Connector getConnector() {
    return this;
  }

  @Override
  public void failOnOutage(CompletableFuture<?> task) {}

  @Override
  public <T> T runBarrier(long flowKey, long deadlineNanos, Supplier<T> action) {
    return action.get();
  }

  @Override
  public <T> T runLoad(long deadlineNanos, Supplier<T> action) {
    return action.get();
  }

  @Override
  public CopySource findCopySource() {
    return this;
  }

  @Override
  public ChangeTracking findTracking(Table table) {
    return new ChangeTracking.Rows(table, table.primaryKey());
  }

  @Override
  public Map<CopySource.Scope, TableState> readBarrier(
      Set<CopySource.Scope> scopes, long deadlineNanos) {
    return Maps.toMap(scopes, _ -> position);
  }

  @Override
  public TableChanges readChanges(
      Table table,
      BitSet columns,
      TableState.Position from,
      TableState.Position to,
      long timeoutNanos) {
    return changes.get();
  }

  @Override
  public PreparedFragment prepareFragment(PlanNode fragment) {
    return new Fragment(
        (PlanNode.Scan) (fragment instanceof PlanNode.Filter filter ? filter.input() : fragment));
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    return openSession(options, List.of());
  }

  @Override
  public StateSession openSession(SessionOptions options, List<Table> tables) {
    return new StateSession() {
      @Override
      public void executeFragment(
          PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
        PlanNode.Scan scan = ((Fragment) fragment).scan;
        BatchWriter writer =
            new BatchWriter(scan.columns().stream().map(each -> each.type()).toList(), sink);
        for (List<Object> row : rows) {
          for (int index = 0; index < scan.columns().size(); index++) {
            writer.getColumn(index).appendValue(row.get(scan.columnIndexes().get(index)));
          }
          writer.endRow();
        }
        writer.finish();
      }

      @Override
      public Map<Table, TableState> readStates() {
        return Maps.toMap(tables, _ -> position);
      }

      @Override
      public void cancel() {}

      @Override
      public void close() {}
    };
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    return new Discovery(List.of());
  }

  @Override
  public String describeFeed() {
    return "memory";
  }

  @Override
  public void checkHealth() {}

  @Override
  public void close() {}
}
