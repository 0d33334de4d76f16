package dev.shunter.tables;

import org.jspecify.annotations.Nullable;

/**
 * What a transaction has done to the saved table of one name.
 *
 * @param expected the version that it started from, or null if the name was free
 */
record SavedChange(@Nullable StoredTable expected, Kind kind) {
  /** Several statements together have the highest of their kinds. */
  enum Kind {
    APPEND,
    /** An INSERT with ON CONFLICT, which would have skipped a key that a later version has. */
    CONDITIONAL_APPEND,
    REWRITE
  }

  /** Tests whether it only added rows, which it can then add to a later version too. */
  boolean isAppendOnly() {
    return kind != Kind.REWRITE;
  }
}
