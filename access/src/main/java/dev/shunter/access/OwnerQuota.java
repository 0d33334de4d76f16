package dev.shunter.access;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.shunter.catalog.AccountId;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.peers.Json;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A limit on the catalog entries that one account owns, which keeps it from filling their section.
 *
 * @param subject names what {@code size} counts, in the plural
 */
public record OwnerQuota<V>(
    String subject, ToLongFunction<V> size, long byteLimit, SqlState errorState) {
  private static final LoadingCache<Object, Integer> STORED_BYTE_COUNTS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(entry -> Json.encodeValue(entry).length);

  /** Returns the size of an immutable entry in the catalog. Each instance is encoded only once. */
  public static long countStoredBytes(Object entry) {
    return STORED_BYTE_COUNTS.get(entry);
  }

  /** Throws if an owner is above the limit {@code after} a change that has added to its entries. */
  public void checkChange(Collection<V> before, Collection<V> after, Function<V, String> owner) {
    Map<String, Long> previousByteCounts = sumByOwner(before, owner);
    sumByOwner(after, owner)
        .forEach(
            (ownerId, byteCount) -> {
              if (byteCount > Math.max(byteLimit, previousByteCounts.getOrDefault(ownerId, 0L))) {
                throw new SqlException(
                    errorState,
                    "the %s of user \"%s\" can have at most %d bytes, but would have %d"
                        .formatted(subject, AccountId.getUserName(ownerId), byteLimit, byteCount));
              }
            });
  }

  private Map<String, Long> sumByOwner(Collection<V> entries, Function<V, String> owner) {
    Map<String, Long> byteCounts = new HashMap<>();
    entries.forEach(
        entry -> byteCounts.merge(owner.apply(entry), size.applyAsLong(entry), Long::sum));
    return byteCounts;
  }
}
