package dev.shunter.model.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;

/** Writes the primitives of the stored formats to a growing buffer. */
final class BinaryWriter {
  private ByteBuffer buffer = ByteBuffer.allocate(1024);
  private final int formatVersion;

  /** Writes the format version, with which every encoding starts. */
  BinaryWriter(int formatVersion) {
    this.formatVersion = formatVersion;
    writeCount(formatVersion);
  }

  int getFormatVersion() {
    return formatVersion;
  }

  void writeBoolean(boolean value) {
    reserve(1).put((byte) (value ? 1 : 0));
  }

  /** Writes a number that is not negative, in one byte per seven bits. */
  void writeCount(long value) {
    long remainder = value;
    for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
      reserve(1).put((byte) (remainder | 0x80));
    }
    reserve(1).put((byte) remainder);
  }

  void writeLong(long value) {
    reserve(Long.BYTES).putLong(value);
  }

  void writeHalfFloat(float value) {
    reserve(Short.BYTES).putShort(Float.floatToFloat16(value));
  }

  void writeFloat(float value) {
    reserve(Float.BYTES).putFloat(value);
  }

  void writeDouble(double value) {
    reserve(Double.BYTES).putDouble(value);
  }

  void writeFloats(float[] values) {
    writeCount(values.length);
    for (float value : values) {
      writeFloat(value);
    }
  }

  void writeLongs(long[] values) {
    writeCount(values.length);
    for (long value : values) {
      writeLong(value);
    }
  }

  void writeBytes(byte[] bytes) {
    writeCount(bytes.length);
    reserve(bytes.length).put(bytes);
  }

  void writeText(String text) {
    writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  <T> void writeList(Collection<T> elements, Consumer<T> elementWriter) {
    writeCount(elements.size());
    elements.forEach(elementWriter);
  }

  byte[] toByteArray() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  private ByteBuffer reserve(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer = ByteBuffer.allocate(2 * buffer.capacity() + byteCount).put(buffer.flip());
    }
    return buffer;
  }
}
