package dev.shunter.connector.clickhouse.copy;

import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.snapshot.Part;
import java.util.List;
import java.util.Set;

/**
 * The division of one part into chunks: ranges of the leading sort key that have equal widths.
 * Compared by identity, so a chunk never outlives the verification of its part.
 */
final class PartLayout {
  private static final int MINIMUM_CHUNK_ROW_COUNT = 1024;

  /** The rows of a part whose keys have the prefix {@code index}. */
  record Chunk(PartLayout part, long index) {
    KeyRange getKeyRange() {
      long firstKey = index << part.shift;
      return new KeyRange(
          Math.max(part.keys.minimumKey(), firstKey),
          Math.min(part.keys.maximumKey(), firstKey + ((1L << part.shift) - 1)));
    }
  }

  private final Part part;
  private final KeyRange keys;
  private final boolean isNew;
  private final int shift;
  private final long meanChunkRowCount;

  /** {@code isNew} is false for the parts that the table had when it was first read. */
  PartLayout(Part part, KeyRange keys, boolean isNew) {
    this.part = part;
    long rowCount = part.rowCount();
    this.keys = keys;
    this.isNew = isNew;
    double keyCount = (double) keys.maximumKey() - keys.minimumKey() + 1;
    shift =
        Math.clamp(
            Math.getExponent(keyCount * MINIMUM_CHUNK_ROW_COUNT / rowCount) + 1L, 0, Long.SIZE - 2);
    meanChunkRowCount =
        Math.ceilDiv(rowCount, (keys.maximumKey() >> shift) - (keys.minimumKey() >> shift) + 1);
  }

  Part getPart() {
    return part;
  }

  boolean isNew() {
    return isNew;
  }

  long getMeanChunkRowCount() {
    return meanChunkRowCount;
  }

  Chunk getChunk(long key) {
    return new Chunk(this, key >> shift);
  }

  /**
   * Adds the chunks that overlap {@code ranges}, or returns false once {@code chunks} has more than
   * {@code maximumCount}.
   */
  boolean collectChunks(List<KeyRange> ranges, Set<Chunk> chunks, int maximumCount) {
    for (KeyRange range : ranges) {
      long minimumKey = Math.max(range.minimumKey(), keys.minimumKey());
      long maximumKey = Math.min(range.maximumKey(), keys.maximumKey());
      long count = minimumKey > maximumKey ? 0 : (maximumKey >> shift) - (minimumKey >> shift) + 1;
      for (long offset = 0; offset < count; offset++) {
        chunks.add(new Chunk(this, (minimumKey >> shift) + offset));
        if (chunks.size() > maximumCount) {
          return false;
        }
      }
    }
    return true;
  }
}
