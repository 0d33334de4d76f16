package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.core.vector.Batch;

/**
 * The number of documents that a fragment's cursors request at once, by the size of those that it
 * has returned. MongoDB's own limit is 16 MB for each cursor. Thread-safe.
 */
public final class BatchSize {
  private static final long TARGET_BYTE_COUNT = 2 << 20;
  private static final int MAXIMUM_DOCUMENT_COUNT = 4 * Batch.TARGET_ROW_COUNT;

  /** The default of 101 documents in the first batch would cost a look-up a second round trip. */
  private volatile int documentCount = 1024;

  public int getDocumentCount() {
    return documentCount;
  }

  public void recordBatch(int batchDocumentCount, long byteCount) {
    documentCount =
        Math.clamp(TARGET_BYTE_COUNT * batchDocumentCount / byteCount, 1, MAXIMUM_DOCUMENT_COUNT);
  }
}
