package dev.shunter.pgwire;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Supplier;

/**
 * The application's state for one connection. All methods run on the connection's virtual thread. A
 * {@code SqlException} is sent to the client; any other exception is logged and sent as XX000.
 */
public interface Session extends AutoCloseable {
  /** The status that ReadyForQuery reports. */
  enum TransactionStatus {
    IDLE,
    IN_TRANSACTION,
    FAILED
  }

  /**
   * Analyzes one statement.
   *
   * @param parameterTypes the types that the client declared, {@link Type#UNKNOWN} where it left
   *     one open; may be shorter than the statement's parameter list
   */
  PreparedStatement prepareStatement(String text, List<Type> parameterTypes);

  /**
   * Splits the text of a simple query into its statements, possibly none. Each supplier is called
   * after the preceding statement has run.
   */
  default List<Supplier<PreparedStatement>> prepareScript(String text) {
    return List.of(() -> prepareStatement(text, List.of()));
  }

  /** Returns the context for the text form of values, which depends on the time zone. */
  default EvaluationContext getEvaluationContext() {
    return new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null);
  }

  /** Returns the encoding for the following messages. */
  default ClientEncoding getClientEncoding() {
    return ClientEncoding.UTF8;
  }

  /** Returns the timeout of a statement, which includes the sending of its rows; zero for none. */
  default Duration getStatementTimeout() {
    return Duration.ZERO;
  }

  default TransactionStatus getTransactionStatus() {
    return TransactionStatus.IDLE;
  }

  /** Called before each message of a request is processed, to start the implicit transaction. */
  default void beginMessage() {}

  /** Called for every error that is sent to the client, to fail the current transaction. */
  default void handleError(SqlException error, String statementText) {}

  /** Called before every ReadyForQuery, to end the implicit transaction. */
  default void finishRequest() {}

  @Override
  default void close() {}
}
