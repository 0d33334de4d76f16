package dev.shunter.pgwire;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The sign-in of one client, from its user name to its session. */
@FunctionalInterface
public interface Login {
  /** Tests whether the client must authenticate with a password. */
  default boolean isPasswordRequired() {
    return false;
  }

  /** Returns null for an unknown user, whose authentication fails as with a wrong password. */
  default @Nullable ScramVerifier findVerifier() {
    return null;
  }

  /** Returns the test of a cleartext password, or null if SCRAM-SHA-256 applies. */
  default @Nullable Predicate<String> findCleartextCheck() {
    return null;
  }

  /**
   * Starts the session of the authenticated client.
   *
   * @throws dev.shunter.core.error.SqlException to refuse the connection
   */
  Session openSession(ClientConnection connection);
}
