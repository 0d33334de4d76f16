package dev.shunter.core.inference;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The new and wider types that this planner has seen in one table, and has not yet committed.
 *
 * @param basePaths the committed paths from which the first of them was inferred
 */
record Proposal(Set<String> basePaths, Map<String, String> typesByPath) {
  static final Proposal EMPTY = new Proposal(Set.of(), Map.of());

  Proposal copyTypes() {
    return new Proposal(basePaths, new LinkedHashMap<>(typesByPath));
  }

  /**
   * Omits the paths that contradict another planner's concurrent commit, which has made their
   * parent one column, or has flattened them.
   */
  Map<String, String> selectCompatibleTypes(Map<String, String> committedTypes, PathSyntax syntax) {
    Set<String> concurrentPaths = new HashSet<>(committedTypes.keySet());
    concurrentPaths.removeAll(basePaths);
    Set<String> flattenedPaths = new HashSet<>();
    concurrentPaths.forEach(path -> flattenedPaths.addAll(syntax.listParents(path)));
    concurrentPaths.removeIf(path -> InferredTypes.UNKNOWN.equals(committedTypes.get(path)));
    committedTypes
        .keySet()
        .forEach(path -> syntax.listParents(path).forEach(concurrentPaths::remove));
    basePaths.forEach(path -> syntax.listParents(path).forEach(flattenedPaths::remove));
    typesByPath.keySet().forEach(path -> syntax.listParents(path).forEach(flattenedPaths::remove));
    Map<String, String> types = new LinkedHashMap<>(typesByPath);
    types
        .keySet()
        .removeIf(
            path ->
                flattenedPaths.contains(path)
                    || syntax.listParents(path).stream()
                        .anyMatch(
                            parent ->
                                concurrentPaths.contains(parent)
                                    && !typesByPath.containsKey(parent)));
    return types;
  }
}
