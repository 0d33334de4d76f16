package dev.shunter.connector.neo4j;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.neo4j.LoggedTable.Call;
import dev.shunter.connector.neo4j.LoggedTable.ChangedRow;
import dev.shunter.connector.neo4j.schema.GraphTable;
import dev.shunter.connector.neo4j.schema.GraphValues;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads changed rows from the server's plugin. Thread-safe. */
final class ChangeFeed {
  /** Loading a table again costs about as much as this many changes. */
  private static final int MAXIMUM_CHANGE_COUNT = 100_000;

  /** The log is never late, so only a slow server limits a read of it. */
  private static final long MINIMUM_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final Neo4jBackend backend;

  ChangeFeed(Neo4jBackend backend) {
    this.backend = backend;
  }

  /**
   * As {@link dev.shunter.core.connector.CopySource#readChanges}. The plugin compares the rows at
   * the two positions, so its changes fit no copy that is at another position than {@code start}.
   */
  TableChanges readChanges(
      Table table, BitSet columns, LogPosition start, LogPosition end, long timeoutNanos) {
    if (!start.epoch().isSameAs(end.epoch())) {
      return TableChanges.Gap.RESET;
    }
    if (start.sequence() == end.sequence()) {
      return TableChanges.NONE;
    }
    List<Integer> columnIndexes = columns.get(0, table.columns().size()).stream().boxed().toList();
    LoggedTable loggedTable =
        new LoggedTable(
            GraphTable.getDeclaration(table),
            columnIndexes.stream().map(getStoredColumns(table)::get).toList());
    List<RowChange> changes = new ArrayList<>();
    Call call =
        loggedTable.createNewRowsCall(
            start,
            end,
            row -> {
              if (changes.size() == MAXIMUM_CHANGE_COUNT) {
                throw new SnapshotChangedException(backend.getName());
              }
              convertRow(table, columnIndexes, row).addTo(changes);
            });
    try {
      new StatementRunner(
              backend, System.nanoTime() + Math.max(timeoutNanos, MINIMUM_TIMEOUT_NANOS))
          .runStatements(List.of(call.getRequest()), false);
    } catch (BackendOverloadedException _) {
      return TableChanges.Gap.LATE;
    }
    return call.isComplete() ? new TableChanges.Rows(changes, true) : TableChanges.Gap.RESET;
  }

  private static List<GraphTable.StoredColumn> getStoredColumns(Table table) {
    return ((GraphTable) requireNonNull(table.handle())).columns();
  }

  /** {@code row} has a value for each of {@code columnIndexes}. */
  private static RowChange convertRow(Table table, List<Integer> columnIndexes, ChangedRow row) {
    if (!(row.values() instanceof List<?> storedValues)) {
      return new RowChange(List.of(row.id()), null);
    }
    List<@Nullable Object> values =
        new ArrayList<>(Collections.nCopies(table.columns().size() + 1, RowChange.Marker.UNKNOWN));
    for (int index = 0; index < columnIndexes.size(); index++) {
      int columnIndex = columnIndexes.get(index);
      Object storedValue = storedValues.get(index);
      Object value = GraphValues.convertValue(storedValue, table.columns().get(columnIndex).type());
      if (value != null
          || (storedValue == null && !getStoredColumns(table).get(columnIndex).isKey())) {
        values.set(columnIndex, value);
      }
    }
    values.set(table.columns().size(), row.id());
    return new RowChange(List.of(row.id()), values);
  }
}
