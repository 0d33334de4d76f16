package dev.shunter.pgwire;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** A server of {@link ScriptedSession}s on a loopback port. */
final class TestServer implements SessionFactory, AutoCloseable {
  static final int MESSAGE_BYTE_LIMIT = 1 << 20;

  final ScriptedSession.Probe probe = new ScriptedSession.Probe();
  final BlockingQueue<Integer> forwardedProcessIds = new LinkedBlockingQueue<>();
  final PgServer server;
  private final Map<String, ScramVerifier> verifiers;

  TestServer() throws IOException {
    this(100, Duration.ofSeconds(30), Map.of());
  }

  TestServer(int connectionLimit, Duration timeout, Map<String, ScramVerifier> verifiers)
      throws IOException {
    this.verifiers = verifiers;
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        PgServer.start(
            new PgServerOptions(
                address,
                connectionLimit,
                timeout,
                MESSAGE_BYTE_LIMIT,
                8L * MESSAGE_BYTE_LIMIT,
                null),
            this);
  }

  Connection connect(String user, String password, String properties) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:" + server.getPort() + "/shunter?" + properties;
    return DriverManager.getConnection(url, user, password);
  }

  Connection connect(String properties) throws SQLException {
    return connect("ana", "", properties);
  }

  @Override
  public Login beginLogin(String userName) {
    return new Login() {
      @Override
      public Session openSession(ClientConnection connection) {
        return new ScriptedSession(probe);
      }

      @Override
      public boolean isPasswordRequired() {
        return !verifiers.isEmpty();
      }

      @Override
      public ScramVerifier findVerifier() {
        return verifiers.get(userName);
      }
    };
  }

  @Override
  public void forwardCancelRequest(int processId, int secretKey) {
    forwardedProcessIds.add(processId);
  }

  @Override
  public void close() {
    server.close();
  }
}
