package dev.shunter.tables;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** The sorted hashes of each segment's keys, which stand in for an index. Thread-safe. */
final class KeyHashCache {
  private static final int ENTRY_BYTE_COUNT = 256;

  private record Key(String segmentId, boolean omitsNulls, List<Integer> columnIndexes) {}

  private final Cache<Key, long[]> hashes =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 64)
          .expireAfterAccess(Duration.ofMinutes(10))
          .weigher((Key _, long[] values) -> ENTRY_BYTE_COUNT + Long.BYTES * values.length)
          .build();

  /** {@code computation} may wait for the CPU or a disk, so it runs outside the cache's locks. */
  long[] getHashes(
      Segment segment,
      boolean omitsNulls,
      List<Integer> columnIndexes,
      Supplier<long[]> computation) {
    Key key = new Key(segment.getId(), omitsNulls, columnIndexes);
    long[] values = hashes.getIfPresent(key);
    if (values == null) {
      values = computation.get();
      hashes.put(key, values);
    }
    return values;
  }
}
