package dev.shunter.connector.postgresql.wire;

import dev.shunter.connector.sql.network.BackendConnection;
import dev.shunter.connector.sql.network.Endpoint;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;

/** A client of the replication protocol. One thread may read while another sends confirmations. */
public final class ReplicationConnection extends BackendConnection {
  public static final String APPLICATION_NAME = "shunter_feed";

  /** Bounds the memory of a row's message, which has uncompressed values. */
  public static final int MAXIMUM_MESSAGE_LENGTH = 8 << 20;

  private final MessageWriter writer = new MessageWriter();
  private MessageReader reader = new MessageReader(InputStream.nullInputStream());
  private OutputStream output = OutputStream.nullOutputStream();

  /** Connects and authenticates. A later command fails after {@code commandTimeout}. */
  public void openConnection(Login login, Duration commandTimeout) throws IOException {
    Socket channel =
        WireConnection.connectSocket(
            login.endpoint(), socket, Endpoint.SESSION_CONNECT_TIMEOUT_MILLIS);
    reader = new MessageReader(channel.getInputStream());
    output = channel.getOutputStream();
    new Authenticator(login, reader, writer)
        .logIn(
            output,
            Map.of("replication", "database", "application_name", APPLICATION_NAME),
            _ -> {});
    socket.setSoTimeout((int) commandTimeout.toMillis());
  }

  /** Returns when {@code command} has ended, or has started a stream. Ignores its rows. */
  public void runCommand(String command) throws IOException {
    writer.beginMessage('Q').writeString(command).endMessage();
    writer.flushTo(output);
    if (skipUntil("ZW") == 'W') {
      socket.setSoTimeout(0);
    }
  }

  /**
   * Returns the stream's next message, which is valid until the next call. A longer one is cut to
   * {@link #MAXIMUM_MESSAGE_LENGTH} bytes.
   */
  public ByteBuffer readStreamMessage() throws IOException {
    if (skipUntil("dcC") != 'd') {
      throw new EOFException("the server ended the replication stream");
    }
    return reader.sliceRemainingBytes();
  }

  /** Lets the server discard the WAL before {@code lsn}, and resets its timeout. */
  public void confirmLsn(long lsn) throws IOException {
    // The written, flushed and applied positions, the client's clock, and no request for a reply.
    ByteBuffer status =
        ByteBuffer.allocate(4 * Long.BYTES + 1).putLong(lsn).putLong(lsn).putLong(lsn);
    writer.beginMessage('d').writeByte('r').writeBytes(status.array()).endMessage();
    writer.flushTo(output);
  }

  private char skipUntil(String expectedTypes) throws IOException {
    while (true) {
      char type = reader.readMessage(MAXIMUM_MESSAGE_LENGTH);
      if (type == 'E') {
        throw reader.readError();
      }
      if (expectedTypes.indexOf(type) >= 0) {
        return type;
      }
    }
  }
}
