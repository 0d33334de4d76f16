package dev.shunter.connector.lake.parquet;

import dev.shunter.core.concurrent.WorkMeter;
import java.util.function.LongUnaryOperator;

/** Bytes that are charged to the creating thread's meter until {@link #close}. Not thread-safe. */
public final class MemoryCharge implements AutoCloseable {
  private static final long MAXIMUM_RETAINED_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 16;

  private final WorkMeter meter = WorkMeter.getCurrent();
  private final LongUnaryOperator pageByteLimit;
  private long byteCount;
  private long retainedByteCount;

  public MemoryCharge() {
    this(_ -> Long.MAX_VALUE);
  }

  /**
   * {@code pageByteLimit} maps a chunk's size to the bytes of a page's values that its reader
   * holds.
   */
  public MemoryCharge(LongUnaryOperator pageByteLimit) {
    this.pageByteLimit = pageByteLimit;
  }

  long computePageByteLimit(long chunkByteCount) {
    return pageByteLimit.applyAsLong(chunkByteCount);
  }

  /** Tests whether the retained dictionaries that exceed their columns' shares leave room. */
  boolean canRetainDictionary() {
    return retainedByteCount < MAXIMUM_RETAINED_BYTE_COUNT;
  }

  void retainDictionary(long dictionaryByteCount) {
    retainedByteCount += dictionaryByteCount;
  }

  void releaseDictionary(long dictionaryByteCount) {
    retainedByteCount -= dictionaryByteCount;
  }

  /** Raises 53200 if the statement has no memory left. A negative count releases bytes. */
  public void addBytes(long addedByteCount) {
    byteCount += addedByteCount;
    if (addedByteCount >= 0) {
      meter.chargeBytes(addedByteCount);
    } else {
      meter.releaseBytes(-addedByteCount);
    }
  }

  @Override
  public void close() {
    addBytes(-byteCount);
  }
}
