package dev.shunter.connector.postgresql.wire;

import dev.shunter.core.type.ByteOutput;
import java.io.IOException;
import java.io.OutputStream;

/** Buffers frontend messages, so that a pipeline leaves in one write. */
final class MessageWriter {
  private static final int RETAINED_CAPACITY = 8192;

  private ByteOutput buffer = new ByteOutput(RETAINED_CAPACITY);
  private int lengthOffset;

  MessageWriter beginMessage(char type) {
    return writeByte(type).beginUntypedMessage();
  }

  /** Begins a message of the start-up phase, which has no type byte. */
  MessageWriter beginUntypedMessage() {
    lengthOffset = buffer.size();
    return writeInt(0);
  }

  void endMessage() {
    buffer.setInt(lengthOffset, buffer.size() - lengthOffset);
  }

  MessageWriter writeByte(int value) {
    buffer.writeByte(value);
    return this;
  }

  MessageWriter writeShort(int value) {
    buffer.writeShort(value);
    return this;
  }

  MessageWriter writeInt(int value) {
    buffer.writeInt(value);
    return this;
  }

  MessageWriter writeBytes(byte[] bytes) {
    buffer.writeBytes(bytes);
    return this;
  }

  MessageWriter writeString(String value) {
    buffer.writeUtf8(value);
    return writeByte(0);
  }

  int getByteCount() {
    return buffer.size();
  }

  void flushTo(OutputStream output) throws IOException {
    output.write(buffer.getArray(), 0, buffer.size());
    if (buffer.size() > RETAINED_CAPACITY) {
      buffer = new ByteOutput(RETAINED_CAPACITY);
    }
    buffer.reset();
  }
}
