package dev.shunter.connector.lake.parquet;

import dev.shunter.core.concurrent.WorkMeter;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Bytes that are charged to the creating thread's meter until {@link #close}. Not thread-safe. */
public final class MemoryCharge implements AutoCloseable {
  private static final long MAXIMUM_RETAINED_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 16;

  private final WorkMeter meter = WorkMeter.getCurrent();
  private final LongUnaryOperator pageByteLimit;
  private final ReaderMemoryPool.@Nullable Reservation reservation;
  private final long cacheByteLimit;
  private long byteCount;
  private long retainedByteCount;
  private long cachedByteCount;

  public MemoryCharge() {
    this(null);
  }

  /** The bytes also count towards {@code reservation}. */
  public MemoryCharge(ReaderMemoryPool.@Nullable Reservation reservation) {
    this(reservation, _ -> Long.MAX_VALUE, 0);
  }

  /**
   * {@code pageByteLimit} maps a chunk's size to the bytes of a page's values that its reader
   * holds. {@code cacheByteLimit} bounds the cached stored bytes together with the retained
   * dictionaries. A retry after 53200 caches nothing.
   */
  public MemoryCharge(
      ReaderMemoryPool.@Nullable Reservation reservation,
      LongUnaryOperator pageByteLimit,
      long cacheByteLimit) {
    this.reservation = reservation;
    this.pageByteLimit = pageByteLimit;
    this.cacheByteLimit = reservation != null && reservation.isRetry() ? 0 : cacheByteLimit;
  }

  long computePageByteLimit(long chunkByteCount) {
    return pageByteLimit.applyAsLong(chunkByteCount);
  }

  /** As {@link ReaderMemoryPool.Reservation#isOversized}. */
  boolean isOversized() {
    return reservation != null && reservation.isOversized();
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

  /** Counts stored bytes that would otherwise be downloaded again, unless the cache is full. */
  boolean tryCacheBytes(long storedByteCount) {
    if (retainedByteCount + cachedByteCount + storedByteCount > cacheByteLimit) {
      return false;
    }
    cachedByteCount += storedByteCount;
    return true;
  }

  void releaseCachedBytes(long storedByteCount) {
    cachedByteCount -= storedByteCount;
  }

  /** As {@link WorkMeter#requireTemporaryBytes}. */
  void requireTemporaryBytes(long temporaryByteCount) {
    if (reservation != null) {
      reservation.addBytes(temporaryByteCount);
      reservation.addBytes(-temporaryByteCount);
    }
    WorkMeter.requireTemporaryBytes(temporaryByteCount);
  }

  /** Raises 53200 if the statement has no memory left. A negative count releases bytes. */
  public void addBytes(long addedByteCount) {
    if (reservation != null) {
      reservation.addBytes(addedByteCount);
    }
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
