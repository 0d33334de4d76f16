package dev.shunter.systemtest.conformance;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import javax.net.ServerSocketFactory;

/** Forwards loopback connections to a port, and closes them once a byte budget is spent. */
final class CuttingProxy implements AutoCloseable {
  /** Runs before a chunk of bytes is forwarded, on the thread of its connection. */
  interface Interceptor {
    /** Returns false to discard {@code chunk} and all later bytes in its direction. */
    boolean acceptChunk(String chunk) throws Exception;
  }

  private final ServerSocket listener;
  private final AtomicLong remainingByteCount = new AtomicLong(Long.MAX_VALUE);
  private final int targetPort;
  private final Set<Socket> clientSockets = ConcurrentHashMap.newKeySet();
  private volatile Interceptor interceptor = _ -> true;
  private volatile UnaryOperator<String> rewriter = UnaryOperator.identity();

  CuttingProxy(ServerSocketFactory factory, int targetPort) throws IOException {
    listener = factory.createServerSocket(0, 0, InetAddress.getLoopbackAddress());
    this.targetPort = targetPort;
    Thread.startVirtualThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Lets this many more bytes of responses pass; every response after them is cut. */
  void setResponseBudget(long byteCount) {
    remainingByteCount.set(byteCount);
  }

  /** Sets the interceptor of requests and responses. */
  void setInterceptor(Interceptor interceptor) {
    this.interceptor = interceptor;
  }

  /** Sets the function that replaces each accepted chunk, which it gets as ISO 8859-1. */
  void setRewriter(UnaryOperator<String> rewriter) {
    this.rewriter = rewriter;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  /** Refuses new connections, and closes the open ones. */
  void cutConnections() throws IOException {
    listener.close();
    for (Socket socket : clientSockets) {
      socket.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        clientSockets.add(client);
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        Thread.startVirtualThread(
            () -> forwardBytes(client, server, new AtomicLong(Long.MAX_VALUE)));
        Thread.startVirtualThread(() -> forwardBytes(server, client, remainingByteCount));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void forwardBytes(Socket source, Socket destination, AtomicLong budget) {
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      InputStream input = source.getInputStream();
      byte[] buffer = new byte[16_384];
      for (int count = input.read(buffer); count > 0; count = input.read(buffer)) {
        String chunk = new String(buffer, 0, count, StandardCharsets.ISO_8859_1);
        if (!interceptor.acceptChunk(chunk)) {
          input.transferTo(OutputStream.nullOutputStream());
          return;
        }
        byte[] bytes = rewriter.apply(chunk).getBytes(StandardCharsets.ISO_8859_1);
        int allowedCount = Math.clamp(budget.getAndAdd(-bytes.length), 0, bytes.length);
        destination.getOutputStream().write(bytes, 0, allowedCount);
        if (allowedCount < bytes.length) {
          return;
        }
      }
    } catch (IOException _) {
      // The opposite direction has closed both sockets.
    } catch (Exception exception) {
      throw new IllegalStateException("the interceptor failed", exception);
    } finally {
      clientSockets.remove(source);
    }
  }
}
