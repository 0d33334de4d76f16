package dev.shunter.connector.postgresql.wire;

import dev.shunter.core.error.SqlException;
import java.util.List;

/** What differs between the engines that speak PostgreSQL's protocol. */
public interface WireEngine {
  /** Returns the settings of all statements, each as {@code name = value}. */
  List<String> getSettings();

  /** Returns the settings under which the server aborts work that outlasts the timeout. */
  List<String> formatTimeoutSettings(int timeoutMillis, int serverMajorVersion);

  String getBeginCommand();

  /** Returns the command that ends a transaction and keeps the settings made in it. */
  String getEndCommand();

  /**
   * Tests whether the engine is PostgreSQL itself: it shares snapshots between connections, has
   * savepoints, and describes results at no extra cost.
   */
  boolean isPostgres();

  /** Translates the error of one statement, other than a timeout or an exhausted resource. */
  SqlException translateError(String backendName, ServerErrorException error);
}
