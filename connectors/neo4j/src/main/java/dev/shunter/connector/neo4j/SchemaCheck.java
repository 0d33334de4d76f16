package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.cypher.CypherStatement;
import dev.shunter.connector.neo4j.schema.GraphIndex;
import dev.shunter.connector.neo4j.schema.GraphValues;
import dev.shunter.connector.neo4j.schema.UniqueKey;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SnapshotChangedException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Verifies what statements assume about constraints and indexes, once per commit. Thread-safe. */
final class SchemaCheck {
  /** A committed state, and a time before which it was not read. */
  record Reading(String bookmark, long startNanos) {
    private boolean isCoveredBy(@Nullable Reading check) {
      return check != null
          && (check.bookmark.equals(bookmark) || check.startNanos - startNanos > 0);
    }
  }

  private final Map<GraphIndex, Reading> indexChecks = new ConcurrentHashMap<>();
  private final Map<UniqueKey, Reading> keyChecks = new ConcurrentHashMap<>();

  void checkStatement(StatementRunner runner, CypherStatement statement, Reading reading) {
    if (!statement.uniqueKeys().stream().map(keyChecks::get).allMatch(reading::isCoveredBy)) {
      checkConstraints(runner, statement.uniqueKeys(), reading.bookmark);
    }
    for (GraphIndex index : statement.searchedIndexes()) {
      if (!reading.isCoveredBy(indexChecks.get(index))) {
        checkIndex(runner, index, reading.bookmark);
      }
    }
  }

  private void checkConstraints(
      StatementRunner runner, Set<UniqueKey> requiredKeys, String bookmark) {
    long startNanos = System.nanoTime();
    Set<UniqueKey> keys = new HashSet<>();
    runner.runStatement(
        UniqueKey.QUERY, Map.of(), null, false, (row, _) -> keys.add(UniqueKey.parseRow(row)));
    keys.forEach(key -> keyChecks.put(key, new Reading(bookmark, startNanos)));
    if (!keys.containsAll(requiredKeys)) {
      throw new SnapshotChangedException(runner.getBackend().getName());
    }
  }

  /**
   * A search in an index skips values of another type, for which a scan reports an error. An index
   * orders values by type, so its first and last values reveal them.
   */
  private void checkIndex(StatementRunner runner, GraphIndex index, String bookmark) {
    long startNanos = System.nanoTime();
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
    indexChecks.put(index, new Reading(bookmark, startNanos));
  }
}
