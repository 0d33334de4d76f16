package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.schema.GraphQueries;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides scans by their tables' element counts at the latest discovery. A measured duration would
 * add parts just when the server is overloaded. Thread-safe.
 */
final class TableSizes {
  /** Reading them takes about twenty times the fixed cost of a statement. */
  private static final int ELEMENT_COUNT_PER_PART = 5000;

  private volatile Map<TableDeclaration, Long> elementCounts = Map.of();

  void countElements(List<TableDeclaration> tables, GraphQueries queries) {
    Map<TableDeclaration, Long> counts = new HashMap<>();
    tables.forEach(table -> counts.put(table, queries.countElements(table)));
    elementCounts = counts;
  }

  int choosePartCount(List<TableDeclaration> tables) {
    long elementCount = 0;
    for (TableDeclaration table : tables) {
      elementCount = Math.max(elementCount, elementCounts.getOrDefault(table, 0L));
    }
    return Math.clamp(elementCount / ELEMENT_COUNT_PER_PART, 1, Integer.MAX_VALUE);
  }
}
