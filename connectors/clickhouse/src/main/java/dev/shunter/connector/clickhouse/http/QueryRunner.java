package dev.shunter.connector.clickhouse.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.shunter.connector.clickhouse.format.NativeInput;
import dev.shunter.connector.clickhouse.format.NativeReader;
import dev.shunter.connector.clickhouse.format.ResultTypeException;
import dev.shunter.connector.sql.RowCollector;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the queries of one session on a bounded number of connections, and cancels them. */
public final class QueryRunner {

  private static final int CANCELLATION_POLL_MILLIS = 50;

  /**
   * Threads cost CPU time: a full scan takes twice as much on 32 as on one. From this count on, the
   * statement is large enough for all the threads that the user's profile allows.
   */
  private static final int UNLIMITED_THREAD_COUNT = 8;

  /** A block of a result with this many values takes 32 MiB in Shunter. */
  private static final int MAXIMUM_BLOCK_VALUE_COUNT = 1 << 22;

  /** From this count on, ClickHouse's default block size exceeds that number of values. */
  private static final int WIDE_COLUMN_COUNT = 65;

  private final ClickHouseClient client;
  private final int connectionCount;
  private final long deadlineNanos;
  private final Map<HttpConnection, String> runningQueryIds = new HashMap<>(2);

  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
  private final Set<List<String>> probeQueries = ConcurrentHashMap.newKeySet();
  private volatile Supplier<SqlException> cancellationError = QueryRunner::createUserCancellation;
  private volatile boolean isCancelled;
  private volatile boolean isKillPreferred;
  private final Object backoffKey = new Object();

  private volatile String serverName = "";
  private boolean selectsDatabase = true;

  /** Null gives each query a new id. */
  private @Nullable String fixedQueryId;

  /** 0 for a session, which is cancelled when its backend stops responding. */
  private int readTimeoutMillis;

  /** The URL parameters of queries without a deadline; null for a session. */
  private @Nullable String administrativeParameters;

  public QueryRunner(ClickHouseClient client, int connectionCount, long deadlineNanos) {
    this.client = client;
    this.connectionCount = connectionCount;
    this.deadlineNanos = deadlineNanos;
  }

  /** Creates a runner for background work, which no one cancels. */
  public static QueryRunner createUnattended(ClickHouseClient client, long deadlineNanos) {
    QueryRunner runner = new QueryRunner(client, 1, deadlineNanos);
    runner.readTimeoutMillis = runner.getRemainingMillis() + Endpoint.RESPONSE_TIMEOUT_MILLIS;
    return runner;
  }

  static QueryRunner createAdministrative(
      ClickHouseClient client, int readTimeoutMillis, String parameters) {
    QueryRunner runner = new QueryRunner(client, 1, 0);
    runner.readTimeoutMillis = readTimeoutMillis;
    runner.administrativeParameters = parameters;
    runner.selectsDatabase = false;
    return runner;
  }

  /**
   * Creates a runner without a deadline, whose queries have the database and settings of a session.
   */
  static QueryRunner createForCatalog(ClickHouseClient client, int readTimeoutMillis) {
    QueryRunner runner =
        createAdministrative(client, readTimeoutMillis, client.getSettings().getParameters());
    runner.selectsDatabase = true;
    return runner;
  }

  /** Returns the name of the server that sent the latest response; empty if it is unknown. */
  String getServerName() {
    return serverName;
  }

  void setQueryId(String queryId) {
    fixedQueryId = queryId;
  }

  /** Runs a query with a small result. */
  public List<Row> queryRows(String text, Type... resultTypes) {
    return queryRows(text + getOverrideClause(), List.of(resultTypes), readTimeoutMillis);
  }

  /** Runs a query of {@code columnCount} text columns; null if it fails with {@code errorName}. */
  public @Nullable List<Row> queryUnlessRefused(String text, int columnCount, String errorName) {
    try {
      return queryRows(text, Collections.nCopies(columnCount, Type.TEXT).toArray(Type[]::new));
    } catch (SqlException exception) {
      if (String.valueOf(exception.getMessage()).contains(errorName + ": ")) {
        return null;
      }
      throw exception;
    }
  }

  /**
   * As {@link #queryRows}, for a query that other sessions wait for. After a read timeout, it is
   * repeated on a new connection with twice the timeout, until the deadline.
   *
   * @param text ends with {@link ServerSettings#getOverrideClause} if it scans a user's table
   */
  public List<Row> queryRowsWithRetries(String text, Type... resultTypes) {
    for (int timeoutMillis = Endpoint.RESPONSE_TIMEOUT_MILLIS;
        timeoutMillis < getRemainingMillis();
        timeoutMillis *= 2) {
      try {
        return queryRows(text, List.of(resultTypes), timeoutMillis);
      } catch (BackendUnavailableException exception) {
        if (!(exception.getCause() instanceof SocketTimeoutException)) {
          throw exception;
        }
        client.getPool().closeIdleConnections();
      }
    }
    return queryRows(text, List.of(resultTypes), readTimeoutMillis);
  }

