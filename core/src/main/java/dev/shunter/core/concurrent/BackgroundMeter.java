package dev.shunter.core.concurrent;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** Charges the threads that work for no single statement to one limit of the process. */
public final class BackgroundMeter extends WorkMeter {
  private static final long BYTE_LIMIT = Runtime.getRuntime().maxMemory() / 16;
  private static final AtomicLong TOTAL_BYTE_COUNT = new AtomicLong();

  private long byteCount;

  private BackgroundMeter() {}

  /** Runs {@code action}, whose charges raise 53200 if all such actions exceed the limit. */
  public static void runTask(Runnable action) {
    BackgroundMeter meter = new BackgroundMeter();
    try {
      meter.runAsCurrent(
          () -> {
            action.run();
            return true;
          });
    } finally {
      TOTAL_BYTE_COUNT.addAndGet(-meter.byteCount);
    }
  }

  @Override
  public void runForked(Runnable action) {
    runTask(action);
  }

  @Override
  public long getByteLimit() {
    return BYTE_LIMIT;
  }

  @Override
  protected void reserveMemory(long newByteCount) {
    long addedByteCount = newByteCount - byteCount;
    if (TOTAL_BYTE_COUNT.addAndGet(addedByteCount) > BYTE_LIMIT && addedByteCount > 0) {
      TOTAL_BYTE_COUNT.addAndGet(-addedByteCount);
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "background work needs %d more bytes of memory, and its limit is %d"
              .formatted(addedByteCount, BYTE_LIMIT));
    }
    byteCount = newByteCount;
  }
}
