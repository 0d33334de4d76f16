package dev.shunter.segments.chunk;

import dev.shunter.core.vector.LongVector;
import dev.shunter.segments.chunk.ColumnEncoder.EncodedColumn;
import dev.shunter.segments.file.FileStorage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The index of one column of a data file. It is itself a data file, with an entry for each row that
 * is not NULL, sorted by key. An entry has the key and the row's id: its chunk's ordinal, and below
 * that its number in the chunk. Immutable.
 */
record FileIndex(DataFile file) {
  private static final int KEY_COLUMN = 0;
  private static final int ROW_ID_COLUMN = 1;
  private static final BitSet COLUMNS = BitSet.valueOf(new long[] {0b11});
  private static final int RADIX_BIT_COUNT = 11;

  static FileIndex buildIndex(DataFile source, int columnIndex, FileStorage storage) {
    long[] keys = new long[source.getRowCount()];
    int[] rowIds = new int[keys.length];
    int entryCount = readKeys(source, columnIndex, keys, rowIds);
    sortEntries(keys, rowIds, entryCount);
    List<List<EncodedColumn>> chunks = new ArrayList<>();
    for (int start = 0; start < entryCount; start += Chunk.MAXIMUM_ROW_COUNT) {
      int end = Math.min(entryCount, start + Chunk.MAXIMUM_ROW_COUNT);
      chunks.add(
          List.of(
              encodeLongs(Arrays.copyOfRange(keys, start, end)),
              encodeLongs(Arrays.stream(rowIds, start, end).asLongStream().toArray())));
    }
    String description = "index of column %d of %s".formatted(columnIndex, source.getId());
    return new FileIndex(
        DataFileWriter.createFile(storage, description, COLUMNS, entryCount, chunks));
  }

  /**
   * Returns the first and the end position of each run of entries that match {@code keys}, or null
   * if they are more than {@code entryLimit} together.
   */
  @Nullable IntArrayList findEntries(KeyRanges keys, long entryLimit) {
    IntArrayList bounds = new IntArrayList(2);
    return file.getBytes().readBytes(() -> addBounds(keys, entryLimit, bounds)) ? bounds : null;
  }

  /** Passes the row id of each entry within {@code bounds} to {@code sink}. */
  void readRowIds(IntArrayList bounds, IntConsumer sink) {
    var _ =
        file.getBytes()
            .readBytes(
                () -> {
                  for (int index = 0; index < bounds.size(); index += 2) {
                    readRowIds(bounds.getInt(index), bounds.getInt(index + 1), sink);
                  }
                  return true;
                });
  }

  private void readRowIds(int start, int end, IntConsumer sink) {
    for (int position = start; position < end; position++) {
      CodedKeys rowIds =
          file.getChunk(position >>> Chunk.ROW_BIT_COUNT).getColumn(ROW_ID_COLUMN).getKeys();
      sink.accept((int) rowIds.getKey(rowIds.getCodes().get(position % Chunk.MAXIMUM_ROW_COUNT)));
    }
  }

  private boolean addBounds(KeyRanges keys, long entryLimit, IntArrayList bounds) {
    if (file.getChunkCount() == 0) {
      return true;
    }
    FileFooter footer = file.getFooter();
    long maximum = footer.getMaximum(footer.getEntry(file.getChunkCount() - 1, KEY_COLUMN));
    int index = keys.findFirstRange(footer.getMinimum(footer.getEntry(0, KEY_COLUMN)));
    long entryCount = 0;
    int end = 0;
    for (; index < keys.getRangeCount() && keys.getLow(index) <= maximum; index++) {
      int start = findPosition(keys.getLow(index), end);
      end =
          keys.getHigh(index) >= maximum
              ? file.getRowCount()
              : findPosition(keys.getHigh(index) + 1, start);
      entryCount += end - start;
      if (entryCount > entryLimit) {
        return false;
      } else if (start < end) {
        bounds.add(start);
        bounds.add(end);
      }
    }
    return true;
  }

