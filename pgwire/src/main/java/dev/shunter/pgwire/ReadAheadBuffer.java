package dev.shunter.pgwire;

import dev.shunter.core.error.SqlException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The input that arrives while a statement runs, read to notice a disconnect. Thread-safe. */
final class ReadAheadBuffer {
  private static final int CHUNK_BYTE_COUNT = 4096;
  private static final int CHUNK_OVERHEAD_BYTE_COUNT = 80;
  private static final int FREE_BYTE_COUNT = 64 * 1024;

  /** Exceeds the sockets' buffers. A client that sends more has to wait for the statement. */
  private static final int BYTE_LIMIT = 16 << 20;

  private final Deque<ByteBuffer> chunks = new ArrayDeque<>(0);
  private MemoryBudget.@Nullable Account account;
  private long byteCount;
  private long reservedByteCount;
  private boolean isReading;
  private boolean isStopRequested;
  private volatile boolean isInUse;

  /** Reads {@code input} on another thread, until the next {@link #takeBytes}. */
  synchronized void startReading(
      InputStream input, MemoryBudget.Account newAccount, Runnable onDisconnect) {
    account = newAccount;
    isStopRequested = false;
    if (!isReading && tryReserveChunk()) {
      isReading = true;
      isInUse = true;
      Thread.startVirtualThread(() -> readChunks(input, onDisconnect));
    }
  }

  /**
   * Moves bytes to the end of {@code target} from {@code offset} on, and returns their number. It
   * is 0 only if no other thread reads the input.
   */
  int takeBytes(byte[] target, int offset) throws InterruptedIOException {
    if (!isInUse) {
      return 0;
    }
    synchronized (this) {
      isStopRequested = true;
      while (isReading && chunks.isEmpty()) {
        try {
          wait();
        } catch (InterruptedException _) {
          throw new InterruptedIOException();
        }
      }
      ByteBuffer chunk = chunks.peekFirst();
      int count = chunk == null ? 0 : Math.min(chunk.remaining(), target.length - offset);
      if (chunk != null && !chunk.get(target, offset, count).hasRemaining()) {
        byteCount -= CHUNK_OVERHEAD_BYTE_COUNT + chunks.removeFirst().capacity();
        reserveBytes(Math.min(reservedByteCount, byteCount - FREE_BYTE_COUNT));
      }
      isInUse = isReading || !chunks.isEmpty();
      return count;
    }
  }

  synchronized void close() {
    isStopRequested = true;
    reserveBytes(0);
  }

  private void readChunks(InputStream input, Runnable onDisconnect) {
    byte[] bytes = new byte[CHUNK_BYTE_COUNT];
    int count;
    do {
      try {
        count = input.read(bytes);
      } catch (IOException _) {
        count = -1;
      }
    } while (addChunk(bytes, count));
    if (count < 0) {
      onDisconnect.run();
    }
  }

  /** Returns whether to read another chunk. */
  private synchronized boolean addChunk(byte[] bytes, int count) {
    if (count > 0) {
      chunks.addLast(ByteBuffer.wrap(Arrays.copyOf(bytes, count)));
      byteCount += CHUNK_OVERHEAD_BYTE_COUNT + count;
    }
    isReading = count >= 0 && !isStopRequested && tryReserveChunk();
    notifyAll();
    return isReading;
  }

  private boolean tryReserveChunk() {
    try {
      reserveBytes(byteCount + CHUNK_BYTE_COUNT - FREE_BYTE_COUNT);
      return byteCount < BYTE_LIMIT;
    } catch (SqlException _) {
      return false;
    }
  }

  private void reserveBytes(long totalByteCount) {
    long newByteCount = Math.max(0, totalByteCount);
    if (account != null) {
      account.reserveBytes(newByteCount - reservedByteCount);
      reservedByteCount = newByteCount;
    }
  }
}
