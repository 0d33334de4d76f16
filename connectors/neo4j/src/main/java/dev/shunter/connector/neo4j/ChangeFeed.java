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
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads positions and changed rows from the server's plugin. The request for a position also
 * fetches the changes that copies will need to reach it. Thread-safe.
 */
final class ChangeFeed {
  /** Loading a table again costs about as much as this many changes. */
  private static final int MAXIMUM_CHANGE_COUNT = 100_000;

  /** The log is never late, so only a slow server limits a read of it. */
  private static final long CHANGES_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** The limits keep a barrier short. A list that they cut lacks its last record. */
  private static final String BARRIER_QUERY =
      """
      CALL shunter.readPosition() YIELD epoch, sequence, signature, schemaVersion, isLatest
      RETURN epoch, sequence, signature, schemaVersion, isLatest, [start IN $starts |
        CASE WHEN sequence - 1000 < start.sequence < sequence THEN COLLECT {
          CALL shunter.readNewRows(start.table, start.sequence, start.signature, sequence)
          YIELD id, row RETURN [id, row] LIMIT 500 } END]
      """;

  /** The changes of a table that came with the position {@code end}. */
  private record Prefetch(LogPosition start, LogPosition end, TableChanges changes) {}

  /** What is known about the copies of one table. */
  private static final class TableCursor {
    /** The end of the latest changes that were requested. */
    volatile @Nullable LogPosition position;

    volatile @Nullable Prefetch prefetch;
  }

  private final Neo4jBackend backend;
  private final Cache<Table, TableCursor> cursors =
      Caffeine.newBuilder()
          .expireAfterAccess(Duration.ofMinutes(1))
          .executor(Runnable::run)
          .build();

  ChangeFeed(Neo4jBackend backend) {
    this.backend = backend;
  }

  LogPosition readPosition(StatementRunner runner, List<Table> tables) {
    Map<Table, LogPosition> starts = new LinkedHashMap<>();
    List<Object> parameters = new ArrayList<>();
    for (Table table : tables) {
      if (getCursor(table).position instanceof LogPosition start
          && starts.putIfAbsent(table, start) == null) {
        parameters.add(createLoggedTable(table).createParameters(start));
      }
    }
    List<List<?>> records = new ArrayList<>(1);
    runner.runStatement(
        BARRIER_QUERY, Map.of("starts", parameters), null, false, (row, _) -> records.add(row));
    if (records.isEmpty()) {
      throw backend.getPlugin().markUnavailable();
    }
    LogPosition end = backend.getPlugin().parsePosition(records.getFirst());
    Iterator<?> rowLists = ((List<?>) records.getFirst().getLast()).iterator();
    starts.forEach(
        (table, start) -> {
          if (rowLists.next() instanceof List<?> rows
              && findChanges(table, rows) instanceof TableChanges changes) {
            getCursor(table).prefetch = new Prefetch(start, end, changes);
          }
        });
    return end;
  }

  TableChanges readChanges(Table table, LogPosition start, LogPosition end) {
    TableCursor cursor = getCursor(table);
    cursor.position = end;
    if (start.epochNumber() != end.epochNumber()) {
      return TableChanges.Gap.RESET;
    }
    if (start.sequence() == end.sequence()) {
      return TableChanges.NONE;
    }
    // Each change sets a row to its state at the end, so those of a longer interval also apply.
    if (cursor.prefetch instanceof Prefetch prefetch
        && prefetch.end.compareTo(end) == 0
        && prefetch.start.compareTo(start) <= 0) {
      return prefetch.changes;
    }
    return fetchChanges(table, start, end);
  }

  private TableChanges fetchChanges(Table table, LogPosition start, LogPosition end) {
    List<RowChange> changes = new ArrayList<>();
    Call call =
        createLoggedTable(table)
            .createNewRowsCall(
                start,
                end,
                row -> {
                  if (changes.size() == MAXIMUM_CHANGE_COUNT) {
                    throw new SnapshotChangedException(backend.getName());
                  }
                  changes.add(convertRow(table, row));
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

  /** Returns null if {@code rows} are incomplete. */
  private static @Nullable TableChanges findChanges(Table table, List<?> rows) {
    List<RowChange> changes = new ArrayList<>();
    for (Object element : rows) {
      List<?> row = (List<?>) element;
      if (!(row.getFirst() instanceof Long id)) {
        return new TableChanges.Rows(changes);
      }
      changes.add(convertRow(table, new ChangedRow(id, (List<?>) row.getLast(), null)));
    }
    return null;
  }

  private TableCursor getCursor(Table table) {
    return cursors.get(table, _ -> new TableCursor());
  }

  private static LoggedTable createLoggedTable(Table table) {
    return new LoggedTable(GraphTable.getDeclaration(table), getStoredColumns(table));
  }

  private static List<GraphTable.StoredColumn> getStoredColumns(Table table) {
    return ((GraphTable) requireNonNull(table.handle())).columns();
  }

  private static RowChange convertRow(Table table, ChangedRow row) {
    if (!(row.values() instanceof List<?> storedValues)) {
      return new RowChange(List.of(row.id()), null);
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (Object storedValue : storedValues) {
      TableColumn column = table.columns().get(values.size());
      Object value = GraphValues.convertValue(storedValue, column.type());
      boolean isValid =
          value != null
              || (storedValue == null && !getStoredColumns(table).get(values.size()).isKey());
      values.add(isValid ? value : RowChange.Marker.UNKNOWN);
    }
    values.add(row.id());
    return new RowChange(List.of(row.id()), values);
  }
}