  /** Returns the first position with at least {@code key}. It exists, and is not before start. */
  private int findPosition(long key, int start) {
    FileFooter footer = file.getFooter();
    int firstEntry = footer.getEntry(0, KEY_COLUMN);
    int low = start >>> Chunk.ROW_BIT_COUNT;
    int high = footer.getMaximum(firstEntry + low) < key ? file.getChunkCount() - 1 : low;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (footer.getMaximum(firstEntry + middle) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    int chunkStart = low << Chunk.ROW_BIT_COUNT;
    CodedKeys column = file.getChunk(low).getColumn(KEY_COLUMN).getKeys();
    return chunkStart
        + column
            .getCodes()
            .findFirstAtLeast(
                column.countCodesBelow(key),
                Math.max(0, start - chunkStart),
                footer.getRowCount(low));
  }

  /** Returns the number of rows that are not NULL. */
  private static int readKeys(DataFile source, int columnIndex, long[] keys, int[] rowIds) {
    int[] allRows = IntStream.range(0, Math.min(keys.length, Chunk.MAXIMUM_ROW_COUNT)).toArray();
    int entryCount = 0;
    for (int ordinal = 0; ordinal < source.getChunkCount(); ordinal++) {
      Chunk chunk = source.getChunk(ordinal);
      long[] values = new long[chunk.getRowCount()];
      LongVector vector =
          source
              .getBytes()
              .readBytes(
                  () -> {
                    chunk.getColumn(columnIndex).prefetchRows(values.length);
                    CodedKeys column = chunk.getColumn(columnIndex).getKeys();
                    return new LongVector(
                        values, column.gatherKeys(allRows, values), values.length, false);
                  });
      for (int row = 0; row < values.length; row++) {
        keys[entryCount] = values[row];
        rowIds[entryCount] = ordinal << Chunk.ROW_BIT_COUNT | row;
        entryCount += vector.isNull(row) ? 0 : 1;
      }
    }
    return entryCount;
  }

  /** A stable radix sort, so that the row ids of equal keys ascend and pack well. */
  private static void sortEntries(long[] keys, int[] rowIds, int count) {
    long minimum = Arrays.stream(keys, 0, count).min().orElse(0);
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      usedBits |= keys[index] - minimum;
    }
    long[] sourceKeys = keys;
    int[] sourceIds = rowIds;
    long[] targetKeys = new long[count];
    int[] targetIds = new int[count];
    int digitMask = (1 << RADIX_BIT_COUNT) - 1;
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
    for (int shift = Long.numberOfTrailingZeros(usedBits);
        shift < bitCount;
        shift += RADIX_BIT_COUNT) {
      int[] starts = new int[digitMask + 2];
      for (int index = 0; index < count; index++) {
        starts[1 + ((int) ((sourceKeys[index] - minimum) >>> shift) & digitMask)]++;
      }
      for (int digit = 0; digit <= digitMask; digit++) {
        starts[digit + 1] += starts[digit];
      }
      for (int index = 0; index < count; index++) {
        int position = starts[(int) ((sourceKeys[index] - minimum) >>> shift) & digitMask]++;
        targetKeys[position] = sourceKeys[index];
        targetIds[position] = sourceIds[index];
      }
      long[] sortedKeys = targetKeys;
      int[] sortedIds = targetIds;
      targetKeys = sourceKeys;
      targetIds = sourceIds;
      sourceKeys = sortedKeys;
      sourceIds = sortedIds;
    }
    System.arraycopy(sourceKeys, 0, keys, 0, count);
    System.arraycopy(sourceIds, 0, rowIds, 0, count);
  }

  private static EncodedColumn encodeLongs(long[] values) {
    return ColumnEncoder.encodeVector(new LongVector(values, null, values.length, false), false);
  }
}
