package dev.shunter.connector.postgresql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.core.concurrent.WorkMeter;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** Reads backend messages in place from one receive buffer, which grows for a large row. */
final class MessageReader {
  private static final int HEADER_LENGTH = 5;
  private static final int BUFFER_CAPACITY = 64 * 1024;

  /** PostgreSQL allocates no message above 1 GiB; a larger length is another protocol's data. */
  private static final int MAXIMUM_MESSAGE_LENGTH = 1 << 30;

  private final InputStream input;
  private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_CAPACITY);
  private int messageEnd;
  private int receivedEnd;

  MessageReader(InputStream input) {
    this.input = input;
  }

  /** Returns the type of the next message, whose content then starts at {@link #getBody}. */
  char readMessage() throws IOException {
    return readMessage(MAXIMUM_MESSAGE_LENGTH);
  }

  /**
   * Discards the end of a message that exceeds {@code maximumLength}, without buffering it.
   *
   * @param maximumLength above {@link #BUFFER_CAPACITY}, and the same in all calls
   */
  char readMessage(int maximumLength) throws IOException {
    receiveBytes(HEADER_LENGTH);
    char type = (char) buffer.get(messageEnd);
    int length = buffer.getInt(messageEnd + 1);
    if (length < Integer.BYTES || length > MAXIMUM_MESSAGE_LENGTH) {
      throw new ProtocolException("the server does not speak the PostgreSQL protocol");
    }
    int keptLength = Math.min(length, maximumLength);
    receiveBytes(keptLength + 1);
    input.skipNBytes(length - keptLength);
    buffer.position(messageEnd + HEADER_LENGTH);
    messageEnd += keptLength + 1;
    return type;
  }

  /** Returns the receive buffer, positioned at the unread content of the current message. */
  ByteBuffer getBody() {
    return buffer;
  }

  String readString() {
    int start = buffer.position();
    int end = start;
    while (buffer.get(end) != 0) {
      end++;
    }
    buffer.position(end + 1);
    return new String(buffer.array(), start, end - start, UTF_8);
  }

  byte[] readRemainingBytes() {
    byte[] bytes = new byte[messageEnd - buffer.position()];
    buffer.get(bytes);
    return bytes;
  }

  ByteBuffer sliceRemainingBytes() {
    return buffer.slice(buffer.position(), messageEnd - buffer.position());
  }

  /** Parses the current message, which is an ErrorResponse. */
  ServerErrorException readError() {
    String code = "";
    String message = "";
    String routine = "";
    String severity = "";
    for (byte field = buffer.get(); field != 0; field = buffer.get()) {
      String value = readString();
      switch (field) {
        case 'C' -> code = value;
        case 'M' -> message = value;
        case 'R' -> routine = value;
        case 'V' -> severity = value;
        default -> {}
      }
    }
    return new ServerErrorException(code, message, routine, severity);
  }

  /** Blocks until {@code byteCount} bytes follow the current message in the buffer. */
  private void receiveBytes(int byteCount) throws IOException {
    int availableCount = receivedEnd - messageEnd;
    if (availableCount >= byteCount) {
      return;
    }
    int capacity = Math.max(BUFFER_CAPACITY, Math.max(byteCount, availableCount));
    byte[] previous = buffer.array();
    if (capacity != buffer.capacity()) {
      WorkMeter.requireTemporaryBytes(3L * (capacity - BUFFER_CAPACITY));
      buffer = ByteBuffer.allocate(capacity);
    }
    System.arraycopy(previous, messageEnd, buffer.array(), 0, availableCount);
    messageEnd = 0;
    receivedEnd = availableCount;
    while (receivedEnd < byteCount) {
      int readCount = input.read(buffer.array(), receivedEnd, capacity - receivedEnd);
      if (readCount < 0) {
        throw new EOFException("the server closed the connection");
      }
      receivedEnd += readCount;
    }
  }
}
