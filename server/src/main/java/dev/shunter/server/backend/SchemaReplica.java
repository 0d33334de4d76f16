package dev.shunter.server.backend;

import dev.shunter.core.connector.InferredSchema;
import java.util.List;
import java.util.Set;

/** Exchanges the facts of a connector's inferred schema with the cluster. Not thread-safe. */
final class SchemaReplica {
  private final String backendName;
  private final InferredSchema schema;
  private final SchemaFactStore store;
  private Set<String> loadedFacts = Set.of();
  private boolean hasLoadedCurrentFacts;

  SchemaReplica(String backendName, InferredSchema schema, SchemaFactStore store) {
    this.backendName = backendName;
    this.schema = schema;
    this.store = store;
  }

  /** Tests whether a discovery would load or store facts. */
  boolean needsDiscovery() {
    if (!hasLoadedCurrentFacts) {
      return store.isCurrent();
    }
    Set<String> facts = store.getFacts(backendName);
    boolean hasNewFacts = !facts.equals(loadedFacts) && schema.addFacts(facts);
    loadedFacts = facts;
    return hasNewFacts;
  }

  void loadFacts() {
    boolean isCurrent = store.isCurrent();
    Set<String> facts = store.getFacts(backendName);
    // Types that were inferred without the cluster's facts could contradict them.
    if (!hasLoadedCurrentFacts && !facts.equals(loadedFacts)) {
      schema.clearFacts();
    }
    schema.addFacts(facts);
    loadedFacts = facts;
    hasLoadedCurrentFacts |= isCurrent;
  }

  void storeFacts() {
    List<String> removedPrefixes = schema.takeRemovedPrefixes();
    if (hasLoadedCurrentFacts) {
      store.offerRemovals(backendName, removedPrefixes);
      Set<String> storedFacts = store.getFacts(backendName);
      store.offerFacts(
          backendName,
          schema.getFacts().stream().filter(fact -> !storedFacts.contains(fact)).sorted().toList());
    }
  }
}
