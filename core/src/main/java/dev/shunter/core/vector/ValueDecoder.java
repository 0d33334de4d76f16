package dev.shunter.core.vector;

import dev.shunter.core.number.NonFiniteNumerics;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.NamedFieldList;
import dev.shunter.core.vector.ValueEncoder.ValueTag;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The inverse of {@link ValueEncoder}. */
public class ValueDecoder {
  private static final ValueTag[] VALUE_TAGS = ValueTag.values();

  protected final ByteBuffer buffer;

  /** {@code buffer} must wrap an array from its start. */
  public ValueDecoder(ByteBuffer buffer) {
    this.buffer = buffer.order(ByteOrder.LITTLE_ENDIAN);
  }

  protected @Nullable Object[] readValues(int count) {
    @Nullable Object[] values = new Object[count];
    for (int index = 0; index < count; index++) {
      values[index] = readValue();
    }
    return values;
  }

  public @Nullable Object readValue() {
    return switch (VALUE_TAGS[buffer.get()]) {
      case NULL -> null;
      case STRING -> {
        int length = buffer.getInt();
        int offset = buffer.position();
        buffer.position(offset + length);
        yield new String(buffer.array(), offset, length, StandardCharsets.UTF_8);
      }
      case DECIMAL -> {
        int scale = buffer.getInt();
        yield new BigDecimal(new BigInteger(readBytes()), scale);
      }
      case NON_FINITE_DECIMAL -> NonFiniteNumerics.fromDouble(buffer.getDouble());
      case LONG -> buffer.getLong();
      case DOUBLE -> buffer.getDouble();
      case BOOLEAN -> buffer.get() != 0;
      case BYTES -> readBytes();
      case INTERVAL -> new Interval(buffer.getInt(), buffer.getInt(), buffer.getLong());
      case UUID -> new UUID(buffer.getLong(), buffer.getLong());
      case LIST -> Arrays.asList(readValues(buffer.getInt()));
      case NAMED_FIELD_LIST -> {
        int fieldCount = buffer.getInt();
        List<String> names = Arrays.stream(readValues(fieldCount)).map(String.class::cast).toList();
        yield new NamedFieldList(names, Arrays.asList(readValues(fieldCount)));
      }
    };
  }

  private byte[] readBytes() {
    byte[] bytes = new byte[buffer.getInt()];
    buffer.get(bytes);
    return bytes;
  }
}
