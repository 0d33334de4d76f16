package dev.shunter.server.view;

import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Quoting;
import dev.shunter.server.account.AccountRegistry;
import dev.shunter.server.account.StoredView;
import dev.shunter.server.catalog.CatalogSnapshot;
import dev.shunter.server.store.CatalogSection;
import dev.shunter.server.store.CatalogStore;
import dev.shunter.sql.RelationName;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The created views of the cluster, and the catalog that includes them. Thread-safe. */
public final class ViewStore {
  public static final CatalogSection<StoredView> SECTION =
      new CatalogSection<>(CatalogSection.VIEWS_NAME, StoredView.class, 8 << 20);

  /** The resolved {@code entries}, and {@code catalog} as derived from them and {@code base}. */
  record Snapshot(
      Map<String, StoredView> entries,
      long accountRevision,
      Map<RelationName, View> views,
      CatalogSnapshot base,
      CatalogSnapshot catalog) {}

  private final CatalogStore store;
  private final Supplier<CatalogSnapshot> baseCatalog;
  private final AccountRegistry accounts;
  private volatile Snapshot snapshot;

  public ViewStore(
      CatalogStore store, Supplier<CatalogSnapshot> baseCatalog, AccountRegistry accounts) {
    this.accounts = accounts;
    this.store = store;
    this.baseCatalog = baseCatalog;
    CatalogSnapshot base = baseCatalog.get();
    snapshot = new Snapshot(Map.of(), 0, Map.of(), base, base);
  }

  /** Returns a number that changes with the views. */
  public long getRevision() {
    return store.getRevision();
  }

  public Collection<View> listViews() {
    return getSnapshot().views().values();
  }

  Snapshot getSnapshot() {
    Snapshot current = snapshot;
    return isCurrent(current) ? current : refreshSnapshot();
  }

  void requireWritable() {
    if (!store.isWritable(SECTION)) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "cannot store views while a planner of the cluster runs release 0.1.0")
          .withHint("Upgrade every planner, or create a temporary view.");
    }
  }

  /**
   * Commits {@code changes} atomically; an empty value drops its view. {@code check} validates the
   * views that they are applied to.
   */
  void commitChanges(
      Map<RelationName, Optional<View>> changes, Consumer<Map<RelationName, View>> check) {
    store.commitChanges(
        transaction -> {
          check.accept(resolveViews(transaction.getEntries(SECTION)));
          changes.forEach(
              (name, view) -> {
                String key =
                    Quoting.quoteIdentifier(name.schema())
                        + "."
                        + Quoting.quoteIdentifier(name.name());
                if (view.isPresent()) {
                  transaction.putEntry(SECTION, key, accounts.convertForStorage(view.get()));
                } else {
                  transaction.removeEntry(SECTION, key);
                }
              });
        });
  }

  private Map<RelationName, View> resolveViews(Map<String, StoredView> entries) {
    Map<RelationName, View> views = new HashMap<>();
    for (StoredView stored : entries.values()) {
      views.put(new RelationName(stored.schema(), stored.name()), accounts.resolveOwner(stored));
    }
    return views;
  }

  private boolean isCurrent(Snapshot candidate) {
    return candidate.entries().equals(store.getEntries(SECTION))
        && candidate.accountRevision() == accounts.getRevision()
        && candidate.base().equals(baseCatalog.get());
  }

  private synchronized Snapshot refreshSnapshot() {
    if (!isCurrent(snapshot)) {
      long accountRevision = accounts.getRevision();
      Map<String, StoredView> entries = store.getEntries(SECTION);
      Map<RelationName, View> views = resolveViews(entries);
      CatalogSnapshot base = baseCatalog.get();
      snapshot =
          new Snapshot(
              entries, accountRevision, views, base, base.withCreatedViews(views.values()));
    }
    return snapshot;
  }
}
