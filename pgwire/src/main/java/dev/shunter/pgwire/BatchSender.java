package dev.shunter.pgwire;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.vector.Batch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Sends the batches of one result in order. Those of a large result are encoded ahead on other
 * threads, since encoding takes several times as long as sending. Not thread-safe.
 */
final class BatchSender implements AutoCloseable {
  /** Writes one message per row. */
  @FunctionalInterface
  interface RowWriter {
    void writeRow(Batch batch, int row);
  }

  private static final int INLINE_ROW_COUNT = 2 * Batch.TARGET_ROW_COUNT;
  private static final int MAXIMUM_PENDING_COUNT = 4;

  /** A value's text can be far larger than the value, so later rows wait for their turn. */
  private static final int MAXIMUM_ENCODED_BYTE_COUNT = 1 << 20;

  /** Bounds the threads and the memory of all connections. Without a permit, a batch is inline. */
  private static final Semaphore PERMITS =
      new Semaphore(
          (int)
              Math.min(
                  Runtime.getRuntime().availableProcessors(),
                  Runtime.getRuntime().maxMemory() / (256L * Batch.TARGET_BYTE_COUNT)));

  /** The messages of the first {@code rowCount} rows of {@code batch}. */
  private record EncodedRows(Batch batch, MessageWriter messages, int rowCount) {}

  private final MessageWriter writer;
  private final RowWriter inlineWriter;
  private final Function<MessageWriter, RowWriter> writerFactory;
  private final Deque<CompletableFuture<EncodedRows>> pendingBatches = new ArrayDeque<>(0);
  private long rowCount;

  /** {@code writerFactory} creates writers for rows that follow those of {@code inlineWriter}. */
  BatchSender(
      MessageWriter writer,
      RowWriter inlineWriter,
      Function<MessageWriter, RowWriter> writerFactory) {
    this.writer = writer;
    this.inlineWriter = inlineWriter;
    this.writerFactory = writerFactory;
  }

  /** Returns the rows of all batches so far. */
  long getRowCount() {
    return rowCount;
  }

  void addBatch(Batch batch) throws IOException {
    if (pendingBatches.size() == MAXIMUM_PENDING_COUNT) {
      sendFirstPending();
    }
    if (rowCount >= INLINE_ROW_COUNT
        && batch.estimateByteCount() <= 2L * Batch.TARGET_BYTE_COUNT
        && acquirePermit()) {
      pendingBatches.add(
          CompletableFuture.supplyAsync(() -> encodeRows(batch), Thread::startVirtualThread));
    } else {
      sendAllPending();
      sendRows(batch, 0);
    }
    rowCount += batch.rowCount();
  }

  void sendAllPending() throws IOException {
    while (!pendingBatches.isEmpty()) {
      sendFirstPending();
    }
  }

  @Override
  public void close() {
    PERMITS.release(pendingBatches.size());
    pendingBatches.clear();
  }

  private boolean acquirePermit() throws IOException {
    while (!PERMITS.tryAcquire()) {
      if (pendingBatches.isEmpty()) {
        return false;
      }
      sendFirstPending();
    }
    return true;
  }

  private void sendFirstPending() throws IOException {
    EncodedRows encoded = pendingBatches.getFirst().join();
    writer.sendMessagesOf(encoded.messages);
    sendRows(encoded.batch, encoded.rowCount);
    pendingBatches.removeFirst();
    PERMITS.release();
  }

  private void sendRows(Batch batch, int firstRow) throws IOException {
    for (int row = firstRow; row < batch.rowCount(); row++) {
      inlineWriter.writeRow(batch, row);
      writer.flushIfFull();
    }
  }

  private EncodedRows encodeRows(Batch batch) {
    MessageWriter messages = writer.createDetached();
    RowWriter rowWriter = writerFactory.apply(messages);
    int row = 0;
    try {
      while (row < batch.rowCount() && messages.getBuffer().size() < MAXIMUM_ENCODED_BYTE_COUNT) {
        rowWriter.writeRow(batch, row++);
      }
    } catch (SqlException _) {
      // The connection's thread meets the error again, after it has sent the earlier rows.
      return new EncodedRows(batch, writer.createDetached(), 0);
    }
    return new EncodedRows(batch, messages, row);
  }
}
