package dev.shunter.neo4jplugin;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a label or the relationships of a type, as rows.
 *
 * @param name the label or the type
 * @param entityNames the labels and properties of a row's own element on which the row depends
 * @param endpointNames likewise of its endpoints
 */
record TablePattern(
    boolean isNode,
    String name,
    @Nullable String excludedLabel,
    @Nullable String startLabel,
    @Nullable String endLabel,
    List<String> entityNames,
    List<String> endpointNames,
    List<Column> columns) {
  enum Source {
    ENTITY,
    START,
    END
  }

  /** A null {@code property} stands for the element id. */
  record Column(Source source, @Nullable String property) {}

  /** Parses a procedure's argument; docs/connectors/neo4j-plugin.md lists its keys. */
  static TablePattern parseMap(Map<String, Object> table) {
    if (!(table.get("name") instanceof String name)
        || !(table.get("isNode") instanceof Boolean isNode)
        || !(table.get("entityNames") instanceof List<?> entityNames)
        || !(table.get("endpointNames") instanceof List<?> endpointNames)
        || !(table.get("columns") instanceof List<?> columns)) {
      throw new IllegalArgumentException(
          "table needs the keys name, isNode, entityNames, endpointNames and columns: " + table);
    }
    return new TablePattern(
        isNode,
        name,
        (String) table.get("excludedLabel"),
        (String) table.get("startLabel"),
        (String) table.get("endLabel"),
        entityNames.stream().map(String.class::cast).toList(),
        endpointNames.stream().map(String.class::cast).toList(),
        columns.stream().map(TablePattern::parseColumn).toList());
  }

  private static Column parseColumn(Object column) {
    if (!(column instanceof List<?> pair) || pair.size() != 2) {
      throw new IllegalArgumentException("a column must be [source, property], not " + column);
    }
    return new Column(Source.valueOf((String) pair.get(0)), (String) pair.get(1));
  }
}
