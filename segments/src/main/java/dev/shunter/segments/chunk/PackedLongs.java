package dev.shunter.segments.chunk;

import dev.shunter.core.vector.ValueEncoder;
import java.nio.ByteBuffer;

/**
 * A view of an immutable array of integers, each stored as its bit-packed offset from the least of
 * its block. There is only one block, unless neighbors are so close that several take fewer bytes.
 *
 * <p>The bytes are: their count; the number of blocks; each block's minimum and layout; and the
 * bits. A layout has the block's first byte, and below it the bit width.
 */
final class PackedLongs {
  /** The most bits that one unaligned read of eight bytes always contains. */
  static final int MAXIMUM_PACKED_WIDTH = 56;

  static final int BLOCK_SIZE = 128;

  private static final int BLOCK_SHIFT = Integer.numberOfTrailingZeros(BLOCK_SIZE);
  private static final int WIDTH_BIT_COUNT = 7;
  private static final int HEADER_BYTE_COUNT = 2 * Integer.BYTES;
  private static final int BLOCK_HEADER_BYTE_COUNT = Long.BYTES + Integer.BYTES;

  /** By bit width: the mask of a value, how many values one read contains, and their first bits. */
  private static final long[] MASKS = new long[1 << WIDTH_BIT_COUNT];

  private static final int[] FIELD_COUNTS = new int[MASKS.length];
  private static final long[] LOWEST_FIELD_BITS = new long[MASKS.length];

  static {
    for (int width = 1; width < MASKS.length; width++) {
      MASKS[width] = -1L >>> Math.max(0, Long.SIZE - width);
      FIELD_COUNTS[width] = Math.max(1, MAXIMUM_PACKED_WIDTH / width);
      for (int field = 0; field < FIELD_COUNTS[width]; field++) {
        LOWEST_FIELD_BITS[width] |= 1L << (field * width);
      }
    }
  }

  private final ByteBuffer bytes;
  private final int blocksOffset;
  private final int bitsOffset;
  private final int endOffset;
  private final int blockCount;
  private final int firstWidth;
  private final long firstMinimum;

  PackedLongs(ByteBuffer bytes, int offset) {
    this.bytes = bytes;
    endOffset = offset + bytes.getInt(offset);
    blockCount = bytes.getInt(offset + Integer.BYTES);
    blocksOffset = offset + HEADER_BYTE_COUNT;
    bitsOffset = blocksOffset + blockCount * BLOCK_HEADER_BYTE_COUNT;
    firstMinimum = getMinimum(0);
    firstWidth = getWidth(getLayout(0));
  }

