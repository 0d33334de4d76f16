package dev.shunter.core.inference;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The entries of an {@link InferredTableStore}, and those that an earlier release committed as
 * facts. Writes in batches, within the store's limits. Thread-safe.
 */
final class CommittedTables {
  /** The limit of one entry, and the size at which a batch is committed. */
  private static final int MAXIMUM_CHARACTER_COUNT = 1_000_000;

  private static final String UPGRADE_REASON =
      "inferred columns cannot change until every planner is upgraded";
  private static final String LIMIT_REMEDY =
      "; declare or exclude tables, or call shunter.remove_dormant_names";

  private final InferredTableStore store;
  private final Map<String, InferredTable> migratedTables = new ConcurrentHashMap<>();
  private final Map<String, String> refusalReasons = new ConcurrentHashMap<>();

  CommittedTables(InferredTableStore store) {
    this.store = store;
  }

  Set<String> listNames() {
    return store.getTables().keySet();
  }

  InferredTable getTable(String name) {
    // A commit stores the entry before it removes the migrated one.
    InferredTable migrated = migratedTables.getOrDefault(name, InferredTable.EMPTY);
    return store.getTables().getOrDefault(name, migrated);
  }

  void migrateTable(String name, Function<ReleasedFacts, InferredTable> migration) {
    if (!store.getTables().containsKey(name) && !store.getReleasedFacts().isEmpty()) {
      InferredTable table = migration.apply(new ReleasedFacts(store.getReleasedFacts()));
      if (!table.pathsByName().isEmpty()) {
        migratedTables.put(name, table);
      }
    }
  }

  /** Returns why the latest update of {@code name} was not committed, or null if it was. */
  @Nullable String findLatestRefusal(String name) {
    return refusalReasons.get(name);
  }

  /** Returns why the next update of {@code name} will not be committed, or null. */
  @Nullable String findRefusalReason(String name) {
    if (!store.isWritable()) {
      return UPGRADE_REASON;
    }
    String reason = refusalReasons.get(name);
    return UPGRADE_REASON.equals(reason) ? null : reason;
  }

  /** Contacts no peer unless one of {@code updates} changes its entry. */
  void commitUpdates(Map<String, UnaryOperator<InferredTable>> updates) {
    Map<String, UnaryOperator<InferredTable>> batch = new HashMap<>();
    long batchCharacterCount = 0;
    for (var entry : updates.entrySet()) {
      String name = entry.getKey();
      InferredTable migrated = migratedTables.getOrDefault(name, InferredTable.EMPTY);
      UnaryOperator<InferredTable> update =
          table -> entry.getValue().apply(table.equals(InferredTable.EMPTY) ? migrated : table);
      InferredTable stored = store.getTables().getOrDefault(name, InferredTable.EMPTY);
      InferredTable updated = update.apply(stored);
      if (updated.equals(stored)) {
        recordCommit(name);
      } else if (!store.isWritable()) {
        refusalReasons.put(name, UPGRADE_REASON);
      } else if (updated.countCharacters() > MAXIMUM_CHARACTER_COUNT) {
        refusalReasons.put(
            name,
            "the inferred names and types of a table can have at most %d characters%s"
                .formatted(MAXIMUM_CHARACTER_COUNT, LIMIT_REMEDY));
      } else {
        batch.put(name, update);
        batchCharacterCount += updated.countCharacters();
      }
      if (batchCharacterCount >= MAXIMUM_CHARACTER_COUNT) {
        commitBatch(batch);
        batch.clear();
        batchCharacterCount = 0;
      }
    }
    if (!batch.isEmpty()) {
      commitBatch(batch);
    }
  }

  private void commitBatch(Map<String, UnaryOperator<InferredTable>> batch) {
    try {
      store.updateTables(batch);
      batch.keySet().forEach(this::recordCommit);
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw failure;
      }
      batch.forEach((name, _) -> refusalReasons.put(name, failure.getMessage() + LIMIT_REMEDY));
    }
  }

  private void recordCommit(String name) {
    migratedTables.remove(name);
    refusalReasons.remove(name);
  }
}
