package dev.shunter.executor.batch;

import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import java.util.ArrayList;
import java.util.List;

/**
 * Merges tiny batches. It holds back only a small fraction of the rows seen so far, so a limit
 * downstream still ends the producer early. Thread-safe.
 */
public final class BatchCoalescer implements BatchSink {
  private static final int SEEN_ROWS_PER_PENDING_ROW = 256;

  private final BatchSink sink;
  private List<Batch> pendingBatches = new ArrayList<>();
  private long pendingRowCount;
  private long pendingByteCount;
  private long seenRowCount;

  public BatchCoalescer(BatchSink sink) {
    this.sink = sink;
  }

  @Override
  public synchronized void accept(Batch batch) {
    pendingBatches.add(batch);
    pendingRowCount += batch.rowCount();
    seenRowCount += batch.rowCount();
    boolean hasEnoughRows =
        pendingRowCount
            >= Math.min(Batch.TARGET_ROW_COUNT, seenRowCount / SEEN_ROWS_PER_PENDING_ROW);
    // The estimate reads each element of an array, which an apply can repeat in every batch.
    pendingByteCount += hasEnoughRows ? 0 : batch.estimateByteCount();
    if (hasEnoughRows || pendingByteCount >= Batch.TARGET_BYTE_COUNT) {
      flushBatches();
    }
  }

  public synchronized void flushBatches() {
    if (!pendingBatches.isEmpty()) {
      Batch batch = Batches.concatenate(pendingBatches);
      pendingBatches = new ArrayList<>();
      pendingRowCount = 0;
      pendingByteCount = 0;
      sink.accept(batch);
    }
  }
}
