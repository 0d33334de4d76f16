package dev.shunter.server.session;

import dev.shunter.access.command.SessionAccounts;
import dev.shunter.access.view.SessionViews;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgcatalog.settings.SessionSettings;
import dev.shunter.pgcatalog.settings.SettingDefinitions;
import dev.shunter.pgwire.ClientConnection;
import dev.shunter.pgwire.Session.TransactionStatus;
import dev.shunter.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The transaction of one session. It scopes {@code now()}, parameters, cursors and changes of
 * views, and holds nothing in any backend: every query takes its own snapshots, as in READ
 * COMMITTED.
 */
final class Transaction {
  /** {@code totalByteCount} is the memory of this savepoint and all earlier ones. */
  private record Savepoint(
      String name,
      SessionSettings.Snapshot settings,
      SessionViews.State views,
      int accountEditCount,
      long lastPortalId,
      long totalByteCount) {}

  private static final int SAVEPOINT_LIMIT = 10_000;

  private final SessionSettings settings;
  private final SessionViews views;
  private final SessionAccounts accounts;
  private final CatalogStore catalogStore;
  private final ClientConnection connection;
  private final Set<String> readBackends = new HashSet<>(0);
  private final List<Savepoint> savepoints = new ArrayList<>(0);
  private SessionSettings.@Nullable Snapshot startSettings;
  private SessionViews.State startViews;
  private volatile TransactionStatus status = TransactionStatus.IDLE;
  private volatile long startMicros;
  private String isolationLevel = "";
  private boolean isInImplicitBlock;

  Transaction(
      SessionSettings settings,
      SessionViews views,
      SessionAccounts accounts,
      CatalogStore catalogStore,
      ClientConnection connection) {
    this.accounts = accounts;
    this.catalogStore = catalogStore;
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

  /** READ WRITE is accepted because drivers send it by default; each write is refused. */
  void applyModes(Statement.TransactionModes modes) {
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
    long totalByteCount =
        2 * settings.getValues().estimateByteCount()
            + views.getState().estimateByteCount()
            + getSavepointByteCount();
    connection.getRegistry().setSessionByteCount(totalByteCount + getViewByteCount());
    savepoints.add(
        new Savepoint(
            name,
            settings.getSnapshot(),
            views.getState(),
            accounts.getEditCount(),
            connection.getRegistry().getLastPortalId(),
            totalByteCount));
  }

  /** Charges the savepoints and views to the session's memory, or throws 53200. */
  void reserveMemory() {
    connection.getRegistry().setSessionByteCount(getSavepointByteCount() + getViewByteCount());
  }

  /** Includes the state at the start, so that a rollback never needs more memory. */
  private long getViewByteCount() {
    return Math.max(startViews.estimateByteCount(), views.getState().estimateByteCount());
  }

  private long getSavepointByteCount() {
    return savepoints.isEmpty() ? 0 : savepoints.getLast().totalByteCount();
  }

  void releaseSavepoint(String name, StatementRecorder recorder) {
    requireBlock("RELEASE SAVEPOINT");
    int index = findSavepoint(name);
    recorder.recordSuccess(0);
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
    return views.hasUncommittedChanges();
  }

  private boolean hasCatalogChanges() {
    return hasObjectChanges() || accounts.hasUncommittedChanges();
  }

  private void commitCatalogChanges() {
    if (hasCatalogChanges()) {
      catalogStore.commitChanges(
          transaction -> {
            views.writeChanges(transaction);
            accounts.writeChanges(transaction);
          });
      views.finishCommit();
    }
  }

  private void finish(boolean isCommit) {
    if (isCommit) {
      commitCatalogChanges();
      settings.commit();
    } else if (startSettings != null) {
      settings.restoreSnapshot(startSettings);
      views.restoreState(startViews);
    }
    accounts.discardEdits(0);
    startViews = views.getState();
    startSettings = null;
    savepoints.clear();
    reserveMemory();

    readBackends.clear();
    status = TransactionStatus.IDLE;
  }
}
