package dev.shunter.segments.chunk;

import dev.shunter.core.vector.ValueDecoder;
import dev.shunter.core.vector.ValueEncoder;
import dev.shunter.segments.chunk.ColumnEncoder.EncodedColumn;
import dev.shunter.segments.file.StoredFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * The end of a {@link DataFile}, which describes it completely. Immutable.
 *
 * <p>The bytes are: a description of the content; the column indexes; for each chunk its row count,
 * and for each of its columns the length, the CRC32C and the least and greatest key; and then the
 * length and CRC32C of all this, and the format. The columns' bytes precede it in the same order.
 */
final class FileFooter {
  /** "SHC" and the version. */
  private static final int FORMAT = 0x01434853;

  private static final int TRAILER_BYTE_COUNT = 3 * Integer.BYTES;
  private static final int COLUMN_BYTE_COUNT = 2 * Integer.BYTES + 2 * Long.BYTES;

  private final byte[] encodedBytes;
  private final String description;
  private final BitSet columns;

  /** The position of each table column among those of the file, or -1. */
  private final int[] positions;

  private final int[] rowCounts;

  /** These are by position and then chunk, so that the bounds of one column are adjacent. */
  private final int[] offsets;

  private final int[] lengths;
  private final int[] checksums;
  private final long[] minimums;
  private final long[] maximums;

  /** Throws {@link dev.shunter.segments.file.DamagedFileException} unless the footer is intact. */
  FileFooter(StoredFile file) {
    encodedBytes = readVerifiedBytes(file);
    ByteBuffer buffer = ByteBuffer.wrap(encodedBytes, 0, encodedBytes.length - TRAILER_BYTE_COUNT);
    ValueDecoder decoder = new ValueDecoder(buffer);
    description = (String) Objects.requireNonNull(decoder.readValue());
    columns = BitSet.valueOf((byte[]) Objects.requireNonNull(decoder.readValue()));
    positions = new int[columns.length()];
    int columnCount = 0;
    for (int index = 0; index < positions.length; index++) {
      positions[index] = columns.get(index) ? columnCount++ : -1;
    }
    rowCounts = new int[buffer.remaining() / getChunkByteCount(columnCount)];
    offsets = new int[rowCounts.length * columnCount];
    lengths = new int[offsets.length];
    checksums = new int[offsets.length];
    minimums = new long[offsets.length];
    maximums = new long[offsets.length];
    int offset = 0;
    for (int ordinal = 0; ordinal < rowCounts.length; ordinal++) {
      rowCounts[ordinal] = buffer.getInt();
      for (int entry = ordinal; entry < offsets.length; entry += rowCounts.length) {
        offsets[entry] = offset;
        lengths[entry] = buffer.getInt();
        checksums[entry] = buffer.getInt();
        minimums[entry] = buffer.getLong();
        maximums[entry] = buffer.getLong();
        offset += lengths[entry];
      }
    }
  }

  /** Collects the entries of a footer. Not thread-safe. */
  static final class Builder {
    private final ValueEncoder output = new ValueEncoder(512);

    Builder(String description, BitSet columns) {
      output.writeValue(description);
      output.writeValue(columns.toByteArray());
    }

    /** Returns the footer's size with one more chunk. */
    int getNextByteCount(int columnCount) {
      return output.ensureRemaining(0).position()
          + getChunkByteCount(columnCount)
          + TRAILER_BYTE_COUNT;
    }

    void addChunk(int rowCount, List<EncodedColumn> columns) {
      ByteBuffer buffer = output.ensureRemaining(getChunkByteCount(columns.size()));
      buffer.putInt(rowCount);
      for (EncodedColumn column : columns) {
        buffer.putInt(column.bytes().length).putInt(column.checksum());
        buffer.putLong(column.minimum()).putLong(column.maximum());
      }
    }

    byte[] buildBytes() {
      ByteBuffer buffer = output.ensureRemaining(TRAILER_BYTE_COUNT);
      int length = buffer.position();
      buffer.putInt(length).putInt(StoredFile.computeChecksum(buffer.slice(0, length)));
      return Arrays.copyOf(buffer.putInt(FORMAT).array(), buffer.position());
    }
  }

  /** Returns the end of the file, which yields an equal footer. It must not be modified. */
  byte[] getEncodedBytes() {
    return encodedBytes;
  }

  String getDescription() {
    return description;
  }

  /** The caller must not modify the result. */
  BitSet getColumns() {
    return columns;
  }

  int getChunkCount() {
    return rowCounts.length;
  }

  int getRowCount(int ordinal) {
    return rowCounts[ordinal];
  }

  /** Returns the number of columns of all chunks together. */
  int getEntryCount() {
    return offsets.length;
  }

  /** Returns the argument of the following methods. Adjacent chunks have adjacent entries. */
  int getEntry(int ordinal, int columnIndex) {
    return positions[columnIndex] * rowCounts.length + ordinal;
  }

  int getOffset(int entry) {
    return offsets[entry];
  }

  int getLength(int entry) {
    return lengths[entry];
  }

  int getChecksum(int entry) {
    return checksums[entry];
  }

  long getMinimum(int entry) {
    return minimums[entry];
  }

  long getMaximum(int entry) {
    return maximums[entry];
  }

  private static int getChunkByteCount(int columnCount) {
    return Integer.BYTES + columnCount * COLUMN_BYTE_COUNT;
  }

  private static byte[] readVerifiedBytes(StoredFile file) {
    int end = file.getByteCount() - TRAILER_BYTE_COUNT;
    if (end >= 0) {
      ByteBuffer trailer =
          ByteBuffer.wrap(file.copyBytes(end, TRAILER_BYTE_COUNT)).order(ByteOrder.LITTLE_ENDIAN);
      int length = trailer.getInt();
      int checksum = trailer.getInt();
      if (trailer.getInt() == FORMAT && length >= 0 && length <= end) {
        file.verifyChecksum(end - length, length, checksum);
        return file.copyBytes(end - length, length + TRAILER_BYTE_COUNT);
      }
    }
    throw file.reportDamage("it does not end with the footer of a known format", null);
  }
}
