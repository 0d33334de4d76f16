package dev.shunter.sandbox.engine;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A connection that commits small writes. A read that starts after a call returned must see its
 * write.
 */
public interface WriteSession extends AutoCloseable {
  /** When a backend acknowledges a commit, if it offers the choice. */
  enum Acknowledgement {
    /** PostgreSQL's {@code synchronous_commit = on}, and MongoDB's {@code w: majority}. */
    DURABLE,
    /** PostgreSQL's {@code synchronous_commit = off}, and MongoDB's {@code w: 1}. */
    IN_MEMORY
  }

  /** Commits {@code changes} atomically; ClickHouse and the lake commit each one separately. */
  void commitChanges(List<Change> changes, Acknowledgement acknowledgement) throws Exception;

  @Override
  default void close() throws SQLException {}

  /** Returns the statements of {@code changes}, separated by semicolons. */
  static String formatScript(List<Change> changes) {
    return changes.stream().map(Change::formatSql).collect(Collectors.joining("; "));
  }
}
