package dev.shunter.server.session;

import dev.shunter.access.command.SessionAccounts;
import dev.shunter.access.view.SessionViews;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgcatalog.settings.SessionSettings;
import dev.shunter.pgcatalog.settings.SettingDefinitions;
import dev.shunter.pgwire.ClientConnection;
import dev.shunter.pgwire.Session.TransactionStatus;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import dev.shunter.tables.SessionTables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transaction of one session. It scopes {@code now()}, parameters, cursors and changes of views
 * and tables, and holds nothing in any backend: every query takes its own snapshots, as in READ
 * COMMITTED.
 */
final class Transaction {
  /** {@code totalByteCount} is the memory of this savepoint and all earlier ones. */
  private record Savepoint(
      String name,
      SessionSettings.Snapshot settings,
      SessionViews.State views,
      int accountEditCount,
      SessionTables.State tables,
      boolean isReadOnly,
      long lastPortalId,
      long totalByteCount) {}

  private static final int SAVEPOINT_LIMIT = 10_000;

  private final SessionSettings settings;
  private final SessionViews views;
  private final SessionAccounts accounts;
  private final SessionTables tables;
  private final ClientConnection connection;
  private final Set<String> readBackends = new HashSet<>(0);
  private final List<Savepoint> savepoints = new ArrayList<>(0);
  private SessionSettings.@Nullable Snapshot startSettings;
  private SessionViews.State startViews;
  private volatile TransactionStatus status = TransactionStatus.IDLE;
  private volatile long startMicros;
  private String isolationLevel = "";
  private boolean isInImplicitBlock;
  private boolean isReadOnly;
  private boolean hasRunQuery;

  Transaction(
      SessionSettings settings,
      SessionViews views,
      SessionTables tables,
      SessionAccounts accounts,
      ClientConnection connection) {
    this.accounts = accounts;
    this.tables = tables;
    this.views = views;
    startViews = views.getState();
    this.settings = settings;
    this.connection = connection;
  }

  TransactionStatus getStatus() {
    return status;
  }

  long getStartMicros() {
    return startMicros;
  }

  /** Starts the implicit transaction, unless a transaction is open. */
  void ensureStarted(long nowMicros) {
    if (startSettings == null) {
      startSettings = settings.getSnapshot();
      startMicros = nowMicros;
      isolationLevel = settings.getValues().getValue(SettingDefinitions.DEFAULT_ISOLATION);
      isReadOnly = settings.getValues().getValue(SettingDefinitions.DEFAULT_READ_ONLY).equals("on");
    }
  }

  /** Makes the rest of a request of several statements a block that allows no savepoints. */
  void beginImplicitBlock() {
    isInImplicitBlock = true;
  }

