package dev.shunter.core.inference;

import dev.shunter.core.error.SqlException;
import java.util.Collections;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.UnaryOperator;

/** The committed entries of one backend's inferred tables. Thread-safe. */
public interface InferredTableStore {
  /** Returns the entries by {@link SchemaKey#table}, without I/O. */
  Map<String, InferredTable> getTables();

  /**
   * Commits all {@code updates} atomically, by compare-and-set, so each can run several times.
   * {@link InferredTable#EMPTY} stands for an absent entry, as the argument and as the result.
   *
   * @throws SqlException 54000 if the store is full, or 08007 if the outcome is unknown
   */
  void updateTables(Map<String, UnaryOperator<InferredTable>> updates);

  /** Returns false during a rolling upgrade from a release without this store. */
  default boolean isWritable() {
    return true;
  }

  /** Returns the texts of {@link ReleasedFacts}: the same instance until they change. */
  default SortedSet<String> getReleasedFacts() {
    return Collections.emptySortedSet();
  }
}
