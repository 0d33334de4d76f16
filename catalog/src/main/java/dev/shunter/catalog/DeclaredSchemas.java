package dev.shunter.catalog;

import dev.shunter.catalog.store.CatalogSection;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.catalog.store.CatalogTransaction;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.catalog.View;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The schemas that have had views or saved tables, or have been a backend's name. Grants outlive
 * those, so no backend derives such a name later.
 */
public record DeclaredSchemas(CatalogStore store) {
  /** Each value repeats its key, because the limit counts only values. */
  private static final CatalogSection<String> SECTION =
      new CatalogSection<>("declared schemas", String.class, 8 << 20, Protocol.CATALOG);

  /** Returns a map that stays the same instance until it changes. */
  public Map<String, String> getEntries() {
    return store.getEntries(SECTION);
  }

  /** Adds {@code schema}, unless a member runs a release that cannot store it. */
  public void addSchema(CatalogTransaction transaction, String schema) {
    if (store.isWritable(SECTION) && !transaction.getEntries(SECTION).containsKey(schema)) {
      transaction.putEntry(SECTION, schema, schema);
    }
  }

  /** Contacts no peer if all of {@code schemas} are stored. */
  public void commitSchemas(Collection<String> schemas) {
    store.commitChanges(transaction -> schemas.forEach(schema -> addSchema(transaction, schema)));
  }

  /**
   * Returns {@code catalog} without the tables in a schema of {@code createdViews} or among {@code
   * tableSchemas}, or in a derived schema with a declared name.
   */
  public CatalogSnapshot restrictCatalog(
      CatalogSnapshot catalog, Collection<View> createdViews, Set<String> tableSchemas) {
    Set<String> viewSchemas = createdViews.stream().map(View::schema).collect(Collectors.toSet());
    Map<String, String> declared = getEntries();
    return catalog.withoutSchemas(
        (backend, schema) -> {
          if (viewSchemas.contains(schema)) {
            return "created views";
          }
          if (tableSchemas.contains(schema)) {
            return "saved tables";
          }
          return !schema.equals(backend) && declared.containsKey(schema)
              ? "former views or a former backend"
              : null;
        });
  }
}
