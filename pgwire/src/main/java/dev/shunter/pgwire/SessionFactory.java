package dev.shunter.pgwire;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The application behind a {@link PgServer}. Thread-safe. */
@FunctionalInterface
public interface SessionFactory {
  /**
   * Starts the session of an authenticated client.
   *
   * @throws dev.shunter.core.error.SqlException to refuse the connection
   */
  Session openSession(ClientConnection connection);

  /** Tests whether clients must authenticate with a password. */
  default boolean isPasswordRequired() {
    return false;
  }

  /** Returns null for an unknown user, whose authentication fails as with a wrong password. */
  default @Nullable ScramVerifier findVerifier(String user) {
    return null;
  }

  /** Returns the test of a user's cleartext password, or null if SCRAM-SHA-256 applies. */
  default @Nullable Predicate<String> findCleartextCheck(String user) {
    return null;
  }

  /** Receives a CancelRequest that matches no connection of this server. */
  default void forwardCancelRequest(int processId, int secretKey) {}

  /** Returns a text that changes when the name {@code user} passes to another account. */
  default @Nullable String findAccountId(String user) {
    return null;
  }
}
