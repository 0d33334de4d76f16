package dev.shunter.executor.hash;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind.Storage;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.DoubleVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.batch.Vectors;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Numbers keys of any types in a hash table. NULL equals NULL.
 *
 * <p>Each key column becomes one long: the value itself, or its code in a dictionary. An entry of
 * the open-addressing table is a header (NULL flags and id) followed by those longs, so a look-up
 * touches one cache line.
 */
public final class KeyIndex implements KeyNumbering {
  public static final int ABSENT = -1;

  private static final int MAXIMUM_ARRAY_LENGTH = Integer.MAX_VALUE - 8;
  private static final int BLOCK_ROW_COUNT = 256;

  /**
   * A table of up to 64 KiB stays in a core's cache, also beside the other shards of a grouping.
   */
  private static final int CACHED_WORD_COUNT = 1 << 13;

  private static final VarHandle ENTRY_WORD = MethodHandles.arrayElementVarHandle(long[].class);
  private static final long NULL_FLAGS_MASK = -1L << Integer.SIZE;

  /** The longs of each key column, and each row's NULL flags in a header's layout. */
  private record EncodedKeys(long[][] words, long @Nullable [] nullFlags) {}

  private final @Nullable ValueDictionary[] dictionaries;
  private final int stride;
  private long[] entries;
  private int capacity;
  private int size;

  public KeyIndex(List<Type> types, int expectedSize) {
    dictionaries = new ValueDictionary[types.size()];
    for (int column = 0; column < dictionaries.length; column++) {
      if (needsDictionary(types, column)) {
        dictionaries[column] = new ValueDictionary(types.get(column));
      }
    }
    stride = dictionaries.length + 1;
    capacity = (int) computeCapacity(stride == 1 ? 1 : expectedSize);
    entries = allocateEntries();
  }

  /** Estimates the size of an index of {@code keyCount} keys, without the boxed values. */
  public static long estimateByteCount(List<Type> types, long keyCount) {
    long byteCount = computeCapacity(keyCount) * (types.size() + 1) * Long.BYTES;
    for (int column = 0; column < types.size(); column++) {
      byteCount += needsDictionary(types, column) ? keyCount * ValueDictionary.ENTRY_BYTE_COUNT : 0;
    }
    return byteCount;
  }

  /** Estimates the size after up to {@code addedKeyCount} further keys. */
  public long estimateByteCount(int addedKeyCount) {
    long byteCount =
        Math.max(capacity, computeCapacity((long) size + addedKeyCount)) * stride * Long.BYTES;
    for (ValueDictionary dictionary : dictionaries) {
      byteCount += dictionary == null ? 0 : dictionary.estimateByteCount();
    }
    return byteCount;
  }

  @Override
  public int getSize() {
    return size;
  }

  @Override
  public int[] addKeys(Batch keys) {
    EncodedKeys encoded = encodeKeys(keys, true);
    int[] ids = new int[keys.rowCount()];
    for (int row = 0; row < ids.length; row++) {
      prepareBlock(encoded, row, 0, ids.length, ids);
      int offset = findEntry(encoded, row, ids[row]);
      if (entries[offset] == 0) {
        entries[offset] = getNullFlags(encoded, row) | ++size;
        for (int column = 1; column < stride; column++) {
          entries[offset + column] = encoded.words[column - 1][row];
        }
        ids[row] = size - 1;
        if (size * 3L > capacity * 2L) {
          doubleCapacity();
        }
      } else {
        ids[row] = (int) entries[offset] - 1;
      }
    }
    return ids;
  }

  /**
   * Fills an empty index that was created for that many keys. The id of a key is one of its rows,
   * so ids are dense only if all keys differ.
   */
  public int[] addAllKeys(Batch keys, TaskRunner runner) {
    EncodedKeys encoded = encodeKeys(keys, true);
    int[] ids = new int[keys.rowCount()];
    AtomicInteger keyCount = new AtomicInteger();
    runner.runTasks(
        ids.length,
        (start, end) -> {
          int addedCount = 0;
          for (int row = start; row < end; row++) {
            prepareBlock(encoded, row, start, end, ids);
            ids[row] = claimEntry(encoded, row, ids[row]);
            addedCount += ids[row] == row ? 1 : 0;
          }
          keyCount.addAndGet(addedCount);
        });
    size = keyCount.get();
    return ids;
  }

  /** Compares with the row of another thread's entry, whose words may be unwritten as yet. */
  private int claimEntry(EncodedKeys keys, int row, int hash) {
    long nullFlags = getNullFlags(keys, row);
    for (int slot = hash & (capacity - 1); ; slot = (slot + 1) & (capacity - 1)) {
      int offset = slot * stride;
      long header = (long) ENTRY_WORD.getOpaque(entries, offset);
      if (header == 0) {
        header = (long) ENTRY_WORD.compareAndExchange(entries, offset, 0L, nullFlags | (row + 1));
      }
      if (header == 0) {
        for (int column = 1; column < stride; column++) {
          ENTRY_WORD.setOpaque(entries, offset + column, keys.words[column - 1][row]);
        }
        return row;
      }
      int otherRow = (int) header - 1;
      boolean isEqual = (header & NULL_FLAGS_MASK) == nullFlags;
      for (int column = 1; isEqual && column < stride; column++) {
        long[] words = keys.words[column - 1];
        long word = (long) ENTRY_WORD.getOpaque(entries, offset + column);
        isEqual = (word == 0 ? words[otherRow] : word) == words[row];
      }
      if (isEqual) {
        return otherRow;
      }
    }
  }

