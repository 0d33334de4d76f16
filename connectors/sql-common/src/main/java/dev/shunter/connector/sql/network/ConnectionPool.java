package dev.shunter.connector.sql.network;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Idle connections to one backend. The most recently used is reused first, so that a surplus stays
 * idle and expires. It never blocks: the executor bounds the number of connections in use.
 */
public final class ConnectionPool<C extends BackendConnection> implements AutoCloseable {
  private final Supplier<C> connectionFactory;
  private final long idleTimeoutNanos;
  private final Deque<C> idleConnections = new ArrayDeque<>();
  private boolean isClosed;

  /**
   * @param connectionFactory creates a connection without opening it
   */
  public ConnectionPool(Supplier<C> connectionFactory, Duration idleTimeout) {
    this.connectionFactory = connectionFactory;
    idleTimeoutNanos = idleTimeout.toNanos();
  }

  /** Returns an idle connection, or a new one that is not opened yet. */
  public synchronized C acquireConnection() {
    closeExpiredConnections();
    return idleConnections.isEmpty() ? createConnection() : idleConnections.removeLast();
  }

  /** As {@link #acquireConnection()}, but first searches for one that {@code isPreferred}. */
  public synchronized C acquireConnection(Predicate<C> isPreferred) {
    closeExpiredConnections();
    for (Iterator<C> connections = idleConnections.descendingIterator(); connections.hasNext(); ) {
      C connection = connections.next();
      if (isPreferred.test(connection)) {
        connections.remove();
        return connection;
      }
    }
    return acquireConnection();
  }

  /** Returns a new connection that is not opened yet. */
  public C createConnection() {
    return connectionFactory.get();
  }

  /** Takes back a connection that is ready for another statement, or closed. */
  public synchronized void releaseConnection(C connection) {
    if (isClosed || !connection.isOpened()) {
      connection.close();
    } else if (!connection.isClosed()) {
      connection.markIdle();
      idleConnections.addLast(connection);
    }
  }

  public synchronized void closeExpiredConnections() {
    long nowNanos = System.nanoTime();
    while (!idleConnections.isEmpty()
        && nowNanos - idleConnections.getFirst().getIdleSinceNanos() > idleTimeoutNanos) {
      idleConnections.removeFirst().close();
    }
  }

  /** Closes the idle connections, which a restart of the backend has invalidated. */
  public synchronized void closeIdleConnections() {
    closeIdleConnections(0);
  }

  /** Closes the connections that have been idle longest, beyond {@code retainedCount}. */
  public synchronized void closeIdleConnections(int retainedCount) {
    while (idleConnections.size() > retainedCount) {
      idleConnections.removeFirst().close();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeIdleConnections();
  }
}
