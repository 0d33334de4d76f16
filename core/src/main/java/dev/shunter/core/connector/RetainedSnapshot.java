package dev.shunter.core.connector;

/**
 * Results that a failed attempt read from one state of a backend. That state existed while the
 * query ran, so only a retry of the same query may use them. Holds no connection.
 */
@FunctionalInterface
public interface RetainedSnapshot {
  /** As {@link Connector#openSession}, but known statements return their retained results. */
  BackendSession openSession(SessionOptions options);
}
