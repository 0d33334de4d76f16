package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.FeedReplica.TIMEOUT;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.CopySource.Scope;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A publication's feed under faults, and its effects on the server. */
final class PostgresFeedFaultTest extends PostgresFeedFixture {
  private static final String LARGE_INSERT =
      "INSERT INTO %s SELECT id, 0, repeat('x', 500) FROM generate_series(100, %d) id";

  @Test
  void holdsASlotOnlyWhileItFollowsTheFeed() throws Exception {
    try (ConnectorHarness peer = harness.createPeer()) {
      CopySource peerSource = peer.getConnector().findCopySource();
      assertThat(peerSource.mayCopyTable(peer.getTable("item"))).isTrue();
      assertThat(peerSource.identifyServer()).isEqualTo(source.identifyServer());
      TableState held = PeerStates.sendBarrier(harness, peer);
      assertThat(PeerStates.readSessionState(peer, held)).isInstanceOf(TableState.Position.class);
      assertThat(countSlots()).isOne();

      source.stopFeed();
      waitUntil("the slot is dropped", FeedReplica.TIMEOUT, () -> countSlots() == 0);
      assertThat(PeerStates.readSessionState(peer, held)).isNull();
      assertThatFeedResumes();
      assertThat(countSlots()).isOne();
    }
  }

  @Test
  void resetsOnlyTheTableOfAHugeTransactionAndSpillsNothing() throws Exception {
    executeStatement(
        "CREATE TABLE other (LIKE item INCLUDING ALL); ALTER PUBLICATION shunter ADD TABLE other");
    executeStatement("BEGIN; %s; ROLLBACK".formatted(LARGE_INSERT.formatted("item", 150_000)));
    for (int rowCount : List.of(30_000, 150_000)) {
      executeStatement("TRUNCATE other");
      FeedReplica other = new FeedReplica(harness.discoverTables(), "other");
      executeStatement(LARGE_INSERT.formatted("other", rowCount));
      executeStatement(UPDATE);
      other.assertReset();
      assertThat(replica.compareWithLoad()).isZero();
    }
    FeedReplica other = new FeedReplica(harness, "other");
    executeStatement("UPDATE other SET n = 1 WHERE id = 100");
    assertThat(other.compareWithLoad()).isZero();
    assertThat(queryLong("SELECT spill_bytes FROM pg_stat_replication_slots")).isZero();
  }

  @Test
  void reportsABulkChangeOfALargeCopy() throws Exception {
    source.setCopiedByteCount(harness.getTable("item"), 1 << 30);
    executeStatement(LARGE_INSERT.formatted("item", 70_000));
    executeStatement("DELETE FROM item WHERE id > 1000");
    assertThat(replica.compareWithLoad()).isZero();
  }

  @Test
  void resetsOnlyTheTableWhoseChangesLeftTheLog() throws Exception {
    executeStatement(
        "CREATE TABLE other (LIKE item INCLUDING ALL); ALTER PUBLICATION shunter ADD TABLE other");
    FeedReplica other = new FeedReplica(harness.discoverTables(), "other");
    for (int index = 0; index < 12; index++) {
      executeStatement("DELETE FROM other; " + LARGE_INSERT.formatted("other", 5_000));
    }
    executeStatement(UPDATE);
    other.assertReset();
    assertThat(replica.compareWithLoad()).isZero();
  }

  /** To the server, a connection that delivers nothing looks like a paused planner. */
  @Test
  void losesTheSlotOfASilentPlanner() throws Exception {
    try (DroppingProxy proxy = new DroppingProxy(servers.primary.getPort())) {
      replaceHarness(Map.of("port", proxy.getPort()));
      replica = new FeedReplica(harness, "item");
      proxy.dropConnections();
      executeStatement(LARGE_INSERT.formatted("item", 100_000));
      waitUntil("the slot is gone", Duration.ofSeconds(25), () -> countSlots() == 0);
    }
  }

  @Test
  void losesTheSlotOfAPlannerThatStopsBeforeItsStream() throws Exception {
    try (DroppingProxy proxy = new DroppingProxy(servers.primary.getPort())) {
      replaceHarness(Map.of("port", proxy.getPort()));
      waitUntil("the first slot is gone", TIMEOUT, () -> countSlots() == 0);
      proxy.dropNextRequest("START_REPLICATION");
      source.findTracking(harness.getTable("item"));
      waitUntil("the slot exists", TIMEOUT, () -> countSlots() == 1);
      waitUntil("the slot is gone", Duration.ofSeconds(25), () -> countSlots() == 0);
    }
  }

