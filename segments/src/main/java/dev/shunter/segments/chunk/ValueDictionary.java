package dev.shunter.segments.chunk;

import dev.shunter.core.vector.ObjectVector;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** The distinct boxed values of a chunk's column, by code. Immutable. */
sealed interface ValueDictionary {
  /** Values that this many rows share, on average, stay objects. */
  int MINIMUM_BOXED_FREQUENCY = 64;

  Object getValue(int code);

  long getByteCount();

  static ValueDictionary create(Object[] values, int rowCount) {
    return values.length > 1 + rowCount / MINIMUM_BOXED_FREQUENCY
            && (values[0] instanceof String || values[0] instanceof byte[])
        ? new Concatenated(values)
        : new Boxed(new ObjectVector(values, values.length));
  }

  record Boxed(ObjectVector values) implements ValueDictionary {
    @Override
    public Object getValue(int code) {
      return Objects.requireNonNull(values.getValue(code));
    }

    @Override
    public long getByteCount() {
      return values.estimateByteCount();
    }
  }

  /** Text as UTF-8, or binary strings, without the 40 bytes of headers that each object takes. */
  final class Concatenated implements ValueDictionary {
    private final byte[] bytes;
    private final PackedLongs offsets;
    private final boolean isText;

    Concatenated(Object[] values) {
      isText = values[0] instanceof String;
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      long[] ends = new long[values.length + 1];
      for (int code = 0; code < values.length; code++) {
        output.writeBytes(
            values[code] instanceof String text
                ? text.getBytes(StandardCharsets.UTF_8)
                : (byte[]) values[code]);
        ends[code + 1] = output.size();
      }
      bytes = output.toByteArray();
      offsets = new PackedLongs(ends);
    }

    @Override
    public Object getValue(int code) {
      int start = (int) offsets.get(code);
      int end = (int) offsets.get(code + 1);
      return isText
          ? new String(bytes, start, end - start, StandardCharsets.UTF_8)
          : Arrays.copyOfRange(bytes, start, end);
    }

    @Override
    public long getByteCount() {
      return bytes.length + offsets.getByteCount();
    }
  }
}
