package dev.shunter.catalog.backend;

import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.inference.InferredTable;
import dev.shunter.core.inference.InferredTableStore;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The entries of one backend's inferred tables in the replicated catalog. Thread-safe. */
final class CatalogTableStore implements InferredTableStore {
  static final CatalogSection<InferredTable> SECTION =
      new CatalogSection<>("inferred tables", InferredTable.class, 32 << 20, Protocol.CATALOG);

  /** The backend's {@code tables} among all {@code entries} of the section. */
  private record Selection(Map<String, InferredTable> entries, Map<String, InferredTable> tables) {}

  private final CatalogStore store;
  private final String backendName;
  private final String keyPrefix;
  private final Function<String, SortedSet<String>> releasedFacts;
  private volatile Selection selection = new Selection(Map.of(), Map.of());

  /** Creates a store that migrates nothing. */
  CatalogTableStore(CatalogStore store, String backendName) {
    this(store, backendName, _ -> Collections.emptySortedSet());
  }

  CatalogTableStore(
      CatalogStore store, String backendName, Function<String, SortedSet<String>> releasedFacts) {
    this.store = store;
    this.backendName = backendName;
    this.releasedFacts = releasedFacts;
    keyPrefix = backendName + "/";
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // The store keeps the instance until the section changes.
  public Map<String, InferredTable> getTables() {
    Map<String, InferredTable> entries = store.getEntries(SECTION);
    Selection current = selection;
    if (current.entries() != entries) {
      Map<String, InferredTable> tables = new HashMap<>();
      entries.forEach(
          (key, table) -> {
            if (key.startsWith(keyPrefix)) {
              tables.put(key.substring(keyPrefix.length()), table);
            }
          });
      current = new Selection(entries, Collections.unmodifiableMap(tables));
      selection = current;
    }
    return current.tables();
  }

  @Override
  public void updateTables(Map<String, UnaryOperator<InferredTable>> updates) {
    store.commitChanges(
        transaction -> {
          Map<String, InferredTable> entries = transaction.getEntries(SECTION);
          updates.forEach(
              (name, update) -> {
                String key = keyPrefix + name;
                InferredTable table = update.apply(entries.getOrDefault(key, InferredTable.EMPTY));
                if (table.equals(InferredTable.EMPTY)) {
                  transaction.removeEntry(SECTION, key);
                } else {
                  transaction.putEntry(SECTION, key, table);
                }
              });
        });
  }

  @Override
  public boolean isWritable() {
    return store.isWritable(SECTION);
  }

  @Override
  public SortedSet<String> getReleasedFacts() {
    return releasedFacts.apply(backendName);
  }
}
