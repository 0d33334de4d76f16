package dev.shunter.core.connector;

import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the committed rows of a table at one instant. Immutable, and holds no connection. No
 * value may recur with other rows, not even after a restart, a failover, a restored backup or a
 * recreated table.
 */
public sealed interface TableState {
  /** Tests whether the state {@code wholeTable} has the rows of this one, within its scope. */
  default boolean isShownBy(@Nullable TableState wholeTable) {
    return equals(wholeTable);
  }

  /**
   * A position in a backend's history, such as a snapshot's visible transactions or a cluster time.
   *
   * <p>The order is total: a greater position sees every transaction that a lesser one sees, and
   * positions that compare as 0 see the same. Positions of unrelated histories are ordered by their
   * {@link History}, and the changes between them are {@link TableChanges.Gap#RESET}.
   */
  non-sealed interface Position extends TableState, Comparable<Position> {
    @Override
    default boolean isShownBy(@Nullable TableState wholeTable) {
      return wholeTable instanceof Position other && compareTo(other) == 0;
    }
  }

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
    private static final Predicate<Object> WHOLE_TABLE = _ -> true;

    /** Creates the state of a whole table. */
    public Parts(Set<?> parts) {
      this(parts, WHOLE_TABLE);
    }

    public boolean isWholeTable() {
      return isInScope.equals(WHOLE_TABLE);
    }

    @Override
    public boolean isShownBy(@Nullable TableState wholeTable) {
      if (!(wholeTable instanceof Parts held)) {
        return false;
      }
      int matchCount = 0;
      for (Object part : held.parts) {
        if (parts.contains(part)) {
          matchCount++;
        } else if (isInScope.test(part)) {
          return false;
        }
      }
      return matchCount == parts.size();
    }
  }

  /** Equal values of {@code token}, which is portable ({@link StateCodec}), imply equal rows. */
  record Version(Object token) implements TableState {}
}
