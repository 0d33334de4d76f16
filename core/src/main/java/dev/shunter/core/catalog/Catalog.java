package dev.shunter.core.catalog;

import org.jspecify.annotations.Nullable;

/** An immutable snapshot of the relations that queries can name. Lookups do no I/O. */
public interface Catalog {
  /** Returns a number that changes whenever a relation changes; cached templates depend on it. */
  long getVersion();

  boolean hasSchema(String schema);

  /**
   * Finds a table by its exact name.
   *
   * @throws dev.shunter.core.error.SqlException HV00N if the schema's backend was never reachable,
   *     or 42P01 with the reason if the relation exists and is not served
   */
  @Nullable Table findTable(String schema, String name);

  @Nullable View findView(String schema, String name);
}
