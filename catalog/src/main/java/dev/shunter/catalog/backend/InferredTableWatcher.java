package dev.shunter.catalog.backend;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.inference.InferredCatalog;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.InferredTable;
import dev.shunter.core.inference.InferredTableStore;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Decides when the cluster's state calls for a discovery of inferred tables. Not thread-safe. */
final class InferredTableWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final InferredCatalog catalog;
  private final InferredTableStore store;
  private final BooleanSupplier readiness;
  private Map<String, InferredTable> comparedTables = Map.of();

  // The store's state at the start of the latest discovery.
  private Set<String> knownNames = Set.of();
  private Set<String> knownFacts = Set.of();
  private boolean wasWritable;

  /** Connects {@code catalog} to {@code store}. */
  InferredTableWatcher(
      InferredCatalog catalog, InferredTableStore store, BooleanSupplier readiness) {
    this.catalog = catalog;
    this.store = store;
    this.readiness = readiness;
    catalog.setStore(store);
  }

  /** Nothing can be committed, and no query is answered, before this planner has recovered. */
  void waitUntilReady() throws InterruptedException {
    while (!readiness.getAsBoolean()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  void recordDiscoveryStart() {
    knownNames = store.getTables().keySet();
    knownFacts = store.getReleasedFacts();
    wasWritable = store.isWritable();
  }

  /**
   * Adds those of {@code servedTables} that another planner has changed to {@code outdatedNames}.
   * Returns whether all tables must be discovered again.
   *
   * @param servesAll whether a table that another planner has committed must be served too
   */
  boolean compareTables(
      List<Table> servedTables, boolean servesAll, Set<ExposedName> outdatedNames) {
    if (wasWritable != store.isWritable() || !knownFacts.equals(store.getReleasedFacts())) {
      return true;
    }
    Map<String, InferredTable> previous = comparedTables;
    comparedTables = store.getTables();
    if (comparedTables.equals(previous)) {
      return false;
    }
    Set<String> newNames = new HashSet<>(comparedTables.keySet());
    newNames.removeAll(knownNames);
    for (Table table : servedTables) {
      if (InferredSchema.findColumns(table) instanceof InferredColumns served) {
        if (!served.equals(catalog.getColumns(served.key()))) {
          outdatedNames.add(ExposedName.getFrom(table));
        }
        newNames.remove(served.key().table());
      }
    }
    return servesAll && !newNames.isEmpty();
  }
}
