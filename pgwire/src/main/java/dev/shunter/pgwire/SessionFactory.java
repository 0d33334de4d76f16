package dev.shunter.pgwire;

/** The application behind a {@link PgServer}. Thread-safe. */
@FunctionalInterface
public interface SessionFactory {
  /**
   * Begins the sign-in of a client that has sent its startup message.
   *
   * @throws dev.shunter.core.error.SqlException to refuse the connection
   */
  Login beginLogin(String userName);

  /** Receives a CancelRequest that matches no connection of this server. */
  default void forwardCancelRequest(int processId, int secretKey) {}
}
