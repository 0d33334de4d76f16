package dev.shunter.connector.lake.parquet;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.lake.store.RangeBuffers;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The {@link KeyHashes} of the row groups that look-ups have read, for columns whose bounds exclude
 * nothing. They are built from bytes that were fetched anyway. Thread-safe.
 */
public final class KeyIndex {
  private static final long MAXIMUM_BYTE_COUNT =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final int MAXIMUM_ROW_COUNT = 2 << 20;
  private static final int ENTRY_BYTE_COUNT = 160;
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);

  private record Key(StoredObject object, String columnName, int rowGroupIndex) {}

  private final AtomicLong byteCount = new AtomicLong();

  /** A full index admits nothing: evicting would make every look-up rebuild what the last did. */
  private final Cache<Key, KeyHashes> entries =
      Caffeine.newBuilder()
          .expireAfterAccess(IDLE_TIMEOUT)
          .<Key, KeyHashes>removalListener(
              (_, hashes, _) ->
                  byteCount.addAndGet(-requireNonNull(hashes).getByteCount() - ENTRY_BYTE_COUNT))
          .executor(Runnable::run)
          .build();

  public @Nullable KeyHashes findHashes(FileColumn column, int rowGroupIndex) {
    return entries.getIfPresent(
        new Key(column.getFile().getObject(), column.getName(), rowGroupIndex));
  }

  /** Indexes a row group whose whole chunk of {@code column} is in {@code buffers}. */
  public void addRowGroup(FileColumn column, int rowGroupIndex, RangeBuffers buffers) {
    int rowCount = column.getFile().getRowCount(rowGroupIndex);
    if (rowCount > MAXIMUM_ROW_COUNT
        || !buffers.isInMemory()
        || findHashes(column, rowGroupIndex) != null) {
      return;
    }
    entries.cleanUp();
    if (byteCount.get() >= MAXIMUM_BYTE_COUNT) {
      return;
    }
    try (MemoryCharge memory = new MemoryCharge()) {
      KeyHashes hashes =
          KeyHashes.hashValues(RowReader.streamValues(column, rowGroupIndex, buffers, memory));
      byteCount.addAndGet(hashes.getByteCount() + ENTRY_BYTE_COUNT);
      entries.put(new Key(column.getFile().getObject(), column.getName(), rowGroupIndex), hashes);
    } catch (SqlException _) {
      // An invalid value is an error only for a query that selects its row.
    }
  }
}
