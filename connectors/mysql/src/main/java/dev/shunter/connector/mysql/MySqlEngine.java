package dev.shunter.connector.mysql;

import dev.shunter.connector.sql.SqlDialect;
import dev.shunter.connector.sql.SqlTable;
import dev.shunter.connector.sql.jdbc.JdbcConnection;
import dev.shunter.connector.sql.jdbc.JdbcEngine;
import dev.shunter.connector.sql.jdbc.JdbcTable;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.connector.sql.network.TransactionHeartbeat;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.plan.PlanNode;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The sessions, transactions and errors of MySQL and MariaDB. */
final class MySqlEngine implements JdbcEngine {
  /**
   * Replaces the server's defaults, any of which could change an answer. The server caches the
   * privileges on a connection's current database, so that must not be the served one.
   */
  private static final String SETTINGS =
      """
      USE information_schema;
      SET NAMES utf8mb4;
      SET sql_mode = 'ALLOW_INVALID_DATES,NO_BACKSLASH_ESCAPES', time_zone = '+00:00', autocommit = 1,
        completion_type = 'NO_CHAIN', sql_select_limit = 18446744073709551615, sql_auto_is_null = 0,
        sql_notes = 0, max_sort_length = 1024;
      SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY;
      """;

  /** Exceeds the pool's idle timeout. */
  private static final long IDLE_TIMEOUT_MILLIS = Duration.ofMinutes(10).toMillis();

  /**
   * The server cannot see a deadlock with DDL that passes through a query's second backend. After
   * this wait, the query releases all its locks and runs again.
   */
  private static final int LOCK_TIMEOUT_SECONDS = 5;

  /** No function's result on a column shorter than MEDIUMTEXT exceeds this. */
  private static final long MINIMUM_PACKET_SIZE = 1 << 20;

  private static final long MAXIMUM_TIMEOUT_MILLIS = Duration.ofDays(24).toMillis();
  private static final int UNKNOWN_THREAD_ERROR = 1094;

  /** The optimizer has scanned a table because a list of keys was too long for range analysis. */
  private static final int RANGE_MEMORY_WARNING = 3170;

  /** A user needs no privilege to list and to kill their own statements. */
  private static final String PROCESS_QUERY = "SHOW PROCESSLIST";

  /** The index of the statement's first 100 characters in a row of the process list. */
  private static final int PROCESS_TEXT_INDEX = 7;

  private final String backendName;
  private final MySqlCatalog catalog;
  private final VerifiedDefinitions verifiedDefinitions = new VerifiedDefinitions();
  private final Endpoint endpoint;
  private final MySqlConfiguration configuration;

  /** The {@code max_allowed_packet} of the newest connection. */
  private volatile long maximumPacketSize;

  /**
   * Activates the roles that the newest connection got at its login. The server caches a
   * connection's roles and global privileges until such a statement, which fails on a revoked role.
   */
  private volatile String roleStatement = "SET ROLE NONE";

  MySqlEngine(String backendName, Endpoint endpoint, MySqlConfiguration configuration) {
    this.backendName = backendName;
    this.endpoint = endpoint;
    this.configuration = configuration;
    catalog = new MySqlCatalog(backendName, configuration.database());
  }

  @Override
  public Login openConnection(Socket socket) throws SQLException {
    Login login = DriverSockets.logIn(socket, endpoint, configuration);
    Connection connection = login.connection();
    Flavor flavor = Flavor.getFrom(connection);
    try (Statement statement = connection.createStatement()) {
      try (ResultSet result =
          statement.executeQuery(
              "SELECT version(), @@max_allowed_packet, current_role(), @@max_error_count")) {
        result.next();
        flavor.checkVersion(result.getString(1));
        maximumPacketSize = result.getLong(2);
        if (result.getLong(2) < MINIMUM_PACKET_SIZE) {
          throw new SQLFeatureNotSupportedException(
              "max_allowed_packet is %d; raise it to at least %d"
                  .formatted(result.getLong(2), MINIMUM_PACKET_SIZE));
        }
        roleStatement = "SET ROLE " + flavor.formatRoles(result.getString(3));
        // In MySQL, only a user with SESSION_VARIABLES_ADMIN can change this variable.
        if (flavor == Flavor.MYSQL && result.getLong(4) == 0) {
          throw new SQLFeatureNotSupportedException(
              "max_error_count is 0, which hides the warnings of failed expressions; raise it");
        }
      }
      statement.execute(SETTINGS + flavor.getSettings() + "; " + formatIdleTimeouts(flavor));
    }
    return login;
  }

  @Override
  public SqlDialect createDialect(
      @Nullable FragmentArguments arguments, Map<Table, SqlTable> narrowedTables) {
    return new MySqlDialect(arguments, narrowedTables);
  }

  @Override
  public Map<Table, SqlTable> narrowTables(JdbcConnection connection, PlanNode fragment)
      throws SQLException {
    return ColumnProbe.narrowTables(connection, fragment);
  }

  @Override
  public void reloadPrivileges(JdbcConnection connection) throws SQLException {
    connection.queryRows(roleStatement);
  }

  @Override
  public List<ListedRelation> listRelations(JdbcConnection connection) throws SQLException {
    return catalog.listRelations(connection);
  }

  @Override
  public Discovery readRelations(JdbcConnection connection, Set<String> names) throws SQLException {
    return catalog.readRelations(connection, names);
  }

