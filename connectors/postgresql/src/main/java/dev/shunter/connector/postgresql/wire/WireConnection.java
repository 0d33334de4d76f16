package dev.shunter.connector.postgresql.wire;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.shunter.connector.sql.RowCollector;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.connector.sql.network.BackendConnection;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A pipelining client of PostgreSQL's protocol. The {@code queue} methods only buffer; {@link
 * #sendPipeline} writes everything at once, and {@link #readResults} consumes every outstanding
 * response. After any exception, the connection must be closed.
 *
 * <p>A pooler may give each transaction another server session. Statements to a pooler are
 * therefore unnamed and its settings local, so the caller must begin a transaction first.
 */
final class WireConnection extends BackendConnection {
  private static final int TLS_REQUEST = (1234 << 16) | 5679;
  private static final String CHECK_PORTAL = "check";
  private static final int BINARY_FORMAT = 1;
  private static final int DISCARD_TIMEOUT_MILLIS = 400;
  private static final int MAXIMUM_PREPARED_COUNT = 256;
  private static final int MAXIMUM_PREPARED_TEXT_LENGTH = 512 << 10;
  private static final int POOLER_POLL_MILLIS = 50;
  private static final long STALLED_LOGIN_NANOS = MILLISECONDS.toNanos(1000);

  /**
   * In session mode, a connection occupies one of the pooler's server connections until it closes.
   * A short lifetime lets the pooler serve its queue, which includes other planners.
   */
  private static final long POOLER_LIFETIME_NANOS = MILLISECONDS.toNanos(1000);

  private static final WireStatement PROCESS_ID_QUERY =
      WireStatement.createPrepared(
              "SELECT pg_catalog.pg_backend_pid(), " + ServerProcess.SERVER_START,
              Type.INTEGER,
              Type.BIGINT)
          .withoutPreparation();

  private static final WireStatement TRANSACTION_QUERY =
      WireStatement.createPrepared(
          "%s, %s"
              .formatted(
                  PROCESS_ID_QUERY.text(), ServerProcess.formatMicroseconds("pg_catalog.now()")),
          Type.INTEGER,
          Type.BIGINT,
          Type.BIGINT);

  /**
   * Ends the statement of a closed connection. A killed planner sends no CancelRequest, and a
   * pooler drops that of a closed client.
   */
  private static final String DETECT_DISCONNECTION =
      """
      SELECT pg_catalog.set_config('client_connection_check_interval', '250', %s)
      WHERE pg_catalog.version() LIKE '%%linux%%'
        AND pg_catalog.current_setting('client_connection_check_interval', true) IS NOT NULL
      """;

  /** The login succeeded, but no server answered: a pooler may have no free server connection. */
  static final class QueueTimeoutException extends SocketTimeoutException {
    private static final long serialVersionUID = 1;

    private QueueTimeoutException(SocketTimeoutException timeout) {
      super(timeout.getMessage());
    }
  }

  private record StatementKey(
      String text, List<Type> parameterTypes, Map<Type, Integer> typeOids) {}

  private final Login login;
  private final WireEngine engine;
  private final Runnable onPoolerWait;
  private final Runnable onExpiry;
  private final PoolerMonitor poolerMonitor;
  private final MessageWriter writer = new MessageWriter();
  private final SequencedMap<StatementKey, String> preparedNames =
      new LinkedHashMap<>(16, 0.75f, true);

  /** The reader of each queued statement; empty if its rows are to be ignored. */
  private final Deque<Optional<ResultReader>> pendingResults = new ArrayDeque<>();

  private final SequencedMap<String, Object> verifiedVersions =
      new LinkedHashMap<>(16, 0.75f, true);

  /** Keeps {@link #sendSyncIf} from splitting a pipeline. */
  private final Object outputLock = new Object();

  /** The Syncs of {@link #sendSyncIf} since the last pipeline. Guarded by {@code outputLock}. */
  private int trailingSyncCount;

  private MessageReader reader = new MessageReader(InputStream.nullInputStream());
  private OutputStream output = OutputStream.nullOutputStream();
  private volatile byte @Nullable [] cancelKey;
  private int serverMajorVersion;
  private int pendingSyncCount;
  private int pendingParseCount;
  private int statementCount;
  private int timeoutMillis;
  private String timeZone = "";
  private boolean areWorkersDisabled;
  private long preparedTextLength;
  private long loginNanos;
  private volatile boolean isPooler;
  private volatile boolean isReady;
  private volatile boolean isPreempted;
  private volatile boolean hasQueuedLogin;
  private volatile @Nullable ServerProcess serverProcess;
  private volatile int requestByteCount;

