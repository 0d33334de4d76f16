package dev.shunter.pgwire;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSink;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;

/** A session's view of its connection. */
public interface ClientConnection {
  /** Returns the parameters of the startup message, such as {@code user} and {@code options}. */
  Map<String, String> getStartupParameters();

  /** Returns the process ID of BackendKeyData. */
  int getProcessId();

  InetSocketAddress getRemoteAddress();

  /** Returns the prepared statements and portals, which SQL commands share with the protocol. */
  StatementRegistry getRegistry();

  /** Sends ParameterStatus before the next ReadyForQuery, if the value differs from the last. */
  void reportParameter(String name, String value);

  /** Sends a NoticeResponse of severity WARNING. */
  void sendWarning(SqlState state, String message);

  /**
   * Returns the {@link System#nanoTime} from which the client has waited for the current statement:
   * that of the first byte of its first message, or the end of the statement before it.
   */
  long getArrivalNanos();

  /**
   * Asks the client for the data of COPY, and passes its rows to {@code sink}. Only the running
   * statement may call it, on the connection's thread.
   */
  void receiveCopy(CopyReader copy, BatchSink sink);

  /** Cancels the running statement, if there is one. May be called from any thread. */
  void cancelStatement();

  /**
   * Returns the number of the request in progress, or empty if there is none or {@code secretKey}
   * is not that of BackendKeyData. May be called from any thread.
   */
  OptionalLong findRequestNumber(int secretKey);

  /** As {@link #cancelStatement}, if the request with {@code number} is still in progress. */
  void cancelRequest(long number);

  /** Closes the connection with a FATAL error. May be called from any thread. */
  void terminate(SqlException reason);

  /** Runs the analysis of a statement, whose token a CancelRequest or a disconnect cancels. */
  <T> T runCancellable(Function<CancellationToken, T> analysis);
}
