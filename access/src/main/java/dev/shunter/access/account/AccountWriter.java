package dev.shunter.access.account;

import dev.shunter.access.AccountChange;
import dev.shunter.access.AccountEdit;
import dev.shunter.access.UserDirectory;
import dev.shunter.catalog.store.CatalogFeature;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.core.error.SqlException;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Writes changes of imported accounts to the catalog, for the operator's commands and for SQL. The
 * caller checks the author's rights. Thread-safe.
 */
public final class AccountWriter {
  private final CatalogStore store;
  private final Supplier<UserDirectory> users;
  private final OwnedObjects ownedObjects = new OwnedObjects();

  AccountWriter(CatalogStore store, Supplier<UserDirectory> users) {
    this.store = store;
    this.users = users;
  }

  /** Returns the users without I/O. */
  public UserDirectory getUsers() {
    return users.get();
  }

  /** Adds the edits of SQL statements to {@code transaction}, after its changes of objects. */
  public void writeEdits(List<? extends AccountEdit> edits, CatalogTransaction transaction) {
    CommandRevision.UNCONDITIONAL.writeNextRevision(transaction);
    applyEdits(edits, false, transaction);
  }

  /** Throws 2BP01 if one of {@code ownerIds} owns a committed object. */
  public void requireNoObjects(Set<String> ownerIds) {
    store.commitChanges(
        transaction -> ownedObjects.requireNoObjects(ownerIds, false, transaction, getUsers()));
  }

  /** Throws 55000 while a planner cannot read {@code feature}. */
  public void requireFeature(CatalogFeature feature) {
    store.requireFeature(feature);
  }

  /** Precedes the report of {@code refusal} to an administrator; see {@link CommandRevision}. */
  public void recordRefusal(SqlException refusal) {
    CommandRevision.UNCONDITIONAL.recordRefusal(store, refusal);
  }

  void addOwnedObjects(Function<CatalogTransaction, Stream<OwnedObject>> source) {
    ownedObjects.addSource(source);
  }

  void commitChange(AccountChange change, CommandRevision revision) {
    revision.commitChanges(store, transaction -> applyEdits(List.of(change), true, transaction));
  }

  private void applyEdits(
      List<? extends AccountEdit> edits, boolean isCommand, CatalogTransaction transaction) {
    Set<String> removedIds = AccountCatalog.read(transaction).writeEdits(edits, transaction);
    ownedObjects.requireNoObjects(removedIds, isCommand, transaction, getUsers());
  }
}
