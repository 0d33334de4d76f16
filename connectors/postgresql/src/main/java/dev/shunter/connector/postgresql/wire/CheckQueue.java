package dev.shunter.connector.postgresql.wire;

import dev.shunter.core.vector.BatchSink;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Receives the queries of a {@link StatementCheck} for one execution of a statement. */
public final class CheckQueue {
  /** Where a statement's snapshot comes from. */
  enum SnapshotSource {
    STATEMENT,
    TRANSACTION,
    OTHER_CONNECTION
  }

  private final WireConnection connection;
  private final SnapshotSource snapshotSource;
  private final @Nullable ResultReader discardableResult;

  /**
   * @param discardableResult the statement's result, or null if it must not run twice
   */
  CheckQueue(
      WireConnection connection,
      SnapshotSource snapshotSource,
      @Nullable ResultReader discardableResult) {
    this.connection = connection;
    this.snapshotSource = snapshotSource;
    this.discardableResult = discardableResult;
  }

  /** Queues {@code query}. An exception from {@code sink} fails the statement. */
  public void queueCheck(WireStatement query, BatchSink sink) {
    connection.queueCheck(query, new ResultReader(query.resultTypes(), sink));
  }

  public boolean isSnapshotOlderThanLocks() {
    return snapshotSource != SnapshotSource.STATEMENT;
  }

  /** Tests whether the snapshot is older than this connection's transaction. */
  public boolean isSnapshotImported() {
    return snapshotSource == SnapshotSource.OTHER_CONNECTION;
  }

  public boolean keepsPreparedStatements() {
    return !connection.isPooler();
  }

  /** Returns the connection's bounded, mutable record of earlier checks. */
  public Map<String, Object> getVerifiedVersions() {
    return connection.getVerifiedVersions();
  }

  /** Tests whether the statement is fast, and this execution is not already a repetition. */
  public boolean isRepetitionAllowed() {
    return discardableResult != null;
  }

  /** Discards the statement's rows, and runs it again with new checks. */
  public void requestRepetition() {
    Objects.requireNonNull(discardableResult).discardRows();
  }
}
