package dev.shunter.executor.memory;

import dev.shunter.core.error.SqlException;

/** The memory that one data structure holds. Thread-safe. */
public final class Reservation implements AutoCloseable {
  private final QueryResources resources;
  private final long byteLimit;
  private long byteCount;

  Reservation(QueryResources resources, long byteLimit) {
    this.resources = resources;
    this.byteLimit = byteLimit;
  }

  /** Reserves {@code addedByteCount} more, or returns false if the caller must spill. */
  public synchronized boolean tryGrow(long addedByteCount) {
    if (addedByteCount > byteLimit - byteCount) {
      return false;
    }
    if (!resources.tryReserve(
        addedByteCount, byteCount + addedByteCount <= resources.getSmallByteLimit())) {
      return false;
    }
    byteCount += addedByteCount;
    return true;
  }

  /**
   * Reserves {@code addedByteCount} more for state that cannot spill.
   *
   * @param purpose names the state in the error message
   * @throws SqlException 53200 if the memory is not available
   */
  public synchronized void grow(long addedByteCount, String purpose) {
    if (addedByteCount <= 0) {
      resources.release(-addedByteCount);
    } else {
      resources.reserveRequired(addedByteCount, purpose);
    }
    byteCount += addedByteCount;
  }

  /** As {@link #grow}, but to a total of {@code newByteCount}, which may also be smaller. */
  public synchronized void resize(long newByteCount, String purpose) {
    grow(newByteCount - byteCount, purpose);
  }

  public synchronized void shrink(long releasedByteCount) {
    resources.release(releasedByteCount);
    byteCount -= releasedByteCount;
  }

  /** Releases everything. The reservation can grow again afterwards. */
  @Override
  public synchronized void close() {
    if (byteCount != 0) {
      resources.release(byteCount);
      byteCount = 0;
    }
  }
}
