package dev.shunter.connector.postgresql.feed;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * A primary's snapshot, as the set of transaction ids that had finished. Of any two snapshots of a
 * server, one contains the other.
 *
 * @param endXid no id from this one on had finished
 * @param runningXids the lower ids that had not finished
 * @param insertLsn follows the commit record of each finished transaction
 */
public record Snapshot(long endXid, Set<Long> runningXids, long insertLsn) {
  /** Parses the text of a {@code pg_snapshot}. */
  public static Snapshot parseText(String text, long insertLsn) {
    List<Long> xids = Arrays.stream(text.replace(':', ',').split(",")).map(Long::valueOf).toList();
    return new Snapshot(xids.get(1), Set.copyOf(xids.subList(2, xids.size())), insertLsn);
  }

  /** Orders the snapshots of a server. */
  public long countFinishedXids() {
    return endXid - runningXids.size();
  }

  boolean hasFinished(long xid) {
    return xid < endXid && !runningXids.contains(xid);
  }

  /** Returns the ids that have finished since {@code earlier}, in ascending order. */
  public LongStream streamXidsSince(Snapshot earlier) {
    return LongStream.concat(
            earlier.runningXids.stream().mapToLong(Long::longValue).sorted(),
            LongStream.range(earlier.endXid, endXid))
        .filter(this::hasFinished);
  }
}
