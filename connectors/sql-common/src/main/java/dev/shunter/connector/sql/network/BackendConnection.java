package dev.shunter.connector.sql.network;

import dev.shunter.core.concurrent.Timeouts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/** A connection that is used by one thread at a time, and that any thread may close. */
public abstract class BackendConnection implements AutoCloseable {
  /** Sends a request and reads its response. */
  @FunctionalInterface
  protected interface Exchange<T> {
    T run() throws IOException;
  }

  private final MonitoredSocket monitoredSocket = new MonitoredSocket();

  /** The plain socket, also below TLS: closing a TLS socket can block on a frozen peer. */
  protected final Socket socket = monitoredSocket;

  private final long creationNanos = System.nanoTime();
  private long idleSinceNanos;
  private volatile boolean isDropped;

  /** Tests whether the connection was opened, so that it may have been lost while it was idle. */
  public final boolean isOpened() {
    return socket.isConnected();
  }

  public final boolean isClosed() {
    return socket.isClosed();
  }

  /** Tests whether the connection was closed because the network had stopped delivering it. */
  public final boolean isDropped() {
    return isDropped;
  }

  /** Returns for how long the connection's user has waited for the next byte, or else 0. */
  public final long getBlockedNanos() {
    return monitoredSocket.getBlockedNanos();
  }

  /** Tests whether the pool must close the connection instead of keeping it idle. */
  protected boolean isExpired(long nowNanos) {
    return false;
  }

  /** Closes an idle connection, without blocking. */
  protected void closeGracefully() {
    close();
  }

  /** Has {@code listener} receive the byte count of each read. Call it before the first. */
  protected final void setReadListener(IntConsumer listener) {
    monitoredSocket.setReadListener(listener);
  }

  protected final long getCreationNanos() {
    return creationNanos;
  }

  /** Runs {@code exchange}, and closes the connection if that exceeds {@code timeoutMillis}. */
  protected final <T> T runWithTimeout(int timeoutMillis, Exchange<T> exchange) throws IOException {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    long startNanos = System.nanoTime();
    Future<?> timeout = Timeouts.scheduleAction(this::close, timeoutNanos);
    try {
      socket.setSoTimeout(0);
      return exchange.run();
    } catch (IOException exception) {
      throw isClosed() && System.nanoTime() - startNanos >= timeoutNanos
          ? new SocketTimeoutException("no complete response within " + timeoutMillis + " ms")
          : exception;
    } finally {
      timeout.cancel(false);
      if (System.nanoTime() - startNanos >= timeoutNanos) {
        // The timer must not close the connection under its next user.
        close();
      }
    }
  }

  /** Closes the socket without blocking, which makes blocked reads and writes throw. */
  @Override
  public final void close() {
    try {
      socket.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  protected final boolean hasReceivedSince(long timeNanos) {
    return monitoredSocket.getLastReceiveNanos() - timeNanos > 0;
  }

  /** Closes a connection that the network has stopped delivering. */
  public final void closeAsDropped() {
    isDropped = true;
    close();
  }

  long getIdleSinceNanos() {
    return idleSinceNanos;
  }

  void markIdle() {
    idleSinceNanos = System.nanoTime();
  }
}
