package dev.shunter.pgwire;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Arrays;
import java.util.function.Supplier;

/** The bytes of a client's CopyData messages, in a window that grows for a long row. */
final class CopyInput {
  private static final int INITIAL_CAPACITY = 32 << 10;

  /** The unread data is in {@code bytes} from {@code position} to {@code limit}, exclusive. */
  byte[] bytes = new byte[INITIAL_CAPACITY];

  int position;
  int limit;

  private final Supplier<Message> messages;
  private final int rowByteLimit;
  private boolean isDone;

  CopyInput(Supplier<Message> messages, int rowByteLimit) {
    this.messages = messages;
    this.rowByteLimit = rowByteLimit;
  }

  /** Receives until {@code byteCount} bytes are unread; returns false if the data ends before. */
  boolean requestBytes(int byteCount) {
    if (byteCount > rowByteLimit) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row of COPY data exceeds the limit of " + rowByteLimit + " bytes");
    }
    while (limit - position < byteCount && !isDone) {
      receiveMessage();
    }
    return limit - position >= byteCount;
  }

  /** Consumes {@code expected} if it comes next. */
  boolean acceptBytes(byte[] expected) {
    boolean isPresent =
        requestBytes(expected.length)
            && Arrays.equals(
                bytes, position, position + expected.length, expected, 0, expected.length);
    position += isPresent ? expected.length : 0;
    return isPresent;
  }

  /** Discards the data up to CopyDone. */
  void skipRemainingBytes() {
    do {
      position = limit;
    } while (requestBytes(1));
  }

  private void receiveMessage() {
    Message message = messages.get();
    if (message.findRejection() instanceof SqlException error) {
      throw error;
    }
    switch (message.getType()) {
      case 'd' -> appendData(message);
      case 'c' -> isDone = true;
      case 'f' ->
          throw new SqlException(
              SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.readString());
      case 'H', 'S' -> {} // A client may send these before it knows that its statement is COPY.
      default ->
          throw Message.createViolation(
              "unexpected message type 0x%02X during COPY from stdin".formatted(message.getType()));
    }
  }

  private void appendData(Message message) {
    int addedCount = message.getByteCount();
    if (addedCount > bytes.length - limit) {
      int unreadCount = limit - position;
      byte[] target = bytes;
      if (unreadCount + addedCount > bytes.length) {
        int capacity = Math.max(unreadCount + addedCount, 2 * unreadCount);
        WorkMeter.requireTemporaryBytes(3L * capacity);
        target = new byte[capacity];
      }
      System.arraycopy(bytes, position, target, 0, unreadCount);
      bytes = target;
      position = 0;
      limit = unreadCount;
    }
    message.copyRemainingBytes(bytes, limit);
    limit += addedCount;
  }
}