  /**
   * @param onPoolerWait runs periodically while a pooler has no server connection for this one
   * @param onExpiry runs when the lifetime of a connection to a pooler has ended
   */
  WireConnection(
      Login login,
      WireEngine engine,
      PoolerMonitor poolerMonitor,
      Runnable onPoolerWait,
      Runnable onExpiry) {
    this.poolerMonitor = poolerMonitor;
    this.onExpiry = onExpiry;
    this.onPoolerWait = onPoolerWait;
    this.login = login;
    this.engine = engine;
  }

  /**
   * Connects and authenticates, unless that has happened. {@code onWait} is as in {@link
   * #waitForServer}.
   */
  void ensureOpened(int connectTimeoutMillis, Runnable onWait) throws IOException {
    if (!isOpened()) {
      try (var _ = QueryTimes.startConnecting()) {
        openConnection(connectTimeoutMillis, onWait);
      }
    }
  }

  private void openConnection(int connectTimeoutMillis, Runnable onWait) throws IOException {
    Socket channel = connectSocket(login.endpoint(), socket, connectTimeoutMillis);
    reader = new MessageReader(channel.getInputStream());
    output = channel.getOutputStream();
    new Authenticator(login, reader, writer)
        .logIn(
            output,
            Map.of(),
            type -> {
              switch (type) {
                case 'K' -> cancelKey = reader.readRemainingBytes();
                case 'S' -> readServerVersion();
                default -> {}
              }
            });
    isPooler = engine.isPostgres() && !isServerProcess(connectTimeoutMillis, onWait);
    loginNanos = System.nanoTime();
    isReady = true;
    setReadTimeout(0);
    if (isPooler) {
      var _ = Timeouts.scheduleAction(onExpiry, POOLER_LIFETIME_NANOS);
    } else {
      queueEngineSettings();
    }
  }

  /** A pooler makes up the process ID of its cancellation key. */
  private boolean isServerProcess(int waitMillis, Runnable onWait) throws IOException {
    RowCollector rows = new RowCollector();
    queueStatement(PROCESS_ID_QUERY, new ResultReader(PROCESS_ID_QUERY.resultTypes(), rows));
    sendPipeline();
    waitForServer(
        waitMillis,
        () -> {
          hasQueuedLogin = true;
          onPoolerWait.run();
          onWait.run();
        });
    byte[] key = cancelKey;
    RowCollector.Row row = rows.getRows().getFirst();
    if (key != null && ByteBuffer.wrap(key).getInt() == row.getLong(0)) {
      serverProcess = new ServerProcess(row.getLong(0), row.getLong(1), 0);
    }
    return serverProcess != null;
  }

