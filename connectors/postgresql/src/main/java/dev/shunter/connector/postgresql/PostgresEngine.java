package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.ServerErrorException;
import dev.shunter.connector.postgresql.wire.WireEngine;
import dev.shunter.connector.sql.network.TransactionHeartbeat;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Arrays;
import java.util.List;

/** PostgreSQL's session settings, transaction commands and error codes. */
final class PostgresEngine implements WireEngine {
  private static final int FIRST_VERSION_WITH_TRANSACTION_TIMEOUT = 17;

  /** A session is terminated only if the statement timeout, which is cheaper, had no effect. */
  private static final int TERMINATION_DELAY_MILLIS = 500;

  /** None of these changes the meaning of a view or a policy. */
  @Override
  public List<String> getSettings() {
    return List.of(
        "default_transaction_read_only = on",
        "default_transaction_isolation = 'read committed'",
        "gin_fuzzy_search_limit = 0",
        "jit = off");
  }

  /** The statement timeout neither ends an idle transaction nor a write to a paused client. */
  @Override
  public List<String> formatTimeoutSettings(int timeoutMillis, int serverMajorVersion) {
    int terminationMillis = timeoutMillis + TERMINATION_DELAY_MILLIS;
    String statementSetting = "statement_timeout = " + timeoutMillis;
    String idleSetting =
        "idle_in_transaction_session_timeout = "
            + Math.min(terminationMillis, TransactionHeartbeat.IDLE_TIMEOUT_MILLIS);
    return serverMajorVersion >= FIRST_VERSION_WITH_TRANSACTION_TIMEOUT
        ? List.of(statementSetting, idleSetting, "transaction_timeout = " + terminationMillis)
        : List.of(statementSetting, idleSetting);
  }

  @Override
  public String getBeginCommand() {
    return "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
  }

  @Override
  public String getEndCommand() {
    return "COMMIT";
  }

  @Override
  public boolean isPostgres() {
    return true;
  }

  @Override
  public SqlException translateError(String backendName, ServerErrorException error) {
    String message = String.valueOf(error.getMessage());
    String qualifiedMessage = "backend \"" + backendName + "\" failed: " + message;
    return switch (error.getCode()) {
      // A dropped column or table, a vanished exported snapshot, or a standby's recovery conflict.
      case "42703", "42P01", "42704", "3F000", "40001", "40P01" ->
          new SnapshotChangedException(backendName);
      // The type of a parameter was dropped.
      case "XX000" ->
          message.startsWith("cache lookup failed")
              ? new SnapshotChangedException(backendName)
              : new SqlException(SqlState.FDW_ERROR, qualifiedMessage, error);
      case "42501" -> new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, qualifiedMessage, error);
      // A character outside the database's encoding.
      case "22P05" -> new PushdownRejectedException(backendName, message);
      default ->
          switch (error.getErrorClass()) {
            case "22" -> new SqlException(findState(error.getCode()), message, error);
            // A function that an older version lacks, or a limit of the parser.
            case "0A", "42", "54" -> new PushdownRejectedException(backendName, message);
            default -> new SqlException(SqlState.FDW_ERROR, qualifiedMessage, error);
          };
    };
  }

  private static SqlState findState(String code) {
    return Arrays.stream(SqlState.values())
        .filter(state -> state.getCode().equals(code))
        .findFirst()
        .orElse(SqlState.DATA_EXCEPTION);
  }
}
