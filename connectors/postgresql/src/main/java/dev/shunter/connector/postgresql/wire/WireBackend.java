package dev.shunter.connector.postgresql.wire;

import dev.shunter.connector.postgresql.wire.ResultReader.ResultTypeException;
import dev.shunter.connector.sql.RowCollector;
import dev.shunter.connector.sql.network.ConnectionPool;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.DropMonitor;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections to one server that speaks PostgreSQL's protocol. Thread-safe. */
public final class WireBackend implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WireBackend.class);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SHARING_SUSPENSION = Duration.ofSeconds(5);
  private static final int CATALOG_TIMEOUT_MILLIS = 30_000;

  private static final WireStatement RUNNING_STATEMENTS =
      WireStatement.createPrepared(
          """
          SELECT FROM pg_catalog.pg_stat_activity WHERE pid <> pg_catalog.pg_backend_pid()
            AND datname = pg_catalog.current_database() AND application_name = 'shunter'
            AND xact_start < pg_catalog.now() - interval '100 ms' LIMIT 1
          """);

  /** These end the session; on a pooled connection, they concern its previous user. */
  private static final Set<String> TRANSACTION_TIMEOUT_CODES = Set.of("25P03", "25P04");

  /** Ends a health check that waits in a pooler's queue, because the server has proved alive. */
  private static final class ServerAliveException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final String name;
  private final Login login;
  private final WireEngine engine;
  private final ConnectionPool<WireConnection> pool;
  private final PoolerMonitor poolerMonitor = new PoolerMonitor();
  private final DropMonitor<WireConnection> dropMonitor;
  private volatile long sharingResumeNanos = System.nanoTime();

  public WireBackend(String name, Login login, WireEngine engine) {
    this.name = name;
    this.login = login;
    this.engine = engine;
    pool =
        new ConnectionPool<>(
            () ->
                new WireConnection(
                    login,
                    engine,
                    poolerMonitor,
                    this::releaseServerConnections,
                    () -> getPool().closeExpiredConnections()),
            IDLE_TIMEOUT);
    dropMonitor = new DropMonitor<>(name, new WireRequests(pool, this::queryRowsBriefly));
  }

  public String getName() {
    return name;
  }

  public Login getLogin() {
    return login;
  }

  /** Runs a catalog query outside any session. */
  public List<RowCollector.Row> queryRows(WireStatement statement) {
    return queryAll(List.of(statement)).getFirst();
  }

  /** Runs catalog queries on one snapshot, and returns the rows of each. */
  public List<List<RowCollector.Row>> queryAll(List<WireStatement> statements) {
    return queryCatalog(statements.stream().map(WireStatement::withoutPreparation).toList());
  }

  /** As {@link #queryRows}, for a frequent query, whose plan the connection keeps. */
  public List<RowCollector.Row> queryPreparedRows(WireStatement statement) {
    return queryCatalog(List.of(statement)).getFirst();
  }

  private List<List<RowCollector.Row>> queryCatalog(List<WireStatement> statements) {
    try {
      return queryAll(statements, CATALOG_TIMEOUT_MILLIS, () -> {});
    } catch (IOException exception) {
      throw translateFailure(exception);
    }
  }

  /**
   * Runs a query of one row on the connection and with the timeout of a health check.
   *
   * @throws BackendUnavailableException for any failure
   */
  public RowCollector.Row queryStatus(WireStatement statement) {
    AtomicReference<RowCollector.@Nullable Row> row = new AtomicReference<>();
    pool.runHealthCheck(
        () -> {
          try {
            int timeoutMillis = (int) Connector.HEALTH_TIMEOUT.toMillis();
            row.set(
                queryAll(List.of(statement.withoutPreparation()), timeoutMillis, () -> {})
                    .getFirst()
                    .getFirst());
          } catch (IOException exception) {
            throw createUnavailable(exception);
          }
        });
    return Objects.requireNonNull(row.get());
  }

  /** Throws {@link BackendUnavailableException} unless the server responds. */
  public void checkHealth() {
    checkReservedConnection();
    if (pool.listConnections().stream().anyMatch(WireConnection::isLoginStalled)) {
      checkNewConnection();
    }
  }

  /** Throws {@link BackendUnavailableException} unless the server responds to a new connection. */
  public void checkNewConnection() {
    AtomicBoolean isQueued = new AtomicBoolean();
    pool.runOnNewConnection(
        () -> {
          try {
            pingServer();
          } catch (BackendUnavailableException failure) {
            if (!(failure.getCause() instanceof WireConnection.QueueTimeoutException)) {
              throw failure;
            }
            isQueued.set(true);
          }
        });
    // Only the reserved connection tells a full pooler from a silent server.
    if (isQueued.get()) {
      checkReservedConnection();
    }
  }

  private void checkReservedConnection() {
    AtomicBoolean isStarved = new AtomicBoolean();
    pool.runHealthCheck(
        () -> {
          if (pingServer()) {
            dropMonitor.inspectRequests();
            isStarved.set(isPoolerStarved());
          }
        });
    if (isStarved.get()) {
      pool.closeHealthConnectionIfOnly(WireConnection::isPooler);
    }
  }

  /**
   * Tests whether a login waits for a pooler in which no planner's statement will free a server
   * connection, so that health checks may occupy all of them.
   */
  private boolean isPoolerStarved() {
    List<WireConnection> connections = pool.listConnections();
    try {
      return connections.stream().anyMatch(WireConnection::isLoginQueued)
          && connections.stream().filter(WireConnection::isPooler).count() == 1
          && queryRowsBriefly(RUNNING_STATEMENTS).isEmpty();
    } catch (UncheckedIOException exception) {
      LOGGER.debug("Could not list the statements of backend {}", name, exception);
      return true;
    }
  }

  private List<RowCollector.Row> queryRowsBriefly(WireStatement statement) {
    try {
      return queryAll(
              List.of(statement.withoutPreparation()), Endpoint.RESPONSE_TIMEOUT_MILLIS, () -> {})
          .getFirst();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns false if the server is alive, but a further request would have to wait. */
  private boolean pingServer() {
    long startNanos = System.nanoTime();
    try {
      queryAll(
          List.of(),
          (int) Connector.HEALTH_TIMEOUT.toMillis(),
          () -> {
            if (poolerMonitor.hasResponseSince(startNanos)) {
              throw new ServerAliveException();
            }
            poolerMonitor.preemptIfDue(startNanos, pool.listConnections());
          });
    } catch (ServerAliveException _) {
      return false;
    } catch (IOException exception) {
      // A server without free connections still serves those that are open.
      if (!ServerErrorException.isConnectionLimit(exception)) {
        throw createUnavailable(exception);
      }
    }
    return true;
  }

  @Override
  public void close() {
    pool.close();
  }

  /** Makes the next transactions use one connection each, which can wait for locks safely. */
  void suspendSharedSnapshots() {
    sharingResumeNanos = System.nanoTime() + SHARING_SUSPENSION.toNanos();
  }

  boolean allowsSharedSnapshots() {
    return System.nanoTime() - sharingResumeNanos >= 0;
  }

  WireEngine getEngine() {
    return engine;
  }

  ConnectionPool<WireConnection> getPool() {
    return pool;
  }

  /** Tests whether a pooled connection's failure says nothing about a new connection. */
  static boolean isStaleConnection(IOException exception) {
    return switch (exception) {
      case ServerErrorException error ->
          error.isConnectionFailure()
              || error.isStalePreparedStatement()
              || TRANSACTION_TIMEOUT_CODES.contains(error.getCode());
      case SocketTimeoutException _, ResultTypeException _ -> false;
      default -> true;
    };
  }

  /** Tests whether a login at {@code startNanos} has timed out only because a pooler is full. */
  boolean isQueuedForLiveServer(IOException exception, long startNanos) {
    return exception instanceof WireConnection.QueueTimeoutException
        && poolerMonitor.hasResponseSince(startNanos);
  }

  SqlException translateFailure(IOException exception) {
    return switch (exception) {
      case ResultTypeException _ -> new SnapshotChangedException(name);
      case ServerErrorException error
          when error.isStalePreparedStatement() || error.isEndedSnapshot() ->
          new SnapshotChangedException(name);
      case ServerErrorException error
          when error.getCode().equals(ServerErrorException.QUERY_CANCELED)
              || TRANSACTION_TIMEOUT_CODES.contains(error.getCode()) ->
          new SqlException(SqlState.QUERY_CANCELED, String.valueOf(error.getMessage()), error);
      // "Too many connections" is no BackendOverloadedException: open connections still serve the
      // members of a shared statement.
      case ServerErrorException error when error.getErrorClass().equals("53") ->
          new SqlException(
              SqlState.INSUFFICIENT_RESOURCES,
              "backend \"" + name + "\" is out of resources: " + error.getMessage(),
              error);
      case ServerErrorException error when !error.isConnectionFailure() ->
          engine.translateError(name, error);
      default -> createUnavailable(exception);
    };
  }

  /** Returns the server connections that idle connections occupy in a pooler's session mode. */
  private void releaseServerConnections() {
    pool.closeIdleConnections(WireConnection::isPooler);
  }

  private BackendUnavailableException createUnavailable(IOException exception) {
    return new BackendUnavailableException(
        name, login.endpoint() + ": " + exception.getMessage(), exception);
  }

  /** Without a statement, sends only Sync, which an overloaded engine answers too. */
  private List<List<RowCollector.Row>> queryAll(
      List<WireStatement> statements, int timeoutMillis, Runnable onWait) throws IOException {
    while (true) {
      WireConnection connection = pool.acquireConnection();
      boolean isReused = connection.isOpened();
      List<RowCollector> results = new ArrayList<>();
      try {
        connection.ensureOpened(timeoutMillis, onWait);
        connection.setReadTimeout(timeoutMillis);
        if (connection.isPooler()) {
          connection.readResults();
        }
        if (!statements.isEmpty()) {
          connection.queueContext(engine.getBeginCommand(), timeoutMillis, null, false);
          for (WireStatement statement : statements) {
            results.add(new RowCollector());
            connection.queueStatement(
                statement, new ResultReader(statement.resultTypes(), results.getLast()));
          }
          connection.queueStatement(WireStatement.createPrepared(engine.getEndCommand()), null);
        }
        connection.sendPipeline();
        if (connection.isPooler() && statements.isEmpty()) {
          connection.waitForServer(timeoutMillis, onWait);
        } else {
          connection.readResults();
        }
        connection.setReadTimeout(0);
        pool.releaseConnection(connection);
        return results.stream().map(RowCollector::getRows).toList();
      } catch (IOException | RuntimeException | Error exception) {
        connection.close();
        if (!(exception instanceof IOException failure
            && (connection.isPreemption(failure) || (isReused && isStaleConnection(failure))))) {
          throw exception;
        }
      }
    }
  }
}
