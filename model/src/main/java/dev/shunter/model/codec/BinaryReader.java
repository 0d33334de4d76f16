package dev.shunter.model.codec;

import dev.shunter.model.Formats;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Reads what {@link BinaryWriter} wrote. */
final class BinaryReader {
  private final ByteBuffer buffer;
  private final int formatVersion;

  /** Checks the format version, with which every encoding starts. */
  BinaryReader(byte[] bytes, String formatName) {
    buffer = ByteBuffer.wrap(bytes);
    formatVersion = readSmallCount();
    if (formatVersion < Formats.OLDEST || formatVersion > Formats.NEWEST) {
      throw new UnknownFormatException(formatName, formatVersion);
    }
  }

  int getFormatVersion() {
    return formatVersion;
  }

  boolean readBoolean() {
    return buffer.get() != 0;
  }

  long readCount() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  int readSmallCount() {
    return Math.toIntExact(readCount());
  }

  long readLong() {
    return buffer.getLong();
  }

  float readHalfFloat() {
    return Float.float16ToFloat(buffer.getShort());
  }

  float readFloat() {
    return buffer.getFloat();
  }

  double readDouble() {
    return buffer.getDouble();
  }

  float[] readFloats() {
    float[] values = new float[readSmallCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] = readFloat();
    }
    return values;
  }

  long[] readLongs() {
    long[] values = new long[readSmallCount()];
    Arrays.setAll(values, _ -> readLong());
    return values;
  }

  byte[] readBytes() {
    byte[] bytes = new byte[readSmallCount()];
    buffer.get(bytes);
    return bytes;
  }

  String readText() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  <T> List<T> readList(Supplier<T> elementReader) {
    int size = readSmallCount();
    List<T> elements = new ArrayList<>(size);
    while (elements.size() < size) {
      elements.add(elementReader.get());
    }
    return elements;
  }
}
