package dev.shunter.server.query;

import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.executor.Backend;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentLoad;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.lang.ref.WeakReference;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A backend whose name is also its type, and which runs only scans. Its tables {@code a} and {@code
 * b} have the ids 1 to their row count, which is also their version.
 */
final class CopiedBackend implements ConnectorFactory<MemoryBackend.Keys>, Connector, CopySource {
  private record Fragment(PlanNode.Scan scan) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "scan";
    }
  }

  final Map<String, Long> rowCounts = new ConcurrentHashMap<>(Map.of("a", 10L, "b", 10L));

  /** Each runs once, when a session that has returned rows verifies its snapshot. */
  final Queue<Runnable> verifications = new ConcurrentLinkedQueue<>();

  /** The states of loads, to which a copy and each of its reads refer. */
  final Queue<WeakReference<TableState>> loadedStates = new ConcurrentLinkedQueue<>();

  /** Receives the name of each table of a barrier, and may block or throw. */
  volatile Consumer<String> barrierListener = _ -> {};

  /** Each runs once, on a query's thread, before it requests a read index for a filtered scan. */
  final Queue<Runnable> readIndexActions = new ConcurrentLinkedQueue<>();

  /**
   * The row counts that a client's sessions see instead, as after a write that no barrier has read.
   */
  final Map<String, Long> newerRowCounts = new ConcurrentHashMap<>();

  /** The tables that cannot be copied. */
  final Set<String> untrackedTables = ConcurrentHashMap.newKeySet();

  /** Runs before each scan, and may block. */
  volatile Runnable scanListener = () -> {};

  private final String name;

  CopiedBackend(String name) {
    this.name = name;
  }

  /** Runs {@code query} until one execution has read only copies. */
  static void waitForCopies(Connection connection, String query) {
    waitUntil(
        () ->
            assertThat(String.join("\n", runSql(connection, "EXPLAIN ANALYZE " + query)))
                .contains("read from copies"));
  }

  static Connection openConnection(TestNode node) throws SQLException {
    Connection connection = node.connect("admin");
    runSql(connection, "SET statement_timeout = '2h'");
    return connection;
  }

  /** Copies all rows of {@code table}, without a node. */
  static TableCopy loadCopy(Backend backend, Table table) {
    backend.getCopies().setByteLimit(1 << 20);
    TableCopy copy = backend.getCopies().findCopy(table);
    copy.loadSegments(
        new SegmentLoad(
            List.of(new Segment(Region.WHOLE_TABLE, BitSet.valueOf(new long[] {1}))),
            1 << 20,
            System.nanoTime() + Duration.ofMinutes(1).toNanos()));
    return copy;
  }

  @Override
  public String getType() {
    return name;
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
    List<TableColumn> columns = List.of(new TableColumn("id", Type.BIGINT, false));
    return new Discovery(
        rowCounts.keySet().stream()
            .map(table -> new Table(name, name, table, columns, List.of(0), List.of(), null))
            .toList());
  }

  @Override
  public PreparedFragment prepareFragment(PlanNode fragment) {
    return fragment instanceof PlanNode.Scan scan ? new Fragment(scan) : null;
  }

  @Override
  public CopySource findCopySource() {
    return this;
  }

  @Override
  public @Nullable ChangeTracking findTracking(Table table) {
    return untrackedTables.contains(table.name()) ? null : ChangeTracking.Coarse.VERSION;
  }

  @Override
  public @Nullable Object findPartitions(PlanNode.Filter filter, EvaluationContext context) {
    if (readIndexActions.poll() instanceof Runnable action) {
      action.run();
    }
    return null;
  }

  @Override
  public Map<Scope, TableState> readBarrier(Set<Scope> scopes, long deadlineNanos) {
    scopes.forEach(scope -> barrierListener.accept(scope.table().name()));
    return Maps.toMap(scopes, scope -> new TableState.Version(rowCounts.get(scope.table().name())));
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    return openSession(options, List.of());
  }

  @Override
  public StateSession openSession(SessionOptions options, List<Table> tables) {
    // Probes and loads have shorter timeouts than a test's connection.
    boolean servesClient =
        options.deadlineNanos() - System.nanoTime() > Duration.ofHours(1).toNanos();
    Map<String, Long> snapshot = new HashMap<>(rowCounts);
    if (servesClient) {
      snapshot.putAll(newerRowCounts);
    }
    return new StateSession() {
      @Override
      public void executeFragment(
          PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
        scanListener.run();
        PlanNode.Scan scan = ((Fragment) fragment).scan();
        BatchWriter writer =
            new BatchWriter(scan.columns().stream().map(_ -> Type.BIGINT).toList(), sink);
        for (long id = 1; id <= snapshot.get(scan.table().name()); id++) {
          for (int index = 0; index < scan.columns().size(); index++) {
            writer.getColumn(index).appendValue(id);
          }
          writer.endRow();
        }
        writer.finish();
      }

      @Override
      public void verifySnapshot() {
        if (servesClient && verifications.poll() instanceof Runnable verification) {
          verification.run();
        }
      }

      @Override
      public Map<Table, TableState> readStates() {
        Map<Table, TableState> states =
            Maps.toMap(tables, table -> new TableState.Version(snapshot.get(table.name())));
        states.values().forEach(state -> loadedStates.add(new WeakReference<>(state)));
        return states;
      }

      @Override
      public void cancel() {}

      @Override
      public void close() {}
    };
  }

  @Override
  public String describeFeed() {
    return "none";
  }

  @Override
  public void checkHealth() {}

  @Override
  public void close() {}
}
