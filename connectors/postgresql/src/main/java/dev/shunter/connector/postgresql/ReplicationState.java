package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.WireBackend;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.type.Type;

/**
 * A server's position in physical replication, as far as an unprivileged role can read it.
 *
 * @param timeline on a standby, a lower bound, which follows a switch at the next restartpoint
 * @param walPosition the end of the WAL that the server has written, received or replayed
 * @param isStreaming whether a standby receives WAL, or a primary sends it
 * @param systemId equal on all physical copies of a server
 * @param startMicros when the server was started, by its own clock
 * @param replayPosition where the recovery since that start has ended; -1 without a recovery
 * @param replayMicros when the last replayed transaction ended, by the clock of the server that ran
 *     it; -1 if there is none
 * @param nextTransactionId follows the highest id of an ended transaction, with its epoch
 */
record ReplicationState(
    boolean isStandby,
    long timeline,
    long walPosition,
    boolean isStreaming,
    long systemId,
    long startMicros,
    long uptimeMicros,
    long replayPosition,
    long replayMicros,
    long nextTransactionId) {
  private static final WireStatement QUERY =
      WireStatement.createPrepared(
          """
          SELECT standby,
            CASE WHEN standby
              THEN greatest((pg_catalog.pg_control_checkpoint()).timeline_id,
                (pg_catalog.pg_control_recovery()).min_recovery_end_timeline)
              ELSE ('x' || pg_catalog.left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn()), 8))::bit(32)::int4
            END::int8,
            pg_catalog.pg_wal_lsn_diff(CASE WHEN standby
              THEN greatest(pg_catalog.pg_last_wal_receive_lsn(), pg_catalog.pg_last_wal_replay_lsn())
              ELSE pg_catalog.pg_current_wal_lsn()
            END, '0/0')::int8,
            CASE WHEN standby
              THEN EXISTS (SELECT FROM pg_catalog.pg_stat_wal_receiver)
              ELSE EXISTS (SELECT FROM pg_catalog.pg_stat_replication)
            END,
            (pg_catalog.pg_control_system()).system_identifier,
            (EXTRACT(epoch FROM pg_catalog.pg_postmaster_start_time()) * 1e6)::int8,
            (EXTRACT(epoch FROM pg_catalog.clock_timestamp() - pg_catalog.pg_postmaster_start_time()) * 1e6)::int8,
            coalesce(pg_catalog.pg_wal_lsn_diff(pg_catalog.pg_last_wal_replay_lsn(), '0/0'), -1)::int8,
            coalesce(EXTRACT(epoch FROM pg_catalog.pg_last_xact_replay_timestamp()) * 1e6, -1)::int8,
            pg_catalog.pg_snapshot_xmax(pg_catalog.pg_current_snapshot())::text::int8
          FROM pg_catalog.pg_is_in_recovery() AS standby
          """,
          Type.BOOLEAN,
          Type.BIGINT,
          Type.BIGINT,
          Type.BOOLEAN,
          Type.BIGINT,
          Type.BIGINT,
          Type.BIGINT,
          Type.BIGINT,
          Type.BIGINT,
          Type.BIGINT);

  static ReplicationState readState(WireBackend backend) {
    Row row = backend.queryRows(QUERY).getFirst();
    return new ReplicationState(
        row.getBoolean(0),
        row.getLong(1),
        row.getLong(2),
        row.getBoolean(3),
        row.getLong(4),
        row.getLong(5),
        row.getLong(6),
        row.getLong(7),
        row.getLong(8),
        row.getLong(9));
  }

  /** Tests whether this server is, or follows, a copy of {@code former} that was promoted. */
  boolean succeeds(ReplicationState former) {
    return systemId == former.systemId && timeline > former.timeline;
  }

  /**
   * Tests whether this server was promoted while {@code primary}, which was read earlier, ran and
   * has not been restarted since. The position excludes a crash recovery of a longer history.
   */
  boolean wasPromotedBeside(ReplicationState primary) {
    return !isStandby
        && replayPosition >= 0
        && replayPosition <= primary.walPosition
        && (uptimeMicros < primary.uptimeMicros || replayMicros > primary.startMicros);
  }

  /** Tests whether this server can be the source of {@code standby}, which was read earlier. */
  boolean canBePrimaryOf(ReplicationState standby) {
    return !isStandby
        && timeline >= standby.timeline
        && walPosition >= standby.walPosition
        && (isStreaming || !standby.isStreaming);
  }
}
