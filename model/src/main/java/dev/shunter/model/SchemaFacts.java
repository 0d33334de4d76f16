package dev.shunter.model;

import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What connectors have seen of the structure of schemaless backends, as texts that only they
 * interpret. The sets only grow, so a schema that is derived from them never loses a column.
 * Immutable.
 */
public record SchemaFacts(SortedMap<String, SortedSet<String>> factsByBackend) {
  public static final SchemaFacts NONE = new SchemaFacts(Collections.emptySortedMap());

  /** The number of one backend's facts beyond which no more are added. */
  public static final int MAXIMUM_FACT_COUNT = 1 << 17;

  public static SchemaFacts create(String backend, Collection<String> facts) {
    return new SchemaFacts(new TreeMap<>(Map.of(backend, new TreeSet<>(facts))));
  }

  /** Returns a backend's facts. {@link #merge} keeps the instance while they are unchanged. */
  public SortedSet<String> getFacts(String backend) {
    return factsByBackend.getOrDefault(backend, Collections.emptySortedSet());
  }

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
