package dev.shunter.core.connector;

import java.util.Set;
import java.util.function.Predicate;

/**
 * Identifies the committed rows of a table at one instant. Immutable, and holds no connection. No
 * value may recur with other rows, not even after a restart, a failover, a restored backup or a
 * recreated table.
 */
public sealed interface TableState {
  /**
   * A position in a backend's history, such as a snapshot's visible transactions or a cluster time.
   *
   * <p>The order is total: a greater position sees every transaction that a lesser one sees, and
   * positions that compare as 0 see the same. Positions of unrelated histories are ordered by when
   * the connector first saw each history, and the changes between them are {@link
   * TableChanges.Gap#RESET}.
   */
  non-sealed interface Position extends TableState, Comparable<Position> {}

  /**
   * The table's rows, within a {@link CopySource.Scope}, are the concatenation of those of {@code
   * parts}.
   *
   * @param parts values with equality and a cheap hash code. Equal parts have equal rows, so a part
   *     includes its deletion vectors. The store reloads a part whose value changes, so it should
   *     stay equal when it is only renamed
   * @param isInScope tests whether a part of another state of the table would be in {@code parts}
   *     if it existed in this state; always true for a whole table
   */
  record Parts(Set<?> parts, Predicate<Object> isInScope) implements TableState {
    /** Creates the state of a whole table. */
    public Parts(Set<?> parts) {
      this(parts, _ -> true);
    }
  }

  /** Equal values of {@code token} imply equal rows. */
  record Version(Object token) implements TableState {}
}