  /** InnoDB takes the snapshot at the first read of a row, which follows these metadata locks. */
  @Override
  public Set<Table> lockTables(
      JdbcConnection connection, Set<Table> tables, boolean isFirst, long timeoutMillis)
      throws SQLException {
    StringBuilder script = new StringBuilder(formatTimeouts(connection, timeoutMillis));
    if (isFirst) {
      script.append("; ").append(roleStatement).append("; START TRANSACTION READ ONLY");
    }
    for (Table table : tables) {
      String sqlName = JdbcTable.getSqlTable(table).sqlName();
      script.append("; ").append(connection.addTag("SELECT 1 FROM " + sqlName + " LIMIT 0"));
    }
    return verifiedDefinitions.selectUnverifiedTables(connection, script.toString(), tables);
  }

  @Override
  public void recordVerifiedTable(JdbcConnection connection, Table table) throws SQLException {
    verifiedDefinitions.recordTable(connection, table);
  }

  @Override
  public void endTransaction(JdbcConnection connection) throws SQLException {
    connection.queryRows(
        "ROLLBACK; " + formatIdleTimeouts(Flavor.getFrom(connection.getDriverConnection())));
  }

  @Override
  public String formatScript(JdbcConnection connection, String query, long timeoutMillis)
      throws SQLException {
    String script = formatTimeouts(connection, timeoutMillis) + "; " + connection.addTag(query);
    // The server would close the connection.
    if (script.getBytes(StandardCharsets.UTF_8).length + 16 > maximumPacketSize) {
      throw new PushdownRejectedException(
          backendName, "the statement exceeds max_allowed_packet, " + maximumPacketSize + " bytes");
    }
    return script;
  }

  @Override
  public void cancelStatement(JdbcConnection connection, JdbcConnection target)
      throws SQLException {
    if (findProcessId(connection.queryRows(PROCESS_QUERY), target) instanceof Long processId) {
      try {
        connection.queryRows("KILL QUERY " + processId);
      } catch (SQLException exception) {
        if (exception.getErrorCode() != UNKNOWN_THREAD_ERROR) {
          throw exception;
        }
      }
    }
  }

  @Override
  public List<JdbcConnection> selectRunningConnections(
      JdbcConnection connection, List<JdbcConnection> targets) throws SQLException {
    List<List<String>> processes = connection.queryRows(PROCESS_QUERY);
    return targets.stream().filter(target -> findProcessId(processes, target) != null).toList();
  }

  @Override
  public ErrorKind classifyError(SQLException exception) {
    return switch (exception.getErrorCode()) {
      // Too many connections of the server or the user, or an account's quota.
      case 1040, 1203, 1226 -> ErrorKind.CONNECTION_LIMIT;
      // max_execution_time of MySQL, and max_statement_time of MariaDB.
      case 3024, 1969 -> ErrorKind.TIMEOUT;
      // A missing database, table or privilege, a wait for DDL, or a rebuilt table.
      case 1044, 1049, 1142, 1143, 1146, 1205, 1213, 1412 -> ErrorKind.SNAPSHOT_LOST;
      // A shutdown, a killed connection, or one that the server has closed as idle.
      case 1053, 1927, 3169, 4031 -> ErrorKind.UNAVAILABLE;
      // A revoked role in MariaDB and in MySQL, which only a new login deactivates.
      case 1959, 3530 -> ErrorKind.UNAVAILABLE;
      default ->
          String.valueOf(exception.getSQLState()).startsWith("08")
              ? ErrorKind.UNAVAILABLE
              : ErrorKind.EVALUATION;
    };
  }

  /** Where PostgreSQL raises an error, MySQL often returns NULL or a truncated value and warns. */
  @Override
  public void checkWarnings(Statement statement) throws SQLException {
    int warningCount =
        statement
            .getConnection()
            .unwrap(org.mariadb.jdbc.Connection.class)
            .getContext()
            .getWarning();
    for (SQLWarning warning = statement.getWarnings();
        warning != null;
        warning = warning.getNextWarning()) {
      if (warning.getErrorCode() != RANGE_MEMORY_WARNING) {
        throw warning;
      }
      warningCount--;
    }
    if (warningCount > 0) {
      throw new SQLWarning("the server has not stored all warnings", "01000");
    }
  }

  /** Searches by the tag, since a restarted or another server has the same process ids. */
  private static @Nullable Long findProcessId(List<List<String>> processes, JdbcConnection target) {
    for (List<String> process : processes) {
      if (process.get(PROCESS_TEXT_INDEX).contains(target.getTag())) {
        return Long.valueOf(process.getFirst());
      }
    }
    return null;
  }

  /** Also ends the transaction, and so its locks, if this process stops sending or reading. */
  private static String formatTimeouts(JdbcConnection connection, long timeoutMillis)
      throws SQLException {
    long millis = Math.min(timeoutMillis, MAXIMUM_TIMEOUT_MILLIS);
    long seconds = millis / 1000 + 2;
    return "SET %s, wait_timeout = %s, net_write_timeout = %s, lock_wait_timeout = %s"
        .formatted(
            Flavor.getFrom(connection.getDriverConnection()).formatStatementTimeout(millis),
            Math.min(seconds, TransactionHeartbeat.IDLE_TIMEOUT_MILLIS / 1000),
            seconds,
            LOCK_TIMEOUT_SECONDS);
  }

  private static String formatIdleTimeouts(Flavor flavor) {
    return "SET %1$s, wait_timeout = %2$s, net_write_timeout = %2$s, lock_wait_timeout = %2$s"
        .formatted(flavor.formatStatementTimeout(IDLE_TIMEOUT_MILLIS), IDLE_TIMEOUT_MILLIS / 1000);
  }
}
