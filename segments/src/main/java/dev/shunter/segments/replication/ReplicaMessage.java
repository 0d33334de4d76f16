package dev.shunter.segments.replication;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.table.SegmentHits;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a {@link Replica} sends to its {@link Publisher}. Messages may pass each other. */
public sealed interface ReplicaMessage {
  /**
   * Asks for versions that are proven by a barrier which starts after this message arrives.
   *
   * @param requestId greater than that of each request which the replica has created before
   * @param scopeSets the scopes of each set must be read at one instant
   */
  record ReadIndex(long requestId, Set<Set<CopySource.Scope>> scopeSets)
      implements ReplicaMessage {}

  /** Asks whether the backend lets {@code parts} be read after this message arrives. */
  record RightsCheck(long requestId, Table table, Set<Object> parts) implements ReplicaMessage {}

  /** The result of a {@link RightsCheck} is no longer needed. */
  record RightsCancellation(long requestId) implements ReplicaMessage {}

  /**
   * The use of a table since its previous {@code Demand}, by which the publisher selects segments.
   *
   * @param isBarrierAvoided whether a query has sent a statement since the barrier takes longer
   */
  record Demand(
      Table table,
      List<MissedScan> misses,
      Map<Long, SegmentHits> hitsBySegmentId,
      boolean isBarrierAvoided)
      implements ReplicaMessage {}

  /**
   * A scan that no segments covered.
   *
   * @param savedNanos its share of the backend time that a hit would have saved
   * @param statementNanos the duration of its fragment's statement; 0 if none has completed
   * @param weight the number of misses whose time {@code savedNanos} sums
   * @param tableRowCount the model's estimate, or NaN
   */
  record MissedScan(
      List<Constraint> constraints,
      BitSet columns,
      long savedNanos,
      long statementNanos,
      double tableRowCount,
      double weight) {}
}
