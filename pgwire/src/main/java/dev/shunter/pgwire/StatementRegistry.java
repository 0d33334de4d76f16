package dev.shunter.pgwire;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.core.vector.ObjectVector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The prepared statements and portals of one connection. As in PostgreSQL, PREPARE and DECLARE use
 * the same namespaces as the Parse and Bind messages. The unnamed objects have the empty name.
 */
public final class StatementRegistry {
  static final int STATEMENT_LIMIT = 10_000;
  static final int PORTAL_LIMIT = 1_000;

  private static final int PORTAL_BYTE_COUNT = 256;
  private static final int VALUE_BYTE_COUNT = 32;

  private final MemoryBudget.Account account;
  private final Map<String, SharedStatement> statements = new HashMap<>();
  private final Map<String, Portal> portals = new HashMap<>();

  private long sessionByteCount;
  private long lastPortalId;

  StatementRegistry(MemoryBudget.Account account) {
    this.account = account;
  }

  /** Sets the memory of the session's other state, or throws SQLSTATE 53200. */
  public void setSessionByteCount(long byteCount) {
    account.reserveBytes(byteCount - sessionByteCount);
    sessionByteCount = byteCount;
  }

  /**
   * Takes ownership of {@code statement}, also if it is refused.
   *
   * @param byteCount the size of the statement's text
   */
  public void addStatement(String name, PreparedStatement statement, int byteCount) {
    Runnable release;
    try {
      if (statements.containsKey(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_PREPARED_STATEMENT,
            "prepared statement \"" + name + "\" already exists");
      }
      if (statements.size() >= STATEMENT_LIMIT && !name.isEmpty()) {
        throw createLimitError(STATEMENT_LIMIT + " prepared statements");
      }
      PreparedStatement.Footprint footprint = statement.estimateFootprint(byteCount);
      boolean isFree =
          name.isEmpty()
              && MemoryBudget.waiveIfSmall(footprint.ownByteCount() + footprint.sharedByteCount())
                  == 0;
      release = isFree ? () -> {} : account.reserveStatement(footprint);
    } catch (SqlException refusal) {
      statement.close();
      throw refusal;
    }
    statements.put(name, new SharedStatement(statement, release));
  }

  /** Returns a statement, or throws SQLSTATE 26000. */
  public PreparedStatement getStatement(String name) {
    return getSharedStatement(name).get();
  }

  /** Removes a statement if it exists. */
  public void removeStatement(String name) {
    SharedStatement statement = statements.remove(name);
    if (statement != null) {
      statement.release();
    }
  }

  /** Removes all statements but the unnamed one. */
  public void removeNamedStatements() {
    listStatementNames().forEach(this::removeStatement);
  }

  /** Opens a cursor that owns the rows of {@code result}, also if the name is refused. */
  public void declareCursor(
      String name, StatementResult.Rows result, boolean isHoldable, boolean isBinary) {
    Portal portal =
        new Portal(null, List.of(), isBinary ? FormatCodes.BINARY : FormatCodes.TEXT, isHoldable);
    portal.cursor = new Cursor(result.columns(), result.rows(), isBinary);
    portal.isStarted = true;
    addPortal(name, portal);
  }

  /** Returns the statement of the portal {@code name} if that is bound and has not run. */
  public @Nullable PreparedStatement findUnstartedStatement(String name) {
    Portal portal = portals.get(name);
    return portal == null || portal.isStarted || portal.statement == null
        ? null
        : portal.statement.get();
  }

  /** Runs the statement of a bound portal. The portal owns a result of rows, and is its cursor. */
  public StatementResult startPortal(String name, CancellationToken cancellation) {
    Portal portal = getPortal(name);
    portal.isStarted = true;
    StatementResult result =
        Objects.requireNonNull(portal.statement).get().execute(portal.parameters, cancellation);
    if (result instanceof StatementResult.Rows rows) {
      portal.cursor = new Cursor(rows.columns(), rows.rows(), false);
      portal.tag = rows.tag();
      reserveResult(name, rows.rows());
    }
    return result;
  }

  /** Charges the result that the portal {@code name} has got, or closes the portal and throws. */
  private void reserveResult(String name, BatchSource rows) {
    long byteCount =
        name.isEmpty()
            ? MemoryBudget.waiveIfSmall(rows.estimateReaderByteCount())
            : rows.estimateReaderByteCount();
    try {
      account.reserveBytes(byteCount);
    } catch (SqlException refusal) {
      closePortal(name);
      throw refusal;
    }
    getPortal(name).reservedByteCount += byteCount;
  }

