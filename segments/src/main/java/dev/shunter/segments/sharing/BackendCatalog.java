package dev.shunter.segments.sharing;

import dev.shunter.core.catalog.Table;
import org.jspecify.annotations.Nullable;

/** What sharing needs to know of a configured backend. Thread-safe, and no method blocks. */
public interface BackendCatalog {
  /** Returns a text that is equal on the planners that configure the backend alike. */
  String getGroup();

  /** Tests whether this planner reaches the backend, and has listed its tables. */
  boolean isAvailable();

  /** Returns this planner's definition of a table, or null if it has read none. */
  @Nullable Table findTable(String schema, String name);

  /** Reads a table's definition again, in the background. */
  void refreshTable(String schema, String name);
}
