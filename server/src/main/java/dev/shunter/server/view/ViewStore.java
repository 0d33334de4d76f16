package dev.shunter.server.view;

import dev.shunter.cluster.DefinitionStore;
import dev.shunter.cluster.Definitions;
import dev.shunter.cluster.NoQuorumException;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Quoting;
import dev.shunter.server.account.AccountRegistry;
import dev.shunter.server.account.StoredView;
import dev.shunter.server.catalog.CatalogSnapshot;
import dev.shunter.server.peer.Json;
import dev.shunter.sql.RelationName;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The created views of the cluster, and the catalog that includes them. Thread-safe. */
public final class ViewStore {
  /** All views must fit into one Raft entry. */
  private static final int MAXIMUM_BYTE_COUNT = 8 << 20;

  /** The decoded {@code definitions}, and {@code catalog} as derived from them and {@code base}. */
  record Snapshot(
      Definitions definitions,
      long accountRevision,
      Map<RelationName, View> views,
      CatalogSnapshot base,
      CatalogSnapshot catalog) {}

  private final DefinitionStore store;
  private final Supplier<CatalogSnapshot> baseCatalog;
  private final AccountRegistry accounts;
  private volatile Snapshot snapshot;

  public ViewStore(
      DefinitionStore store, Supplier<CatalogSnapshot> baseCatalog, AccountRegistry accounts) {
    this.accounts = accounts;
    this.store = store;
    this.baseCatalog = baseCatalog;
    CatalogSnapshot base = baseCatalog.get();
    snapshot = new Snapshot(Definitions.EMPTY, 0, Map.of(), base, base);
  }

  /** Returns a number that changes with the views. */
  public long getRevision() {
    return store.getDefinitions().getRevision();
  }

  public Collection<View> listViews() {
    return getSnapshot().views().values();
  }

  Snapshot getSnapshot() {
    Snapshot current = snapshot;
    return isCurrent(current) ? current : refreshSnapshot();
  }

  void requireWritable() {
    if (!store.isWritable()) {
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
    Map<String, byte[]> encoded = new HashMap<>();
    changes.forEach(
        (name, view) ->
            encoded.put(
                Quoting.quoteIdentifier(name.schema()) + "." + Quoting.quoteIdentifier(name.name()),
                view.map(accounts::convertForStorage).map(Json::encodeValue).orElse(new byte[0])));
    try {
      Snapshot current;
      do {
        current = getSnapshot();
        check.accept(current.views());
        if (current.definitions().applyChanges(0, encoded).values().values().stream()
                .mapToLong(value -> value.length)
                .sum()
            > MAXIMUM_BYTE_COUNT) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the views of a cluster can have at most " + MAXIMUM_BYTE_COUNT + " bytes");
        }
      } while (!store.changeDefinitions(current.definitions().getRevision(), encoded));
    } catch (NoQuorumException failure) {
      throw new SqlException(
              SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
              "the change of views may or may not be committed: " + failure.getMessage(),
              failure)
          .withHint("Look in pg_views when the cluster has a majority again.");
    }
  }

  private boolean isCurrent(Snapshot candidate) {
    return candidate.definitions().getRevision() == getRevision()
        && candidate.accountRevision() == accounts.getRevision()
        && candidate.base().equals(baseCatalog.get());
  }

  private synchronized Snapshot refreshSnapshot() {
    if (!isCurrent(snapshot)) {
      long accountRevision = accounts.getRevision();
      Definitions definitions = store.getDefinitions();
      Map<RelationName, View> views = new HashMap<>();
      for (byte[] value : definitions.values().values()) {
        View view = accounts.resolveOwner(Json.decodeValue(value, StoredView.class));
        views.put(new RelationName(view.schema(), view.name()), view);
      }
      CatalogSnapshot base = baseCatalog.get();
      snapshot =
          new Snapshot(
              definitions, accountRevision, views, base, base.withCreatedViews(views.values()));
    }
    return snapshot;
  }
}