  /**
   * Charges a result that is about to be sent, or closes it and throws. Returns the action that
   * ends the charge.
   */
  Runnable reserveUnsentResult(StatementResult result) {
    BatchSource rows =
        switch (result) {
          case StatementResult.Rows selected -> selected.rows();
          case StatementResult.CopyOut copy -> copy.rows();
          default -> null;
        };
    if (rows == null) {
      return () -> {};
    }
    long byteCount = MemoryBudget.waiveIfSmall(rows.estimateReaderByteCount());
    try {
      account.reserveBytes(byteCount);
    } catch (SqlException refusal) {
      rows.close();
      throw refusal;
    }
    return () -> account.reserveBytes(-byteCount);
  }

  /** Returns the cursor of a portal that has a result, or throws SQLSTATE 34000. */
  public Cursor getCursor(String name) {
    Portal portal = portals.get(name);
    if (portal == null || portal.cursor == null) {
      throw createMissingCursorError(name);
    }
    return portal.cursor;
  }

  /** Throws SQLSTATE 34000 unless the portal {@code name} has a result or has not run yet. */
  public void requireCursor(String name) {
    Portal portal = portals.get(name);
    if (portal == null || !portal.isCursor()) {
      throw createMissingCursorError(name);
    }
  }

  public List<String> listStatementNames() {
    return statements.keySet().stream().filter(name -> !name.isEmpty()).toList();
  }

  public List<String> listPortalNames() {
    return portals.keySet().stream().filter(name -> !name.isEmpty()).toList();
  }

  /** Closes a portal if it exists. */
  public void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal != null) {
      releasePortal(portal);
    }
  }

  /** Closes every portal that has a result or has not run yet. */
  public void closeCursors() {
    closePortalsIf(Portal::isCursor);
  }

  /** Returns a number that grows with each new portal. */
  public long getLastPortalId() {
    return lastPortalId;
  }

  /** Closes the portals that were opened after {@link #getLastPortalId} returned {@code id}. */
  public void closePortalsAfter(long id) {
    closePortalsIf(portal -> portal.id > id);
  }

  /** Closes all portals but the holdable cursors of committed transactions. */
  public void finishTransaction(boolean isCommit) {
    if (!portals.isEmpty()) {
      for (Portal portal : portals.values()) {
        portal.isCommitted |= isCommit;
      }
      closePortalsIf(portal -> !portal.isHoldable || !portal.isCommitted);
    }
  }

  SharedStatement getSharedStatement(String name) {
    SharedStatement statement = statements.get(name);
    if (statement == null) {
      throw new SqlException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          name.isEmpty()
              ? "unnamed prepared statement does not exist"
              : "prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  void addPortal(String name, Portal portal) {
    long byteCount =
        PORTAL_BYTE_COUNT + (portal.cursor == null ? 0 : portal.cursor.estimateByteCount());
    for (Object value : portal.parameters) {
      byteCount += VALUE_BYTE_COUNT + ObjectVector.estimateValueByteCount(value);
    }
    // A named portal can outlive an unnamed statement, which was free.
    byteCount =
        name.isEmpty()
            ? MemoryBudget.waiveIfSmall(byteCount)
            : byteCount + MemoryBudget.FREE_BYTE_COUNT;
    try {
      if (portals.containsKey(name)) {
        throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
      }
      if (portals.size() >= PORTAL_LIMIT && !name.isEmpty()) {
        throw createLimitError(PORTAL_LIMIT + " open cursors");
      }
      account.reserveBytes(byteCount);
    } catch (SqlException refusal) {
      releasePortal(portal);
      throw refusal;
    }
    portal.reservedByteCount = byteCount;
    portal.id = ++lastPortalId;
    portals.put(name, portal);
  }

  @Nullable Portal findPortal(String name) {
    return portals.get(name);
  }

  Portal getPortal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "portal \"" + name + "\" does not exist");
    }
    return portal;
  }

  void closeAll() {
    closePortalsIf(_ -> true);
    removeNamedStatements();
    removeStatement("");
    setSessionByteCount(0);
  }

  private void closePortalsIf(Predicate<Portal> condition) {
    portals
        .values()
        .removeIf(
            portal -> {
              boolean isClosed = condition.test(portal);
              if (isClosed) {
                releasePortal(portal);
              }
              return isClosed;
            });
  }

  private void releasePortal(Portal portal) {
    portal.close(() -> account.reserveBytes(-portal.reservedByteCount));
  }

  private static SqlException createMissingCursorError(String name) {
    return new SqlException(SqlState.INVALID_CURSOR_NAME, "cursor \"" + name + "\" does not exist");
  }

  private static SqlException createLimitError(String limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED, "a connection can have at most " + limit);
  }
}
