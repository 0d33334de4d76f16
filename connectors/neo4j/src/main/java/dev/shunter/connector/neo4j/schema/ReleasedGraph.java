package dev.shunter.connector.neo4j.schema;

import dev.shunter.core.inference.InferredTable;
import dev.shunter.core.inference.ReleasedFacts;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/** Migrates the tables and columns that releases up to 38670cd3 served for a graph. */
record ReleasedGraph(ReleasedFacts facts) {
  /**
   * @param currentPaths the labels and types in use, for a release that stored none
   * @param declaredPaths the labels and types that have no inferred table
   */
  InferredTable migrateTableNames(
      String databaseId,
      List<String> currentPaths,
      Set<String> declaredPaths,
      Set<String> declaredNames) {
    Set<String> storedPaths = facts.getNameRanks(databaseId).keySet();
    Set<String> paths = new TreeSet<>(storedPaths.isEmpty() ? currentPaths : storedPaths);
    paths.removeAll(declaredPaths);
    return facts.migrateTableNames(databaseId, databaseId, formatNames(paths), declaredNames);
  }

  InferredTable migrateColumns(String scope, TableDeclaration table) {
    Map<String, Set<String>> attributes = facts.getAttributes("zoned:" + scope);
    attributes.putAll(facts.getAttributes(scope));
    if (attributes.isEmpty() && facts.getNameRanks(scope).isEmpty()) {
      return InferredTable.EMPTY;
    }
    Map<String, String> types = new LinkedHashMap<>();
    // "double precision" follows "bigint".
    attributes.forEach(
        (property, typeNames) ->
            types.put(GraphPaths.PROPERTY_PREFIX + property, Collections.max(typeNames)));
    GraphPaths.listIdSources(table).forEach(source -> types.put(source.name(), "text"));
    return new InferredTable(
        facts.deriveNames(scope, formatNames(types.keySet()), Set.of()),
        List.of(new InferredTable.Version(scope, types)));
  }

  private static SequencedMap<String, String> formatNames(Collection<String> paths) {
    SequencedMap<String, String> names = new LinkedHashMap<>();
    paths.forEach(path -> names.put(path, GraphPaths.formatName(path)));
    return names;
  }
}