  @Override
  public int[] findKeys(Batch keys) {
    EncodedKeys encoded = encodeKeys(keys, false);
    int[] ids = new int[keys.rowCount()];
    if (stride == 1) {
      Arrays.fill(ids, (int) entries[findEntry(encoded, 0, 0)] - 1);
      return ids;
    }
    for (int row = 0; row < ids.length; row++) {
      prepareBlock(encoded, row, 0, ids.length, ids);
      ids[row] = (int) entries[findEntry(encoded, row, ids[row])] - 1;
    }
    return ids;
  }

  /** Returns the rows in which the ids from {@code firstNewId} up to the size first occur. */
  public int[] findFirstRows(int[] ids, int firstNewId) {
    int[] rows = new int[size - firstNewId];
    int count = 0;
    for (int row = 0; count < rows.length; row++) {
      if (ids[row] == firstNewId + count) {
        rows[count++] = row;
      }
    }
    return rows;
  }

  /**
   * At the first row of each block from {@code startRow} to {@code endRow}, stores the hashes of
   * the block's rows in {@code hashes}, and loads their first entries. These loads depend on no
   * branch, so their cache misses overlap.
   */
  private void prepareBlock(
      EncodedKeys keys, int firstRow, int startRow, int endRow, int[] hashes) {
    if ((firstRow - startRow) % BLOCK_ROW_COUNT != 0) {
      return;
    }
    int end = Math.min(endRow, firstRow + BLOCK_ROW_COUNT);
    for (int row = firstRow; row < end; row++) {
      long hash = getNullFlags(keys, row);
      for (long[] column : keys.words) {
        hash = addToHash(hash, column[row]);
      }
      hashes[row] = (int) hash;
    }
    long[] table = entries;
    if (table.length > CACHED_WORD_COUNT) {
      WorkMeter.chargeLoop(4L * (end - firstRow));
      int mask = capacity - 1;
      for (int row = firstRow; row < end; row++) {
        // The compiler cannot remove an opaque load.
        long _ = (long) ENTRY_WORD.getOpaque(table, (hashes[row] & mask) * stride);
      }
    }
  }

  /** Returns the offset of the key's entry, or of the empty entry where it belongs. */
  private int findEntry(EncodedKeys keys, int row, int hash) {
    long[] table = entries;
    long[][] words = keys.words;
    long nullFlags = getNullFlags(keys, row);
    int mask = capacity - 1;
    if (words.length == 1) {
      long word = words[0][row];
      for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
        long header = table[2 * slot];
        if (header == 0
            || (table[2 * slot + 1] == word && (header & NULL_FLAGS_MASK) == nullFlags)) {
          return 2 * slot;
        }
      }
    }
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      int offset = slot * stride;
      long difference = (table[offset] & NULL_FLAGS_MASK) ^ nullFlags;
      for (int column = 0; column < words.length; column++) {
        difference |= table[offset + 1 + column] ^ words[column][row];
      }
      if (difference == 0 || table[offset] == 0) {
        return offset;
      }
    }
  }

  private void doubleCapacity() {
    long[] oldEntries = entries;
    capacity *= 2;
    entries = allocateEntries();
    for (int offset = 0; offset < oldEntries.length; offset += stride) {
      if (oldEntries[offset] != 0) {
        long hash = oldEntries[offset] & NULL_FLAGS_MASK;
        for (int column = 1; column < stride; column++) {
          hash = addToHash(hash, oldEntries[offset + column]);
        }
        int slot = (int) hash & (capacity - 1);
        while (entries[slot * stride] != 0) {
          slot = (slot + 1) & (capacity - 1);
        }
        System.arraycopy(oldEntries, offset, entries, slot * stride, stride);
      }
    }
  }

  private long[] allocateEntries() {
    if (capacity <= 0 || (long) capacity * stride > MAXIMUM_ARRAY_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a hash table cannot grow beyond " + size + " keys");
    }
    return new long[capacity * stride];
  }

  private EncodedKeys encodeKeys(Batch keys, boolean isAdding) {
    int rowCount = keys.rowCount();
    long[][] words = new long[dictionaries.length][];
    long[] nullFlags = null;
    for (int column = 0; column < words.length; column++) {
      Vector vector = keys.getColumn(column);
      ValueDictionary dictionary = dictionaries[column];
      if (dictionary != null) {
        words[column] = dictionary.encodeValues(vector, rowCount, isAdding);
      } else if (vector instanceof LongVector longs && longs.nulls() == null) {
        words[column] = longs.values();
      } else {
        words[column] = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
          if (vector.isNull(row)) {
            nullFlags = nullFlags == null ? new long[rowCount] : nullFlags;
            nullFlags[row] |= 1L << (Integer.SIZE + column);
          } else if (vector instanceof DoubleVector doubles) {
            words[column][row] = Vectors.encodeDouble(doubles.values()[row]);
          } else {
            words[column][row] = ((LongVector) vector).values()[row];
          }
        }
      }
    }
    return new EncodedKeys(words, nullFlags);
  }

  /** A header has NULL flags for the first 32 columns; a dictionary encodes NULL by itself. */
  private static boolean needsDictionary(List<Type> types, int column) {
    Storage storage = types.get(column).kind().getStorage();
    return column >= Integer.SIZE || (storage != Storage.LONG && storage != Storage.DOUBLE);
  }

  private static long getNullFlags(EncodedKeys keys, int row) {
    return keys.nullFlags == null ? 0 : keys.nullFlags[row];
  }

  private static long addToHash(long hash, long word) {
    return HashCommon.murmurHash3(hash + word);
  }

  private static long computeCapacity(long keyCount) {
    return HashCommon.nextPowerOfTwo(keyCount + keyCount / 2 + 2);
  }
}
