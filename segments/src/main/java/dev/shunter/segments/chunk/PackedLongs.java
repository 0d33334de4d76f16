package dev.shunter.segments.chunk;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * An immutable array of integers, each stored as its bit-packed offset from the least of its block.
 * There is only one block, unless neighbors are so close that several take less memory.
 */
final class PackedLongs {
  /** The most bits that one unaligned read of eight bytes always contains. */
  static final int MAXIMUM_PACKED_WIDTH = 56;

  static final int BLOCK_SIZE = 128;

  private static final int WIDTH_BIT_COUNT = 7;
  private static final int BLOCK_HEADER_BIT_COUNT = Long.SIZE + Integer.SIZE;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int blockShift;
  private final long[] minimums;

  /** The first byte of each block, and below it {@link #WIDTH_BIT_COUNT} bits for the bit width. */
  private final int[] layouts;

  /** Packs {@code values}, which are about as many as a chunk's rows at most. */
  PackedLongs(long[] values) {
    int blockCount = Math.max(1, Math.ceilDiv(values.length, BLOCK_SIZE));
    long[] blockMinimums = new long[blockCount];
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
      blockMinimums[block] = low;
      widths[block] = computeWidth(high - low);
      blockedBitCount += BLOCK_HEADER_BIT_COUNT + (long) widths[block] * BLOCK_SIZE;
      minimum = Math.min(minimum, low);
      maximum = Math.max(maximum, high);
    }
    int width = computeWidth(maximum - minimum);
    long bitCount = Math.min(blockedBitCount, (long) width * values.length);
    boolean isBlocked = bitCount == blockedBitCount;
    blockShift = isBlocked ? Integer.numberOfTrailingZeros(BLOCK_SIZE) : Integer.SIZE - 2;
    minimums = isBlocked ? blockMinimums : new long[] {minimum};
    layouts = isBlocked ? widths : new int[] {width};
    bytes = new byte[(int) (bitCount / Byte.SIZE) + Long.BYTES];
    int offset = 0;
    for (int block = 0; block < layouts.length; block++) {
      int endOffset = packBlock(values, block, layouts[block], offset);
      layouts[block] |= offset << WIDTH_BIT_COUNT;
      offset = endOffset;
    }
  }

  long get(int index) {
    int block = index >>> blockShift;
    int layout = layouts[block];
    int width = getWidth(layout);
    int bit = (index - (block << blockShift)) * width;
    return minimums[block] + (readBits(layout >>> WIDTH_BIT_COUNT, bit) & createMask(width));
  }

  /**
   * Stores the values at {@code count} of {@code indexes}, from {@code start}, in {@code target}.
   */
  void gatherValues(int[] indexes, int start, int count, long[] target) {
    if (layouts.length > 1) {
      for (int position = 0; position < count; position++) {
        target[position] = get(indexes[start + position]);
      }
      return;
    }
    int width = getWidth(layouts[0]);
    long mask = createMask(width);
    long minimum = minimums[0];
    for (int position = 0; position < count; position++) {
      target[position] = minimum + (readBits(0, indexes[start + position] * width) & mask);
    }
  }

  /** Decodes {@code count} values from {@code start}, within one {@link #BLOCK_SIZE} values. */
  void copyValues(int start, int count, long[] target) {
    int block = start >>> blockShift;
    int width = getWidth(layouts[block]);
    int offset = layouts[block] >>> WIDTH_BIT_COUNT;
    long mask = createMask(width);
    long minimum = minimums[block];
    int bit = (start - (block << blockShift)) * width;
    for (int position = 0; position < count; position++, bit += width) {
      target[position] = minimum + (readBits(offset, bit) & mask);
    }
  }

  /** If there are several blocks, each has {@link #BLOCK_SIZE} values. */
  int getBlockCount() {
    return layouts.length;
  }

  long getMinimum(int block) {
    return minimums[block];
  }

  /** Returns an upper bound of a block's values, if they are all below 2^56 and not negative. */
  long getUpperBound(int block) {
    return minimums[block]
        + createMask(Math.min(MAXIMUM_PACKED_WIDTH + 1, getWidth(layouts[block])));
  }

  long getByteCount() {
    return 72L + bytes.length + (long) layouts.length * BLOCK_HEADER_BIT_COUNT / Byte.SIZE;
  }

  private long readBits(int byteOffset, int bit) {
    return (long) WORDS.get(bytes, byteOffset + (bit >>> 3)) >>> (bit & 7);
  }

  /** Returns the offset of the next block. */
  private int packBlock(long[] values, int block, int width, int offset) {
    long word = 0;
    int filledBitCount = 0;
    int end = Math.min(values.length, (block + 1) << blockShift);
    for (int index = block << blockShift; index < end; index++) {
      long value = values[index] - minimums[block];
      word |= value << filledBitCount;
      filledBitCount += width;
      if (filledBitCount >= Long.SIZE) {
        WORDS.set(bytes, offset, word);
        offset += Long.BYTES;
        filledBitCount -= Long.SIZE;
        word = filledBitCount == 0 ? 0 : value >>> (width - filledBitCount);
      }
    }
    WORDS.set(bytes, offset, word);
    return offset;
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
