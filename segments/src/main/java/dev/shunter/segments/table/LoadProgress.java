package dev.shunter.segments.table;

import dev.shunter.core.concurrent.CancellationToken;

/** What a running load and the store that has started it tell each other. Thread-safe. */
public final class LoadProgress {
  private final CancellationToken cancellation = new CancellationToken();
  private volatile boolean hasRows;

  public CancellationToken getCancellation() {
    return cancellation;
  }

  /** Tests whether the backend has begun to send rows. */
  public boolean hasRows() {
    return hasRows;
  }

  /** Records a batch of rows, and throws if the load is cancelled. */
  void recordBatch() {
    cancellation.throwIfCancelled();
    hasRows = true;
  }
}
