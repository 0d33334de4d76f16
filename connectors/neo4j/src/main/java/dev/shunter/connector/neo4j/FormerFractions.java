package dev.shunter.connector.neo4j;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.neo4j.LoggedTable.Call;
import dev.shunter.connector.neo4j.LoggedTable.ChangedRow;
import dev.shunter.connector.neo4j.schema.GraphTable;
import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.connector.neo4j.schema.GraphTypes;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.type.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Searches the change log for the fractions that commits have removed from an inferred table. */
final class FormerFractions {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Neo4jBackend backend;
  private final GraphTable handle;
  private final List<StoredColumn> columns = new ArrayList<>();
  private final List<Type> types = new ArrayList<>();
  private final Map<String, List<Object>> fractionsByProperty = new HashMap<>(0);

  FormerFractions(Neo4jBackend backend, Table table) {
    this.backend = backend;
    handle = (GraphTable) requireNonNull(table.handle());
    for (int index = 0; index < table.columns().size(); index++) {
      Type type = table.columns().get(index).type();
      if (GraphTypes.canWiden(type)) {
        columns.add(handle.columns().get(index));
        types.add(type);
      }
    }
  }

  /**
   * Widens the columns in which a row that has changed since had a fraction at {@code position}.
   *
   * @throws SnapshotChangedException if there is such a column, or the log lacks a change
   */
  void verifyNoneAt(LogPosition position) {
    Call call =
        new LoggedTable(handle.declaration(), columns).createOldRowsCall(position, this::addRow);
    new StatementRunner(backend, System.nanoTime() + TIMEOUT.toNanos())
        .runStatements(List.of(call.getRequest()), false);
    backend.getSampler().addValues(requireNonNull(handle.schemaKey()), fractionsByProperty);
    if (!call.isComplete() || !fractionsByProperty.isEmpty()) {
      throw new SnapshotChangedException(backend.getName());
    }
  }

  private void addRow(ChangedRow row) {
    if (row.values() instanceof List<?> values) {
      for (int index = 0; index < values.size(); index++) {
        if (values.get(index) instanceof Object value
            && GraphTypes.needsWiderType(value, types.get(index))) {
          fractionsByProperty.putIfAbsent(columns.get(index).property(), List.of(value));
        }
      }
    }
  }
}
