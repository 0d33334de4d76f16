package dev.shunter.connector.standin;

import dev.shunter.connector.postgresql.wire.WireBackend;
import dev.shunter.connector.postgresql.wire.WireSession;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.RowCollector;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;

/** Reads the version that a stand-in gives a table in each transaction that changes it. */
record StandinCopySource(WireBackend backend) implements CopySource {
  private static final WireStatement READ_VERSIONS =
      WireStatement.createPrepared(
          "SELECT table_name, version FROM standin.versions", Type.TEXT, Type.TEXT);

  private record Session(WireSession session, List<Table> tables) implements StateSession {
    @Override
    public void executeFragment(
        PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
      session.requireTransaction();
      session.executeFragment(fragment, arguments, sink);
    }

    @Override
    public Map<Table, TableState> readStates() {
      RowCollector rows = new RowCollector();
      session.runStatement(READ_VERSIONS, new WireSession.RunOptions(false, null, null), rows);
      Map<Table, TableState> states = new HashMap<>();
      for (RowCollector.Row row : rows.getRows()) {
        for (Table table : tables) {
          if (table.name().equals(row.getString(0))) {
            states.put(table, new TableState.Version(row.getString(1)));
          }
        }
      }
      return states;
    }

    @Override
    public void cancel() {
      session.cancel();
    }

    @Override
    public void close() {
      session.close();
    }
  }

  @Override
  public ChangeTracking findTracking(Table table) {
    return ChangeTracking.Coarse.VERSION;
  }

  @Override
  public Map<CopySource.Scope, TableState> readBarrier(
      Set<CopySource.Scope> scopes, long deadlineNanos) {
    List<Table> tables = scopes.stream().map(CopySource.Scope::table).toList();
    try (StateSession session = openSession(new SessionOptions(false, 1, deadlineNanos), tables)) {
      Future<?> timeout =
          Timeouts.scheduleAction(session::cancel, deadlineNanos - System.nanoTime());
      try {
        Map<CopySource.Scope, TableState> states = new HashMap<>();
        session
            .readStates()
            .forEach((table, state) -> states.put(new CopySource.Scope(table, null), state));
        return states;
      } finally {
        timeout.cancel(false);
      }
    }
  }

  @Override
  public StateSession openSession(SessionOptions options, List<Table> tables) {
    return new Session(new WireSession(backend, options), tables);
  }

  @Override
  public String describeFeed() {
    return "none; each table has a version, and any change drops its copies";
  }
}
