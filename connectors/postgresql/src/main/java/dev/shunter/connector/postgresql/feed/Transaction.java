package dev.shunter.connector.postgresql.feed;

import dev.shunter.connector.postgresql.wire.ReplicationConnection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The published changes of one transaction. It does not change once it is in the log. */
final class Transaction {
  private static final int OVERHEAD_BYTE_COUNT = 128;

  record Change(long relationOid, RowMessage message) {}

  final long xid;
  final List<Change> changes = new ArrayList<>(2);

  /** The relations with changes that {@link #changes} lacks. */
  final Set<Long> incompleteRelationOids = new HashSet<>();

  long commitLsn;
  long commitNanos;
  long byteCount = 3 * OVERHEAD_BYTE_COUNT;

  private final long byteLimit;

  Transaction(long xid, long byteLimit) {
    this.byteLimit = byteLimit;
    this.xid = xid;
  }

  /**
   * Copies {@code tuples}, unless the transaction is too large, or their message may have been cut.
   */
  void addChange(long relationOid, boolean isInsert, List<String> columnNames, ByteBuffer tuples) {
    if (byteCount + tuples.remaining() > byteLimit
        || tuples.remaining()
            > ReplicationConnection.MAXIMUM_MESSAGE_LENGTH - OVERHEAD_BYTE_COUNT) {
      incompleteRelationOids.add(relationOid);
      return;
    }
    byteCount += tuples.remaining() + OVERHEAD_BYTE_COUNT;
    ByteBuffer copy = ByteBuffer.allocate(tuples.remaining()).put(tuples).flip();
    changes.add(new Change(relationOid, new RowMessage(isInsert, columnNames, copy)));
  }
}
