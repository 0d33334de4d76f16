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
      return firstMinimum + ((word >>> (bit & 7)) & createMask(firstWidth));
    }
    int header = blocksOffset + (index >>> BLOCK_SHIFT) * BLOCK_HEADER_BYTE_COUNT;
    int layout = bytes.getInt(header + Long.BYTES);
    int bit = (index & (BLOCK_SIZE - 1)) * getWidth(layout);
    long word = bytes.getLong(bitsOffset + (layout >>> WIDTH_BIT_COUNT) + (bit >>> 3));
    return bytes.getLong(header) + ((word >>> (bit & 7)) & createMask(getWidth(layout)));
  }

  /**
   * Stores the values at {@code count} of {@code indexes}, from {@code start}, in {@code target}.
   */
  void gatherValues(int[] indexes, int start, int count, long[] target) {
    ByteBuffer source = bytes;
    int block = 0;
    int width = firstWidth;
    long mask = createMask(width);
    long minimum = firstMinimum;
    int offset = bitsOffset;
    if (blockCount == 1) {
      for (int position = 0; position < count; position++) {
        int bit = indexes[start + position] * width;
        target[position] = minimum + ((source.getLong(offset + (bit >>> 3)) >>> (bit & 7)) & mask);
      }
      return;
    }
    for (int position = 0; position < count; position++) {
      int index = indexes[start + position];
      if (index >>> BLOCK_SHIFT != block) {
        block = index >>> BLOCK_SHIFT;
        int layout = getLayout(block);
        width = getWidth(layout);
        mask = createMask(width);
        minimum = getMinimum(block);
        offset = bitsOffset + (layout >>> WIDTH_BIT_COUNT);
      }
      int bit = (index & (BLOCK_SIZE - 1)) * width;
      target[position] = minimum + ((source.getLong(offset + (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  /** Decodes {@code count} values from {@code start}, within one {@link #BLOCK_SIZE} values. */
  void copyValues(int start, int count, long[] target) {
    ByteBuffer source = bytes;
    int block = blockCount == 1 ? 0 : start >>> BLOCK_SHIFT;
    int layout = getLayout(block);
    int width = getWidth(layout);
    int offset = bitsOffset + (layout >>> WIDTH_BIT_COUNT);
    long mask = createMask(width);
    long minimum = getMinimum(block);
    int bit = (start - (block << BLOCK_SHIFT)) * width;
    for (int position = 0; position < count; position++, bit += width) {
      target[position] = minimum + ((source.getLong(offset + (bit >>> 3)) >>> (bit & 7)) & mask);
    }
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

  /** If there are several blocks, each has {@link #BLOCK_SIZE} values. */
  int getBlockCount() {
    return blockCount;
  }

  long getMinimum(int block) {
    return bytes.getLong(blocksOffset + block * BLOCK_HEADER_BYTE_COUNT);
  }

  /** Returns an upper bound of a block's values, if they are all below 2^56 and not negative. */
  long getUpperBound(int block) {
    return getMinimum(block)
        + createMask(Math.min(MAXIMUM_PACKED_WIDTH + 1, getWidth(getLayout(block))));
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

  private static long createMask(int width) {
    return width == Long.SIZE ? -1 : (1L << width) - 1;
  }
}
