package dev.shunter.segments.replication;

import dev.shunter.core.connector.CopySource;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.table.PendingRanges;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.TableVersion;
import java.util.List;
import java.util.Map;

/**
 * Versions that show one state of a backend, which it had after a {@link ReadTicket} was created.
 * Immutable.
 *
 * @param pins omits the scopes that copies cannot serve
 */
public record PinnedRound(Map<CopySource.Scope, Pin> pins) {
  static final PinnedRound EMPTY = new PinnedRound(Map.of());

  /** A version has the rows of its scope, except in {@code pendingRanges}. */
  public record Pin(TableVersion version, List<Region> pendingRanges) {
    /** Tests whether a row within {@code constraints} can lie in a pending range. */
    public boolean isPending(List<Constraint> constraints) {
      return PendingRanges.mayOverlap(pendingRanges, constraints);
    }
  }
}
