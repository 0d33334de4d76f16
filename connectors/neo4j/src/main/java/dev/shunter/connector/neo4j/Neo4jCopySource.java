package dev.shunter.connector.neo4j;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.neo4j.LoggedTable.Call;
import dev.shunter.connector.neo4j.LoggedTable.ChangedRow;
import dev.shunter.connector.neo4j.schema.GraphTable;
import dev.shunter.connector.neo4j.schema.GraphValues;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tracks changed rows through the server's plugin. Without it, the version of a table is its
 * declared one, or else the bookmark.
 */
final class Neo4jCopySource implements CopySource {
  /** Loading a table again costs about as much as this many changes. */
  private static final int MAXIMUM_CHANGE_COUNT = 100_000;

  /** The log is never late, so only a slow server limits a read of it. */
  private static final long CHANGES_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final Neo4jBackend backend;
  private final Cache<Table, ChangeTracking> rowTrackings =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  Neo4jCopySource(Neo4jBackend backend) {
    this.backend = backend;
  }

  /** In other editions than Community, a revoked privilege would change no bookmark. */
  @Override
  public @Nullable ChangeTracking findTracking(Table table) {
    ServerPlugin plugin = backend.getPlugin();
    if (plugin.isAvailable()) {
      return rowTrackings.get(
          table,
          _ ->
              new ChangeTracking.Rows(
                  GraphTable.appendRowId(table), List.of(table.columns().size())));
    }
    return plugin.isCommunityEdition() ? ChangeTracking.Coarse.VERSION : null;
  }

  @Override
  public Map<CopySource.Scope, TableState> readBarrier(
      Set<CopySource.Scope> scopes, long deadlineNanos) {
    List<Table> tables = scopes.stream().map(CopySource.Scope::table).toList();
    try (StateSession session = openSession(new SessionOptions(false, 1, deadlineNanos), tables)) {
      Map<Table, TableState> states = session.readStates();
      return scopes.stream()
          .filter(scope -> states.containsKey(scope.table()))
          .collect(
              Collectors.toMap(scope -> scope, scope -> requireNonNull(states.get(scope.table()))));
    }
  }

  @Override
  public StateSession openSession(SessionOptions options, List<Table> tables) {
    return backend.getPlugin().isAvailable()
        ? new ChangeLogSession(backend, options, tables)
        : new BookmarkSession(backend, options, tables);
  }

  @Override
  public TableChanges readChanges(
      Table table, TableState.Position from, TableState.Position to, long timeoutNanos) {
    LogPosition start = (LogPosition) from;
    LogPosition end = (LogPosition) to;
    if (start.epochNumber() != end.epochNumber()) {
      return TableChanges.Gap.RESET;
    }
    if (start.sequence() == end.sequence()) {
      return TableChanges.NONE;
    }
    GraphTable graphTable = (GraphTable) requireNonNull(table.handle());
    List<RowChange> changes = new ArrayList<>();
    Call call =
        new LoggedTable(graphTable.declaration(), graphTable.columns())
            .createNewRowsCall(
                start,
                end,
                row -> {
                  if (changes.size() == MAXIMUM_CHANGE_COUNT) {
                    throw new SnapshotChangedException(backend.getName());
                  }
                  changes.add(convertRow(table, graphTable.columns(), row));
                });
    try {
      new StatementRunner(backend, System.nanoTime() + CHANGES_TIMEOUT_NANOS)
          .runStatements(List.of(call.getRequest()), false);
    } catch (BackendOverloadedException _) {
      return TableChanges.Gap.LATE;
    } catch (SqlException _) {
      return TableChanges.Gap.RESET;
    }
    return call.isComplete() ? new TableChanges.Rows(changes) : TableChanges.Gap.RESET;
  }

  @Override
  public String describeFeed() {
    ServerPlugin plugin = backend.getPlugin();
    plugin.detectIfRequested(backend::queryRows);
    if (plugin.isAvailable()) {
      return "The change log of Shunter's Neo4j plugin.";
    }
    return plugin.isCommunityEdition()
        ? "None, so every commit invalidates reads and copies of tables without a declared version."
            + " For a feed, put shunter-neo4j-plugin-VERSION.jar into Neo4j's plugins directory and restart"
            + " Neo4j."
        : "None, and no table is copied: both need Neo4j's Community Edition.";
  }

  private static RowChange convertRow(
      Table table, List<GraphTable.StoredColumn> storedColumns, ChangedRow row) {
    if (!(row.values() instanceof List<?> storedValues)) {
      return new RowChange(List.of(row.id()), null);
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (Object storedValue : storedValues) {
      TableColumn column = table.columns().get(values.size());
      Object value = GraphValues.convertValue(storedValue, column.type());
      boolean isValid =
          value != null || (storedValue == null && !storedColumns.get(values.size()).isKey());
      values.add(isValid ? value : RowChange.Marker.UNKNOWN);
    }
    values.add(row.id());
    return new RowChange(List.of(row.id()), values);
  }
}
