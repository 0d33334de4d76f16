package dev.shunter.pgwire;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits the input of a connection into messages. */
final class MessageReader {
  private static final int INITIAL_CAPACITY = 4096;

  /** The decoded values and tokens of a message take several times its size. */
  private static final int DECODED_SIZE_FACTOR = 4;

  private MemoryBudget.@Nullable Account account;
  private MemoryBudget.@Nullable Account readAheadAccount;
  private ClientEncoding encoding = ClientEncoding.UTF8;
  private InputStream input = InputStream.nullInputStream();
  private byte[] buffer = new byte[INITIAL_CAPACITY];
  private int position;
  private int limit;

  private final ReadAheadBuffer readAhead = new ReadAheadBuffer();

  /** Charges large messages to {@code newAccount}; those before authentication are all small. */
  void setAccounts(MemoryBudget.Account newAccount, MemoryBudget.Account newReadAheadAccount) {
    readAheadAccount = newReadAheadAccount;
    account = newAccount;
  }

  void setEncoding(ClientEncoding newEncoding) {
    encoding = newEncoding;
  }

  /** Returns the buffer's memory to the budget. No message may be read afterwards. */
  void close() {
    reserveCapacity(0);
    readAhead.close();
  }

  private void reserveCapacity(int capacity) {
    if (account != null) {
      account.reserveBytes(
          DECODED_SIZE_FACTOR
              * (MemoryBudget.waiveIfSmall(capacity) - MemoryBudget.waiveIfSmall(buffer.length)));
    }
  }

  void setInput(InputStream newInput) {
    input = newInput;
  }

  boolean hasBufferedInput() {
    return position < limit;
  }

  /** Blocks until the first byte of the next message has arrived. */
  void waitForMessage() throws IOException {
    requireBytes(1);
  }

  /** Tests whether {@link #readMessage} would return without reading the socket. */
  boolean hasBufferedMessage() {
    return limit - position > Integer.BYTES
        && ByteBuffer.wrap(buffer).getInt(position + 1) < limit - position;
  }

  /** Reads a message that has no type byte. */
  Message readStartupMessage(int byteLimit) throws IOException {
    return readBody(0, byteLimit);
  }

  /**
   * Reads a message, blocking as needed.
   *
   * @throws SqlException if the length is invalid, after which the stream cannot be resumed
   */
  Message readMessage(int byteLimit) throws IOException {
    requireBytes(1);
    return readBody(buffer[position++] & 0xff, byteLimit);
  }

  /**
   * Reads on another thread until this connection's own thread reads again, which it must not be
   * doing. A blocking socket offers no other way to notice that the client has disconnected.
   */
  void readAhead(Runnable onDisconnect) {
    if (readAheadAccount != null) {
      readAhead.startReading(input, readAheadAccount, onDisconnect);
    }
  }

  private Message readBody(int type, int byteLimit) throws IOException {
    requireBytes(Integer.BYTES);
    int length = ByteBuffer.wrap(buffer).getInt(position);
    if (length < Integer.BYTES) {
      throw Message.createViolation("invalid message length " + length);
    }
    if (length > byteLimit) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "message of %s bytes exceeds the limit of %s bytes".formatted(length, byteLimit));
    }
    try {
      requireBytes(length);
    } catch (SqlException budgetError) {
      skipBytes(length);
      return Message.createRejected(type, budgetError);
    }
    position += length;
    return new Message(type, buffer, position - length + Integer.BYTES, position, encoding);
  }

  /** Discards the next {@code byteCount} bytes, and releases a large buffer meanwhile. */
  private void skipBytes(int byteCount) throws IOException {
    for (int remainingCount = byteCount; remainingCount > 0; ) {
      requireBytes(1);
      int skippedCount = Math.min(remainingCount, limit - position);
      position += skippedCount;
      remainingCount -= skippedCount;
    }
  }

  /** The buffer grows with the bytes that arrive, not with the length that a client declares. */
  private void requireBytes(int byteCount) throws IOException {
    while (limit - position < byteCount) {
      if (position > 0) {
        moveToBuffer(limit - position < INITIAL_CAPACITY ? INITIAL_CAPACITY : buffer.length);
      } else if (limit == buffer.length) {
        moveToBuffer(Math.min(byteCount, 2 * buffer.length));
      }
      int readCount = readAhead.takeBytes(buffer, limit);
      if (readCount == 0) {
        readCount = input.read(buffer, limit, buffer.length - limit);
      }
      if (readCount < 0) {
        throw new EOFException();
      }
      limit += readCount;
    }
  }

  /** Moves the unread bytes to the start of a buffer of {@code capacity} bytes. */
  private void moveToBuffer(int capacity) {
    byte[] target = buffer;
    if (capacity != buffer.length) {
      reserveCapacity(capacity);
      target = new byte[capacity];
    }
    int byteCount = limit - position;
    System.arraycopy(buffer, position, target, 0, byteCount);
    buffer = target;
    position = 0;
    limit = byteCount;
  }
}