  private List<Row> queryRows(String text, List<Type> resultTypes, int timeoutMillis) {
    RowCollector rows = new RowCollector();
    runQuery(new Query(text, List.of(), resultTypes, 1, false), rows, timeoutMillis);
    return rows.getRows();
  }

  public void runQuery(Query query, BatchSink sink) {
    runQuery(query.appendClause(getOverrideClause()), sink, readTimeoutMillis);
  }

  private String getOverrideClause() {
    return administrativeParameters == null ? getSettings().getOverrideClause() : "";
  }

  private void runQuery(Query query, BatchSink sink, int timeoutMillis) {
    while (!tryQuery(query, sink, timeoutMillis)) {
      // One stale connection suggests a restart, which has invalidated the others too.
      client.getPool().closeIdleConnections();
    }
  }

  /**
   * Cancels the session if a shard stops responding. Also lets an aborted statement run until the
   * {@link QueryKiller} ends it, so that a short one ends by itself. A cancellation resets the
   * connections to shards, which can end clickhouse-local.
   */
  public void watchShards(ShardProbe probe) {
    isKillPreferred = client.canKillQueries();
    if (probeQueries.add(probe.queries())) {
      client.getShardMonitor(probe).watchSession(this, probe);
    }
  }

  /** Returns whether the session is past its deadline, or is cancelled within {@code timeout}. */
  boolean waitForEnd(Duration timeout) {
    return System.nanoTime() - deadlineNanos > 0
        || cancellation.copy().completeOnTimeout(false, timeout.toMillis(), MILLISECONDS).join();
  }

  /** Aborts running and future queries without blocking. */
  public void cancel() {
    cancel(QueryRunner::createUserCancellation);
  }

  /** As {@link #cancel()}, but the queries throw {@code error}. */
  synchronized void cancel(Supplier<SqlException> error) {
    if (!isCancelled) {
      cancellationError = error;
      isCancelled = true;
      cancellation.complete(true);
      runningQueryIds.forEach(this::abortQuery);
      notifyAll();
    }
  }

  public boolean isCancelled() {
    return isCancelled;
  }

  public String getBackendName() {
    return client.getBackendName();
  }

  public ServerSettings getSettings() {
    return client.getSettings();
  }

  /**
   * Waits for the {@code end} of another session's query, until this one's cancellation or
   * deadline.
   */
  public void waitFor(CompletableFuture<?> end) {
    CompletableFuture.anyOf(end, cancellation)
        .completeOnTimeout(false, getRemainingMillis(), MILLISECONDS)
        .join();
    if (!end.isDone()) {
      throw isCancelled ? createCancelled() : SqlException.createStatementTimeout();
    }
  }

