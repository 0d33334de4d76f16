package dev.shunter.connector.neo4j;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.neo4j.schema.GraphIndex;
import dev.shunter.connector.neo4j.schema.GraphTable;
import dev.shunter.connector.neo4j.schema.GraphValues;
import dev.shunter.connector.neo4j.schema.UniqueKey;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.TableState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Verifies what statements assume about constraints and indexes, once per commit. Thread-safe. */
final class SchemaCheck {
  private final Map<GraphIndex, SharedCheck> indexChecks = new ConcurrentHashMap<>();
  private final SharedCheck constraintCheck = new SharedCheck();
  private volatile Set<UniqueKey> uniqueKeys = Set.of();

  void checkUniqueKeys(StatementRunner runner, Set<UniqueKey> keys, SharedCheck.Reading reading) {
    if (!hasUniqueKeys(runner, keys, reading)) {
      throw new SnapshotChangedException(runner.getBackend().getName());
    }
  }

  /**
   * Returns the state of each of {@code tables} whose primary key is still enforced.
   *
   * @param schemaState is equal only for states with the same constraints
   */
  Map<Table, TableState> mapValidTables(
      StatementRunner runner,
      List<Table> tables,
      Object schemaState,
      Function<Table, TableState> stateMapper) {
    SharedCheck.Reading reading = new SharedCheck.Reading(schemaState, System.nanoTime());
    Map<Table, TableState> states = new HashMap<>();
    for (Table table : tables) {
      UniqueKey key = ((GraphTable) requireNonNull(table.handle())).uniqueKey();
      if (key == null || hasUniqueKeys(runner, Set.of(key), reading)) {
        states.put(table, stateMapper.apply(table));
      }
    }
    return states;
  }

  void checkIndexes(StatementRunner runner, Set<GraphIndex> indexes, SharedCheck.Reading reading) {
    for (GraphIndex index : indexes) {
      indexChecks
          .computeIfAbsent(index, _ -> new SharedCheck())
          .runUnlessCovered(reading, runner::throwIfCancelled, () -> checkIndex(runner, index));
    }
  }

  private boolean hasUniqueKeys(
      StatementRunner runner, Set<UniqueKey> keys, SharedCheck.Reading reading) {
    if (!keys.isEmpty()) {
      constraintCheck.runUnlessCovered(
          reading, runner::throwIfCancelled, () -> readConstraints(runner));
    }
    if (!uniqueKeys.containsAll(keys)) {
      // The plugin's schema version need not change when a constraint is added.
      constraintCheck.runUnlessCovered(
          new SharedCheck.Reading(null, reading.nanos()),
          runner::throwIfCancelled,
          () -> readConstraints(runner));
    }
    return uniqueKeys.containsAll(keys);
  }

  private void readConstraints(StatementRunner runner) {
    Set<UniqueKey> keys = new HashSet<>();
    runner.runStatement(
        UniqueKey.QUERY, Map.of(), null, false, (row, _) -> keys.add(UniqueKey.parseRow(row)));
    uniqueKeys = keys;
  }

  /**
   * A search in an index skips values of another type, for which a scan reports an error. An index
   * orders values by type, so its first and last values reveal them.
   */
  private void checkIndex(StatementRunner runner, GraphIndex index) {
    runner.runStatement(
        index.formatExtremesQuery(),
        Map.of(),
        null,
        true,
        (row, _) -> {
          if (GraphValues.convertValue(row.getFirst(), index.type()) == null) {
            throw new PushdownRejectedException(
                runner.getBackend().getName(),
                "property " + index.property() + " holds values of another type");
          }
        });
  }
}
