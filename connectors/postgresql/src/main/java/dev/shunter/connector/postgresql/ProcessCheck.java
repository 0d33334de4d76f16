package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.CheckQueue;
import dev.shunter.connector.postgresql.wire.StatementCheck;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.type.Type;

/**
 * Verifies that a session's transactions run on the expected primary. An address can reach another
 * server at any time, but a primary keeps its system and its timeline until it restarts.
 */
final class ProcessCheck implements StatementCheck {
  private static final WireStatement QUERY =
      WireStatement.createPrepared(
          "SELECT CASE WHEN NOT pg_catalog.pg_is_in_recovery() THEN pg_catalog.pg_postmaster_start_time() END",
          Type.TIMESTAMPTZ);

  private final String backendName;
  private final Primary expected;
  private volatile boolean hasFailed;

  ProcessCheck(String backendName, Primary expected) {
    this.backendName = backendName;
    this.expected = expected;
  }

  Primary getExpected() {
    return expected;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  @Override
  public void queueChecks(CheckQueue queue) {
    queue.queueCheck(
        QUERY,
        batch -> {
          if (!Long.valueOf(expected.startMicros()).equals(batch.getColumn(0).getValue(0))) {
            hasFailed = true;
            throw new SnapshotChangedException(backendName);
          }
        });
  }
}
