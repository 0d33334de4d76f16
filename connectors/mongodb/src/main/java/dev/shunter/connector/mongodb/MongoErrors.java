package dev.shunter.connector.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoCursorNotFoundException;
import com.mongodb.MongoException;
import com.mongodb.MongoExecutionTimeoutException;
import com.mongodb.MongoNodeIsRecoveringException;
import com.mongodb.MongoNotPrimaryException;
import com.mongodb.MongoSecurityException;
import com.mongodb.MongoTimeoutException;
import dev.shunter.connector.mongodb.codec.MismatchException;
import dev.shunter.connector.mongodb.pipeline.MongoFragment;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps the driver's exceptions to the errors of the connector contract. */
final class MongoErrors {
  static final int UNAUTHORIZED_CODE = 13;
  static final int LOCK_TIMEOUT_CODE = 24;

  /** OperationNotSupportedInTransaction. */
  static final int UNSUPPORTED_IN_TRANSACTION_CODE = 263;

  /**
   * QueryPlanKilled, SnapshotTooOld, SnapshotUnavailable, StaleChunkHistory and MigrationConflict.
   */
  private static final Set<Integer> SNAPSHOT_CODES = Set.of(175, 239, 246, 250, 272);

  /**
   * CursorNotFound, CursorKilled, NoSuchTransaction, OperationNotSupportedInTransaction and
   * TransactionExceededLifetimeLimitSeconds.
   */
  private static final Set<Integer> TRANSACTION_CODES =
      Set.of(43, 237, 251, UNSUPPORTED_IN_TRANSACTION_CODE, 290);

  /** Unauthorized, CursorKilled and Interrupted, which a smaller fragment would not avoid. */
  private static final Set<Integer> FINAL_CODES = Set.of(UNAUTHORIZED_CODE, 237, 11601);

  /**
   * HostUnreachable, HostNotFound, NetworkTimeout, FailedToSatisfyReadPreference and
   * SocketException, with which a router reports an unreachable shard.
   */
  private static final Set<Integer> UNREACHABLE_CODES = Set.of(6, 7, 89, 133, 9001);

  /** Its code is SnapshotUnavailable, which is otherwise transient. */
  private static final String CAPPED_SNAPSHOT_MESSAGE = "Reading from capped collections";

  private static final Pattern CONNECTION_ERROR_PATTERN = Pattern.compile("caused by \\{([^}]*)}");

  private MongoErrors() {}

  /** {@code fragment} is null for a command that reads no documents. */
  static SqlException translate(
      String backend, @Nullable MongoFragment fragment, MongoException exception) {
    if (exception.getCause() instanceof SqlException refusal) {
      // The query's memory did not admit a response.
      return refusal;
    }
    if (exception instanceof MongoExecutionTimeoutException) {
      return createTimeout();
    }
    if (exception.hasErrorLabel(MongoException.SYSTEM_OVERLOADED_ERROR_LABEL)) {
      return new BackendOverloadedException(backend, describe(exception));
    }
    if (!(exception instanceof MongoCommandException error) || isUnreachable(error)) {
      return new BackendUnavailableException(backend, describe(exception), exception);
    }
    if (SNAPSHOT_CODES.contains(error.getErrorCode())) {
      return error.getErrorMessage().contains(CAPPED_SNAPSHOT_MESSAGE)
          ? new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "backend \"" + backend + "\" needs MongoDB 8.0 or later to read a capped collection",
              error)
          : new SnapshotChangedException(backend);
    }
    MismatchException mismatch =
        fragment == null ? null : fragment.findMismatch(error.getErrorMessage());
    if (mismatch != null) {
      return mismatch;
    }
    return fragment == null || fragment.isBareScan() || FINAL_CODES.contains(error.getErrorCode())
        ? new SqlException(
            SqlState.FDW_ERROR, "backend \"" + backend + "\" failed: " + describe(error), error)
        : new PushdownRejectedException(backend, describe(error));
  }

  /** Tests whether the command may succeed outside a transaction, as after a lock timeout. */
  static boolean isTransactionFailure(MongoCommandException error) {
    return TRANSACTION_CODES.contains(error.getErrorCode())
        || error.hasErrorLabel(MongoException.TRANSIENT_TRANSACTION_ERROR_LABEL);
  }

  static boolean isUnreachable(MongoCommandException error) {
    return UNREACHABLE_CODES.contains(error.getErrorCode())
        || error instanceof MongoNodeIsRecoveringException
        || error instanceof MongoNotPrimaryException
        || error instanceof MongoCursorNotFoundException;
  }

  static SqlException createTimeout() {
    return new SqlException(
        SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");
  }

  /** Returns the cause without the driver's dump of the topology or the response. */
  static String describe(MongoException exception) {
    return switch (exception) {
      // The rest of the message quotes the whole command, with its values and session id.
      case MongoCommandException error when error.getErrorCode() == UNAUTHORIZED_CODE ->
          error.getErrorMessage().replaceFirst("(?s)\\{ (\\w+): (\"[^\"]*\").*", "$1 on $2");
      case MongoCommandException error -> error.getErrorMessage();
      case MongoSecurityException _ -> "authentication failed";
      case MongoTimeoutException timeout -> {
        // The driver reports why it could not connect only inside its description of the topology.
        Matcher cause = CONNECTION_ERROR_PATTERN.matcher(String.valueOf(timeout.getMessage()));
        yield cause.find() ? cause.group(1) : "no server responded in time";
      }
      default -> Objects.requireNonNullElse(exception.getMessage(), exception.toString());
    };
  }
}
