package dev.shunter.pgwire;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server of the PostgreSQL protocol, version 3.0, with one virtual thread per connection. */
public final class PgServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PgServer.class);
  private static final int ACCEPT_BACKLOG = 4096;
  private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(100);

  /** Sockets beyond the connection limit: for cancel requests, and to report the limit. */
  private static final int EXTRA_SOCKET_COUNT = 1024;

  private final PgServerOptions options;
  private final SessionFactory factory;
  private final ServerSocket serverSocket;
  private final Semaphore sessionPermits;
  private final MemoryBudget memoryBudget;
  private final MemoryBudget readAheadBudget;
  private final SecureRandom random = new SecureRandom();
  private final Map<Integer, Connection> connections = new ConcurrentHashMap<>();

  /** The connections that have not authenticated, oldest first. Guarded by itself. */
  private final LinkedHashSet<Connection> handshakes = new LinkedHashSet<>();

  private final ScheduledExecutorService supervisor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pgwire-supervisor").daemon().factory());

  private PgServer(PgServerOptions options, SessionFactory factory) throws IOException {
    this.options = options;
    this.factory = factory;
    sessionPermits = new Semaphore(options.connectionLimit());
    memoryBudget = new MemoryBudget(options.clientMemoryLimit());
    readAheadBudget = new MemoryBudget(options.clientMemoryLimit() / 8);
    serverSocket = ClientSocket.bindListener(options.address(), ACCEPT_BACKLOG);
  }

  /** Binds the address and accepts connections on a non-daemon thread until {@link #close}. */
  public static PgServer start(PgServerOptions options, SessionFactory factory) throws IOException {
    PgServer server = new PgServer(options, factory);
    Thread.ofPlatform().name("pgwire-acceptor").start(server::acceptConnections);
    long interval = SUPERVISION_INTERVAL.toMillis();
    server.supervisor.scheduleWithFixedDelay(
        server::superviseConnections, interval, interval, TimeUnit.MILLISECONDS);
    return server;
  }

  public int getPort() {
    return serverSocket.getLocalPort();
  }

  /** Cancels the statement of the connection with this BackendKeyData; false if there is none. */
  public boolean cancelStatement(int processId, int secretKey) {
    Connection connection = connections.get(processId);
    if (connection == null || connection.getSecretKey() != secretKey) {
      return false;
    }
    connection.cancelStatement();
    return true;
  }

  /**
   * Stops accepting connections, and closes each one with SQLSTATE 57P01 as soon as it is outside a
   * request and a transaction. Returns when all are closed, or after {@code timeout}.
   */
  public void drainConnections(Duration timeout) {
    closeServerSocket();
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!connections.isEmpty() && System.nanoTime() < deadline) {
      connections.values().forEach(each -> each.terminateWhenIdle(createShutdownError()));
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
    }
  }

  /** Cancels all statements and closes all connections. */
  @Override
  public void close() {
    connections.values().forEach(connection -> connection.terminate(createShutdownError()));
    drainConnections(Duration.ofSeconds(2));
    connections.values().forEach(Connection::closeSocket);
    supervisor.shutdownNow();
  }

  PgServerOptions getOptions() {
    return options;
  }

  SessionFactory getFactory() {
    return factory;
  }

  MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  /** Reading ahead is optional, so it takes none of the memory that messages need. */
  MemoryBudget getReadAheadBudget() {
    return readAheadBudget;
  }

  Semaphore getSessionPermits() {
    return sessionPermits;
  }

  void finishHandshake(Connection connection) {
    synchronized (handshakes) {
      handshakes.remove(connection);
    }
  }

  /**
   * Refusing the new socket instead would let idle sockets block every login and cancel request.
   */
  private void closeOldestHandshake() {
    synchronized (handshakes) {
      if (!handshakes.isEmpty()) {
        handshakes.removeFirst().closeSocket();
      }
    }
  }

  private void acceptConnections() {
    while (!serverSocket.isClosed()) {
      try {
        startConnection(serverSocket.accept());
      } catch (IOException exception) {
        if (!serverSocket.isClosed()) {
          LOGGER.warn("Cannot accept a connection: {}", exception.toString());
          LockSupport.parkNanos(SUPERVISION_INTERVAL.toNanos());
        }
      }
    }
  }

  private void startConnection(Socket socket) {
    if (connections.size() >= options.connectionLimit() + EXTRA_SOCKET_COUNT) {
      closeOldestHandshake();
    }
    int processId;
    do {
      processId = random.nextInt(1, Integer.MAX_VALUE);
    } while (connections.containsKey(processId));
    Connection connection = new Connection(this, socket, processId, random.nextInt());
    connections.put(processId, connection);
    synchronized (handshakes) {
      handshakes.add(connection);
    }
    Thread.ofVirtual()
        .name("connection-" + processId)
        .start(
            () -> {
              try {
                connection.serveClient();
              } finally {
                finishHandshake(connection);
                connections.remove(connection.getProcessId());
              }
            });
  }

  private void superviseConnections() {
    long now = System.nanoTime();
    connections.values().forEach(connection -> connection.checkTimeouts(now));
  }

  private void closeServerSocket() {
    try {
      serverSocket.close();
    } catch (IOException exception) {
      LOGGER.warn("Cannot close the listening socket: {}", exception.toString());
    }
  }

  private static SqlException createShutdownError() {
    return new SqlException(
        SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command");
  }
}
