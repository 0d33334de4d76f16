package dev.shunter.connector.postgresql.wire;

import dev.shunter.connector.sql.network.Endpoint;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;

/** Aborts the statement of one connection, without retaining that connection's buffers. */
final class Canceller {
  private static final int CANCEL_REQUEST = (1234 << 16) | 5678;

  private final Endpoint endpoint;
  private final byte[] key;

  Canceller(Endpoint endpoint, byte[] key) {
    this.endpoint = endpoint;
    this.key = key;
  }

  /** Sends a CancelRequest, and waits until the server has processed it. */
  void sendRequest() throws IOException {
    try (Socket socket = new Socket()) {
      Socket channel =
          WireConnection.connectSocket(endpoint, socket, Endpoint.RESPONSE_TIMEOUT_MILLIS);
      MessageWriter request = new MessageWriter();
      request.beginUntypedMessage().writeInt(CANCEL_REQUEST).writeBytes(key).endMessage();
      request.flushTo(channel.getOutputStream());
      channel.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
  }
}
