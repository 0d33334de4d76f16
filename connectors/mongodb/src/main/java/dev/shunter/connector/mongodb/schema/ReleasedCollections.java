package dev.shunter.connector.mongodb.schema;

import dev.shunter.core.inference.InferredTable;
import dev.shunter.core.inference.InferredTypes;
import dev.shunter.core.inference.ReleasedFacts;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;

/** Migrates the columns that releases up to 38670cd3 served for a collection. */
public record ReleasedCollections(ReleasedFacts facts) {
  private static final String POSITION_PREFIX = "#";
  private static final String NULLABLE = "null";

  /**
   * Returns the entry of {@code collectionName}, or that of the collection which it has replaced.
   *
   * @param scope the scope of the current collection's facts
   */
  public InferredTable migrateCollection(String collectionName, String scope, String identity) {
    String latestScope =
        facts.getAttributes(scope).isEmpty() ? findLatestScope(collectionName, scope) : scope;
    Map<String, String> types = readTypes(latestScope);
    return new InferredTable(
        readNames(latestScope, types.keySet()),
        List.of(
            new InferredTable.Version(latestScope.equals(scope) ? identity : latestScope, types)));
  }

  private String findLatestScope(String collectionName, String defaultScope) {
    String prefix = "history:" + collectionName + "$";
    return facts.listScopes(prefix).stream()
        .max(Comparator.comparingLong(this::readSequenceNumber).thenComparing(scope -> scope))
        .map(scope -> scope.substring(prefix.length()))
        .orElse(defaultScope);
  }

  private long readSequenceNumber(String historyScope) {
    return facts.getAttributes(historyScope).getOrDefault("sequence", Set.of()).stream()
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }

  private Map<String, String> readTypes(String scope) {
    Map<String, Set<String>> attributesByPath = facts.getAttributes(scope);
    attributesByPath.putAll(facts.getAttributes("literal:" + scope));
    Map<String, String> types = new LinkedHashMap<>();
    attributesByPath.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> parsePosition(entry.getValue())))
        .forEachOrdered(entry -> types.put(entry.getKey(), parseTypeName(entry.getValue())));
    return types;
  }

  /** A name that was inherited for an absent field becomes dormant. */
  private Map<String, String> readNames(String scope, Set<String> paths) {
    Map<String, String> inheritedNames = new TreeMap<>();
    facts
        .getAttributes("inherited:" + scope)
        .forEach(
            (path, names) ->
                inheritedNames.put(path, Collections.min(names).substring("=".length())));
    SequencedMap<String, String> preferredNames = new LinkedHashMap<>();
    paths.stream()
        .sorted(
            Comparator.comparing((String path) -> !inheritedNames.containsKey(path))
                .thenComparing(path -> path.contains(".")))
        .forEachOrdered(
            path ->
                preferredNames.put(
                    path,
                    inheritedNames.getOrDefault(path, DocumentPaths.SYNTAX.formatName(path))));
    Map<String, String> pathsByName = facts.deriveNames(scope, preferredNames, Set.of());
    inheritedNames.keySet().removeAll(paths);
    inheritedNames.forEach((path, name) -> pathsByName.putIfAbsent(name, path));
    return pathsByName;
  }

  /** A field with unrelated types was served as jsonb. */
  private static String parseTypeName(Set<String> attributes) {
    Set<String> names = new HashSet<>(attributes);
    names.removeIf(name -> name.startsWith(POSITION_PREFIX) || name.equals(NULLABLE));
    attributes.forEach(name -> names.remove(InferredTypes.findNarrowerName(name)));
    String typeName =
        names.size() > 1 ? "jsonb" : names.stream().findFirst().orElse(InferredTypes.UNKNOWN);
    return attributes.contains(NULLABLE) ? typeName + InferredTypes.NULLABLE_SUFFIX : typeName;
  }

  private static int parsePosition(Set<String> attributes) {
    return attributes.stream()
        .filter(attribute -> attribute.startsWith(POSITION_PREFIX))
        .mapToInt(attribute -> Integer.parseInt(attribute.substring(POSITION_PREFIX.length())))
        .min()
        .orElse(Integer.MAX_VALUE);
  }
}
