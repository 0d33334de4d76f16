package dev.shunter.connector.lake.parquet;

import dev.shunter.core.concurrent.WorkMeter;

/** Bytes that are charged to the creating thread's meter until {@link #close}. Not thread-safe. */
public final class MemoryCharge implements AutoCloseable {
  private final WorkMeter meter = WorkMeter.getCurrent();
  private final double heldFraction;
  private long byteCount;

  public MemoryCharge() {
    this(Double.POSITIVE_INFINITY);
  }

  /** Each reader that charges this holds at most about {@code heldFraction} of its column chunk. */
  public MemoryCharge(double heldFraction) {
    this.heldFraction = heldFraction;
  }

  /** Returns how many bytes of a page's values the reader of a chunk of that size may hold. */
  long computePageByteLimit(long chunkByteCount) {
    return (long) (heldFraction * Math.max(1, chunkByteCount));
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
