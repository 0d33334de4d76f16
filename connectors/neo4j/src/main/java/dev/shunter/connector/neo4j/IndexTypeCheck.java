package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.schema.GraphIndex;
import dev.shunter.connector.neo4j.schema.GraphValues;
import dev.shunter.core.connector.PushdownRejectedException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the values of another type that a search in an index skips, and for which a scan reports an
 * error. An index orders values by type, so its first and last values reveal them. Thread-safe.
 */
final class IndexTypeCheck {
  private record PassedCheck(String bookmark, long startNanos) {}

  private final Map<GraphIndex, PassedCheck> passedChecks = new ConcurrentHashMap<>();

  /** Does nothing if {@code index} passed at {@code bookmark} or since the session's start. */
  void checkIndex(
      StatementRunner runner, GraphIndex index, String bookmark, long sessionStartNanos) {
    PassedCheck passed = passedChecks.get(index);
    if (passed != null
        && (passed.bookmark.equals(bookmark) || passed.startNanos - sessionStartNanos > 0)) {
      return;
    }
    long startNanos = System.nanoTime();
    String finalBookmark =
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
    passedChecks.put(index, new PassedCheck(finalBookmark, startNanos));
  }
}
