package dev.shunter.segments.chunk;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** An immutable array of integers that each take the same number of bits. */
final class PackedLongs {
  /** The most bits that one unaligned read of eight bytes always contains. */
  static final int MAXIMUM_PACKED_WIDTH = 56;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int bitWidth;
  private final long mask;

  /** Packs the first {@code count} of {@code values}, which are at most a chunk's rows. */
  PackedLongs(long[] values, int count) {
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      usedBits |= values[index];
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
    bitWidth = width > MAXIMUM_PACKED_WIDTH ? Long.SIZE : width;
    mask = width > MAXIMUM_PACKED_WIDTH ? -1 : (1L << width) - 1;
    bytes = new byte[count * bitWidth / Byte.SIZE + Long.BYTES];
    long word = 0;
    int filledBitCount = 0;
    int offset = 0;
    for (int index = 0; index < count; index++) {
      word |= values[index] << filledBitCount;
      filledBitCount += bitWidth;
      if (filledBitCount >= Long.SIZE) {
        WORDS.set(bytes, offset, word);
        offset += Long.BYTES;
        filledBitCount -= Long.SIZE;
        word = filledBitCount == 0 ? 0 : values[index] >>> (bitWidth - filledBitCount);
      }
    }
    WORDS.set(bytes, offset, word);
  }

  long get(int index) {
    int bit = index * bitWidth;
    return ((long) WORDS.get(bytes, bit >>> 3) >>> (bit & 7)) & mask;
  }

  int getBitWidth() {
    return bitWidth;
  }

  long getByteCount() {
    return 48L + bytes.length;
  }
}
