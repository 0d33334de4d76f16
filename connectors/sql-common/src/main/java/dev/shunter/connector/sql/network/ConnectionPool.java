package dev.shunter.connector.sql.network;

import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections to one backend. The most recently used is reused first, so that a surplus stays
 * idle and expires. It never blocks: the executor bounds the number of connections in use.
 */
public final class ConnectionPool<C extends BackendConnection> implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionPool.class);

  /** Twice this, plus the time to connect, must be less than the timeout of a health check. */
  private static final long DROP_DETECTION_NANOS = Duration.ofMillis(900).toNanos();

  private final Supplier<C> connectionFactory;
  private final long idleTimeoutNanos;
  private final Deque<C> idleConnections = new ArrayDeque<>();
  private final Set<C> allConnections = Collections.newSetFromMap(new WeakHashMap<>());

  /** The threads that check whether a new connection works. */
  private final Set<Thread> probeThreads = Collections.newSetFromMap(new WeakHashMap<>());

  /** The idle connection that is reserved for health checks. */
  private @Nullable C healthConnection;

  private @Nullable Thread healthThread;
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
    if (probeThreads.contains(Thread.currentThread())) {
      return createConnection();
    }
    closeExpiredConnections();
    if (healthConnection instanceof C connection && Thread.currentThread().equals(healthThread)) {
      healthConnection = null;
      return connection;
    }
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
  public synchronized C createConnection() {
    C connection = connectionFactory.get();
    allConnections.add(connection);
    return connection;
  }

  /** Returns the open connections, also those that are in use. */
  public synchronized List<C> listConnections() {
    return allConnections.stream().filter(connection -> !connection.isClosed()).toList();
  }

  /** Takes back a connection that is ready for another statement, or closed. */
  public synchronized void releaseConnection(C connection) {
    if (isClosed || !connection.isOpened() || connection.isClosed()) {
      connection.close();
      return;
    }
    connection.markIdle();
    if (healthConnection == null && Thread.currentThread().equals(healthThread)) {
      healthConnection = connection;
    } else if (connection.isExpired(connection.getIdleSinceNanos())) {
      connection.closeGracefully();
    } else {
      idleConnections.addLast(connection);
    }
  }

  /**
   * Runs {@code check} on a connection that no query uses. If that connection stays silent while a
   * new one responds, the network has dropped the open connections, and all silent ones are closed.
   *
   * @param check acquires a connection from this pool, repeats its request if that one is closed,
   *     and throws {@link SqlException} unless the backend responds
   */
  public void runHealthCheck(Runnable check) {
    long startNanos = System.nanoTime();
    Future<?> detection = startHealthCheck(check, startNanos);
    try {
      check.run();
    } catch (SqlException failure) {
      closeIdleConnections(connection -> !connection.hasReceivedSince(startNanos));
      throw failure;
    } finally {
      if (detection != null) {
        detection.cancel(false);
      }
      finishHealthCheck();
    }
  }

  /**
   * Runs {@code check} on a new connection. If it fails, the idle connections are closed, since a
   * server that shuts down waits for them.
   *
   * @param check as in {@link #runHealthCheck}
   */
  public void runOnNewConnection(Runnable check) {
    synchronized (this) {
      probeThreads.add(Thread.currentThread());
    }
    try {
      check.run();
    } catch (SqlException failure) {
      synchronized (this) {
        closeIdleConnections();
        closeHealthConnection();
      }
      throw failure;
    } finally {
      synchronized (this) {
        probeThreads.remove(Thread.currentThread());
      }
    }
  }

  public synchronized void closeExpiredConnections() {
    long nowNanos = System.nanoTime();
    closeIdleConnections(
        connection -> isIdleTooLong(connection, nowNanos) || connection.isExpired(nowNanos));
    if (healthConnection != null && isIdleTooLong(healthConnection, nowNanos)) {
      closeHealthConnection();
    }
  }

  /** Closes the idle connections, which a restart of the backend has invalidated. */
  public synchronized void closeIdleConnections() {
    closeIdleConnections(0);
  }

  /** Closes the connections that have been idle longest, beyond {@code retainedCount}. */
  public synchronized void closeIdleConnections(int retainedCount) {
    closeExpiredConnections();
    while (idleConnections.size() > retainedCount) {
      idleConnections.removeFirst().closeGracefully();
    }
  }

  /**
   * Closes the connection of the health checks if it is the only open one that {@code isMatching}.
   */
  public synchronized void closeHealthConnectionIfOnly(Predicate<C> isMatching) {
    if (healthConnection != null
        && isMatching.test(healthConnection)
        && allConnections.stream()
            .filter(connection -> !connection.isClosed() && !connection.equals(healthConnection))
            .noneMatch(isMatching)) {
      closeHealthConnection();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeIdleConnections();
    closeHealthConnection();
  }

  /** Returns the timer of the drop detection, or null if there is no reserved connection. */
  private synchronized @Nullable Future<?> startHealthCheck(Runnable check, long startNanos) {
    if (healthThread != null) {
      return null;
    }
    healthThread = Thread.currentThread();
    return healthConnection instanceof C connection
        ? Timeouts.scheduleAction(
            () -> Thread.startVirtualThread(() -> detectDrop(connection, check, startNanos)),
            DROP_DETECTION_NANOS)
        : null;
  }

  private synchronized void finishHealthCheck() {
    if (Thread.currentThread().equals(healthThread)) {
      healthThread = null;
    }
  }

  private void detectDrop(C checkedConnection, Runnable check, long startNanos) {
    synchronized (this) {
      if (checkedConnection.isClosed()) {
        return;
      }
      probeThreads.add(Thread.currentThread());
    }
    try {
      check.run();
    } catch (SqlException failure) {
      LOGGER.debug("A new connection does not respond either", failure);
      return;
    }
    // A backend that resumes after a pause answers its connections in any order.
    long responseNanos = System.nanoTime();
    while (System.nanoTime() - responseNanos < DROP_DETECTION_NANOS) {
      LockSupport.parkNanos(DROP_DETECTION_NANOS / 8);
    }
    if (!checkedConnection.isClosed() && !checkedConnection.hasReceivedSince(startNanos)) {
      closeDroppedConnections(startNanos, responseNanos);
    }
  }

  private synchronized void closeDroppedConnections(long startNanos, long responseNanos) {
    for (C connection : allConnections) {
      if (connection.getCreationNanos() - startNanos < 0
          && !connection.hasReceivedSince(responseNanos)) {
        connection.closeAsDropped();
      }
    }
    idleConnections.removeIf(BackendConnection::isClosed);
  }

  private boolean isIdleTooLong(C connection, long nowNanos) {
    return nowNanos - connection.getIdleSinceNanos() > idleTimeoutNanos;
  }

  public synchronized void closeIdleConnections(Predicate<C> isSelected) {
    for (Iterator<C> connections = idleConnections.iterator(); connections.hasNext(); ) {
      C connection = connections.next();
      if (isSelected.test(connection)) {
        connections.remove();
        connection.closeGracefully();
      }
    }
  }

  private void closeHealthConnection() {
    if (healthConnection != null) {
      healthConnection.close();
      healthConnection = null;
    }
  }
}
