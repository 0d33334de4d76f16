package dev.shunter.tables;

import com.google.common.collect.Sets;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.sql.RelationName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds one session's catalog in two layers: the committed tables that its transaction has not
 * changed, and its own. Most statements change only the second. Thread-safe.
 */
final class SessionCatalogs {
  private record CommittedKey(
      CatalogSnapshot base,
      SavedTables.Listing listing,
      Set<RelationName> hiddenNames,
      Map<String, Boolean> schemaChanges) {}

  private record OwnKey(CatalogSnapshot committed, List<TableHandle> handles) {}

  private volatile Map.@Nullable Entry<CommittedKey, CatalogSnapshot> committedCache;
  private volatile Map.@Nullable Entry<OwnKey, CatalogSnapshot> ownCache;

  /** {@code schemaChanges} says whether each created or dropped schema exists. */
  CatalogSnapshot extendCatalog(
      CatalogSnapshot base,
      SavedTables.Listing listing,
      Set<RelationName> changedNames,
      Map<String, Boolean> schemaChanges,
      List<TableHandle> ownHandles) {
    if (listing.usedSchemas.isEmpty() && schemaChanges.isEmpty()) {
      return addOwnTables(base, ownHandles);
    }
    Set<RelationName> hiddenNames =
        changedNames.isEmpty()
            ? Set.of()
            : Sets.intersection(changedNames, listing.names).immutableCopy();
    CommittedKey key = new CommittedKey(base, listing, hiddenNames, schemaChanges);
    var cached = committedCache;
    if (cached == null || !cached.getKey().equals(key)) {
      cached = Map.entry(key, addCommittedTables(key));
      committedCache = cached;
    }
    return addOwnTables(cached.getValue(), ownHandles);
  }

  private static CatalogSnapshot addCommittedTables(CommittedKey key) {
    SavedTables.Listing listing = key.listing();
    if (key.hiddenNames().isEmpty() && key.schemaChanges().isEmpty()) {
      return listing.extendCatalog(key.base());
    }
    return TableHandle.extendCatalog(
        key.base(),
        listing.handles.stream()
            .filter(handle -> !key.hiddenNames().contains(handle.definition().name()))
            .toList(),
        Sets.filter(
            Sets.union(listing.schemas.keySet(), key.schemaChanges().keySet()),
            schema -> key.schemaChanges().getOrDefault(schema, true)));
  }

  private CatalogSnapshot addOwnTables(CatalogSnapshot committed, List<TableHandle> handles) {
    if (handles.isEmpty()) {
      return committed;
    }
    OwnKey key = new OwnKey(committed, handles);
    var cached = ownCache;
    if (cached == null || !cached.getKey().equals(key)) {
      cached = Map.entry(key, TableHandle.extendCatalog(committed, handles, Set.of()));
      ownCache = cached;
    }
    return cached.getValue();
  }
}
