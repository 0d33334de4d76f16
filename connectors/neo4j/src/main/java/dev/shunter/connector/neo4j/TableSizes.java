package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.schema.GraphQueries;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The tables' element counts at the latest discovery. Unlike a measured duration, they do not grow
 * with the server's load. Thread-safe.
 */
final class TableSizes {
  /** Reading them takes about twenty times the fixed cost of a statement. */
  private static final int ELEMENT_COUNT_PER_PART = 5000;

  /** Concurrent parts read them in about 20 ms. */
  private static final int SHORT_SCAN_ELEMENT_COUNT = 50_000;

  private final Map<TableDeclaration, Long> elementCounts = new ConcurrentHashMap<>();

  void countElements(List<TableDeclaration> tables, GraphQueries queries) {
    tables.forEach(table -> elementCounts.put(table, queries.countElements(table)));
  }

  /** Tests whether scans of all {@code tables} together are a short read. */
  boolean areSmall(Stream<TableDeclaration> tables) {
    return tables.distinct().mapToLong(table -> elementCounts.getOrDefault(table, 0L)).sum()
        <= SHORT_SCAN_ELEMENT_COUNT;
  }

  int choosePartCount(List<TableDeclaration> tables) {
    long elementCount = 0;
    for (TableDeclaration table : tables) {
      elementCount = Math.max(elementCount, elementCounts.getOrDefault(table, 0L));
    }
    return Math.clamp(elementCount / ELEMENT_COUNT_PER_PART, 1, Integer.MAX_VALUE);
  }
}
