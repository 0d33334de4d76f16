package dev.shunter.core.connector;

/**
 * One state of a backend: a {@link PinnedSnapshot}, or the results that a failed attempt read. Only
 * a query during which that state existed may use it. Holds no connection.
 */
@FunctionalInterface
public interface RetainedSnapshot {
  /** As {@link Connector#openSession}, but the session reads that state. */
  BackendSession openSession(SessionOptions options);
}
