package dev.shunter.connector.neo4j.cypher;

import java.util.List;
import java.util.stream.Collectors;

/** The last value in each row of a statement that reads one table. */
public enum RowIdentity {
  /** There is no such value. */
  NONE,
  /** The id of the row's element. */
  UNCHECKED,
  /**
   * That id, or null if the plugin reports a change of the row after the parameter {@code
   * sequence}. Cypher evaluates it after it has read all other values.
   */
  CHECKED;

  /** {@code variables} are those of the element and of its endpoints, if it has any. */
  String formatSuffix(List<String> variables) {
    return switch (this) {
      case NONE -> "";
      case UNCHECKED -> " + [id(" + variables.getFirst() + ")]";
      case CHECKED ->
          " + [CASE WHEN shunter.isUnchanged([%s], $sequence, $table.entityNames, $table.endpointNames) THEN id(%s) END]"
              .formatted(
                  variables.stream()
                      .map(variable -> "id(" + variable + ")")
                      .collect(Collectors.joining(", ")),
                  variables.getFirst());
    };
  }
}
