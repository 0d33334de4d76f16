package dev.shunter.connector.neo4j.bolt;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.connector.neo4j.bolt.BoltConnection.Request;
import dev.shunter.connector.sql.network.Endpoint;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class BoltConnectionTest {
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final int VERSION_5_4 = 0x0405;
  private static final Structure SUCCESS = Structure.create(0x70, Map.of());
  private static final Structure IGNORED = Structure.create(0x7E);

  /** QRY1330. */
  @Test
  void reportsAnIgnoredStatementAsAFailureOfThatStatement() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
        BoltConnection connection =
            new BoltConnection(
                new Endpoint("127.0.0.1", server.getLocalPort(), null), null, Map.of())) {
      FutureTask<Socket> peer = new FutureTask<>(() -> acceptAndRespond(server));
      Thread.startVirtualThread(peer);
      connection.open(TIMEOUT_MILLIS);
      try (Socket _ = peer.get()) {
        Request request = new Request("RETURN 1", Map.of(), null, (_, _) -> {});
        assertThatThrownBy(() -> connection.runStatements(List.of(request), TIMEOUT_MILLIS))
            .isInstanceOf(BoltFailureException.class)
            .hasMessageContaining("Statement.ExecutionFailed");
      }
    }
  }

  /** Responds to the handshake, HELLO, LOGON and PULL, but not to RUN. */
  private static Socket acceptAndRespond(ServerSocket server) throws IOException {
    Socket socket = server.accept();
    new DataOutputStream(socket.getOutputStream()).writeInt(VERSION_5_4);
    PackStreamWriter.writeMessages(socket.getOutputStream(), List.of(SUCCESS, SUCCESS, IGNORED));
    return socket;
  }
}
