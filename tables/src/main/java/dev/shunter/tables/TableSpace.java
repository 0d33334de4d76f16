package dev.shunter.tables;

import com.google.common.util.concurrent.AtomicLongMap;
import dev.shunter.access.User;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.Batch;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.executor.memory.BatchBuffer;
import dev.shunter.executor.memory.QueryResources;
import java.util.function.LongSupplier;

/** The memory and the spill space that the tables of all sessions of a planner share. */
public final class TableSpace {
  /** The heap of a segment's objects, which stays in use when its rows spill. */
  private static final int SEGMENT_OVERHEAD_BYTE_COUNT = 512;

  /** Keeps most of the memory for queries, however many tables there are. */
  private static final int MEMORY_DIVISOR = 8;

  final KeyHashCache keyHashes = new KeyHashCache();

  private final QueryResources resources;
  private final LongSupplier userByteLimit;
  private final AtomicLongMap<String> byteCountsByAccount = AtomicLongMap.create();

  public TableSpace(QueryExecutor executor, LongSupplier userByteLimit) {
    this.userByteLimit = userByteLimit;
    resources = executor.createSharedResources(View.TEMPORARY_SCHEMA, MEMORY_DIVISOR);
  }

  /** Stores {@code batch} within the quota of {@code user}, or throws 53400. */
  LocalSegment createSegment(User user, Batch batch) {
    long byteCount = batch.estimateByteCount() + SEGMENT_OVERHEAD_BYTE_COUNT;
    String account = user.accountKey();
    long totalByteCount = byteCountsByAccount.addAndGet(account, byteCount);
    BatchBuffer buffer = new BatchBuffer(resources, Long.MAX_VALUE);
    LocalSegment segment =
        new LocalSegment(buffer, () -> byteCountsByAccount.addAndGet(account, -byteCount));
    try {
      if (totalByteCount > userByteLimit.getAsLong()) {
        throw new SqlException(
                SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                "the temporary tables of user \"%s\" exceed limits.temporary_table_size (%d bytes)"
                    .formatted(user.name(), userByteLimit.getAsLong()))
            .withHint("Drop a table. Rows that a transaction can still restore count as well.");
      }
      buffer.addBatch(batch);
      return segment;
    } catch (RuntimeException | Error failure) {
      segment.close();
      throw failure;
    }
  }
}
