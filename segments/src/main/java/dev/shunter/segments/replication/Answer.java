package dev.shunter.segments.replication;

import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.VersionName;
import java.util.List;

/** What a round says about one scope. */
public sealed interface Answer {
  /**
   * The table's latest version in the stream has the scope's rows, except in its {@link
   * dev.shunter.segments.table.PendingRanges}, as they were at an instant after the barrier's
   * start.
   */
  sealed interface Versioned extends Answer {
    VersionName version();

    /** Tests whether that instant is the same for all joint answers of the round. */
    boolean isJoint();

    List<Region> pendingRanges();
  }

  record Current(VersionName version, boolean isJoint) implements Versioned {
    @Override
    public List<Region> pendingRanges() {
      return List.of();
    }
  }

  /** The table is still being updated. */
  record Pending(VersionName version, boolean isJoint, List<Region> pendingRanges)
      implements Versioned {}

  enum Absent implements Answer {
    /** The table will have no version of this round's state, so a query needs a later round. */
    SKIPPED,
    /** The publisher holds no segment of the table, or cannot update it at present. */
    UNAVAILABLE
  }
}
