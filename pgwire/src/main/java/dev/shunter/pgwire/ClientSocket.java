package dev.shunter.pgwire;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;

/**
 * A socket whose read is interrupted by {@link #shutdownInput}. At the end of its input, TLS 1.2
 * would also close the output, before the client has got the reason.
 */
final class ClientSocket extends Socket {
  private volatile boolean isInterrupted;

  /** Returns a listener that accepts sockets of this class. */
  static ServerSocket bindListener(InetSocketAddress address, int backlog) throws IOException {
    return new ServerSocket(address.getPort(), backlog, address.getAddress()) {
      @Override
      public Socket accept() throws IOException {
        Socket socket = new ClientSocket();
        implAccept(socket);
        return socket;
      }
    };
  }

  @Override
  public void shutdownInput() throws IOException {
    isInterrupted = true;
    super.shutdownInput();
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        int count = super.read(bytes, offset, length);
        if (count < 0 && isInterrupted) {
          throw new InterruptedIOException("the connection was terminated");
        }
        return count;
      }
    };
  }
}
