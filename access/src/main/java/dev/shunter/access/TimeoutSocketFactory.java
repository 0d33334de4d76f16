package dev.shunter.access;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** Creates sockets with a read timeout, which also bounds each read of a TLS handshake. */
final class TimeoutSocketFactory extends SocketFactory {
  private final SocketFactory factory;
  private final int timeoutMillis;

  TimeoutSocketFactory(SocketFactory factory, int timeoutMillis) {
    this.factory = factory;
    this.timeoutMillis = timeoutMillis;
  }

  @Override
  public Socket createSocket() throws IOException {
    return setTimeout(factory.createSocket());
  }

  @Override
  public Socket createSocket(String host, int port) throws IOException {
    return setTimeout(factory.createSocket(host, port));
  }

  @Override
  public Socket createSocket(InetAddress host, int port) throws IOException {
    return setTimeout(factory.createSocket(host, port));
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return setTimeout(factory.createSocket(host, port, localHost, localPort));
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort)
      throws IOException {
    return setTimeout(factory.createSocket(host, port, localHost, localPort));
  }

  private Socket setTimeout(Socket socket) throws IOException {
    socket.setSoTimeout(timeoutMillis);
    return socket;
  }
}
