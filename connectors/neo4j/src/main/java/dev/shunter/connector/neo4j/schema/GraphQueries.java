package dev.shunter.connector.neo4j.schema;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Runs the Cypher queries of discovery, which belong to no session. */
@FunctionalInterface
public interface GraphQueries {
  Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  List<List<?>> queryRows(String text, Map<String, ?> parameters, Duration timeout);

  /** Reads the count store, which ignores an excluded label and the endpoints' labels. */
  default long countElements(TableDeclaration table) {
    String query = "MATCH " + table.formatEntityPattern("entity") + " RETURN count(entity)";
    return (Long) queryRows(query).getFirst().getFirst();
  }

  default List<List<?>> queryRows(String text) {
    return queryRows(text, Map.of(), DEFAULT_TIMEOUT);
  }
}