  /** Acquires a lock that another session holds during a query, unless this one is cancelled. */
  public void acquireLock(Lock lock) {
    try {
      while (!lock.tryLock(CANCELLATION_POLL_MILLIS, MILLISECONDS)) {
        if (isCancelled) {
          throw createCancelled();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw createCancelled();
    }
  }

  /** Returns false if the connection turned out to be closed or dropped, before any row. */
  private boolean tryQuery(Query query, BatchSink sink, int timeoutMillis) {
    String queryId = fixedQueryId == null ? client.createQueryId() : fixedQueryId;
    HttpConnection connection = acquireConnection(queryId);
    boolean isRetryable = connection.isOpened();
    boolean hasRows = false;
    try {
      if (timeoutMillis == 0) {
        client.getRequests().addStatement(connection, queryId, query, backoffKey);
      }
      Query sentQuery =
          client.areQueryIdsReplaced()
              ? query.prependText(HttpRequests.formatIdComment(queryId))
              : query;
      InputStream body =
          connection.sendQuery(sentQuery, formatParameters(query, queryId), timeoutMillis);
      isRetryable = false;
      NativeInput input = new NativeInput(body);
      NativeReader reader = new NativeReader(input, query.resultTypes(), client.getBackendName());
      for (Batch batch = readBatch(reader, input);
          batch != null;
          batch = readBatch(reader, input)) {
        hasRows = true;
        sink.accept(batch);
      }
      if (!connection.isReusable()) {
        connection.close();
      }
      return true;
    } catch (IOException exception) {
      connection.close();
      // A request that was only late can meet the drop monitor's probe with its id.
      boolean isDropped =
          connection.isDropped()
              || (exception instanceof ServerErrorException error
                  && error.hasName(HttpRequests.DUPLICATE_ID_ERROR));
      if (isDropped && timeoutMillis == 0 && !isCancelled) {
        abortQuery(connection, queryId);
        if (hasRows) {
          throw new SnapshotChangedException(client.getBackendName());
        }
        return false;
      }
      if (isRetryable
          && !isCancelled
          && !(exception instanceof ServerErrorException)
          && !(exception instanceof SocketTimeoutException)) {
        return false;
      }
      throw isCancelled ? createCancelled() : translateFailure(exception, query);
    } catch (RuntimeException | Error exception) {
      abortQuery(connection, queryId);
      throw exception;
    } finally {
      serverName = connection.getServerName();
      releaseConnection(connection);
    }
  }

  /** After the status 200, ClickHouse reports an error as text in place of the remaining data. */
  private static @Nullable Batch readBatch(NativeReader reader, NativeInput input)
      throws IOException {
    try {
      return reader.readBatch();
    } catch (SocketTimeoutException exception) {
      throw exception;
    } catch (IOException | RuntimeException exception) {
      ServerErrorException error = ServerErrorException.findError(input.readTail());
      if (error != null) {
        throw error;
      }
      throw exception;
    }
  }

  private String formatParameters(Query query, String queryId) {
    String parameters =
        "default_format=Native&query_id="
            + queryId
            + (selectsDatabase ? client.formatDatabaseParameter(query.text()) : "");
    if (administrativeParameters != null) {
      return parameters + administrativeParameters;
    }
    ServerSettings settings = client.getSettings();
    int columnCount = query.resultTypes().size();
    return parameters
        + settings.formatParameter(
            "max_execution_time", BigDecimal.valueOf(getRemainingMillis(), 3).toString())
        + (query.threadCount() < UNLIMITED_THREAD_COUNT
            ? settings.formatParameter("max_threads", Integer.toString(query.threadCount()))
            : "")
        + (columnCount >= WIDE_COLUMN_COUNT
            ? settings.formatParameter(
                "max_block_size", Integer.toString(MAXIMUM_BLOCK_VALUE_COUNT / columnCount))
            : "")
        + settings.formatParameter(
            "cancel_http_readonly_queries_on_client_close", isKillPreferred ? "0" : "1")
        + settings.getParameters()
        // Unlike 2, this level refuses the table functions that reach files, programs and servers.
        + (query.nativeParameters() == null
            ? ""
            : settings.formatParameter("readonly", "1") + query.nativeParameters());
  }

  private int getRemainingMillis() {
    return Math.clamp(
        NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()) + 1, 1, Integer.MAX_VALUE / 2);
  }

  private SqlException translateFailure(IOException exception, Query query) {
    String backendName = client.getBackendName();
    return switch (exception) {
      case ServerErrorException error when query.nativeParameters() != null ->
          error.translateNativeError(backendName);
      case ResultTypeException _ when query.nativeParameters() != null ->
          NativeQuery.createFailure(
              SqlState.FDW_ERROR, backendName, String.valueOf(exception.getMessage()));
      case ServerErrorException error -> error.translateError(backendName, query.isRejectable());
      case ResultTypeException _ ->
          ServerErrorException.createSchemaChange(
              backendName, String.valueOf(exception.getMessage()));
      default ->
          new BackendUnavailableException(
              backendName, client.getEndpoint() + ": " + exception.getMessage(), exception);
    };
  }

  private void abortQuery(HttpConnection connection, String queryId) {
    connection.close();
    if (administrativeParameters == null) {
      client.getKiller().scheduleKill(queryId);
    }
  }

  private synchronized HttpConnection acquireConnection(String queryId) {
    try {
      while (!isCancelled && runningQueryIds.size() >= connectionCount) {
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw createCancelled();
    }
    if (isCancelled) {
      throw createCancelled();
    }
    HttpConnection connection = client.getPool().acquireConnection();
    runningQueryIds.put(connection, queryId);
    return connection;
  }

  private synchronized void releaseConnection(HttpConnection connection) {
    runningQueryIds.remove(connection);
    client.getRequests().removeStatement(connection);
    client.getPool().releaseConnection(connection);
    notifyAll();
  }

  private SqlException createCancelled() {
    return cancellationError.get();
  }

  private static SqlException createUserCancellation() {
    return new SqlException(SqlState.QUERY_CANCELED, "the backend statement was cancelled");
  }
}
