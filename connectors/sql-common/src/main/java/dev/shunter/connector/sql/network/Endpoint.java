package dev.shunter.connector.sql.network;

import dev.shunter.connector.sql.network.TlsConfiguration.Mode;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.connector.TlsTrust;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/** The address of a backend, and how connections to it are secured. */
public final class Endpoint {
  /** The time that a backend has to answer a cancellation. */
  public static final int RESPONSE_TIMEOUT_MILLIS = 2000;

  /** For a query: a slow backend is not a dead one, and a failed health check cancels the query. */
  public static final int SESSION_CONNECT_TIMEOUT_MILLIS = 30_000;

  private static final int KEEPALIVE_IDLE_SECONDS = 3;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 1;
  private static final int KEEPALIVE_PROBE_COUNT = 5;
  private static final int MAXIMUM_PORT = 65_535;
  private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|::1|127(\\.\\d+){3}");

  private final String host;
  private final int port;
  private final Mode mode;
  private final @Nullable SSLSocketFactory tlsFactory;

  /**
   * @param tls if null, TLS is off for a loopback host and fully verified for any other
   * @throws IllegalArgumentException if the port is out of range or the authority file is unusable
   */
  public Endpoint(String host, int port, @Nullable TlsConfiguration tls) {
    checkPort(port);
    this.host = host;
    this.port = port;
    if (tls == null) {
      mode = isLoopback() ? Mode.DISABLE : Mode.VERIFY_FULL;
    } else {
      mode = Objects.requireNonNullElse(tls.mode(), Mode.VERIFY_FULL);
    }
    tlsFactory =
        mode == Mode.DISABLE ? null : createTlsFactory(tls == null ? null : tls.authorityFile());
  }

  /** Throws {@code IllegalArgumentException} unless {@code port} is a TCP port. */
  public static void checkPort(int port) {
    if (port < 1 || port > MAXIMUM_PORT) {
      throw new IllegalArgumentException("port must be from 1 to 65535, but is " + port);
    }
  }

  public boolean isTlsEnabled() {
    return tlsFactory != null;
  }

  /** Connects {@code socket}, and sets its read timeout. Another thread may close it to abort. */
  public void connectSocket(Socket socket, int timeoutMillis) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    // The kernel's default notices a dropped connection after two hours.
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, KEEPALIVE_INTERVAL_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, KEEPALIVE_PROBE_COUNT);
    socket.setSoTimeout(timeoutMillis);
    try (var _ = QueryTimes.startConnecting()) {
      socket.connect(new InetSocketAddress(host, port), timeoutMillis);
    }
  }

  /** Performs the TLS handshake on a connected socket; returns it unchanged if TLS is off. */
  public Socket secureSocket(Socket socket) throws IOException {
    if (tlsFactory == null) {
      return socket;
    }
    SSLSocket secured = createTlsSocket(socket);
    try (var _ = QueryTimes.startConnecting()) {
      secured.startHandshake();
    }
    return secured;
  }

  /** Layers TLS over a connected socket, without starting the handshake. TLS must be on. */
  public SSLSocket createTlsSocket(Socket socket) throws IOException {
    SSLSocket secured =
        (SSLSocket) Objects.requireNonNull(tlsFactory).createSocket(socket, host, port, true);
    if (mode == Mode.VERIFY_FULL) {
      SSLParameters parameters = secured.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      secured.setSSLParameters(parameters);
    }
    return secured;
  }

  /** Returns {@code host:port}, with brackets around an IPv6 address. */
  public boolean isLoopback() {
    return LOOPBACK_HOST.matcher(host).matches();
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  private SSLSocketFactory createTlsFactory(@Nullable Path authorityFile) {
    if (mode != Mode.REQUIRE) {
      return TlsTrust.createContext(authorityFile).getSocketFactory();
    }
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {new UnverifiedTrustManager()}, null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("the JVM has no TLS provider", exception);
    }
  }

  /** Accepts every server certificate, as the mode {@code require} specifies. */
  private static final class UnverifiedTrustManager implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) {
      throw new UnsupportedOperationException("this trust manager is for client sockets");
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) {}

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
