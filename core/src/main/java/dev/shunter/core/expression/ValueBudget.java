package dev.shunter.core.expression;

import static dev.shunter.core.error.SqlState.OUT_OF_MEMORY;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.vector.ObjectVector;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the boxed values that one evaluation holds at a time, and charges them to the thread's
 * {@link WorkMeter}. Those of a budget that is not closed stay charged. Not thread-safe.
 */
public final class ValueBudget implements AutoCloseable {
  private static final long MAXIMUM_BYTE_COUNT = 128L << 20;

  private final WorkMeter meter = WorkMeter.getCurrent();
  private long byteCount;

  /** Counts a newly computed value, and raises 53200 if the total exceeds the bound. */
  public void charge(@Nullable Object value) {
    chargeBytes(ObjectVector.estimateValueByteCount(value));
  }

  /** As {@link #charge}, for values whose size is known. */
  public void chargeBytes(long addedByteCount) {
    byteCount += addedByteCount;
    meter.chargeBytes(addedByteCount);
    if (byteCount > MAXIMUM_BYTE_COUNT) {
      throw new SqlException(
          OUT_OF_MEMORY,
          "the values that an expression computes for one batch of rows exceed "
              + MAXIMUM_BYTE_COUNT
              + " bytes");
    }
  }

  public long getByteCount() {
    return byteCount;
  }

  public void release(long releasedByteCount) {
    byteCount -= releasedByteCount;
    meter.releaseBytes(releasedByteCount);
  }

  public WorkMeter getMeter() {
    return meter;
  }

  @Override
  public void close() {
    release(byteCount);
  }
}
