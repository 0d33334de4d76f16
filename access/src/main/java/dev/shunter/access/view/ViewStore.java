package dev.shunter.access.view;

import dev.shunter.access.OwnerQuota;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.account.AccountService;
import dev.shunter.access.account.StoredView;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.DeclaredSchemas;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Quoting;
import dev.shunter.sql.RelationName;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** The created views of the cluster, and the catalog that includes them. Thread-safe. */
public final class ViewStore {
  /**
   * The resolved {@code entries}, and {@code catalog} as derived from them and {@code base}.
   *
   * @param base {@code source} without the tables that {@link DeclaredSchemas} excludes
   */
  record Snapshot(
      Map<String, StoredView> entries,
      UserDirectory users,
      Map<String, String> declaredSchemas,
      Set<String> tableSchemas,
      CatalogSnapshot source,
      Map<RelationName, View> views,
      CatalogSnapshot base,
      CatalogSnapshot catalog) {}

  private static final List<OwnerQuota<StoredView>> QUOTAS =
      List.of(
          new OwnerQuota<>(
              "view queries",
              view -> view.definition().length(),
              8 << 20,
              SqlState.PROGRAM_LIMIT_EXCEEDED),
          new OwnerQuota<>(
              "views",
              OwnerQuota::countStoredBytes,
              StoredView.SECTION.maximumByteCount() / 2,
              SqlState.PROGRAM_LIMIT_EXCEEDED));

  private final CatalogStore store;
  private final DeclaredSchemas declaredSchemas;
  private final Supplier<CatalogSnapshot> baseCatalog;
  private final Supplier<Set<String>> tableSchemas;
  private final AccountService accounts;
  private final IntSupplier writeFormat;
  private volatile Snapshot snapshot;

  /** {@code tableSchemas} returns the schemas of saved tables and those of CREATE SCHEMA. */
  public ViewStore(
      CatalogStore store,
      Supplier<CatalogSnapshot> baseCatalog,
      Supplier<Set<String>> tableSchemas,
      AccountService accounts,
      IntSupplier writeFormat) {
    this.writeFormat = writeFormat;
    this.accounts = accounts;
    this.tableSchemas = tableSchemas;
    this.store = store;
    declaredSchemas = new DeclaredSchemas(store);
    this.baseCatalog = baseCatalog;
    CatalogSnapshot base = baseCatalog.get();
    snapshot =
        new Snapshot(Map.of(), accounts.getUsers(), Map.of(), Set.of(), base, Map.of(), base, base);
  }

  /** Returns a number that changes with the views and the accounts. */
  public long getRevision() {
    return store.getRevision();
  }

  public Collection<View> listViews() {
    return getSnapshot().views().values();
  }

  public CatalogSnapshot getCatalog() {
    return getSnapshot().catalog();
  }

  Snapshot getSnapshot() {
    Snapshot current = snapshot;
    return isCurrent(current) ? current : refreshSnapshot();
  }

  void requireWritable() {
    if (!store.isWritable(StoredView.SECTION)) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "cannot store views while a planner of the cluster runs release 0.1.0")
          .withHint("Upgrade every planner, or create a temporary view.");
    }
  }

  /**
   * Adds {@code changes} to {@code transaction}; an empty value drops its view. {@code check}
   * validates the views that they are applied to.
   */
  void writeChanges(
      Map<RelationName, Optional<View>> changes,
      Consumer<Map<RelationName, View>> check,
      CatalogTransaction transaction) {
    UserDirectory users = accounts.getUsers();
    Map<String, StoredView> before = transaction.getEntries(StoredView.SECTION);
    check.accept(resolveViews(before, users));
    changes.forEach(
        (name, view) -> {
          String key =
              Quoting.quoteIdentifier(name.schema()) + "." + Quoting.quoteIdentifier(name.name());
          if (view.isPresent()) {
            transaction.putEntry(
                StoredView.SECTION,
                key,
                StoredView.convertView(view.get(), users, writeFormat.getAsInt()));
          } else {
            transaction.removeEntry(StoredView.SECTION, key);
            declaredSchemas.addSchema(transaction, name.schema());
          }
        });
    Map<String, StoredView> after = transaction.getResultingEntries(StoredView.SECTION);
    for (OwnerQuota<StoredView> quota : QUOTAS) {
      quota.checkChange(before.values(), after.values(), view -> view.resolveOwner(users));
    }
  }

  private static Map<RelationName, View> resolveViews(
      Map<String, StoredView> entries, UserDirectory users) {
    Map<RelationName, View> views = new HashMap<>();
    for (StoredView stored : entries.values()) {
      views.put(new RelationName(stored.schema(), stored.name()), stored.resolveView(users));
    }
    return views;
  }

  private boolean isCurrent(Snapshot candidate) {
    return candidate.entries().equals(store.getEntries(StoredView.SECTION))
        && candidate.users().equals(accounts.getUsers())
        && candidate.declaredSchemas().equals(declaredSchemas.getEntries())
        && candidate.tableSchemas().equals(tableSchemas.get())
        && candidate.source().equals(baseCatalog.get());
  }

  private synchronized Snapshot refreshSnapshot() {
    if (!isCurrent(snapshot)) {
      UserDirectory users = accounts.getUsers();
      Map<String, StoredView> entries = store.getEntries(StoredView.SECTION);
      Map<RelationName, View> views = resolveViews(entries, users);
      Map<String, String> declared = declaredSchemas.getEntries();
      Set<String> schemas = tableSchemas.get();
      CatalogSnapshot source = baseCatalog.get();
      boolean isSameCatalog =
          views.equals(snapshot.views())
              && declared.equals(snapshot.declaredSchemas())
              && schemas.equals(snapshot.tableSchemas())
              && source.equals(snapshot.source());
      CatalogSnapshot base =
          isSameCatalog
              ? snapshot.base()
              : declaredSchemas.restrictCatalog(source, views.values(), schemas);
      snapshot =
          new Snapshot(
              entries,
              users,
              declared,
              schemas,
              source,
              views,
              base,
              isSameCatalog ? snapshot.catalog() : base.withCreatedViews(views.values()));
    }
    return snapshot;
  }
}
