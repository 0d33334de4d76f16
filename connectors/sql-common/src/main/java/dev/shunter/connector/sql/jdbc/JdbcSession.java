package dev.shunter.connector.sql.jdbc;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.shunter.connector.sql.SqlStatement;
import dev.shunter.connector.sql.SqlTable;
import dev.shunter.connector.sql.StatementGenerator;
import dev.shunter.connector.sql.jdbc.JdbcBackend.Request;
import dev.shunter.connector.sql.jdbc.JdbcEngine.ErrorKind;
import dev.shunter.connector.sql.network.TransactionHeartbeat;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one statement at a time, in one read-only transaction on one connection. */
final class JdbcSession implements BackendSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(JdbcSession.class);

  /** A statement that was in transit at the first cancellation has started after this time. */
  private static final Duration CANCEL_REPEAT_DELAY = Duration.ofMillis(500);

  private final JdbcBackend backend;
  private final JdbcEngine engine;
  private final SessionOptions options;
  private final Semaphore statementPermit = new Semaphore(1, true);

  /** The tables whose definitions the transaction has locked and verified. */
  private final Set<Table> verifiedTables = new HashSet<>();

  /** Set while the session has a transaction. */
  private volatile @Nullable TransactionHeartbeat heartbeat;

  private @Nullable JdbcConnection connection;
  private boolean isExecuting;
  private volatile boolean isCancelled;

  JdbcSession(JdbcBackend backend, SessionOptions options) {
    this.backend = backend;
    this.options = options;
    engine = backend.engine();
  }

  @Override
  public void executeFragment(
      PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
    PlanNode plan = ((JdbcFragment) fragment).plan();
    SqlStatement statement = generateStatement(plan, arguments, Map.of());
    statementPermit.acquireUninterruptibly();
    try {
      runStatement(plan, arguments, statement, statement.adaptSink(sink));
    } finally {
      synchronized (this) {
        isExecuting = false;
      }
      statementPermit.release();
    }
  }

  @Override
  public synchronized void cancel() {
    if (isCancelled) {
      return;
    }
    isCancelled = true;
    // Each waiting call throws, and passes this permit on.
    statementPermit.release();
    if (connection instanceof JdbcConnection current) {
      connection = null;
      if (isExecuting) {
        abortConnection(current);
      } else {
        Thread.startVirtualThread(() -> releaseConnection(current));
      }
    }
  }

  @Override
  public void close() {
    cancel();
  }

  private SqlStatement generateStatement(
      PlanNode plan, FragmentArguments arguments, Map<Table, SqlTable> narrowedTables) {
    return StatementGenerator.generateOrReject(
        plan, engine.createDialect(arguments, narrowedTables), backend.name());
  }

  private void runStatement(
      PlanNode plan, FragmentArguments arguments, SqlStatement statement, BatchSink sink) {
    JdbcConnection current = claimConnection();
    boolean isReused = current.isLoggedIn() && heartbeat == null;
    current.setStatementHash(statement.text().hashCode());
    Batch lastBatch;
    try {
      try {
        verifyTables(current, plan);
      } catch (SQLException exception) {
        if (!isReused || engine.classifyError(exception) != ErrorKind.UNAVAILABLE) {
          throw exception;
        }
        current = replaceConnection(current);
        current.setStatementHash(statement.text().hashCode());
        verifyTables(current, plan);
      }
      Map<Table, SqlTable> narrowedTables = engine.narrowTables(current, plan);
      lastBatch =
          streamResult(
              current,
              narrowedTables.isEmpty()
                  ? statement
                  : generateStatement(plan, arguments, narrowedTables),
              sink);
    } catch (SQLException exception) {
      throw handleFailure(current, plan, exception);
    }
    if (!options.isMultiStatement()) {
      finishTransaction(current);
    }
    if (lastBatch.rowCount() > 0) {
      sink.accept(lastBatch);
    }
  }

  private synchronized JdbcConnection claimConnection() {
    checkCancellation();
    if (connection == null) {
      connection = backend.pool().acquireConnection();
    } else if (connection.isClosed()) {
      throw new SnapshotChangedException(backend.name());
    }
    isExecuting = true;
    return connection;
  }

  /** Replaces a connection that was lost before the session's first statement. */
  private synchronized JdbcConnection replaceConnection(JdbcConnection lost) {
    lost.close();
    checkCancellation();
    stopHeartbeat();
    connection = backend.pool().createConnection();
    return connection;
  }

  /** The planned tables are locked before the snapshot is taken, so that no DDL comes between. */
  private void verifyTables(JdbcConnection current, PlanNode plan) throws SQLException {
    Set<Table> tables = collectTables(List.of(plan));
    boolean hasSnapshot = heartbeat != null;
    if (!hasSnapshot) {
      tables.addAll(collectTables(options.plannedFragments()));
    }
    tables.removeAll(verifiedTables);
    if (tables.isEmpty()) {
      return;
    }
    backend.ensureOpen(current);
    Set<Table> unverifiedTables =
        engine.lockTables(current, tables, !hasSnapshot, getRemainingMillis());
    if (!hasSnapshot) {
      heartbeat = new TransactionHeartbeat(current::sendHeartbeatIf, options.deadlineNanos());
    }
    if (!unverifiedTables.isEmpty()) {
      compareDefinitions(current, unverifiedTables, hasSnapshot);
    }
    verifiedTables.addAll(tables);
  }

  /** An engine may show a transaction the definitions of its snapshot, while it uses newer ones. */
  private void compareDefinitions(JdbcConnection current, Set<Table> tables, boolean hasSnapshot)
      throws SQLException {
    Request<Discovery> request =
        reader -> engine.readRelations(reader, JdbcConnector.collectNames(tables));
    Discovery definitions =
        hasSnapshot ? backend.runRequest(Connector.HEALTH_TIMEOUT, request) : request.run(current);
    if (!JdbcConnector.selectChangedTables(tables, definitions).isEmpty()) {
      throw new SnapshotChangedException(backend.name());
    }
    for (Table table : tables) {
      engine.recordVerifiedTable(current, table);
    }
  }

  /** Passes all batches to {@code sink} except the last, which it returns. */
  private Batch streamResult(JdbcConnection current, SqlStatement statement, BatchSink sink)
      throws SQLException {
    String script = engine.formatScript(current, statement.text(), getRemainingMillis());
    ResultSet result = current.streamRows(script);
    ResultDecoder decoder = new ResultDecoder(current, result, statement.resultTypes());
    Batch batch;
    try {
      for (batch = decoder.readBatch(); !decoder.isExhausted(); batch = decoder.readBatch()) {
        checkCancellation();
        sink.accept(batch);
      }
    } catch (RuntimeException | Error failure) {
      discardResult(current, result);
      throw failure;
    }
    current.finishResult(result, engine);
    return batch;
  }

  /** Stops a statement, and keeps the snapshot if further statements may need it. */
  private void discardResult(JdbcConnection current, ResultSet result) {
    if (isCancelled) {
      return;
    }
    if (options.isMultiStatement() && !current.isClosed()) {
      try {
        backend.cancelStatement(current);
        while (current.readRow(result)) {
          // The rows that were in transit precede the error.
        }
        return;
      } catch (SQLException exception) {
        if (engine.classifyError(exception) == ErrorKind.EVALUATION) {
          return;
        }
      } catch (SqlException exception) {
        LOGGER.debug("Could not cancel a statement in backend {}", backend.name(), exception);
      }
    }
    abortConnection(current);
  }

  /** An evaluation error can quote stored values, so only its code is reported. */
  private SqlException handleFailure(
      JdbcConnection current, PlanNode plan, SQLException exception) {
    ErrorKind kind = engine.classifyError(exception);
    if (kind != ErrorKind.EVALUATION || heartbeat == null) {
      current.close();
    }
    checkCancellation();
    if (current.isDropped()
        || (kind == ErrorKind.UNAVAILABLE
            && heartbeat instanceof TransactionHeartbeat sent
            && sent.wasLate())) {
      return new SnapshotChangedException(backend.name());
    }
    if (!current.isLoggedIn()) {
      return backend.createConnectionFailure(exception);
    }
    String reason =
        "error %d (SQLSTATE %s)".formatted(exception.getErrorCode(), exception.getSQLState());
    return switch (kind) {
      case UNAVAILABLE, CONNECTION_LIMIT -> backend.createConnectionFailure(exception);
      case TIMEOUT -> SqlException.createStatementTimeout();
      case SNAPSHOT_LOST -> new SnapshotChangedException(backend.name());
      case EVALUATION ->
          plan instanceof PlanNode.Scan
              ? new SqlException(
                  SqlState.FDW_ERROR,
                  "backend \"%s\" failed a scan with %s".formatted(backend.name(), reason))
              : new PushdownRejectedException(backend.name(), reason);
    };
  }

  /** Frees the connection before the executor grants it to another query. */
  private void finishTransaction(JdbcConnection current) {
    endTransaction(current);
    verifiedTables.clear();
    synchronized (this) {
      connection = null;
    }
    backend.pool().releaseConnection(current);
  }

  private void releaseConnection(JdbcConnection current) {
    endTransaction(current);
    backend.pool().releaseConnection(current);
  }

  private void stopHeartbeat() {
    if (heartbeat instanceof TransactionHeartbeat current) {
      current.stop();
      heartbeat = null;
    }
  }

  private void endTransaction(JdbcConnection current) {
    stopHeartbeat();
    if (current.isClosed()) {
      return;
    }
    try {
      backend.runUntil(
          System.nanoTime() + JdbcBackend.RESPONSE_TIMEOUT.toNanos(),
          current,
          _ -> {
            engine.endTransaction(current);
            return true;
          });
    } catch (SQLException exception) {
      LOGGER.debug("Could not end a transaction in backend {}", backend.name(), exception);
      current.close();
    }
  }

  /** A server notices a closed connection only when it sends rows. */
  private void abortConnection(JdbcConnection current) {
    current.close();
    Thread.startVirtualThread(
        () -> {
          try {
            backend.cancelStatement(current);
            Thread.sleep(CANCEL_REPEAT_DELAY);
            backend.cancelStatement(current);
          } catch (SqlException | InterruptedException exception) {
            LOGGER.debug("Could not cancel a statement in backend {}", backend.name(), exception);
          }
        });
  }

  private long getRemainingMillis() {
    long remainingNanos = options.deadlineNanos() - System.nanoTime();
    if (remainingNanos <= 0) {
      throw SqlException.createStatementTimeout();
    }
    return NANOSECONDS.toMillis(remainingNanos) + 1;
  }

  private void checkCancellation() {
    if (isCancelled) {
      throw new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
    }
  }

  private static Set<Table> collectTables(List<PlanNode> plans) {
    Set<Table> tables = new HashSet<>();
    for (PlanNode plan : plans) {
      Plans.visitAll(
          plan,
          node -> {
            if (node instanceof PlanNode.Scan scan) {
              tables.add(scan.table());
            }
          });
    }
    return tables;
  }
}
