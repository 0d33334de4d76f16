package dev.shunter.connector.mysql;

import dev.shunter.connector.sql.jdbc.JdbcEngine.Login;
import dev.shunter.connector.sql.network.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.Driver;
import org.mariadb.jdbc.HostAddress;
import org.mariadb.jdbc.export.ExceptionFactory;
import org.mariadb.jdbc.plugin.TlsSocketPlugin;

/** Makes the driver use Shunter's socket and TLS settings. The driver instantiates this class. */
public final class DriverSockets extends SocketFactory implements TlsSocketPlugin {
  private static final String TLS_PLUGIN_NAME = "shunter";

  /** COM_STMT_CLOSE of a statement that does not exist. The server sends no response. */
  private static final byte[] HEARTBEAT = {5, 0, 0, 0, 0x19, 0, 0, 0, 0};

  /** Holds the plain socket, until the driver layers TLS over it. */
  private static final ScopedValue<AtomicReference<Socket>> SOCKET = ScopedValue.newInstance();

  private static final ScopedValue<Endpoint> ENDPOINT = ScopedValue.newInstance();

  static {
    // The driver would log each error of the server, which can quote stored values.
    System.setProperty("mariadb.logging.disable", "true");
  }

  /** Logs in on a connected socket. */
  static Login logIn(Socket socket, Endpoint endpoint, MySqlConfiguration configuration)
      throws SQLException {
    Configuration options =
        Objects.requireNonNull(Configuration.parse("jdbc:mariadb://")).toBuilder()
            .addresses(HostAddress.from(configuration.host(), socket.getPort()))
            .database(configuration.database())
            .user(configuration.user())
            .password(Objects.requireNonNullElse(configuration.password(), ""))
            .socketFactory(DriverSockets.class.getName())
            // The endpoint's socket verifies the certificate during the handshake.
            .sslMode(endpoint.isTlsEnabled() ? "trust" : "disable")
            .tlsSocketType(TLS_PLUGIN_NAME)
            .allowPublicKeyRetrieval(!endpoint.isTlsEnabled())
            .allowLocalInfile(false)
            .permitRedirect(false)
            .allowMultiQueries(true)
            .tinyInt1isBit(false)
            .build();
    AtomicReference<Socket> channel = new AtomicReference<>(socket);
    Connection connection =
        ScopedValue.where(SOCKET, channel)
            .where(ENDPOINT, endpoint)
            .call(() -> Driver.connect(options));
    Socket finalChannel = Objects.requireNonNull(channel.get());
    return new Login(connection, () -> finalChannel.getOutputStream().write(HEARTBEAT));
  }

  @Override
  public Socket createSocket() {
    return Objects.requireNonNull(SOCKET.get().get());
  }

  @Override
  public Socket createSocket(String host, int port) {
    return createSocket();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    return createSocket();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    return createSocket();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    return createSocket();
  }

  @Override
  public SSLSocket createSocket(Socket socket, SSLSocketFactory driverFactory) throws IOException {
    SSLSocket secured = ENDPOINT.get().createTlsSocket(socket);
    SOCKET.get().set(secured);
    return secured;
  }

  @Override
  public String type() {
    return TLS_PLUGIN_NAME;
  }

  @Override
  public TrustManager[] getTrustManager(
      Configuration options, ExceptionFactory exceptionFactory, HostAddress address) {
    return new TrustManager[0];
  }

  @Override
  public KeyManager[] getKeyManager(Configuration options, ExceptionFactory exceptionFactory) {
    return new KeyManager[0];
  }

  @Override
  public void verify(String host, SSLSession session, long serverThreadId) {}
}
