package dev.shunter.segments.sharing;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The kinds of messages on the stream between a replica and a publisher: their first byte. */
enum Frame {
  /** The replica's first: the backend's group, and its server's identity. */
  HELLO,
  /** A replica's message that awaits an answer. */
  REQUEST,
  DEMAND,
  /** Asks for the whole version of a table whose deltas the replica has skipped. */
  RESEND,
  /** The publisher's first. The whole versions of all tables follow. */
  ACCEPTANCE,
  /** Follows the first versions. */
  SYNCHRONIZED,
  /** The beginning or the middle of a large {@link #MESSAGE}. */
  PART,
  MESSAGE,
  CLAIM,
  /** A {@link #REQUEST} has named a table that the publisher does not know. */
  UNREADABLE;

  interface Content {
    void writeTo(DataOutput output) throws IOException;
  }

  private static final Frame[] KINDS = values();

  static Frame readKind(byte[] frame) {
    return KINDS[frame[0]];
  }

  static DataInputStream openContent(byte[] frame) {
    return new DataInputStream(new ByteArrayInputStream(frame, 1, frame.length - 1));
  }

  byte[] encodeEmpty() {
    return new byte[] {(byte) ordinal()};
  }

  byte[] encodeContent(Content content) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(256);
    bytes.write(ordinal());
    try {
      content.writeTo(new DataOutputStream(bytes));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes.toByteArray();
  }
}