  @Test
  void dropsASlotThatAnOpenTransactionMakesRetainWal() throws Exception {
    executeStatement("ALTER SYSTEM SET max_wal_size = '32MB'");
    executeStatement("SELECT pg_reload_conf(); CREATE TABLE other (LIKE item)");
    try (Connection other = openConnection()) {
      Sql.executeStatement(other, "BEGIN; " + UPDATE);
      executeStatement(LARGE_INSERT.formatted("other", 100_000));
      String query =
          "SELECT count(*) FROM pg_replication_slots WHERE pg_current_wal_lsn() - restart_lsn > 2^25";
      waitUntil("no slot retains 32 MB", TIMEOUT, () -> queryLong(query) == 0);
    }
    assertThatFeedResumes();
  }

  /** COPY581: a creation waits twice, and here takes over 10 s, although neither wait does. */
  @Test
  void createsASlotBesideOverlappingTransactions() throws Exception {
    try (Connection first = openConnection();
        Connection second = openConnection()) {
      replaceHarness(Map.of());
      waitUntil("the first slot is gone", TIMEOUT, () -> countSlots() == 0);
      Sql.executeStatement(first, "BEGIN; SELECT pg_current_xact_id()");
      source.findTracking(harness.getTable("item"));
      waitUntil(
          "the creation waits",
          TIMEOUT,
          () -> queryLong("SELECT count(*) FROM pg_locks WHERE NOT granted") == 1);
      long pid = queryLong("SELECT coalesce(max(active_pid), 0) FROM pg_replication_slots");
      String untilSecond =
          "SELECT pg_sleep_until(query_start + interval '%s s') FROM pg_stat_activity WHERE pid = "
              + pid
              + "; COMMIT";
      Sql.executeStatement(second, "BEGIN; SELECT pg_current_xact_id()");
      Sql.executeStatement(first, untilSecond.formatted(5));
      Sql.executeStatement(second, untilSecond.formatted(10.5));
      String query =
          "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND pid = " + pid;
      waitUntil("the same slot streams", TIMEOUT, () -> queryLong(query) == 1);
    }
  }

  /** COPY307. The slot exists, and retains WAL, while its creation waits for the transaction. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void losesASlotWhoseCreationWaits(boolean isPlannerSilent) throws Exception {
    executeStatement("ALTER SYSTEM SET max_wal_size = '32MB'");
    executeStatement("SELECT pg_reload_conf(); CREATE TABLE other (LIKE item)");
    try (DroppingProxy proxy = new DroppingProxy(servers.primary.getPort());
        Connection other = openConnection()) {
      replaceHarness(Map.of("port", proxy.getPort()));
      waitUntil("the first slot is gone", TIMEOUT, () -> countSlots() == 0);
      Sql.executeStatement(other, "BEGIN; " + UPDATE);
      source.findTracking(harness.getTable("item"));
      waitUntil(
          "the creation waits",
          TIMEOUT,
          () -> queryLong("SELECT count(*) FROM pg_locks WHERE NOT granted") == 1);
      long pid = queryLong("SELECT coalesce(max(active_pid), 0) FROM pg_replication_slots");
      if (isPlannerSilent) {
        proxy.dropConnections();
      } else {
        executeStatement(LARGE_INSERT.formatted("other", 100_000));
      }
      String query = "SELECT count(*) FROM pg_replication_slots WHERE active_pid = " + pid;
      waitUntil("the slot is gone", Duration.ofSeconds(25), () -> queryLong(query) == 0);
    }
  }

  /** As behind a pooler, the replication connection reaches another database of the server. */
  @Test
  void tracksNoRowsThroughTheStreamOfAnotherDatabase() throws Exception {
    executeStatement("CREATE DATABASE previous");
    try (DroppingProxy proxy = new DroppingProxy(servers.primary.getPort())) {
      proxy.rewriteRequests(
          request ->
              request.contains("replication\0database\0")
                  ? request.replace("database\0postgres\0", "database\0previous\0")
                  : request);
      replaceHarness(Map.of("port", proxy.getPort()));
      waitUntil("the first slot is gone", TIMEOUT, () -> countSlots() == 0);
      String query = "SELECT count(*) FROM pg_replication_slots WHERE database = 'previous'";
      for (int slotCount : List.of(1, 0)) {
        waitUntil(
            "the other database has %d slots".formatted(slotCount),
            TIMEOUT,
            () -> {
              Scope scope = new Scope(harness.getTable("item"), null);
              assertThat(
                      source
                          .readBarrier(Set.of(scope), System.nanoTime() + TIMEOUT.toNanos())
                          .values())
                  .noneMatch(TableState.Position.class::isInstance);
              return queryLong(query) == slotCount;
            });
      }
    }
  }

  @Test
  void resetsAfterACrashThatReusesTransactionIds() throws Exception {
    executeStatement("SET synchronous_commit = off; " + UPDATE);
    replica = new FeedReplica(harness, "item");
    servers.primary.crash();
    servers.primary.start();
    servers.primary.executeStatement("UPDATE app.item SET n = 5");
    replica.assertReset();
    replica = new FeedReplica(harness, "item");
    servers.primary.executeStatement("UPDATE app.item SET n = 6");
    assertThat(replica.compareWithLoad()).isZero();
  }

