package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the log of a feed by the size of the copies that a gap in it would cost. The log exceeds
 * its least size only for a short time after a bulk change. Thread-safe.
 */
public final class FeedBudget {
  public static final long MINIMUM_BYTE_COUNT = 32 << 20;

  private static final long MAXIMUM_BYTE_COUNT =
      Math.max(MINIMUM_BYTE_COUNT, Runtime.getRuntime().maxMemory() / 32);

  /** A copy that no update has reached for half of this time is dropped. */
  private static final long RETENTION_NANOS = Duration.ofMinutes(2).toNanos();

  private final Map<Table, Long> byteCountsByTable = new HashMap<>();
  private volatile long copiedByteCount;

  /** Implements {@link CopySource#setCopiedByteCount}. */
  public synchronized void setCopiedByteCount(Table table, long byteCount) {
    byteCountsByTable.put(table, byteCount);
    byteCountsByTable.remove(table, 0L);
    copiedByteCount = byteCountsByTable.values().stream().mapToLong(Long::longValue).sum();
  }

  public long getCopiedByteCount() {
    return copiedByteCount;
  }

  public long getByteLimit() {
    return Math.min(MINIMUM_BYTE_COUNT + copiedByteCount, MAXIMUM_BYTE_COUNT);
  }

  /** Tests whether a log of {@code byteCount} must evict its oldest entry, of {@code ageNanos}. */
  public boolean requiresEviction(long byteCount, long ageNanos) {
    return byteCount > (ageNanos > RETENTION_NANOS ? MINIMUM_BYTE_COUNT : getByteLimit());
  }
}
