package dev.shunter.connector.postgresql.wire;

/**
 * Queries that run in a statement's round trip, after it took its locks and before its first row.
 */
@FunctionalInterface
public interface StatementCheck {
  void queueChecks(CheckQueue queue);

  /** Queues the queries that precede the statement's locks. */
  default void queueEarlyChecks(CheckQueue queue) {}
}
