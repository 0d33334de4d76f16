package dev.shunter.tables;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  /**
   * Returns the transaction's version {@code changed} with the commits up to {@code committed}, or
   * throws 40001 if those prevent the transaction's commit. The origin stays the same.
   */
  CreatedTable applyTo(@Nullable CreatedTable committed, CreatedTable changed) {
    if (!(changed.origin() instanceof StoredTable origin)
        || (committed != null
            && Objects.requireNonNull(committed.origin())
                .userVersion()
                .equals(origin.userVersion()))) {
      return changed;
    }
    if (committed == null
        || !isAppendOnly()
        || !committed.definition().equals(changed.definition())) {
      throw TableCommit.createConflict(changed.definition().name());
    }
    List<Segment> segments = new ArrayList<>(committed.segments());
    segments.addAll(changed.listLocalSegments());
    return changed.withSegments(segments);
  }
}