  /** Packs {@code values}, which are about as many as a chunk's rows at most. */
  static void writeValues(long[] values, ValueEncoder output) {
    int blockCount = Math.max(1, Math.ceilDiv(values.length, BLOCK_SIZE));
    long[] minimums = new long[blockCount];
    int[] widths = new int[blockCount];
    long blockedBitCount = 0;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int block = 0; block < blockCount; block++) {
      long low = Long.MAX_VALUE;
      long high = Long.MIN_VALUE;
      int end = Math.min(values.length, (block + 1) * BLOCK_SIZE);
      for (int index = block * BLOCK_SIZE; index < end; index++) {
        low = Math.min(low, values[index]);
        high = Math.max(high, values[index]);
      }
      minimums[block] = low;
      widths[block] = computeWidth(high - low);
      blockedBitCount += (long) widths[block] * BLOCK_SIZE;
      minimum = Math.min(minimum, low);
      maximum = Math.max(maximum, high);
    }
    int width = computeWidth(maximum - minimum);
    long bitCount = (long) width * values.length;
    if (blockedBitCount + (long) blockCount * BLOCK_HEADER_BYTE_COUNT * Byte.SIZE <= bitCount) {
      writeBlocks(values, BLOCK_SIZE, minimums, widths, blockedBitCount, output);
    } else {
      writeBlocks(values, values.length, new long[] {minimum}, new int[] {width}, bitCount, output);
    }
  }

  /** Returns the offset of what follows in the buffer. */
  int getEndOffset() {
    return endOffset;
  }

  long get(int index) {
    if (blockCount == 1) {
      int bit = index * firstWidth;
      long word = bytes.getLong(bitsOffset + (bit >>> 3));
      return firstMinimum + ((word >>> (bit & 7)) & MASKS[firstWidth]);
    }
    int header = blocksOffset + (index >>> BLOCK_SHIFT) * BLOCK_HEADER_BYTE_COUNT;
    int layout = bytes.getInt(header + Long.BYTES);
    int bit = (index & (BLOCK_SIZE - 1)) * getWidth(layout);
    long word = bytes.getLong(bitsOffset + (layout >>> WIDTH_BIT_COUNT) + (bit >>> 3));
    return bytes.getLong(header) + ((word >>> (bit & 7)) & MASKS[getWidth(layout)]);
  }

  /**
   * Stores the values at {@code count} of {@code indexes}, from {@code start}, in {@code target}.
   */
  void gatherValues(int[] indexes, int start, int count, long[] target) {
    if (count >= BLOCK_SIZE && areConsecutive(indexes, start, count)) {
      for (int position = 0; position < count; ) {
        int index = indexes[start] + position;
        int length = Math.min(count - position, BLOCK_SIZE - index % BLOCK_SIZE);
        copyValues(index, length, target, position);
        position += length;
      }
    } else if (blockCount == 1) {
      gatherFromOneBlock(indexes, start, count, target);
    } else {
      gatherFromBlocks(indexes, start, count, target);
    }
  }

  /**
   * Returns a bit for each of at most 64 values from {@code start}, which is a multiple of 64. It
   * is set if the value lies in the closed range from {@code low} to {@code high}. Neither these
   * nor any value may be negative.
   */
  long matchValues(int start, int count, long low, long high) {
    int block = blockCount == 1 ? 0 : start >>> BLOCK_SHIFT;
    int layout = getLayout(block);
    int width = getWidth(layout);
    long minimum = getMinimum(block);
    long lowOffset = Math.max(0, low - minimum);
    long highOffset = Math.min(high - minimum, MASKS[width] & Long.MAX_VALUE);
    if (lowOffset > highOffset || width == 0) {
      return lowOffset > highOffset ? 0 : MASKS[count];
    }
    // Compares all fields of a word at once. Their top bits stop the borrows of a subtraction.
    int fieldCount = FIELD_COUNTS[width];
    long topBits = LOWEST_FIELD_BITS[width] << (width - 1);
    long lows = lowOffset * LOWEST_FIELD_BITS[width];
    long highs = highOffset * LOWEST_FIELD_BITS[width];
    ByteBuffer source = bytes;
    int offset = bitsOffset + (layout >>> WIDTH_BIT_COUNT);
    int bit = (start - (block << BLOCK_SHIFT)) * width;
    long matches = 0;
    for (int position = 0; position < count; position += fieldCount, bit += fieldCount * width) {
      long word = source.getLong(offset + (bit >>> 3)) >>> (bit & 7);
      long atLeast = (word & ~lows) | (~(word ^ lows) & ((word | topBits) - (lows & ~topBits)));
      long atMost = (highs & ~word) | (~(word ^ highs) & ((highs | topBits) - (word & ~topBits)));
      matches |= Long.compress(atLeast & atMost, topBits) << position;
    }
    return matches & MASKS[count];
  }

  /**
   * Returns the first index from {@code start} up to {@code end} whose value is at least {@code
   * value}, or {@code end}. All values must ascend.
   */
  int findFirstAtLeast(long value, int start, int end) {
    if (blockCount > 1) {
      // The blocks' headers are adjacent, so this takes fewer cache misses.
      int low = (start >>> BLOCK_SHIFT) + 1;
      int high = Math.ceilDiv(end, BLOCK_SIZE);
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (getMinimum(middle) < value) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      start = Math.max(start, (low - 1) << BLOCK_SHIFT);
      end = Math.min(end, low << BLOCK_SHIFT);
    }
    while (start < end) {
      int middle = (start + end) >>> 1;
      if (get(middle) < value) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return start;
  }

  private static boolean areConsecutive(int[] indexes, int start, int count) {
    int difference = indexes[start] - start;
    if (indexes[start + count - 1] != start + count - 1 + difference) {
      return false;
    }
    int deviations = 0;
    for (int position = start; position < start + count; position++) {
      deviations |= indexes[position] ^ (position + difference);
    }
    return deviations == 0;
  }

  /** Decodes {@code count} values from {@code start}, within one {@link #BLOCK_SIZE} values. */
  private void copyValues(int start, int count, long[] target, int targetStart) {
    ByteBuffer source = bytes;
    int block = blockCount == 1 ? 0 : start >>> BLOCK_SHIFT;
    int layout = getLayout(block);
    int width = getWidth(layout);
    int offset = bitsOffset + (layout >>> WIDTH_BIT_COUNT);
    long mask = MASKS[width];
    long minimum = getMinimum(block);
    int bit = (start - (block << BLOCK_SHIFT)) * width;
    for (int position = targetStart; position < targetStart + count; position++, bit += width) {
      target[position] = minimum + ((source.getLong(offset + (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  private void gatherFromOneBlock(int[] indexes, int start, int count, long[] target) {
    ByteBuffer source = bytes;
    int width = firstWidth;
    long mask = MASKS[width];
    long minimum = firstMinimum;
    int offset = bitsOffset;
    for (int position = 0; position < count; position++) {
      int bit = indexes[start + position] * width;
      target[position] = minimum + ((source.getLong(offset + (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  private void gatherFromBlocks(int[] indexes, int start, int count, long[] target) {
    ByteBuffer source = bytes;
    for (int position = 0; position < count; position++) {
      int index = indexes[start + position];
      int header = blocksOffset + (index >>> BLOCK_SHIFT) * BLOCK_HEADER_BYTE_COUNT;
      int layout = source.getInt(header + Long.BYTES);
      int bit = (index & (BLOCK_SIZE - 1)) * getWidth(layout);
      long word = source.getLong(bitsOffset + (layout >>> WIDTH_BIT_COUNT) + (bit >>> 3));
      target[position] = source.getLong(header) + ((word >>> (bit & 7)) & MASKS[getWidth(layout)]);
    }
  }

  private long getMinimum(int block) {
    return bytes.getLong(blocksOffset + block * BLOCK_HEADER_BYTE_COUNT);
  }

  private int getLayout(int block) {
    return bytes.getInt(blocksOffset + block * BLOCK_HEADER_BYTE_COUNT + Long.BYTES);
  }

  private static void writeBlocks(
      long[] values,
      int blockSize,
      long[] minimums,
      int[] widths,
      long bitCount,
      ValueEncoder output) {
    int headerByteCount = HEADER_BYTE_COUNT + widths.length * BLOCK_HEADER_BYTE_COUNT;
    // The padding lets a reader load a whole long at the last value.
    int byteCount = headerByteCount + (int) (bitCount / Byte.SIZE) + Long.BYTES;
    ByteBuffer buffer = output.ensureRemaining(byteCount);
    int bitsOffset = buffer.position() + headerByteCount;
    int endOffset = buffer.position() + byteCount;
    buffer.putInt(byteCount).putInt(widths.length);
    int offset = bitsOffset;
    for (int block = 0; block < widths.length; block++) {
      int width = widths[block];
      long minimum = minimums[block];
      buffer.putLong(minimum).putInt((offset - bitsOffset) << WIDTH_BIT_COUNT | width);
      long word = 0;
      int filledBitCount = 0;
      int end = Math.min(values.length, (block + 1) * blockSize);
      for (int index = block * blockSize; index < end; index++) {
        long value = values[index] - minimum;
        word |= value << filledBitCount;
        filledBitCount += width;
        if (filledBitCount >= Long.SIZE) {
          buffer.putLong(offset, word);
          offset += Long.BYTES;
          filledBitCount -= Long.SIZE;
          word = filledBitCount == 0 ? 0 : value >>> (width - filledBitCount);
        }
      }
      buffer.putLong(offset, word);
    }
    buffer.position(endOffset);
  }

  private static int computeWidth(long unsignedRange) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(unsignedRange);
    return width > MAXIMUM_PACKED_WIDTH ? Long.SIZE : width;
  }

  private static int getWidth(int layout) {
    return layout & ((1 << WIDTH_BIT_COUNT) - 1);
  }
}