  @Test
  void followsAFailover() throws Exception {
    replaceHarness(
        Map.of(
            "failover_hosts",
            List.of(Map.of("host", "127.0.0.1", "port", servers.standby.getPort()))));
    assertThatFeedResumes();
    servers.primary.stop();
    servers.standby.executeStatement("SELECT pg_promote()");
    servers.standby.executeStatement("UPDATE app.item SET n = 5");
    waitUntil(
        "the standby is accepted",
        TIMEOUT,
        () -> catchThrowable(harness.getConnector()::checkHealth) == null);
    replica.assertReset();
    replica = new FeedReplica(harness, "item");
    servers.standby.executeStatement("UPDATE app.item SET n = 6");
    assertThat(replica.compareWithLoad()).isZero();
  }

  @Test
  void neverAcknowledgesASynchronousCommit() throws Exception {
    servers.standby.stop();
    executeStatement("ALTER SYSTEM SET synchronous_standby_names = '*'");
    executeStatement("SELECT pg_reload_conf()");
    executeStatement("CHECKPOINT");
    CompletableFuture<?> commit =
        CompletableFuture.runAsync(
            () ->
                Tasks.runStep(
                    "delete", () -> servers.primary.executeStatement("DELETE FROM app.item")),
            Thread::startVirtualThread);
    String waiters = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    waitUntil(
        "the commit waits without a slot",
        TIMEOUT,
        () -> countSlots() == 0 && queryLong(waiters) == 1);
    assertThat(commit).isNotDone();
    assertThat(source.describeFeed()).contains("synchronous_standby_names");
  }

  @Test
  void flushesAnAsynchronousCommit() throws Exception {
    executeStatement("ALTER SYSTEM SET wal_writer_delay = '10s'");
    executeStatement("SELECT pg_reload_conf(); SET synchronous_commit = off");
    for (int index = 0; index < 20; index++) {
      executeStatement(UPDATE);
      assertThat(replica.readChanges(Duration.ofSeconds(4))).isInstanceOf(TableChanges.Rows.class);
    }
  }

  @Test
  void writesNoMessageUnlessAllowed() throws Exception {
    executeStatement(
        "CREATE EXTENSION pg_walinspect; ALTER ROLE reader SET shunter.flush_wal = ''");
    replaceHarness(Map.of());
    executeStatement("SET synchronous_commit = off");
    replica = new FeedReplica(harness, "item");
    long startLsn = queryLong("SELECT pg_current_wal_insert_lsn() - '0/0'");
    for (int index = 0; index < 5; index++) {
      executeStatement(UPDATE);
      assertThat(replica.compareWithLoad()).isZero();
    }
    assertThat(
            queryLong(
                "SELECT count(*) FROM pg_get_wal_records_info('0/0'::pg_lsn + %d, pg_current_wal_flush_lsn()) WHERE resource_manager = 'LogicalMessage'"
                    .formatted(startLsn)))
        .isZero();
  }

  @Test
  void sendsNoMessageToAnotherConsumer() throws Exception {
    executeStatement("SELECT pg_create_logical_replication_slot('other', 'test_decoding')");
    replaceHarness(Map.of());
    executeStatement("SET synchronous_commit = off");
    replica = new FeedReplica(harness, "item");
    for (int index = 0; index < 5; index++) {
      executeStatement(UPDATE);
      assertThat(replica.compareWithLoad()).isZero();
    }
    assertThat(
            queryLong(
                "SELECT count(*) FROM pg_logical_slot_peek_changes('other', NULL, NULL) WHERE data ~ '^message'"))
        .isZero();
  }

  @Test
  void namesWhatWouldEnableTheFeed() throws Exception {
    assertThat(source.describeFeed()).startsWith("The publication \"shunter\" keeps");
    executeStatement("ALTER ROLE reader NOREPLICATION");
    assertThat(source.describeFeed()).containsPattern("ALTER ROLE \"?reader\"? REPLICATION");
    executeStatement(
        "SELECT pg_create_physical_replication_slot('s' || n) FROM generate_series(1, 9) n");
    assertThat(source.describeFeed()).contains("Raise max_replication_slots");
    waitUntil("the last slot is free", TIMEOUT, () -> countSlots() == 9);
    executeStatement("DROP PUBLICATION shunter");
    assertThat(source.describeFeed()).contains("CREATE PUBLICATION shunter");
    replaceHarness(Map.of("port", servers.standby.getPort()));
    assertThat(source.describeFeed()).contains("standby");
    assertThat(source.findTracking(harness.getTable("item")))
        .isEqualTo(ChangeTracking.Coarse.VERSION);
  }
}
