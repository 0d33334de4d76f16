package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.cypher.CypherStatement;
import dev.shunter.connector.neo4j.schema.GraphIndex;
import dev.shunter.connector.neo4j.schema.GraphValues;
import dev.shunter.connector.neo4j.schema.UniqueKey;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.connector.SnapshotChangedException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Verifies what statements assume about constraints and indexes, once per commit. Thread-safe. */
final class SchemaCheck {
  private final Map<GraphIndex, SharedCheck> indexChecks = new ConcurrentHashMap<>();
  private final SharedCheck constraintCheck = new SharedCheck();
  private volatile Set<UniqueKey> uniqueKeys = Set.of();

  void checkStatement(
      StatementRunner runner, CypherStatement statement, SharedCheck.Reading reading) {
    if (!statement.uniqueKeys().isEmpty()) {
      constraintCheck.runUnlessCovered(
          reading, runner::throwIfCancelled, () -> readConstraints(runner));
      if (!uniqueKeys.containsAll(statement.uniqueKeys())) {
        throw new SnapshotChangedException(runner.getBackend().getName());
      }
    }
    for (GraphIndex index : statement.searchedIndexes()) {
      indexChecks
          .computeIfAbsent(index, _ -> new SharedCheck())
          .runUnlessCovered(reading, runner::throwIfCancelled, () -> checkIndex(runner, index));
    }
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
