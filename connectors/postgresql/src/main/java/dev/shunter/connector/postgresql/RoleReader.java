package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.WireBackend;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.type.Type;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the replication role of one host, without privileges. Concurrent callers share a reading.
 */
final class RoleReader {
  private static final WireStatement QUERY =
      WireStatement.createPrepared(
          """
          SELECT standby, (pg_catalog.pg_control_system()).system_identifier,
            CASE WHEN standby
              THEN greatest((pg_catalog.pg_control_checkpoint()).timeline_id,
                (pg_catalog.pg_control_recovery()).min_recovery_end_timeline)
              ELSE ('x' || pg_catalog.left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn()), 8))::bit(32)::int4
            END::int8,
            pg_catalog.pg_postmaster_start_time()
          FROM pg_catalog.pg_is_in_recovery() AS standby
          """,
          Type.BOOLEAN,
          Type.BIGINT,
          Type.BIGINT,
          Type.TIMESTAMPTZ);

  private final String host;
  private final WireBackend backend;
  private final SharedCheck sharedReading = new SharedCheck();
  private volatile HostRole latestRole;
  private CompletableFuture<?> backgroundReading = CompletableFuture.completedFuture(null);

  RoleReader(String host, WireBackend backend) {
    this.host = host;
    this.backend = backend;
    latestRole = new HostRole.Unknown(host + ": its role has not been read yet", false);
  }

  HostRole getLatestRole() {
    return latestRole;
  }

  boolean isResponding() {
    return !(latestRole instanceof HostRole.Unknown);
  }

  boolean hasTimedOut() {
    return latestRole instanceof HostRole.Unknown unknown && unknown.isTimeout();
  }

  /** Records the failure of a reading or of a health check. */
  void recordFailure(BackendUnavailableException failure) {
    latestRole =
        new HostRole.Unknown(
            failure.getReason(), failure.getCause() instanceof SocketTimeoutException);
  }

  /** Completes once a reading that started after this call has ended, or any reading has failed. */
  CompletableFuture<?> startReading() {
    SharedCheck.Reading request = new SharedCheck.Reading(null, System.nanoTime());
    return CompletableFuture.runAsync(
        () -> {
          try {
            sharedReading.runUnlessCovered(request, () -> {}, this::readRole);
          } catch (BackendUnavailableException _) {
            // latestRole has the reason.
          }
        },
        Thread::startVirtualThread);
  }

  /** Starts a reading, unless that of the previous call still runs. */
  synchronized void startBackgroundReading() {
    if (backgroundReading.isDone()) {
      backgroundReading = startReading();
    }
  }

  private void readRole() {
    try {
      Row row = backend.queryStatus(QUERY);
      latestRole =
          row.getBoolean(0)
              ? new HostRole.Standby(row.getLong(1), row.getLong(2))
              : new HostRole.Writable(
                  new Primary(host, row.getLong(1), row.getLong(2), row.getLong(3)));
    } catch (BackendUnavailableException failure) {
      recordFailure(failure);
      throw failure;
    }
  }
}
