package dev.shunter.executor;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.memory.BatchBuffer;
import dev.shunter.executor.memory.QueryResources;
import dev.shunter.executor.runtime.WorkAccount;
import java.util.function.Consumer;

/** Collects the complete result of a run, in memory or on disk. */
final class ResultBuffers {
  private static final long MAXIMUM_MEMORY_BYTE_COUNT = 64 << 20;

  private ResultBuffers() {}

  /**
   * Runs {@code producer}, and returns the rows that it produces.
   *
   * @throws SqlException 54000 if they exceed {@code byteLimit}
   */
  static BatchSource collectResult(
      WorkAccount account, long byteLimit, Consumer<BatchSink> producer) {
    QueryResources resources = account.getResources();
    BatchBuffer result =
        new BatchBuffer(
            resources, Math.min(MAXIMUM_MEMORY_BYTE_COUNT, resources.getMemoryLimit() / 4));
    try {
      producer.accept(
          batch -> {
            if (result.getByteCount() + batch.estimateByteCount() > byteLimit) {
              throw new SqlException(
                      SqlState.PROGRAM_LIMIT_EXCEEDED,
                      "the result exceeds the limit of " + byteLimit + " bytes")
                  .withHint("Add a LIMIT, or select fewer rows or columns.");
            }
            result.addBatch(batch);
          });
    } catch (RuntimeException | Error exception) {
      result.close();
      throw exception;
    }
    return result;
  }
}
