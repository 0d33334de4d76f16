package dev.shunter.connector.lake.parquet;

import dev.shunter.core.concurrent.WorkMeter;

/** Bytes that are charged to the creating thread's meter until {@link #close}. Not thread-safe. */
public final class MemoryCharge implements AutoCloseable {
  private final WorkMeter meter = WorkMeter.getCurrent();
  private final long pageByteLimit;
  private long byteCount;

  public MemoryCharge() {
    this(Long.MAX_VALUE);
  }

  /** Each reader that charges this holds about {@code pageByteLimit} bytes of a page's values. */
  public MemoryCharge(long pageByteLimit) {
    this.pageByteLimit = pageByteLimit;
  }

  long getPageByteLimit() {
    return pageByteLimit;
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
