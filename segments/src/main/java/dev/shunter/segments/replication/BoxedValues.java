package dev.shunter.segments.replication;

import dev.shunter.core.vector.ValueDecoder;
import dev.shunter.core.vector.ValueEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes the boxed values of messages. */
final class BoxedValues {
  private static final int INITIAL_CAPACITY = 256;

  private BoxedValues() {}

  static void writeValue(@Nullable Object value, DataOutput output) throws IOException {
    ValueEncoder encoder = new ValueEncoder(INITIAL_CAPACITY);
    encoder.writeValue(value);
    ByteBuffer buffer = encoder.ensureRemaining(0);
    output.writeInt(buffer.position());
    output.write(buffer.array(), 0, buffer.position());
  }

  static @Nullable Object readValue(DataInput input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return new ValueDecoder(ByteBuffer.wrap(bytes)).readValue();
  }
}
