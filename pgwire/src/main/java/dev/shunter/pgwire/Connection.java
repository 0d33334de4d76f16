package dev.shunter.pgwire;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The lifecycle of one socket, and the state through which other threads interrupt its work. */
final class Connection implements ClientConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
  private static final long NO_DEADLINE = Long.MAX_VALUE;
  private static final long DISCONNECT_CHECK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long TERMINATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final Map<String, String> DEFAULT_PARAMETERS =
      Map.of(
          "server_version", "16.0",
          "server_encoding", "UTF8",
          "client_encoding", "UTF8",
          "DateStyle", "ISO, MDY",
          "IntervalStyle", "postgres",
          "TimeZone", "UTC",
          "integer_datetimes", "on",
          "standard_conforming_strings", "on");

  private final PgServer server;
  private final Socket socket;
  private final int processId;
  private final int secretKey;
  private final MessageReader reader = new MessageReader();
  private final MessageWriter writer = new MessageWriter();
  private @Nullable StatementRegistry registry;
  private final Map<String, String> reportedParameters = new HashMap<>(DEFAULT_PARAMETERS);
  private final Map<String, String> pendingParameters = new LinkedHashMap<>(DEFAULT_PARAMETERS);
  private Map<String, String> startupParameters = Map.of();
  private long arrivalNanos;

  // Guarded by this.
  private long closeDeadlineNanos;
  private @Nullable CancellationToken runningStatement;
  private long statementStartNanos;
  private long requestNumber;
  private boolean isProcessing;
  private boolean isCancelPending;
  private boolean isBetweenTransactions;
  private boolean isReceivingCopy;

  private volatile @Nullable SqlException terminationReason;

  Connection(PgServer server, Socket socket, int processId, int secretKey) {
    this.server = server;
    this.socket = socket;
    this.processId = processId;
    this.secretKey = secretKey;

    closeDeadlineNanos = System.nanoTime() + server.getOptions().authenticationTimeout().toNanos();
  }

  /** Runs the connection from its first byte until it is closed. */
  void serveClient() {
    try {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      Handshake.Result client = new Handshake(server, socket, reader, writer).negotiate();
      if (client != null) {
        startupParameters = client.startupParameters();
        server.finishHandshake(this);
        runSession(client.login());
      }
    } catch (SqlException exception) {
      sendFatalError(exception);
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.debug("Connection {} ended: {}", processId, exception.toString());
      SqlException reason = terminationReason;
      if (reason != null) {
        sendFatalError(reason);
      }
    } catch (RuntimeException | Error exception) {
      sendFatalError(ErrorMessages.convertToSqlException(exception));
    } finally {
      closeSocket();
    }
  }

  private void runSession(Login login) throws IOException {
    if (!server.getSessionPermits().tryAcquire()) {
      throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already");
    }
    String userName = startupParameters.getOrDefault("user", "");
    MemoryBudget.Account account = server.getMemoryBudget().openAccount(userName);
    MemoryBudget.Account readAheadAccount = server.getReadAheadBudget().openAccount(userName);
    reader.setAccounts(account, readAheadAccount);
    registry = new StatementRegistry(account);
    try (Session session = login.openSession(this)) {
      synchronized (this) {
        closeDeadlineNanos = terminationReason == null ? NO_DEADLINE : closeDeadlineNanos;
      }
      writePendingParameters();
      writer.begin('K').writeInt32(processId).writeInt32(secretKey).end();
      new CommandProcessor(this, session, reader, writer)
          .processMessages(server.getOptions().messageByteLimit());
    } finally {
      server.getSessionPermits().release();
      getRegistry().closeAll();
      reader.close();
      account.close();
      readAheadAccount.close();
    }
  }

  @Override
  public Map<String, String> getStartupParameters() {
    return startupParameters;
  }

  @Override
  public int getProcessId() {
    return processId;
  }

  int getSecretKey() {
    return secretKey;
  }

  @Override
  public InetSocketAddress getRemoteAddress() {
    return (InetSocketAddress) socket.getRemoteSocketAddress();
  }

  @Override
  public StatementRegistry getRegistry() {
    return Objects.requireNonNull(registry);
  }

  @Override
  public void reportParameter(String name, String value) {
    if (!value.equals(reportedParameters.put(name, value))) {
      pendingParameters.put(name, value);
    }
  }

  void writePendingParameters() {
    if (!pendingParameters.isEmpty()) {
      pendingParameters.forEach(
          (name, value) -> writer.begin('S').writeString(name).writeString(value).end());
      pendingParameters.clear();
    }
  }

  @Override
  public void sendWarning(SqlState state, String message) {
    ErrorMessages.write(writer, ErrorMessages.Severity.WARNING, new SqlException(state, message));
  }

  @Override
  public long getArrivalNanos() {
    return arrivalNanos;
  }

  void markArrival() {
    arrivalNanos = System.nanoTime();
  }

  @Override
  public void receiveCopy(CopyReader copy, BatchSink sink) {
    int byteLimit = server.getOptions().messageByteLimit();
    setReceivingCopy(true);
    try {
      copy.writeResponse(writer);
      copy.readRows(new CopyInput(() -> readCopyMessage(byteLimit), byteLimit), sink);
    } finally {
      setReceivingCopy(false);
    }
  }

  private synchronized void setReceivingCopy(boolean isReceiving) {
    isReceivingCopy = isReceiving;
  }

  /** Waits for the client outside the CPU's queue. A failure of the socket ends the connection. */
  private Message readCopyMessage(int byteLimit) {
    WorkMeter meter = WorkMeter.getCurrent();
    List<Message> received = new ArrayList<>(1);
    Runnable read =
        () -> {
          try {
            writer.flush();
            received.add(reader.readMessage(byteLimit));
          } catch (IOException _) {
            terminate(createDisconnectError());
          } catch (SqlException invalidLength) {
            terminate(invalidLength);
          }
        };
    if (reader.hasBufferedMessage()) {
      read.run();
    } else {
      meter.runBlocking(read);
      meter.throwIfCancelled();
    }
    throwIfTerminated();
    return received.getFirst();
  }

  @Override
  public void cancelStatement() {
    cancelRequestIf(_ -> true);
  }

  @Override
  public synchronized OptionalLong findRequestNumber(int key) {
    return key == secretKey && isProcessing ? OptionalLong.of(requestNumber) : OptionalLong.empty();
  }

  @Override
  public void cancelRequest(long number) {
    cancelRequestIf(current -> current == number);
  }

  private void cancelRequestIf(LongPredicate matchesNumber) {
    CancellationToken token;
    synchronized (this) {
      if (!matchesNumber.test(requestNumber)) {
        return;
      }
      token = runningStatement;
      isCancelPending = token == null && isProcessing;
    }
    if (token != null) {
      token.cancel(createCancelError());
    }
  }

  @Override
  public void terminate(SqlException reason) {
    CancellationToken token;
    synchronized (this) {
      if (terminationReason != null) {
        return;
      }
      terminationReason = reason;
      closeDeadlineNanos = System.nanoTime() + TERMINATION_TIMEOUT_NANOS;
      token = runningStatement;
    }
    if (token != null) {
      token.cancel(reason);
    }
    try {
      // Wakes the connection's thread from its read; that thread sends the error.
      socket.shutdownInput();
    } catch (IOException _) {
      closeSocket();
    }
  }

  synchronized void terminateWhenIdle(SqlException reason) {
    if (isBetweenTransactions) {
      terminate(reason);
    }
  }

  void throwIfTerminated() {
    SqlException reason = terminationReason;
    if (reason != null) {
      throw reason;
    }
  }

  /** Marks the start of a wait for the client, during which a CancelRequest has no effect. */
  synchronized void markWaiting(boolean isOutsideTransaction) {
    isProcessing = false;
    isCancelPending = false;
    isBetweenTransactions = isOutsideTransaction;
  }

  /** Precedes ReadyForQuery, after which no earlier CancelRequest may have an effect. */
  synchronized void finishRequest() {
    requestNumber++;
    isProcessing = false;
    isCancelPending = false;
  }

  synchronized void markProcessing() {
    isProcessing = true;
    isBetweenTransactions = false;
  }

  /** Returns the token of a new statement, or throws if it was cancelled before it began. */
  synchronized CancellationToken beginStatement() {
    throwIfTerminated();
    if (isCancelPending) {
      isCancelPending = false;
      throw createCancelError();
    }
    statementStartNanos = System.nanoTime();
    runningStatement = new CancellationToken();
    return runningStatement;
  }

  @Override
  public <T> T runCancellable(Function<CancellationToken, T> analysis) {
    try {
      return analysis.apply(beginStatement());
    } finally {
      endStatement();
    }
  }

  synchronized long getStatementStartNanos() {
    return statementStartNanos;
  }

  synchronized void endStatement() {
    runningStatement = null;
  }

  /**
   * Enforces the authentication and termination timeouts, and starts to watch the socket of a long
   * statement for a disconnect. A short statement therefore pays for no second thread.
   */
  synchronized void checkTimeouts(long nowNanos) {
    if (nowNanos > closeDeadlineNanos) {
      closeSocket();
    } else if (runningStatement != null
        && !isReceivingCopy
        && nowNanos - statementStartNanos > DISCONNECT_CHECK_DELAY_NANOS) {
      reader.readAhead(() -> terminate(createDisconnectError()));
    }
  }

  void closeSocket() {
    try {
      socket.close();
    } catch (IOException exception) {
      LOGGER.debug("Cannot close connection {}: {}", processId, exception.toString());
    }
  }

  private void sendFatalError(SqlException error) {
    try {
      ErrorMessages.write(writer, ErrorMessages.Severity.FATAL, error);
      writer.flush();
    } catch (IOException exception) {
      LOGGER.debug("Cannot send an error to connection {}: {}", processId, exception.toString());
    }
  }

  private static SqlException createDisconnectError() {
    return new SqlException(SqlState.QUERY_CANCELED, "connection to client lost");
  }

  static SqlException createCancelError() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }
}
