package dev.shunter.core.inference;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What releases up to 38670cd3 stored in the model about one backend, which is read only to migrate
 * it. Each fact is a scope, a key and an attribute, separated by NUL.
 */
public record ReleasedFacts(SortedSet<String> facts) {
  private static final String SEPARATOR = "\0";

  /** Returns a modifiable copy of the attributes of each key of {@code scope}. */
  public SortedMap<String, Set<String>> getAttributes(String scope) {
    SortedMap<String, Set<String>> attributes = new TreeMap<>();
    streamFacts(scope + SEPARATOR)
        .map(fact -> fact.split(SEPARATOR, -1))
        .forEach(parts -> attributes.computeIfAbsent(parts[1], _ -> new TreeSet<>()).add(parts[2]));
    return attributes;
  }

  public Set<String> listScopes(String prefix) {
    return streamFacts(prefix)
        .map(fact -> fact.substring(0, fact.indexOf(SEPARATOR)))
        .collect(Collectors.toSet());
  }

  /** Returns the rank in which each key of a table or database {@code scope} was named. */
  public Map<String, Integer> getNameRanks(String scope) {
    Map<String, Integer> ranks = new HashMap<>();
    getAttributes("names:" + scope)
        .forEach(
            (key, numbers) ->
                numbers.forEach(number -> ranks.merge(key, Integer.valueOf(number), Math::min)));
    return ranks;
  }

  /**
   * Returns the keys by the names under which those releases serve them.
   *
   * @param preferredNames by key; its order decides among the keys of one rank
   */
  public Map<String, String> deriveNames(
      String scope, SequencedMap<String, String> preferredNames, Set<String> reservedNames) {
    Map<String, Integer> ranks = getNameRanks(scope);
    NameAllocator allocator = new NameAllocator();
    allocator.reserveNames(reservedNames);
    Map<String, String> keysByName = new LinkedHashMap<>();
    preferredNames.entrySet().stream()
        .sorted(
            Comparator.<Map.Entry<String, String>>comparingInt(
                    entry -> ranks.getOrDefault(entry.getKey(), ranks.size()))
                .thenComparing(entry -> NameAllocator.isTooLong(entry.getValue())))
        .forEachOrdered(
            entry -> keysByName.put(allocator.allocateName(entry.getValue()), entry.getKey()));
    return keysByName;
  }

  /**
   * As {@link #deriveNames}, but returns the entry for {@link InferredCatalog#commitTableNames}.
   */
  public InferredTable migrateTableNames(
      String scope,
      String identity,
      SequencedMap<String, String> preferredNames,
      Set<String> reservedNames) {
    Map<String, String> types = InferredTypes.createTableTypes(preferredNames.keySet());
    return new InferredTable(
        deriveNames(scope, preferredNames, reservedNames),
        List.of(new InferredTable.Version(identity, types)));
  }

  private Stream<String> streamFacts(String prefix) {
    return facts.tailSet(prefix).stream().takeWhile(fact -> fact.startsWith(prefix));
  }
}
