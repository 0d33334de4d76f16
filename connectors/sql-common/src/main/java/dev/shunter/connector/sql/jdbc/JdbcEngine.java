package dev.shunter.connector.sql.jdbc;

import dev.shunter.connector.sql.SqlDialect;
import dev.shunter.connector.sql.SqlTable;
import dev.shunter.connector.sql.network.TransactionHeartbeat;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.plan.PlanNode;
import java.io.IOException;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What {@link JdbcConnector} needs to know about one engine. Thread-safe. */
public interface JdbcEngine {
  /** The meaning of a driver's exception. */
  enum ErrorKind {
    UNAVAILABLE,
    /** The server or the account has no further connection. */
    CONNECTION_LIMIT,
    TIMEOUT,
    /** A table or a privilege has changed, or the transaction has ended. */
    SNAPSHOT_LOST,
    /** Any other failure of a statement. */
    EVALUATION
  }

  /**
   * An open connection.
   *
   * @param heartbeat restarts the server's idle timer. It has no response, and is sent only while
   *     the driver writes nothing
   */
  record Login(Connection connection, Heartbeat heartbeat) {}

  /** See {@link Login}. */
  @FunctionalInterface
  interface Heartbeat {
    void send() throws IOException;
  }

  /**
   * Logs in, checks the server's version, and fixes each setting on which answers depend.
   *
   * @param socket is connected. The driver must use it, since closing it is how calls are aborted
   */
  Login openConnection(Socket socket) throws SQLException;

  /**
   * Creates a dialect that writes values as literals, and outputs as {@link ResultDecoder} expects.
   *
   * @param arguments the values of one execution, or null to test a fragment without them
   * @param narrowedTables a result of {@link #narrowTables}, or empty
   */
  SqlDialect createDialect(
      @Nullable FragmentArguments arguments, Map<Table, SqlTable> narrowedTables);

  /**
   * Returns narrower storage types, such as NOT NULL, that hold in the transaction's snapshot and
   * let {@code fragment} use an index. It omits the other tables.
   */
  Map<Table, SqlTable> narrowTables(JdbcConnection connection, PlanNode fragment)
      throws SQLException;

  /** Discards the privileges that the server has cached for a connection without a transaction. */
  void reloadPrivileges(JdbcConnection connection) throws SQLException;

  /** Lists the relations without their columns. */
  List<ListedRelation> listRelations(JdbcConnection connection) throws SQLException;

  /** Reads the existing relations among {@code names}. */
  Discovery readRelations(JdbcConnection connection, Set<String> names) throws SQLException;

  /**
   * Prevents changes to the definitions of {@code tables} until the transaction ends.
   *
   * @param isFirst whether to begin the transaction, which must be read-only, and have one snapshot
   *     and the current privileges. The server must end it after {@link
   *     TransactionHeartbeat#IDLE_TIMEOUT_MILLIS} without a request or heartbeat
   * @return the tables that may have changed since {@link #recordVerifiedTable}
   */
  Set<Table> lockTables(
      JdbcConnection connection, Set<Table> tables, boolean isFirst, long timeoutMillis)
      throws SQLException;

  /** Records that {@code table}, which {@code connection} has locked, is current. */
  void recordVerifiedTable(JdbcConnection connection, Table table) throws SQLException;

  void endTransaction(JdbcConnection connection) throws SQLException;

  /**
   * Returns a script whose only result set is that of {@code query}, and that the server aborts
   * after {@code timeoutMillis}.
   */
  String formatScript(JdbcConnection connection, String query, long timeoutMillis)
      throws SQLException;

  /** Aborts the statement of {@code target}, if any, and leaves its transaction open. */
  void cancelStatement(JdbcConnection connection, JdbcConnection target) throws SQLException;

  /** Returns the entries of {@code targets} for which the server is running a statement. */
  List<JdbcConnection> selectRunningConnections(
      JdbcConnection connection, List<JdbcConnection> targets) throws SQLException;

  ErrorKind classifyError(SQLException exception);

  /** Throws unless the result that {@code statement} has read to its end is exact. */
  void checkWarnings(Statement statement) throws SQLException;
}