  /** As {@link #readResults}, but runs {@code onWait} periodically until the server responds. */
  void waitForServer(int waitMillis, Runnable onWait) throws IOException {
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(waitMillis);
    setReadTimeout(POOLER_POLL_MILLIS);
    while (true) {
      try {
        readResults();
        return;
      } catch (SocketTimeoutException timeout) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new QueueTimeoutException(timeout);
        }
        onWait.run();
      }
    }
  }

  /** Returns null until a pooler has assigned one, and for another engine than PostgreSQL. */
  @Nullable ServerProcess findServerProcess() {
    return serverProcess;
  }

  /** Tests whether the server has left the connection's first request unanswered for a second. */
  boolean isLoginStalled() {
    return !hasReceivedSince(getCreationNanos()) && getBlockedNanos() > STALLED_LOGIN_NANOS;
  }

  /** Tests whether the login has succeeded, and its first statement waits for a server. */
  boolean isLoginQueued() {
    return hasQueuedLogin && !isReady;
  }

  /** Returns the size of the latest request. */
  int getRequestByteCount() {
    return requestByteCount;
  }

  boolean isPooler() {
    return isPooler;
  }

  @Override
  protected boolean isExpired(long nowNanos) {
    return isPreempted || (isPooler && nowNanos - loginNanos >= POOLER_LIFETIME_NANOS);
  }

  /** A pooler discards its server connection if the client leaves before the last response. */
  @Override
  protected void closeGracefully() {
    if (!isPooler || pendingSyncCount == 0) {
      close();
      return;
    }
    Thread.startVirtualThread(
        () -> {
          try (WireConnection _ = this) {
            discardResults(false);
          } catch (IOException _) {
            // The connection is closed in either case.
          }
        });
  }

  Map<String, Object> getVerifiedVersions() {
    while (verifiedVersions.size() > MAXIMUM_PREPARED_COUNT) {
      verifiedVersions.pollFirstEntry();
    }
    return verifiedVersions;
  }

  /**
   * Queues the settings of the next statement, and {@code beginCommand} unless it is null.
   *
   * @param newTimeZone null if the statement does not depend on the TimeZone setting
   */
  void queueContext(
      @Nullable String beginCommand,
      int remainingMillis,
      @Nullable String newTimeZone,
      boolean disablesWorkers)
      throws IOException {
    while (preparedTextLength > MAXIMUM_PREPARED_TEXT_LENGTH && preparedNames.size() > 1) {
      evictStatement();
    }
    if (isPooler && beginCommand != null) {
      // The pooler reassigns the server session when the previous transaction ends.
      readResults();
      serverProcess = null;
      queueStatement(WireStatement.createPrepared(beginCommand), null);
      timeoutMillis = 0;
      timeZone = "";
      areWorkersDisabled = false;
      queueEngineSettings();
      queueStatement(
          TRANSACTION_QUERY, new ResultReader(TRANSACTION_QUERY.resultTypes(), this::setProcess));
      queueFlush();
    }
    queueTimeout(remainingMillis);
    if (engine.isPostgres() && areWorkersDisabled != disablesWorkers) {
      areWorkersDisabled = disablesWorkers;
      // Unlike max_parallel_workers_per_gather, this setting also applies to cached plans.
      queueSettings(List.of("max_parallel_workers = " + (disablesWorkers ? "0" : "DEFAULT")));
    }
    if (newTimeZone != null && !timeZone.equals(newTimeZone)) {
      timeZone = newTimeZone;
      queueSettings(List.of("TimeZone = " + SqlText.quoteString(newTimeZone)));
    }
    if (!isPooler && beginCommand != null) {
      queueStatement(WireStatement.createPrepared(beginCommand), null);
    }
  }

  private void queueEngineSettings() {
    queueSettings(engine.getSettings());
    if (engine.isPostgres()) {
      queueStatement(
          WireStatement.createPrepared(DETECT_DISCONNECTION.formatted(isPooler))
              .withoutPreparation(),
          null);
    }
  }

  private void setProcess(Batch batch) {
    RowCollector rows = new RowCollector();
    rows.accept(batch);
    RowCollector.Row row = rows.getRows().getFirst();
    serverProcess = new ServerProcess(row.getLong(0), row.getLong(1), row.getLong(2));
    poolerMonitor.recordResponse();
  }

  /** Cancels the running statement, which its session then repeats. Callable from any thread. */
  void preemptStatement() {
    isPreempted = true;
    if (findCanceller() instanceof Canceller canceller) {
      canceller.startRequests(1);
    }
  }

  /** Tests whether {@code failure} may be the result of {@link #preemptStatement}. */
  boolean isPreemption(IOException failure) {
    return isPreempted
        && failure instanceof ServerErrorException error
        && error.getCode().equals(ServerErrorException.QUERY_CANCELED);
  }

  /** Sets the time that a read may block, or 0 for no limit. */
  void setReadTimeout(int readTimeoutMillis) throws IOException {
    socket.setSoTimeout(readTimeoutMillis);
  }

  /**
   * Makes the server abort the following statements no earlier than after {@code remainingMillis},
   * and at most 5% later. The tolerance lets most statements keep the connection's last setting.
   */
  private void queueTimeout(int remainingMillis) {
    if (!hasTimeout(remainingMillis)) {
      timeoutMillis = remainingMillis + remainingMillis / 40;
      queueSettings(engine.formatTimeoutSettings(timeoutMillis, serverMajorVersion));
    }
  }

  /** Tests whether a statement with {@code remainingMillis} can keep the connection's setting. */
  boolean hasTimeout(int remainingMillis) {
    return timeoutMillis >= remainingMillis
        && timeoutMillis <= remainingMillis + remainingMillis / 20;
  }

  /** Queues a statement whose rows go to {@code result}, or are ignored if that is null. */
  void queueStatement(WireStatement statement, @Nullable ResultReader result) {
    queueExecution(queueBinding(statement, ""), result);
  }

  /**
   * Queues {@code check} to run when {@code statement} holds its locks, but has returned no row.
   */
  void queueCheckedStatement(
      WireStatement statement, ResultReader result, StatementCheck check, CheckQueue queue) {
    check.queueEarlyChecks(queue);
    boolean isNew = queueBinding(statement, "");
    check.queueChecks(queue);
    queueExecution(isNew, result);
  }

  /** Queues a statement in a portal of its own, so that the unnamed one stays open. */
  void queueCheck(WireStatement check, ResultReader result) {
    queueBinding(check, CHECK_PORTAL);
    writer.beginMessage('E').writeString(CHECK_PORTAL).writeInt(0).endMessage();
    writer.beginMessage('C').writeByte('P').writeString(CHECK_PORTAL).endMessage();
    pendingResults.addLast(Optional.of(result));
  }

  /** Returns whether the statement is new to the server. */
  private boolean queueBinding(WireStatement statement, String portal) {
    StatementKey key =
        new StatementKey(statement.text(), statement.parameterTypes(), statement.typeOids());
    boolean isNamed = statement.isPrepared() && !isPooler;
    String name = isNamed ? preparedNames.get(key) : null;
    boolean isNew = name == null;
    if (name == null) {
      name = isNamed ? registerStatement(key) : "";
      pendingParseCount++;
      writer.beginMessage('P').writeString(name).writeString(statement.text());
      writer.writeShort(statement.parameterTypes().size());
      statement
          .parameterTypes()
          .forEach(type -> writer.writeInt(statement.typeOids().getOrDefault(type, type.getOid())));
      writer.endMessage();
    }
    writer.beginMessage('B').writeString(portal).writeString(name);
    writer.writeShort(statement.parameterTypes().size());
    statement.parameterTypes().forEach(_ -> writer.writeShort(BINARY_FORMAT));
    writer.writeShort(statement.parameterTypes().size());
    for (int index = 0; index < statement.parameterTypes().size(); index++) {
      Object value = statement.parameterValues().get(index);
      if (value == null) {
        writer.writeInt(-1);
      } else {
        Type type = statement.parameterTypes().get(index);
        byte[] bytes = statement.encodeValue(type, value);
        writer.writeInt(bytes.length).writeBytes(bytes);
      }
    }
    writer.writeShort(1).writeShort(BINARY_FORMAT).endMessage();
    return isNew;
  }

  private void queueExecution(boolean isNew, @Nullable ResultReader result) {
    // The server itself rejects a prepared statement whose result type changes later.
    if (isNew && result != null && engine.isPostgres()) {
      writer.beginMessage('D').writeByte('P').writeString("").endMessage();
    }
    writer.beginMessage('E').writeString("").writeInt(0).endMessage();
    pendingResults.addLast(Optional.ofNullable(result));
  }

  /** Makes the server send the preceding results before it runs the following statements. */
  void queueFlush() {
    writer.beginMessage('H').endMessage();
  }

  /** Sends the queued statements without waiting for their results. */
  void sendPipeline() throws IOException {
    queueSync();
    requestByteCount = writer.getByteCount();
    synchronized (outputLock) {
      boolean followsSync = trailingSyncCount > 0;
      pendingSyncCount += trailingSyncCount;
      trailingSyncCount = 0;
      try {
        writer.flushTo(output);
      } catch (IOException failure) {
        // A Sync to a terminated session resets the connection, but the server's error is unread.
        throw followsSync ? readFinalError(failure) : failure;
      }
    }
  }

  /** Returns the first unread error of a broken connection, or else {@code writeFailure}. */
  private IOException readFinalError(IOException writeFailure) {
    try {
      while (true) {
        if (reader.readMessage() == 'E') {
          return reader.readError();
        }
      }
    } catch (IOException _) {
      return writeFailure;
    }
  }

  /**
   * Sends a Sync between two pipelines, if {@code condition} holds. Its response is read with the
   * next pipeline's, so it cannot fail a complete result. Callable from any thread.
   */
  void sendSyncIf(BooleanSupplier condition) throws IOException {
    synchronized (outputLock) {
      if (condition.getAsBoolean()) {
        MessageWriter sync = new MessageWriter();
        sync.beginMessage('S').endMessage();
        trailingSyncCount++;
        sync.flushTo(output);
      }
    }
  }

  void readResults() throws IOException {
    while (pendingSyncCount > 0) {
      switch (reader.readMessage()) {
        case 'D' -> {
          if (isPooler) {
            poolerMonitor.recordResponse();
          }
          Optional<ResultReader> result = pendingResults.getFirst();
          if (result.isPresent()) {
            result.get().readRow(reader.getBody());
          }
        }
        case 'T' -> pendingResults.getFirst().orElseThrow().checkDescription(reader);
        case 'C' -> pendingResults.removeFirst().ifPresent(ResultReader::finishResult);
        case '1' -> pendingParseCount--;
        case 'Z' -> pendingSyncCount--;
        case 'E' -> {
          ServerErrorException error = reader.readError();
          if (isPreemption(error)) {
            poolerMonitor.recordResponse();
          }
          throw error;
        }
        default -> {}
      }
    }
    if (!pendingResults.isEmpty()) {
      throw new ProtocolException("the server did not complete a statement");
    }
  }

  /** Tests whether a request, which may be incomplete, is queued but not sent. */
  boolean hasUnsentRequest() {
    return writer.getByteCount() > 0;
  }

  /** Tests whether every queued statement has finished in the server. */
  boolean isResultComplete() {
    return pendingResults.isEmpty();
  }

  /**
   * Skips the outstanding responses.
   *
   * @param isCancelling whether to cancel the running statement, which then may fail
   * @throws IOException if that takes longer than a cancelled statement may keep running, or if an
   *     error makes the server skip a preparation or another statement
   */
  void discardResults(boolean isCancelling) throws IOException {
    long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(DISCARD_TIMEOUT_MILLIS);
    setReadTimeout(DISCARD_TIMEOUT_MILLIS);
    if (isCancelling && !isResultComplete() && findCanceller() instanceof Canceller canceller) {
      canceller.sendRequest();
    }
    while (pendingSyncCount > 0) {
      switch (reader.readMessage()) {
        case 'C' -> pendingResults.pollFirst();
        case '1' -> pendingParseCount--;
        case 'Z' -> pendingSyncCount--;
        case 'E' -> {
          if (!isCancelling || pendingParseCount > 0 || pendingResults.size() > 1) {
            throw reader.readError();
          }
        }
        default -> {}
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new SocketTimeoutException("the statement is still running");
      }
    }
    pendingResults.clear();
    setReadTimeout(0);
  }

  /** Returns null until the server can run a statement. Callable from any thread. */
  @Nullable Canceller findCanceller() {
    return isReady && cancelKey instanceof byte[] key ? new Canceller(login.endpoint(), key) : null;
  }

  /** Outside a pooler, the settings do not become part of a following BEGIN's transaction. */
  private void queueSettings(List<String> settings) {
    for (String setting : settings) {
      queueStatement(
          WireStatement.createPrepared((isPooler ? "SET LOCAL " : "SET ") + setting)
              .withoutPreparation(),
          null);
    }
    if (!isPooler && !settings.isEmpty()) {
      queueSync();
    }
  }

  private void queueSync() {
    writer.beginMessage('S').endMessage();
    pendingSyncCount++;
  }

  private String registerStatement(StatementKey key) {
    if (preparedNames.size() == MAXIMUM_PREPARED_COUNT) {
      evictStatement();
    }
    preparedTextLength += key.text().length();
    String name = "s" + statementCount++;
    preparedNames.put(key, name);
    return name;
  }

  private void evictStatement() {
    Map.Entry<StatementKey, String> evicted = requireNonNull(preparedNames.pollFirstEntry());
    preparedTextLength -= evicted.getKey().text().length();
    writer.beginMessage('C').writeByte('S').writeString(evicted.getValue()).endMessage();
  }

  private void readServerVersion() {
    if (reader.readString().equals("server_version")) {
      String digits = reader.readString().replaceFirst("\\D.*", "");
      serverMajorVersion = digits.isEmpty() ? 0 : Integer.parseInt(digits);
    }
  }

  /** Connects {@code plainSocket}, with a read timeout, and negotiates TLS if it is enabled. */
  static Socket connectSocket(Endpoint endpoint, Socket plainSocket, int connectTimeoutMillis)
      throws IOException {
    endpoint.connectSocket(plainSocket, connectTimeoutMillis);
    if (endpoint.isTlsEnabled()) {
      MessageWriter request = new MessageWriter();
      request.beginUntypedMessage().writeInt(TLS_REQUEST).endMessage();
      request.flushTo(plainSocket.getOutputStream());
      if (plainSocket.getInputStream().read() != 'S') {
        throw new ProtocolException(
            "the server does not offer TLS; enable it there, or set tls.mode to disable");
      }
    }
    return endpoint.secureSocket(plainSocket);
  }
}
