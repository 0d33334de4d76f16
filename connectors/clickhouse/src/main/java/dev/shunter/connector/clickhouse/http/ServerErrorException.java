package dev.shunter.connector.clickhouse.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.IOException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An error that ClickHouse reported, before or in the middle of a result. */
public final class ServerErrorException extends IOException {
  /** A statement parses this text as a number if a column does not have its expected type. */
  public static final String TYPE_CHECK_TEXT = "changed column type";

  private static final String PARSE_FAILURE = "Cannot parse string '";

  private static final Pattern ERROR =
      Pattern.compile(
          "Code: \\d+\\. DB::\\w+: (.*?) \\(([A-Z0-9_]+)\\)(?: \\(version|$)",
          Pattern.DOTALL | Pattern.MULTILINE);

  private final String errorName;

  private ServerErrorException(String errorName, String message) {
    super(message);
    this.errorName = errorName;
  }

  /** Finds the last error in a response's bytes, which are given as ISO 8859-1 text. */
  static @Nullable ServerErrorException findError(String response) {
    MatchResult match = ERROR.matcher(response).results().reduce((_, last) -> last).orElse(null);
    return match == null
        ? null
        : new ServerErrorException(
            match.group(2), new String(match.group(1).getBytes(ISO_8859_1), UTF_8));
  }

  /** Creates the error after which the server reads the catalog and binds the query again. */
  public static SqlException createSchemaChange(String backendName, String cause) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "the schema of backend \"" + backendName + "\" has changed: " + cause);
  }

  boolean hasName(String name) {
    return errorName.equals(name);
  }

  /** An unknown name in a native query is the user's error, and no change of a known table. */
  SqlException translateNativeError(String backendName) {
    SqlException error = translateError(backendName, false);
    return switch (error.getState()) {
      case QUERY_CANCELED, INSUFFICIENT_RESOURCES, INSUFFICIENT_PRIVILEGE -> error;
      default ->
          error instanceof BackendUnavailableException ? error : createNativeFailure(backendName);
    };
  }

  private SqlException createNativeFailure(String backendName) {
    SqlException failure =
        NativeQuery.createFailure(
            hasName("READONLY") ? SqlState.READ_ONLY_SQL_TRANSACTION : SqlState.FDW_ERROR,
            backendName,
            errorName + ": " + getMessage());
    return hasName("SYNTAX_ERROR") ? failure.withHint(NativeQuery.SYNTAX_HINT) : failure;
  }

  SqlException translateError(String backendName, boolean isRejectable) {
    String message = errorName + ": " + getMessage();
    if (String.valueOf(getMessage()).startsWith(PartReplacedException.MESSAGE)
        || message.contains(PARSE_FAILURE + PartReplacedException.MESSAGE)) {
      return new PartReplacedException();
    }
    if (message.contains(PARSE_FAILURE + TYPE_CHECK_TEXT)) {
      return createSchemaChange(backendName, TYPE_CHECK_TEXT);
    }
    if (hasName("SYNTAX_ERROR") && message.contains("Max query size exceeded")) {
      message =
          "the statement exceeds max_query_size; give the ClickHouse user readonly = 2, or raise that setting in its profile";
    }
    String qualifiedMessage = "backend \"" + backendName + "\" failed: " + message;
    return switch (errorName) {
      case "TIMEOUT_EXCEEDED", "TOO_SLOW", "QUERY_WAS_CANCELLED" ->
          new SqlException(SqlState.QUERY_CANCELED, qualifiedMessage);
      case "UNKNOWN_TABLE",
          "UNKNOWN_DATABASE",
          "UNKNOWN_IDENTIFIER",
          "TABLE_IS_DROPPED",
          "ILLEGAL_FINAL" ->
          createSchemaChange(backendName, message);
      case "TOO_MANY_SIMULTANEOUS_QUERIES", "QUOTA_EXCEEDED", "SERVER_OVERLOADED" ->
          new BackendOverloadedException(backendName, message);
      case "ACCESS_DENIED" -> new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, qualifiedMessage);
      case "AUTHENTICATION_FAILED", "REQUIRED_PASSWORD", "UNKNOWN_USER", "WRONG_PASSWORD" ->
          new BackendUnavailableException(backendName, message, this);
      case "NETWORK_ERROR",
          "SOCKET_TIMEOUT",
          "ALL_CONNECTION_TRIES_FAILED",
          "TOO_MANY_UNAVAILABLE_SHARDS",
          "ABORTED" ->
          new BackendUnavailableException(backendName, message, this);
      case "ALL_REPLICAS_ARE_STALE" ->
          new BackendUnavailableException(
              backendName,
              "every reachable replica of a shard lags, and allow_stale_reads is not true: "
                  + message,
              this);
      case "READONLY", "SETTING_CONSTRAINT_VIOLATION" ->
          new SqlException(SqlState.FDW_ERROR, qualifiedMessage);
      default ->
          isRejectable
              ? new PushdownRejectedException(backendName, message)
              : new SqlException(SqlState.FDW_ERROR, qualifiedMessage);
    };
  }
}
