package dev.shunter.core.vector;

import java.util.Iterator;

/** A complete result, in memory or on disk, which can be read any number of times. */
public interface BatchSource extends AutoCloseable {
  /** A pass over the batches, of which the first starts with the zero-based {@code firstRow}. */
  record Pass(long firstRow, Iterator<Batch> batches) {}

  long getRowCount();

  /** Starts a new pass over the batches. */
  Iterator<Batch> readBatches();

  /** Starts a new pass at the batch that has the zero-based {@code row}, or at an earlier one. */
  default Pass readBatchesFrom(long row) {
    return new Pass(0, readBatches());
  }

  /**
   * Estimates the heap that an idle reader keeps in use even when the node is short of memory,
   * including the encoding of a large row for a client.
   */
  default long estimateReaderByteCount() {
    return 0;
  }

  /** Releases the memory and files. */
  @Override
  void close();
}
