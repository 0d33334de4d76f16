package dev.shunter.segments.chunk;

import dev.shunter.core.vector.ValueDecoder;
import dev.shunter.core.vector.ValueEncoder;
import dev.shunter.segments.file.StoredFile;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A view of the distinct boxed values of a chunk's column, by code. The bytes are: whether the
 * values are text; their offsets; and the values, in UTF-8 or from a {@link ValueEncoder}.
 */
final class ValueDictionary {
  /** A shorter value is decoded faster than it is looked up, and a copy costs little. */
  private static final int MINIMUM_SHARED_BYTE_COUNT = 64;

  /** An array of all decoded values pays if they are at most this many per requested row. */
  private static final int MAXIMUM_VALUES_PER_ROW = 4;

  private final StoredFile file;
  private final boolean isText;
  private final PackedLongs offsets;

  ValueDictionary(StoredFile file, int offset) {
    this.file = file;
    isText = file.getBuffer().get(offset) != 0;
    offsets = new PackedLongs(file.getBuffer(), offset + 1);
  }

  static void writeValues(Object[] values, ValueEncoder output) {
    boolean isText = Arrays.stream(values).allMatch(String.class::isInstance);
    ValueEncoder encoder = new ValueEncoder(Long.BYTES * values.length);
    long[] ends = new long[values.length + 1];
    for (int code = 0; code < values.length; code++) {
      if (isText) {
        byte[] text = ((String) values[code]).getBytes(StandardCharsets.UTF_8);
        encoder.ensureRemaining(text.length).put(text);
      } else {
        encoder.writeValue(values[code]);
      }
      ends[code + 1] = encoder.ensureRemaining(0).position();
    }
    output.ensureRemaining(1).put((byte) (isText ? 1 : 0));
    PackedLongs.writeValues(ends, output);
    ByteBuffer encoded = encoder.ensureRemaining(0).flip();
    output.ensureRemaining(encoded.remaining()).put(encoded);
  }

  /**
   * Returns the value of each of {@code codes}. Each long value is decoded once, so that repeated
   * ones take no more memory than the dictionary.
   */
  @Nullable Object[] decodeValues(long[] codes, int nullCode) {
    @Nullable Object[] values = new Object[codes.length];
    if (nullCode <= MAXIMUM_VALUES_PER_ROW * codes.length) {
      @Nullable Object[] decoded = new Object[nullCode + 1];
      for (int index = 0; index < codes.length; index++) {
        int code = (int) codes[index];
        if (decoded[code] == null && code != nullCode) {
          decoded[code] = decodeValue((int) offsets.get(code), (int) offsets.get(code + 1));
        }
        values[index] = decoded[code];
      }
      return values;
    }
    Int2ObjectOpenHashMap<Object> longValues = null;
    for (int index = 0; index < codes.length; index++) {
      int code = (int) codes[index];
      if (code != nullCode) {
        int start = (int) offsets.get(code);
        int end = (int) offsets.get(code + 1);
        if (end - start < MINIMUM_SHARED_BYTE_COUNT) {
          values[index] = decodeValue(start, end);
        } else {
          longValues = longValues == null ? new Int2ObjectOpenHashMap<>() : longValues;
          values[index] = longValues.computeIfAbsent(code, _ -> decodeValue(start, end));
        }
      }
    }
    return values;
  }

  private Object decodeValue(int start, int end) {
    int offset = offsets.getEndOffset() + start;
    if (!isText) {
      // Only bytes that no fault has altered may be parsed.
      byte[] bytes = file.copyBytes(offset, end - start);
      return Objects.requireNonNull(new ValueDecoder(ByteBuffer.wrap(bytes)).readValue());
    }
    // After a fault, the offsets are arbitrary.
    Objects.checkFromIndexSize(offset, end - start, file.getByteCount());
    byte[] bytes = new byte[end - start];
    file.getBuffer().get(offset, bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