  void beginBlock() {
    if (status != TransactionStatus.IDLE) {
      connection.sendWarning(
          SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    }
    status = TransactionStatus.IN_TRANSACTION;
  }

  /** Runs COMMIT or ROLLBACK and returns its tag. A failed transaction always rolls back. */
  String endBlock(boolean isCommitRequested, boolean isChained, StatementRecorder recorder) {
    if (isChained) {
      requireBlock((isCommitRequested ? "COMMIT" : "ROLLBACK") + " AND CHAIN");
    } else if (status == TransactionStatus.IDLE) {
      connection.sendWarning(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    boolean isCommit = isCommitRequested && status != TransactionStatus.FAILED;
    String previousIsolationLevel = isolationLevel;
    boolean wasReadOnly = isReadOnly;
    // If the commit fails, handleError rolls back.
    status = TransactionStatus.IDLE;
    if (isCommit && hasCatalogChanges()) {
      recorder.recordStart();
    } else {
      recorder.recordSuccess(0);
    }
    finish(isCommit);
    connection.getRegistry().finishTransaction(isCommit);
    if (isChained) {
      ensureStarted(ActivityTracker.getCurrentMicros());
      beginBlock();
      isolationLevel = previousIsolationLevel;
      isReadOnly = wasReadOnly;
    }
    return isCommit ? "COMMIT" : "ROLLBACK";
  }

  void finishImplicit() {
    isInImplicitBlock = false;
    if (status == TransactionStatus.IDLE) {
      finish(true);
    }
  }

  void handleError() {
    if (status == TransactionStatus.IDLE) {
      finish(false);
    } else {
      status = TransactionStatus.FAILED;
    }
  }

  String getIsolationLevel() {
    return isolationLevel;
  }

  boolean isReadOnly() {
    return isReadOnly;
  }

  void setReadOnly(boolean isEnabled) {
    if (isReadOnly && !isEnabled && (hasRunQuery || !savepoints.isEmpty())) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          savepoints.isEmpty()
              ? "transaction read-write mode must be set before any query"
              : "cannot set transaction read-write mode inside a read-only transaction");
    }
    isReadOnly = isEnabled;
  }

  /** Throws 25006, which names {@code command}, if the transaction is read-only. */
  void requireWritable(String command) {
    if (isReadOnly) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + command + " in a read-only transaction");
    }
  }

  /** Lets the next read of saved tables see later commits, if the isolation level permits it. */
  void unpinTables() {
    if (isolationLevel.startsWith("read ")) {
      tables.unpinVersions();
    }
  }

  void applyModes(Statement.TransactionModes modes) {
    if (modes.isReadOnly() instanceof Boolean isEnabled) {
      setReadOnly(isEnabled);
    }
    if (modes.isolationLevel() != null) {
      setIsolationLevel(modes.isolationLevel());
    }
  }

  void setIsolationLevel(String level) {
    if (!readBackends.isEmpty() && !level.equals(getIsolationLevel())) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must be called before any query");
    }
    if (!savepoints.isEmpty() && !level.equals(getIsolationLevel())) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction");
    }
    isolationLevel = level;
  }

  /** Refuses a query that the isolation level requires to share an earlier query's snapshot. */
  void registerReads(List<String> backends) {
    for (String backend : backends) {
      if (readBackends.contains(backend) && !getIsolationLevel().startsWith("read ")) {
        throw SqlException.createUnsupported(
                "a second query of backend \"%s\" in a transaction with isolation level %s"
                    .formatted(backend, getIsolationLevel()))
            .withHint("Every query reads its own snapshot. Use READ COMMITTED.");
      }
    }
    readBackends.addAll(backends);
    hasRunQuery = true;
  }

  /** Refuses a native query of {@code backend} if the isolation level requires one snapshot. */
  void requireOwnSnapshots(String backend) {
    if (!getIsolationLevel().startsWith("read ")) {
      throw SqlException.createUnsupported(
              "a native query of backend \"%s\" in a transaction with isolation level %s"
                  .formatted(backend, getIsolationLevel()))
          .withHint("A native query reads its own snapshot. Use READ COMMITTED.");
    }
  }

  void requireAnyBlock(String command) {
    if (!isInImplicitBlock) {
      requireBlock(command);
    }
  }

  private void requireBlock(String command) {
    if (status == TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
  }

  void requireNoBlock(String command) {
    if (status != TransactionStatus.IDLE || isInImplicitBlock) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, command + " cannot run inside a transaction block");
    }
  }

  void addSavepoint(String name) {
    requireBlock("SAVEPOINT");
    if (savepoints.size() == SAVEPOINT_LIMIT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most " + SAVEPOINT_LIMIT + " savepoints");
    }
    SessionTables.State tableState = tables.createSavepoint();
    long totalByteCount =
        2 * settings.getValues().estimateByteCount()
            + views.getState().estimateByteCount()
            + tableState.estimateByteCount()
            + getSavepointByteCount();
    connection.getRegistry().setSessionByteCount(totalByteCount + getDefinitionByteCount());
    savepoints.add(
        new Savepoint(
            name,
            settings.getSnapshot(),
            views.getState(),
            accounts.getEditCount(),
            tableState,
            isReadOnly,
            connection.getRegistry().getLastPortalId(),
            totalByteCount));
  }

  /** Charges the savepoints, views and tables to the session's memory, or throws 53200. */
  void reserveMemory() {
    connection
        .getRegistry()
        .setSessionByteCount(getSavepointByteCount() + getDefinitionByteCount());
  }

  /** Includes the state at the start, so that a rollback never needs more memory. */
  private long getDefinitionByteCount() {
    return Math.max(startViews.estimateByteCount(), views.getState().estimateByteCount())
        + tables.estimateByteCount();
  }

  private long getSavepointByteCount() {
    return savepoints.isEmpty() ? 0 : savepoints.getLast().totalByteCount();
  }

  void releaseSavepoint(String name, StatementRecorder recorder) {
    requireBlock("RELEASE SAVEPOINT");
    int index = findSavepoint(name);
    recorder.recordSuccess(0);
    isReadOnly = savepoints.get(index).isReadOnly();
    savepoints.subList(index, savepoints.size()).clear();
  }

  void rollBackToSavepoint(String name, StatementRecorder recorder) {
    requireBlock("ROLLBACK TO SAVEPOINT");
    int index = findSavepoint(name);
    recorder.recordSuccess(0);
    savepoints.subList(index + 1, savepoints.size()).clear();
    connection.getRegistry().closePortalsAfter(savepoints.getLast().lastPortalId());
    settings.restoreSnapshot(savepoints.getLast().settings());
    views.restoreState(savepoints.getLast().views());
    accounts.discardEdits(savepoints.getLast().accountEditCount());
    tables.restoreState(savepoints.getLast().tables());
    isReadOnly = savepoints.getLast().isReadOnly();
    status = TransactionStatus.IN_TRANSACTION;
  }

  private int findSavepoint(String name) {
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new SqlException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
  }

  /** Tests whether a commit would change the cluster's objects, apart from its accounts. */
  boolean hasObjectChanges() {
    return views.hasUncommittedChanges() || tables.hasUncommittedChanges();
  }

  private boolean hasCatalogChanges() {
    return hasObjectChanges() || accounts.hasUncommittedChanges();
  }

  private void commitCatalogChanges() {
    if (hasCatalogChanges()) {
      tables.commitChanges(
          views.getState().changes(),
          transaction -> {
            views.writeChanges(transaction);
            accounts.writeChanges(listDroppedRelations(), transaction);
          });
      views.finishCommit();
    }
  }

  /**
   * A relation that another one replaces within the transaction, or had hidden, keeps its grants.
   */
  private List<RelationName> listDroppedRelations() {
    return Stream.concat(
            tables.listDroppedNames().stream(), views.getState().droppedViews().stream())
        .filter(name -> views.getCatalog().findListedRelation(name.schema(), name.name()) == null)
        .toList();
  }

  private void finish(boolean isCommit) {
    if (isCommit) {
      commitCatalogChanges();
      views.dropTemporaryDependents(tables.listExpiringTables());
      settings.commit();
    } else if (startSettings != null) {
      settings.restoreSnapshot(startSettings);
      views.restoreState(startViews);
    }
    accounts.discardEdits(0);
    tables.finishTransaction(isCommit);
    startViews = views.getState();
    startSettings = null;
    savepoints.clear();
    reserveMemory();

    readBackends.clear();
    hasRunQuery = false;
    status = TransactionStatus.IDLE;
  }
}
