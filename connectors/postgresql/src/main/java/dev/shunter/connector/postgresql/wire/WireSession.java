package dev.shunter.connector.postgresql.wire;

import dev.shunter.connector.sql.SqlText;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.connector.sql.network.TransactionHeartbeat;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.NativeFragment;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs statements on one snapshot. A single statement needs no transaction. Otherwise BEGIN travels
 * with the first statement, and further connections join once a slow statement has exported the
 * snapshot; until then, statements take turns on the first connection.
 */
public final class WireSession implements BackendSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(WireSession.class);
  private static final WireStatement EXPORT_SNAPSHOT =
      WireStatement.createPrepared("SELECT pg_catalog.pg_export_snapshot()", Type.TEXT);

  /**
   * DDL can queue between two connections of a session, of which one holds the lock that the other
   * awaits. The server cannot detect that deadlock, and the table would be blocked for everyone.
   */
  private static final WireStatement LIMIT_LOCK_WAIT =
      WireStatement.createPrepared("SET LOCAL lock_timeout = '1s'");

  /** A transaction that stays idle for this long ends if DDL waits for it. */
  private static final long IDLE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final String BEGIN_SINGLE_STATEMENT =
      "BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY";
  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final WireStatement SAVEPOINT = WireStatement.createPrepared("SAVEPOINT s");
  private static final WireStatement RELEASE_SAVEPOINT = WireStatement.createPrepared("RELEASE s");
  private static final WireStatement ROLLBACK_SAVEPOINT =
      WireStatement.createPrepared("ROLLBACK TO s");

  /** A fragment that runs as one or more statements of a session. */
  public interface WireFragment extends PreparedFragment {
    void executeIn(WireSession session, FragmentArguments arguments, BatchSink sink);
  }

  /**
   * How to run one statement.
   *
   * @param isSlow whether other statements should get their own connections meanwhile
   * @param timeZone the value of the TimeZone setting, if the statement depends on it
   * @param needsFirstConnection whether the statement may depend on state that an exported snapshot
   *     does not include: a foreign table, or {@code now()} in a view or a row policy
   */
  public record RunOptions(
      boolean isSlow,
      @Nullable String timeZone,
      @Nullable StatementCheck check,
      boolean needsFirstConnection) {
    public RunOptions(boolean isSlow, @Nullable String timeZone, @Nullable StatementCheck check) {
      this(isSlow, timeZone, check, false);
    }
  }

  /** A connection of this session. */
  private static final class Member {
    WireConnection connection;
    boolean isInTransaction;
    boolean hasSavepoint;
    boolean isSnapshotImported;
    @Nullable TransactionHeartbeat heartbeat;

    Member(WireConnection connection) {
      this.connection = connection;
    }

    CheckQueue.SnapshotSource getSnapshotSource() {
      if (!isInTransaction) {
        return CheckQueue.SnapshotSource.STATEMENT;
      }
      return isSnapshotImported
          ? CheckQueue.SnapshotSource.OTHER_CONNECTION
          : CheckQueue.SnapshotSource.TRANSACTION;
    }
  }

  private final WireBackend backend;
  private final WireEngine engine;
  private final SessionOptions options;
  private final @Nullable StatementCheck transactionCheck;
  private final List<Member> members = new ArrayList<>(1);
  private final Deque<Member> idleMembers = new ArrayDeque<>(1);
  private volatile boolean isTransactional;

  /** Whether the statement is a native query, which may leave state on its connection. */
  private volatile boolean isNative;

  private volatile @Nullable String snapshotId;
  private volatile boolean isCancelled;

  /** The error of all further statements, after the snapshot was lost. */
  private @Nullable SqlException failure;

  /** Below {@link #getConnectionCount} once the server has refused a connection. */
  private int memberLimit;

  /** Null unless all members are idle. */
  private @Nullable Future<?> idleCheck;

  public WireSession(WireBackend backend, SessionOptions options) {
    this(backend, options, null);
  }

  /**
   * @param transactionCheck precedes the first statement of each transaction, in its round trip
   */
  public WireSession(
      WireBackend backend, SessionOptions options, @Nullable StatementCheck transactionCheck) {
    this.backend = backend;
    this.transactionCheck = transactionCheck;
    this.options = options;
    engine = backend.getEngine();
    memberLimit = options.connectionCount();
    isTransactional = options.isMultiStatement();
  }

  @Override
  public void executeFragment(
      PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
    if (fragment instanceof NativeFragment nativeFragment) {
      isNative = true;
      requireTransaction();
      NativeStatements.runQuery(this, nativeFragment, arguments, sink);
    } else {
      ((WireFragment) fragment).executeIn(this, arguments, sink);
    }
  }

  public int getConnectionCount() {
    return options.connectionCount();
  }

  /** Makes all following statements share a snapshot, though the session was opened for one. */
  public void requireTransaction() {
    isTransactional = true;
  }

  /** Runs one statement, as soon as one of the session's connections is free. */
  public void runStatement(WireStatement statement, RunOptions runOptions, BatchSink sink) {
    Member member = acquireMember(runOptions.needsFirstConnection());
    // Stays false after any unexpected exit, such as a second stack overflow in a handler.
    boolean isSynchronized = false;
    try {
      boolean isRepetitionAllowed = !runOptions.isSlow();
      while (true) {
        boolean isReused = member.connection.isOpened();
        boolean wasInTransaction = member.isInTransaction;
        long startNanos = System.nanoTime();
        ResultReader result = new ResultReader(statement.resultTypes(), sink);
        try {
          runPipeline(member, statement, runOptions, result, isRepetitionAllowed);
          if (!result.isDiscarded()) {
            isSynchronized = true;
            return;
          }
          isRepetitionAllowed = false;
        } catch (IOException exception) {
          member.connection.close();
          if (member.connection.isDropped()) {
            cancelConnection(member.connection);
          }
          // Waiting for another session's connection could deadlock across backends.
          if (!isReused
              && ServerErrorException.isConnectionLimit(exception)
              && removeFurtherMember(member)) {
            member = acquireMember(runOptions.needsFirstConnection());
            continue;
          }
          boolean isRetryable =
              member.connection.isPreemption(exception)
                  || backend.isQueuedForLiveServer(exception, startNanos)
                  || (isReused
                      && (result.isDiscarded() || WireBackend.isStaleConnection(exception)));
          if (!isRetryable || wasInTransaction || result.hasRows() || !replaceConnection(member)) {
            throw recordFailure(
                isCancelled ? createCancelled() : translateFailure(member, exception));
          }
        } catch (RuntimeException exception) {
          if (exception instanceof SnapshotChangedException change) {
            recordFailure(change);
          }
          isSynchronized = abortStatement(member);
          throw exception;
        }
      }
    } finally {
      if (!isSynchronized) {
        if (!member.connection.isClosed()) {
          cancelConnection(member.connection);
        }
        recordFailure(new SnapshotChangedException(backend.getName()));
      }
      releaseMember(member);
    }
  }

  @Override
  public synchronized void cancel() {
    if (!isCancelled) {
      isCancelled = true;
      cancelIdleCheck();
      for (Member member : members) {
        if (!idleMembers.contains(member)) {
          cancelConnection(member.connection);
        }
      }
      notifyAll();
    }
  }

  /** Sends the end of each transaction; the connection's next user reads the response. */
  @Override
  public synchronized void close() {
    cancel();
    for (Member member : idleMembers) {
      if (member.heartbeat != null) {
        member.heartbeat.stop();
      }
      if (isNative) {
        // A pooler also discards its server connection, because the transaction is open.
        member.connection.close();
        continue;
      }
      try {
        if (member.isInTransaction) {
          member.connection.queueStatement(
              WireStatement.createPrepared(engine.getEndCommand()), null);
          member.connection.sendPipeline();
        }
        backend.getPool().releaseConnection(member.connection);
      } catch (IOException _) {
        member.connection.close();
      }
    }
    members.clear();
    idleMembers.clear();
  }

  private SqlException translateFailure(Member member, IOException exception) {
    if (member.connection.isPreemption(exception)) {
      return SnapshotChangedException.createPreemption(backend.getName());
    }
    if (member.connection.isDropped() || isIdleTimeout(member, exception)) {
      return new SnapshotChangedException(backend.getName());
    }
    if (snapshotId != null
        && exception instanceof ServerErrorException error
        && error.getCode().equals(LOCK_NOT_AVAILABLE)) {
      backend.suspendSharedSnapshots();
      return new SnapshotChangedException(backend.getName());
    }
    if (isNative
        && exception instanceof ServerErrorException error
        && NativeStatements.translateError(backend.getName(), error)
            instanceof SqlException translated) {
      return translated;
    }
    return backend.translateFailure(exception);
  }

  /** A write after the server's timeout resets the connection, which can discard its error. */
  private boolean isIdleTimeout(Member member, IOException exception) {
    return System.nanoTime() - options.deadlineNanos() < 0
        && (exception instanceof ServerErrorException error
            ? error.getCode().equals(SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT.getCode())
            : member.heartbeat != null && member.heartbeat.wasLate());
  }

  private void runPipeline(
      Member member,
      WireStatement statement,
      RunOptions runOptions,
      ResultReader result,
      boolean isRepetitionAllowed)
      throws IOException {
    WireConnection connection = member.connection;
    connection.ensureOpened(Endpoint.SESSION_CONNECT_TIMEOUT_MILLIS, () -> {});
    boolean isExporting =
        isTransactional
            && runOptions.isSlow()
            && snapshotId == null
            && isSnapshotShared(connection);
    // A snapshot cannot be exported inside a savepoint, and a rollback to one reverts settings.
    if (member.hasSavepoint) {
      connection.queueStatement(RELEASE_SAVEPOINT, null);
    }
    boolean isBeginning = isTransactional && !member.isInTransaction;
    boolean hasOwnTransaction = !isTransactional && connection.isPooler();
    connection.queueContext(
        isBeginning ? engine.getBeginCommand() : hasOwnTransaction ? BEGIN_SINGLE_STATEMENT : null,
        getRemainingMillis(),
        runOptions.timeZone(),
        options.isBackendBusy());
    if (isBeginning) {
      member.isInTransaction = true;
      queueSnapshotImport(member);
    } else if (member.heartbeat != null) {
      // Any complete message stops the server's idle timer, and the statement may be large.
      connection.queueFlush();
    }
    if (transactionCheck != null && (isBeginning || !isTransactional)) {
      transactionCheck.queueChecks(new CheckQueue(connection, member.getSnapshotSource(), null));
    }
    if (isExporting) {
      connection.queueStatement(LIMIT_LOCK_WAIT, null);
      connection.queueStatement(
          EXPORT_SNAPSHOT, new ResultReader(EXPORT_SNAPSHOT.resultTypes(), this::publishSnapshot));
      connection.queueFlush();
    }
    member.hasSavepoint = member.isInTransaction && engine.isPostgres() && runOptions.isSlow();
    if (member.hasSavepoint) {
      connection.queueStatement(SAVEPOINT, null);
    }
    StatementCheck check = runOptions.check();
    if (check != null) {
      connection.queueCheckedStatement(
          statement,
          result,
          check,
          new CheckQueue(
              connection, member.getSnapshotSource(), isRepetitionAllowed ? result : null));
    } else {
      connection.queueStatement(statement, result);
    }
    if (hasOwnTransaction) {
      connection.queueStatement(WireStatement.createPrepared(engine.getEndCommand()), null);
    }
    connection.sendPipeline();
    if (isBeginning && engine.isPostgres()) {
      member.heartbeat = new TransactionHeartbeat(connection::sendSyncIf, options.deadlineNanos());
    }
    connection.readResults();
  }

  private int getRemainingMillis() {
    long millis = TimeUnit.NANOSECONDS.toMillis(options.deadlineNanos() - System.nanoTime());
    return Math.clamp(millis + 1, 1, Integer.MAX_VALUE / 2);
  }

  private void queueSnapshotImport(Member member) {
    String sharedSnapshotId = snapshotId;
    member.isSnapshotImported = sharedSnapshotId != null;
    if (sharedSnapshotId != null) {
      String command = "SET TRANSACTION SNAPSHOT " + SqlText.quoteString(sharedSnapshotId);
      member.connection.queueStatement(
          WireStatement.createPrepared(command).withoutPreparation(), null);
      member.connection.queueStatement(LIMIT_LOCK_WAIT, null);
    }
  }

  /**
   * Stops a statement whose consumer threw. The consumer may merely have enough rows, so a
   * transaction is kept if possible: a slow statement is cancelled inside its savepoint, and the
   * rest of a fast one is read. Returns whether the connection is ready for another statement.
   */
  private boolean abortStatement(Member member) {
    try {
      if (!member.connection.hasUnsentRequest()
          && (member.connection.isResultComplete() || (member.isInTransaction && !isCancelled))) {
        member.connection.discardResults(member.hasSavepoint);
        if (member.hasSavepoint) {
          member.connection.queueStatement(ROLLBACK_SAVEPOINT, null);
          member.connection.sendPipeline();
        }
        return true;
      }
    } catch (IOException exception) {
      LOGGER.debug("Could not keep a transaction in backend {}", backend.getName(), exception);
    }
    return false;
  }

  /** Closes the connection, so that a late CancelRequest cannot hit another query. */
  private static void cancelConnection(WireConnection connection) {
    connection.close();
    if (connection.findCanceller() instanceof Canceller canceller) {
      // The server ignores a request that overtakes the statement, so a second one follows.
      canceller.startRequests(2);
    }
  }

  /** Sessions that each await a second connection from a pooler could exhaust it and deadlock. */
  private boolean isSnapshotShared(WireConnection connection) {
    return !connection.isPooler()
        && engine.isPostgres()
        && options.connectionCount() > 1
        && backend.allowsSharedSnapshots();
  }

  private synchronized void publishSnapshot(Batch batch) {
    snapshotId = (String) batch.getColumn(0).getValue(0);
    notifyAll();
  }

  private synchronized Member acquireMember(boolean needsFirst) {
    while (true) {
      if (isCancelled) {
        throw createCancelled();
      }
      if (failure != null) {
        throw failure;
      }
      cancelIdleCheck();
      if (!idleMembers.isEmpty()) {
        Member member = needsFirst ? members.getFirst() : idleMembers.getLast();
        if (idleMembers.remove(member)) {
          return member;
        }
      }
      if (members.isEmpty()
          || (!needsFirst
              && members.size() < memberLimit
              && (!isTransactional || snapshotId != null))) {
        int remainingMillis = getRemainingMillis();
        members.add(
            new Member(
                backend.getPool().acquireConnection(idle -> idle.hasTimeout(remainingMillis))));
        return members.getLast();
      }
      try {
        wait();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw createCancelled();
      }
    }
  }

  private synchronized void releaseMember(Member member) {
    if (member.connection.isClosed()) {
      members.remove(member);
    } else {
      idleMembers.addLast(member);
    }
    if (isTransactional && engine.isPostgres() && isIdle()) {
      cancelIdleCheck();
      idleCheck =
          Timeouts.scheduleAction(
              () -> Thread.startVirtualThread(this::yieldToBlockedDdl), IDLE_CHECK_INTERVAL_NANOS);
    }
    notifyAll();
  }

  private synchronized boolean isIdle() {
    return !isCancelled && !members.isEmpty() && idleMembers.size() == members.size();
  }

  private synchronized void cancelIdleCheck() {
    if (idleCheck != null) {
      idleCheck.cancel(false);
      idleCheck = null;
    }
  }

  /**
   * The query of an idle session waits for another backend, which may wait for the same DDL: it can
   * be the same database, or have a similar cycle with another query. No server can detect that
   * deadlock, so the session gives up its snapshot, and a further statement repeats the query.
   */
  private void yieldToBlockedDdl() {
    List<Member> checked = acquireAllMembers();
    boolean keepsSnapshot = false;
    try {
      boolean blocksDdl = false;
      for (Member member : checked) {
        blocksDdl |= member.isInTransaction && BlockedDdlCheck.blocksDdl(member.connection);
      }
      keepsSnapshot = !blocksDdl;
    } catch (IOException exception) {
      LOGGER.debug("Could not check a transaction in backend {}", backend.getName(), exception);
    } finally {
      if (!keepsSnapshot) {
        recordFailure(new SnapshotChangedException(backend.getName()));
        checked.forEach(member -> member.connection.close());
      }
      checked.forEach(this::releaseMember);
    }
  }

  /** Returns none unless the session is idle. */
  private synchronized List<Member> acquireAllMembers() {
    if (!isIdle()) {
      return List.of();
    }
    idleMembers.clear();
    return List.copyOf(members);
  }

  /** Lets the statements take turns on the other members, and returns false if there is none. */
  private synchronized boolean removeFurtherMember(Member member) {
    if (members.size() < 2) {
      return false;
    }
    members.remove(member);
    memberLimit = members.size();
    notifyAll();
    return true;
  }

  /** Swaps in a new connection, unless the session is over or its snapshot died with the old. */
  private synchronized boolean replaceConnection(Member member) {
    if (isCancelled || (snapshotId != null && members.indexOf(member) == 0)) {
      return false;
    }
    member.connection = backend.getPool().createConnection();
    member.isInTransaction = false;
    member.hasSavepoint = false;
    member.heartbeat = null;
    return true;
  }

  private synchronized SqlException recordFailure(SqlException exception) {
    if (isTransactional && failure == null) {
      failure = exception;
    }
    return exception;
  }

  private static SqlException createCancelled() {
    return new SqlException(SqlState.QUERY_CANCELED, "the backend statement was cancelled");
  }
}
