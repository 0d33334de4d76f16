package dev.shunter.connector.sql.jdbc;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.shunter.connector.sql.jdbc.JdbcEngine.Login;
import dev.shunter.connector.sql.network.BackendConnection;
import dev.shunter.connector.sql.network.Endpoint;
import dev.shunter.connector.sql.network.TransactionHeartbeat;
import dev.shunter.core.concurrent.WorkMeter;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A driver's connection on a socket that Shunter owns, so that any thread can abort its calls. */
public final class JdbcConnection extends BackendConnection {
  /** The driver buffers this many rows, however wide they are. */
  private static final int FETCH_ROW_COUNT = 1;

  /** A row is held by the driver, which copies it as it grows, and then as bytes and as text. */
  private static final int ROW_MEMORY_FACTOR = 5;

  private final String tag = "shunter-" + UUID.randomUUID();
  private final Lock outputLock = new ReentrantLock();
  private volatile @Nullable Login login;
  private volatile int statementHash;

  /** The bytes received for the current row, or -1 outside a streamed result. */
  private long rowByteCount = -1;

  JdbcConnection() {
    setReadListener(this::chargeRowBytes);
  }

  /** Returns a text that identifies this connection on any server, and across restarts. */
  public String getTag() {
    return tag;
  }

  /** Prefixes {@code statement} with a comment that holds the tag. */
  public String addTag(String statement) {
    return "/* " + tag + " */ " + statement;
  }

  public Connection getDriverConnection() {
    return requireNonNull(login).connection();
  }

  /** Runs a script, and returns the rows of all its result sets, with NULL as the empty string. */
  public List<List<String>> queryRows(String script) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    rowByteCount = -1;
    outputLock.lock();
    try (Statement statement = createStatement()) {
      for (boolean hasRows = statement.execute(script);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        if (hasRows) {
          collectRows(statement.getResultSet(), rows);
        }
      }
    } finally {
      outputLock.unlock();
    }
    return rows;
  }

  /** Runs a script, and returns the stream of its first result set. */
  ResultSet streamRows(String script) throws SQLException {
    Statement statement = createStatement();
    statement.setFetchSize(FETCH_ROW_COUNT);
    rowByteCount = 0;
    outputLock.lock();
    try {
      boolean hasRows = statement.execute(script);
      while (!hasRows && statement.getUpdateCount() >= 0) {
        hasRows = statement.getMoreResults();
      }
      return requireNonNull(statement.getResultSet());
    } finally {
      outputLock.unlock();
    }
  }

  /** Advances a result of {@link #streamRows}, and charges the row to the statement's memory. */
  boolean readRow(ResultSet result) throws SQLException {
    rowByteCount = 0;
    return result.next();
  }

  /** Closes an exhausted result of {@link #streamRows}, and throws unless it was exact. */
  void finishResult(ResultSet result, JdbcEngine engine) throws SQLException {
    outputLock.lock();
    try (Statement statement = result.getStatement()) {
      engine.checkWarnings(statement);
    } finally {
      outputLock.unlock();
    }
  }

  /** As {@link TransactionHeartbeat.Sender}. A running request needs no heartbeat. */
  void sendHeartbeatIf(BooleanSupplier condition) throws IOException {
    if (outputLock.tryLock()) {
      try {
        if (condition.getAsBoolean()) {
          requireNonNull(login).heartbeat().send();
        }
      } finally {
        outputLock.unlock();
      }
    }
  }

  void logIn(Endpoint endpoint, JdbcEngine engine) throws SQLException {
    try {
      endpoint.connectSocket(socket, Endpoint.SESSION_CONNECT_TIMEOUT_MILLIS);
      login = engine.openConnection(socket);
      socket.setSoTimeout(0);
    } catch (IOException exception) {
      throw new SQLNonTransientConnectionException(exception.toString(), "08001", exception);
    } finally {
      if (login == null) {
        close();
      }
    }
  }

  /** Without the driver's logout, the server logs an aborted connection. */
  @Override
  protected void closeGracefully() {
    Thread.startVirtualThread(
        () -> {
          try (JdbcConnection _ = this) {
            if (login instanceof Login current) {
              current.connection().close();
            }
          } catch (SQLException _) {
            // The socket is closed anyway.
          }
        });
  }

  /** Returns the hash code of the text of the session's current statement. */
  int getStatementHash() {
    return statementHash;
  }

  void setStatementHash(int statementHash) {
    this.statementHash = statementHash;
  }

  boolean isLoggedIn() {
    return login != null;
  }

  private void chargeRowBytes(int byteCount) {
    if (rowByteCount < 0) {
      return;
    }
    rowByteCount += byteCount;
    try {
      WorkMeter.requireTemporaryBytes(ROW_MEMORY_FACTOR * rowByteCount);
    } catch (RuntimeException failure) {
      // The driver cannot resume within a row.
      close();
      throw failure;
    }
  }

  private Statement createStatement() throws SQLException {
    Statement statement = getDriverConnection().createStatement();
    statement.setEscapeProcessing(false);
    return statement;
  }

  private static void collectRows(ResultSet result, List<List<String>> rows) throws SQLException {
    int columnCount = result.getMetaData().getColumnCount();
    while (result.next()) {
      List<String> row = new ArrayList<>(columnCount);
      for (int position = 1; position <= columnCount; position++) {
        row.add(requireNonNullElse(result.getString(position), ""));
      }
      rows.add(row);
    }
  }
}
