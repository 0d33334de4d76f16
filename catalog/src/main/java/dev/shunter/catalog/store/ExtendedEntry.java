package dev.shunter.catalog.store;

import java.util.List;

/**
 * A value with fields or kinds that are newer than its {@link CatalogSection}. An earlier release
 * ignores them, and drops them when it rewrites the entry, so the store refuses such a value until
 * every planner is upgraded.
 */
public interface ExtendedEntry {
  /** Returns the newer features that this value uses. */
  List<CatalogFeature> listFeatures();
}
