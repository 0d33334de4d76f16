package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.feed.ReplicationStream;
import dev.shunter.connector.postgresql.feed.RowDecoder;
import dev.shunter.connector.postgresql.wire.WireBackend;
import dev.shunter.connector.postgresql.wire.WireSession;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.BatchSink;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tracks a published table by the feed, and any other small table by its version. */
final class PostgresCopySource implements CopySource, AutoCloseable {
  private final Connector connector;
  private final Supplier<String> serverId;
  private final PublicationFeed feed;
  private final PositionReader positionReader;
  private final TableVersions versions = new TableVersions();

  /**
   * @param backend supplies the server of the new sessions of {@code connector}
   * @param serverId supplies the result of {@link #identifyServer}
   */
  PostgresCopySource(
      Connector connector,
      Supplier<WireBackend> backend,
      IntSupplier majorVersion,
      Supplier<String> serverId) {
    this.serverId = serverId;
    this.connector = connector;
    feed = new PublicationFeed(backend, majorVersion);
    positionReader = new PositionReader(feed, majorVersion);
  }

  @Override
  public @Nullable ChangeTracking findTracking(Table table) {
    if (findProof(table) != null) {
      return new ChangeTracking.Rows(table, table.primaryKey());
    }
    return hasVersion(table) ? ChangeTracking.Coarse.VERSION : null;
  }

  @Override
  public boolean mayCopyTable(Table table) {
    return isCopyable(table) && (!table.primaryKey().isEmpty() || versions.hasVersion(table));
  }

  @Override
  public void stopFeed() {
    feed.stopStream();
  }

  @Override
  public void setCopiedByteCount(Table table, long byteCount) {
    feed.getBudget().setCopiedByteCount(table, byteCount);
  }

  @Override
  public String identifyServer() {
    return serverId.get();
  }

  @Override
  public List<?> encodePosition(TableState.Position position) {
    return ((FeedPosition) position).encodeValues();
  }

  @Override
  public TableState.Position decodePosition(List<?> values) {
    return FeedPosition.decodeValues(values);
  }

  @Override
  public Map<Scope, TableState> readBarrier(Set<Scope> scopes, long deadlineNanos) {
    StateQuery query = new StateQuery(scopes.stream().map(Scope::table).toList());
    try (BackendSession session =
        connector.openSession(new SessionOptions(false, 1, deadlineNanos))) {
      Future<?> timeout =
          Timeouts.scheduleAction(session::cancel, deadlineNanos - System.nanoTime());
      try {
        Map<Scope, TableState> states = new HashMap<>();
        query
            .readStates(session)
            .forEach((table, state) -> states.put(new Scope(table, null), state));
        return states;
      } finally {
        timeout.cancel(false);
      }
    }
  }

  @Override
  public StateSession openSession(SessionOptions options, List<Table> tables) {
    return openStateSession(options, () -> new StateQuery(tables));
  }

  @Override
  public StateSession openSession(
      SessionOptions options,
      List<Table> tables,
      Function<Table, @Nullable TableState> heldStates) {
    return openStateSession(options, () -> new StateQuery(tables, heldStates));
  }

  private StateSession openStateSession(SessionOptions options, Supplier<StateQuery> query) {
    BackendSession session =
        connector.openSession(
            new SessionOptions(
                true,
                options.connectionCount(),
                options.deadlineNanos(),
                options.spareConnections(),
                options.plannedFragments(),
                options.isBackendBusy()));
    return new StateSession() {
      @Override
      public void executeFragment(
          PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
        session.executeFragment(fragment, arguments, sink);
      }

      @Override
      public void verifySnapshot() {
        session.verifySnapshot();
      }

      @Override
      public Map<Table, TableState> readStates() {
        return query.get().readStates(session);
      }

      @Override
      public void cancel() {
        session.cancel();
      }

      @Override
      public void close() {
        session.close();
      }
    };
  }

  @Override
  public TableChanges readChanges(
      Table table,
      BitSet columns,
      TableState.Position from,
      TableState.Position to,
      long timeoutNanos) {
    return ((FeedPosition) to)
        .readChangesSince((FeedPosition) from, new RowDecoder(table, columns), timeoutNanos);
  }

  @Override
  public String describeFeed() {
    return feed.findObstacle() instanceof String obstacle
        ? "No change feed: " + obstacle
        : "The publication \"%s\" keeps copies of its tables current."
            .formatted(ReplicationStream.PUBLICATION_NAME);
  }

  @Override
  public void close() {
    feed.close();
  }

  private @Nullable PublishedTable findProof(Table table) {
    return !table.primaryKey().isEmpty() && isCopyable(table) ? feed.findProof(table) : null;
  }

  private boolean hasVersion(Table table) {
    return isCopyable(table) && versions.hasVersion(table);
  }

  /** The text of an opaque or composite value can change without a change of its row. */
  private static boolean isCopyable(Table table) {
    PostgresTable handle = PostgresTable.getHandle(table);
    for (TableColumn column : table.columns()) {
      if (column.type().containsKind(TypeKind.OPAQUE)) {
        return false;
      }
    }
    return handle.isStored()
        && handle.sqlTable().sqlName().equals(handle.definition().sqlName())
        && handle.definition().hasSystemColumns()
        && handle.definition().compositeDigests().isEmpty()
        && (!handle.isPartitioned() || handle.generatedColumnNames().isEmpty());
  }

  /**
   * Runs as a fragment, so that a session also verifies that its server is the accepted primary.
   */
  private final class StateQuery implements WireSession.WireFragment {
    private static final FragmentArguments NO_ARGUMENTS =
        new FragmentArguments(
            new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null), List.of(), 1);

    private final Map<Table, PublishedTable.Signature> signatures = new LinkedHashMap<>();
    private final Map<Table, PublishedTable> proofs = new HashMap<>();
    private final List<Table> versionedTables = new ArrayList<>();
    private final Map<Table, TableState> states = new HashMap<>();

    StateQuery(List<Table> tables) {
      for (Table table : tables) {
        if (findProof(table) instanceof PublishedTable proof) {
          proofs.put(table, proof);
          signatures.put(table, proof.signature());
        } else if (hasVersion(table)) {
          versionedTables.add(table);
        }
      }
    }

    /** Tracks each table as its copy's publisher does. */
    StateQuery(List<Table> tables, Function<Table, @Nullable TableState> heldStates) {
      for (Table table : tables) {
        TableState held = heldStates.apply(table);
        if (held instanceof FeedPosition position) {
          signatures.put(table, position.signature());
        } else if (held != null && hasVersion(table)) {
          versionedTables.add(table);
        }
      }
    }

    Map<Table, TableState> readStates(BackendSession session) {
      session.executeFragment(this, NO_ARGUMENTS, _ -> {});
      session.verifySnapshot();
      return states;
    }

    @Override
    public void executeIn(WireSession session, FragmentArguments arguments, BatchSink sink) {
      if (!signatures.isEmpty()) {
        if (!versionedTables.isEmpty()) {
          session.requireTransaction();
        }
        states.putAll(positionReader.readPositions(session, signatures, proofs));
      }
      if (!versionedTables.isEmpty()) {
        states.putAll(versions.readStates(session, versionedTables));
      }
    }

    @Override
    public String getNativeText() {
      return "the states of copied tables";
    }
  }
}
