package dev.shunter.connector.neo4j.schema;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A uniqueness or key constraint.
 *
 * @param name the label or the relationship type
 */
public record UniqueKey(boolean isNode, String name, Set<String> properties) {
  /** Lists all such constraints, in rows for {@link #parseRow}. */
  public static final String QUERY =
      """
      SHOW CONSTRAINTS YIELD entityType, labelsOrTypes, properties, ownedIndex
      WHERE ownedIndex IS NOT NULL
      RETURN entityType = 'NODE', labelsOrTypes[0], properties
      """;

  public static UniqueKey parseRow(List<?> row) {
    return new UniqueKey(
        (Boolean) row.get(0),
        (String) row.get(1),
        ((List<?>) row.get(2)).stream().map(String.class::cast).collect(Collectors.toSet()));
  }
}
