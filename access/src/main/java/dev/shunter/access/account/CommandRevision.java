package dev.shunter.access.account;

import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders the operator's commands by compare-and-set. A request takes effect only if no command was
 * committed since its client read {@code baseRevision}, and only a running client repeats it. So a
 * request that a paused planner has delayed undoes no later command. A change in SQL also writes a
 * new revision, even if it changes nothing else.
 *
 * @param baseRevision null for SQL, and in the unconditional request of a client of 95c7bc85
 */
record CommandRevision(@Nullable String baseRevision) {
  /** Matches no revision, so the reply to such a request names the current one. */
  static final String UNKNOWN = "";

  static final CommandRevision UNCONDITIONAL = new CommandRevision(null);

  private static final CatalogSection<String> SECTION =
      new CatalogSection<>("command_revisions", String.class, 1 << 10, Protocol.CATALOG);
  private static final String KEY = "accounts";

  /** {@code baseRevision} is not {@link #currentRevision}, and nothing has changed. */
  static final class OutdatedException extends SqlException {
    final String currentRevision;

    private OutdatedException(String currentRevision) {
      super(SqlState.SERIALIZATION_FAILURE, "another command has changed the accounts");
      this.currentRevision = currentRevision;
    }
  }

  /** The caller has awaited the majority's version. */
  void requireCurrent(CatalogStore store) {
    requireCurrent(store.getEntries(SECTION));
  }

  private void requireCurrent(Map<String, String> entries) {
    String currentRevision = entries.getOrDefault(KEY, "initial");
    if (baseRevision != null && !baseRevision.equals(currentRevision)) {
      throw new OutdatedException(currentRevision);
    }
  }

  /** Commits the changes of {@code editor} with a new revision. */
  void commitChanges(CatalogStore store, Consumer<CatalogTransaction> editor) {
    try {
      store.commitChanges(
          transaction -> {
            writeNextRevision(transaction);
            editor.accept(transaction);
          });
    } catch (SqlException refusal) {
      recordRefusal(store, refusal);
      throw refusal;
    }
  }

  /** No delayed request may create the user or grant that the operator is told does not exist. */
  void recordRefusal(CatalogStore store, SqlException refusal) {
    if (refusal.getState() == SqlState.UNDEFINED_OBJECT) {
      store.commitChanges(this::writeNextRevision);
    }
  }

  void writeNextRevision(CatalogTransaction transaction) {
    requireCurrent(transaction.getEntries(SECTION));
    transaction.putEntry(SECTION, KEY, UUID.randomUUID().toString());
  }
}
