package dev.shunter.pgwire;

import dev.shunter.core.type.ByteOutput;
import java.io.IOException;
import java.io.OutputStream;

/** Buffers the backend messages of one connection. */
final class MessageWriter {
  private static final int INITIAL_CAPACITY = 2048;
  private static final int RETAINED_CAPACITY = 16 * 1024;
  private static final int FLUSH_THRESHOLD = 60 * 1024;
  private static final int NO_MESSAGE = -1;

  private OutputStream output = OutputStream.nullOutputStream();
  private ByteOutput buffer = new ByteOutput(INITIAL_CAPACITY);
  private ClientEncoding encoding = ClientEncoding.UTF8;
  private int messageStart = NO_MESSAGE;

  void setOutput(OutputStream newOutput) {
    output = newOutput;
  }

  ClientEncoding getEncoding() {
    return encoding;
  }

  void setEncoding(ClientEncoding newEncoding) {
    encoding = newEncoding;
  }

  /** Returns the buffer, for appending to the current message. */
  ByteOutput getBuffer() {
    return buffer;
  }

  /** Starts a message. A message that an exception left incomplete is discarded. */
  MessageWriter begin(char type) {
    if (messageStart != NO_MESSAGE) {
      byte[] bytes = buffer.getArray();
      buffer = new ByteOutput(INITIAL_CAPACITY);
      buffer.writeBytes(bytes, 0, messageStart);
    }
    messageStart = buffer.size();
    return writeByte(type).writeInt32(0);
  }

  void end() {
    buffer.setInt(messageStart + 1, buffer.size() - messageStart - 1);
    messageStart = NO_MESSAGE;
  }

  MessageWriter writeByte(int value) {
    buffer.writeByte(value);
    return this;
  }

  MessageWriter writeInt16(int value) {
    buffer.writeShort(value);
    return this;
  }

  MessageWriter writeInt32(int value) {
    buffer.writeInt(value);
    return this;
  }

  MessageWriter writeBytes(byte[] bytes) {
    buffer.writeBytes(bytes);
    return this;
  }

  /** Writes a null-terminated string, with "?" for each character that the encoding lacks. */
  MessageWriter writeString(String text) {
    return writeBytes(text.getBytes(encoding.getCharset())).writeByte(0);
  }

  /** Creates a writer with the same encoding and no output, for {@link #sendMessagesOf}. */
  MessageWriter createDetached() {
    MessageWriter detached = new MessageWriter();
    detached.encoding = encoding;
    return detached;
  }

  /** Sends the buffer, and then that of {@code detached}. Called between messages. */
  void sendMessagesOf(MessageWriter detached) throws IOException {
    sendBuffer();
    output.write(detached.buffer.getArray(), 0, detached.buffer.size());
  }

  /** Sends the buffer if it is large. Called between messages, it bounds a connection's memory. */
  void flushIfFull() throws IOException {
    if (buffer.size() >= FLUSH_THRESHOLD) {
      sendBuffer();
    }
  }

  /** Sends the buffer, and releases it if a large response has grown it. */
  void flush() throws IOException {
    sendBuffer();
    if (buffer.getArray().length > RETAINED_CAPACITY) {
      buffer = new ByteOutput(INITIAL_CAPACITY);
    }
  }

  private void sendBuffer() throws IOException {
    output.write(buffer.getArray(), 0, buffer.size());
    buffer.reset();
  }
}
