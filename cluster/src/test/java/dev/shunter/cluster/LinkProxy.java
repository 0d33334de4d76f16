package dev.shunter.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Forwards one node's connections to another, so that a test can cut them. */
final class LinkProxy implements Closeable {
  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final int targetPort;
  private boolean isCut;
  private volatile boolean isOutboundHeld;
  private volatile boolean isInboundHeld;
  private volatile Duration latency = Duration.ZERO;
  private volatile long bytesPerSecond = Long.MAX_VALUE;

  LinkProxy(int targetPort) throws IOException {
    this.targetPort = targetPort;
    Thread.startVirtualThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  synchronized void setCut(boolean shouldCut) throws IOException {
    isCut = shouldCut;
    if (isCut) {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** Delays the dialing node's bytes without closing a connection, as dropped packets do. */
  void setOutboundHeld(boolean shouldHold) {
    isOutboundHeld = shouldHold;
  }

  /** Like {@link #setOutboundHeld}, for the bytes that the dialing node receives. */
  void setInboundHeld(boolean shouldHold) {
    isInboundHeld = shouldHold;
  }

  /** Delays the bytes of both directions, without limiting the bandwidth. */
  void setLatency(Duration newLatency) {
    latency = newLatency;
  }

  void limitBandwidth(long newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket source = listener.accept();
        Thread.startVirtualThread(() -> forwardConnection(source));
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void forwardConnection(Socket source) {
    try (source;
        var target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      synchronized (this) {
        if (isCut) {
          return;
        }
        sockets.add(source);
      }
      Thread.startVirtualThread(() -> copyBytes(target, source, () -> isInboundHeld));
      copyBytes(source, target, () -> isOutboundHeld);
    } catch (IOException _) {
      // The target is down.
    }
    sockets.remove(source);
  }

  private void copyBytes(Socket from, Socket to, BooleanSupplier isHeld) {
    try (to;
        ExecutorService writer = Executors.newSingleThreadExecutor(Thread.ofVirtual().factory())) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[16 << 10];
      for (int byteCount; (byteCount = from.getInputStream().read(buffer)) >= 0; ) {
        while (isHeld.getAsBoolean() && !listener.isClosed()) {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
        byte[] bytes = Arrays.copyOf(buffer, byteCount);
        long dueNanos = System.nanoTime() + latency.toNanos();
        Future<?> write =
            writer.submit(
                () -> {
                  TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
                  to.getOutputStream().write(bytes);
                  return null;
                });
        if (latency.isZero()) {
          write.get();
        }
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond);
      }
    } catch (IOException | ExecutionException | InterruptedException _) {
      // One end has closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
