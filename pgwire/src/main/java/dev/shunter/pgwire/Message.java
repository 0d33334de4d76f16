package dev.shunter.pgwire;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The body of one frontend message. Valid until the next message is read. */
final class Message {
  private final int type;
  private final byte[] bytes;
  private final int end;
  private final int byteCount;
  private final ClientEncoding encoding;
  private int position;
  private @Nullable SqlException rejection;

  Message(int type, byte[] bytes, int start, int end, ClientEncoding encoding) {
    this.encoding = encoding;
    byteCount = end - start;
    this.type = type;
    this.bytes = bytes;
    this.end = end;
    position = start;
  }

  /** Returns a message whose content was discarded because of {@code error}. */
  static Message createRejected(int type, SqlException error) {
    Message message = new Message(type, new byte[0], 0, 0, ClientEncoding.UTF8);
    message.rejection = error;
    return message;
  }

  @Nullable SqlException findRejection() {
    return rejection;
  }

  static SqlException createViolation(String message) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, message);
  }

  int getType() {
    return type;
  }

  int getByteCount() {
    return byteCount;
  }

  ClientEncoding getEncoding() {
    return encoding;
  }

  int readByte() {
    return bytes[advance(1)] & 0xff;
  }

  int readUnsignedInt16() {
    return (readByte() << 8) | readByte();
  }

  int readInt32() {
    return (readUnsignedInt16() << 16) | readUnsignedInt16();
  }

  /** Reads a null-terminated string. */
  String readString() {
    for (int index = position; index < end; index++) {
      if (bytes[index] == 0) {
        String text = readText(index - position);
        position++;
        return text;
      }
    }
    throw createViolation("invalid string in message");
  }

  String readText(int byteCount) {
    return encoding.decodeText(bytes, advance(byteCount), byteCount);
  }

  String readRemainingText() {
    return readText(end - position);
  }

  byte[] readBytes(int byteCount) {
    int start = advance(byteCount);
    return Arrays.copyOfRange(bytes, start, start + byteCount);
  }

  void copyRemainingBytes(byte[] target, int offset) {
    System.arraycopy(bytes, position, target, offset, end - position);
    position = end;
  }

  void requireEnd() {
    if (position != end) {
      throw createViolation("invalid message format");
    }
  }

  /** Consumes {@code byteCount} bytes and returns the index of the first. */
  private int advance(int byteCount) {
    if (byteCount < 0 || byteCount > end - position) {
      throw createViolation("insufficient data left in message");
    }
    position += byteCount;
    return position - byteCount;
  }
}
