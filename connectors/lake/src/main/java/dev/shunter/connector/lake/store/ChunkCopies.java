package dev.shunter.connector.lake.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the most used byte ranges of objects. A copy belongs to one version, which each query
 * takes from its own listing, so none is ever outdated. Thread-safe.
 */
public final class ChunkCopies {
  public static final ChunkCopies NONE = new ChunkCopies(0);

  /** A larger share of the budget would displace many copies to save one request. */
  private static final int MINIMUM_COPY_COUNT = 16;

  private static final int MAXIMUM_COPY_LENGTH = 1 << 20;
  private static final int ENTRY_BYTE_COUNT = 160;

  private record Key(StoredObject object, ByteRange range) {}

  private final long maximumLength;
  private final Cache<Key, byte[]> copies;

  public ChunkCopies(long byteCount) {
    maximumLength = Math.min(MAXIMUM_COPY_LENGTH, byteCount / MINIMUM_COPY_COUNT);
    copies =
        Caffeine.newBuilder()
            .maximumWeight(byteCount)
            .weigher((Key _, byte[] bytes) -> bytes.length + ENTRY_BYTE_COUNT)
            .executor(Runnable::run)
            .build();
  }

  @Nullable ByteBuffer findCopy(StoredObject object, ByteRange range) {
    return range.length() <= maximumLength
            && copies.getIfPresent(new Key(object, range)) instanceof byte[] bytes
        ? ByteBuffer.wrap(bytes)
        : null;
  }

  void offerCopy(StoredObject object, ByteRange range, ByteBuffer content) {
    if (range.length() <= maximumLength) {
      byte[] bytes = new byte[range.length()];
      content.get(0, bytes);
      copies.put(new Key(object, range), bytes);
    }
  }
}
