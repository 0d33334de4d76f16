package dev.shunter.model;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What releases up to 38670cd3 stored about backends, as texts that only connectors interpret. The
 * model keeps them for their migration to the catalog, and only planners of those releases add any.
 * Immutable.
 */
public record SchemaFacts(SortedMap<String, SortedSet<String>> factsByBackend) {
  public static final SchemaFacts NONE = new SchemaFacts(Collections.emptySortedMap());

  /** The number of one backend's facts beyond which no more are added. */
  public static final int MAXIMUM_FACT_COUNT = 1 << 17;

  /** Starts a removal, and no fact. */
  private static final String REMOVAL_MARK = "\0";

  /**
   * Returns the text that makes {@link #applyChanges} remove the facts that start with {@code
   * prefix}.
   */
  public static String formatRemoval(String prefix) {
    return REMOVAL_MARK + prefix;
  }

  public static SchemaFacts create(String backend, Collection<String> facts) {
    return new SchemaFacts(new TreeMap<>(Map.of(backend, new TreeSet<>(facts))));
  }

  /** As {@link #merge} of all {@code parts}, without a copy of the union for each. */
  public static SchemaFacts unite(Collection<SchemaFacts> parts) {
    SortedMap<String, SortedSet<String>> union = new TreeMap<>();
    for (SchemaFacts part : parts) {
      part.factsByBackend.forEach(
          (backend, facts) -> union.computeIfAbsent(backend, _ -> new TreeSet<>()).addAll(facts));
    }
    return NONE.merge(new SchemaFacts(union));
  }

  /** Returns a backend's facts. {@link #merge} keeps the instance while they are unchanged. */
  public SortedSet<String> getFacts(String backend) {
    return factsByBackend.getOrDefault(backend, Collections.emptySortedSet());
  }

  /** Applies the removals of {@code changes}, and then adds its facts. */
  public SchemaFacts applyChanges(SchemaFacts changes) {
    SortedMap<String, SortedSet<String>> remaining = new TreeMap<>(factsByBackend);
    SortedMap<String, SortedSet<String>> additions = new TreeMap<>();
    changes.factsByBackend.forEach(
        (backend, texts) -> {
          additions.put(backend, texts.tailSet("\1"));
          SortedSet<String> removals = texts.subSet(REMOVAL_MARK, "\1");
          if (!removals.isEmpty()) {
            SortedSet<String> facts = new TreeSet<>(getFacts(backend));
            for (String removal : removals) {
              String prefix = removal.substring(REMOVAL_MARK.length());
              facts.tailSet(prefix).stream()
                  .takeWhile(fact -> fact.startsWith(prefix))
                  .toList()
                  .forEach(facts::remove);
            }
            remaining.put(backend, Collections.unmodifiableSortedSet(facts));
          }
        });
    return new SchemaFacts(remaining).merge(new SchemaFacts(additions));
  }

  /** Returns the union, in which removals are texts like any other. */
  public SchemaFacts merge(SchemaFacts other) {
    SortedMap<String, SortedSet<String>> merged = new TreeMap<>(factsByBackend);
    other.factsByBackend.forEach(
        (backend, added) -> {
          if (!getFacts(backend).containsAll(added)) {
            SortedSet<String> facts = new TreeSet<>(getFacts(backend));
            for (String fact : added) {
              if (facts.size() < MAXIMUM_FACT_COUNT) {
                facts.add(fact);
              }
            }
            merged.put(backend, Collections.unmodifiableSortedSet(facts));
          }
        });
    return new SchemaFacts(merged);
  }
}
