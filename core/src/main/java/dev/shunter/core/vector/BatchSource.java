package dev.shunter.core.vector;

import java.util.Iterator;

/** A complete result, in memory or on disk, which can be read any number of times. */
public interface BatchSource extends AutoCloseable {
  long getRowCount();

  /** Starts a new pass over the batches. */
  Iterator<Batch> readBatches();

  /** Estimates the heap that an idle reader keeps in use even when the node is short of memory. */
  default long estimateReaderByteCount() {
    return 0;
  }

  /** Releases the memory and files. */
  @Override
  void close();
}
