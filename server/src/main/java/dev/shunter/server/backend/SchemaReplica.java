package dev.shunter.server.backend;

import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.InferredTypes;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;

/** Exchanges the facts of a connector's inferred schema with the cluster. Not thread-safe. */
final class SchemaReplica {
  /** Several training intervals, and well below the time for which a query waits for a refresh. */
  private static final Duration DECISION_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final String backendName;
  private final InferredSchema schema;
  private final SchemaFactStore store;
  private Set<String> loadedFacts = Set.of();
  private boolean hasLoadedCurrentFacts;

  /** The types that the model lacked after a wait, as it does when it is full. None waits twice. */
  private final Set<String> overdueFacts = new HashSet<>();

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
    SortedSet<String> facts = store.getFacts(backendName);
    // Types that were inferred without the cluster's facts could contradict them.
    if (!hasLoadedCurrentFacts && !facts.equals(loadedFacts)) {
      schema.clearFacts();
    }
    schema.removeFacts(
        listUnstoredFacts(facts).stream()
            .filter(fact -> InferredTypes.isContradicted(fact, facts))
            .toList());
    schema.addFacts(facts);
    loadedFacts = facts;
    hasLoadedCurrentFacts |= isCurrent;
  }

  /**
   * Offers the new facts, and waits until the model has their types. Returns false if it has other
   * types, so that the columns must be derived again after {@link #loadFacts}.
   */
  boolean storeFacts() throws InterruptedException {
    List<String> removedPrefixes = schema.takeRemovedPrefixes();
    if (!hasLoadedCurrentFacts) {
      return true;
    }
    store.offerRemovals(backendName, removedPrefixes);
    List<String> newFacts = listUnstoredFacts(store.getFacts(backendName));
    store.offerFacts(backendName, newFacts);
    overdueFacts.retainAll(new HashSet<>(newFacts));
    return waitForTypes(newFacts.stream().filter(InferredTypes::isTypeFact).toList());
  }

  private boolean waitForTypes(List<String> typeFacts) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + DECISION_TIMEOUT.toNanos();
    while (true) {
      SortedSet<String> storedFacts = store.getFacts(backendName);
      List<String> pendingFacts =
          typeFacts.stream().filter(fact -> !storedFacts.contains(fact)).toList();
      if (pendingFacts.stream().anyMatch(fact -> InferredTypes.isContradicted(fact, storedFacts))) {
        return false;
      }
      if (overdueFacts.containsAll(pendingFacts) || System.nanoTime() - deadlineNanos > 0) {
        overdueFacts.addAll(pendingFacts);
        return true;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private List<String> listUnstoredFacts(Set<String> storedFacts) {
    return schema.getFacts().stream().filter(fact -> !storedFacts.contains(fact)).sorted().toList();
  }
}
