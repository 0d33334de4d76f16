package dev.shunter.connector.lake.parquet;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sorted 32-bit hashes of a set of values. Unlike a Bloom filter, it still excludes a row group
 * for the thousands of keys of a bind join.
 */
public final class KeyHashes {
  /** The kinds whose values are equal exactly if their boxes are. */
  private static final Set<TypeKind> KINDS =
      EnumSet.of(
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.TEXT,
          TypeKind.UUID,
          TypeKind.DATE,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ);

  private final int[] hashes;

  private KeyHashes(int[] hashes) {
    this.hashes = hashes;
  }

  public static boolean canHash(Type type) {
    return KINDS.contains(type.kind());
  }

  /** Hashes boxed values, except NULL. */
  public static KeyHashes hashValues(Stream<? extends @Nullable Object> values) {
    int[] hashes = values.filter(Objects::nonNull).mapToInt(Objects::hashCode).toArray();
    Arrays.sort(hashes);
    int distinctCount = 0;
    for (int hash : hashes) {
      if (distinctCount == 0 || hash != hashes[distinctCount - 1]) {
        hashes[distinctCount++] = hash;
      }
    }
    return new KeyHashes(Arrays.copyOf(hashes, distinctCount));
  }

  /** Returns false only if the sets have no common value. */
  public boolean canIntersect(KeyHashes other) {
    if (hashes.length > other.hashes.length) {
      return other.canIntersect(this);
    }
    for (int hash : hashes) {
      if (Arrays.binarySearch(other.hashes, hash) >= 0) {
        return true;
      }
    }
    return false;
  }

  int getByteCount() {
    return hashes.length * Integer.BYTES;
  }
}
