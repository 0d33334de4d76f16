package dev.shunter.connector.postgresql.feed;

import dev.shunter.connector.postgresql.wire.Login;
import dev.shunter.connector.postgresql.wire.ReplicationConnection;
import dev.shunter.core.connector.FeedBudget;
import dev.shunter.core.connector.History;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One temporary slot, and the thread that reads it into a log. The server drops the slot with the
 * connection, which it ends if the planner is silent in any phase. Thread-safe.
 */
public final class ReplicationStream implements AutoCloseable {
  public static final String PUBLICATION_NAME = "shunter";

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationStream.class);
  private static final AtomicLong STREAM_COUNT = new AtomicLong();

  /**
   * The creation of a slot waits twice for the running transactions that have written, and does not
   * notice a dead or silent client meanwhile.
   */
  private static final String SETTINGS =
      """
      SET wal_sender_timeout = '10s'; SET idle_session_timeout = '10s'; SET lock_timeout = '10s';
      SET statement_timeout = '25s'
      """;

  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(90);

  private final long index = STREAM_COUNT.incrementAndGet();
  private final String slotName =
      "%s_%011x_%016x"
          .formatted(
              ReplicationConnection.APPLICATION_NAME,
              System.currentTimeMillis(),
              new SecureRandom().nextLong());
  private final ReplicationConnection connection = new ReplicationConnection();
  private final TransactionLog log;
  private final Set<Long> trackedOids = ConcurrentHashMap.newKeySet();
  private final Set<String> concurrentSlotNames = ConcurrentHashMap.newKeySet();
  private volatile long recentXid;

  public ReplicationStream(FeedBudget budget) {
    log = new TransactionLog(budget);
  }

  /** The log will have each published transaction that gets its id after this call. */
  public void startStream(Login login) throws IOException {
    connection.openConnection(login, COMMAND_TIMEOUT);
    connection.runCommand(SETTINGS);
    // The command CREATE_REPLICATION_SLOT would ignore statement_timeout.
    connection.runCommand(
        "SELECT pg_catalog.pg_create_logical_replication_slot('%s', 'pgoutput', temporary => true)"
            .formatted(slotName));
    connection.runCommand("SET statement_timeout = 0; SET lock_timeout = 0");
    connection.runCommand(
        """
        START_REPLICATION SLOT %s LOGICAL 0/0
          (proto_version '2', publication_names '%s', binary 'true', streaming 'true')
        """
            .formatted(slotName, PUBLICATION_NAME));
    Thread.ofPlatform().name("postgresql-feed").daemon().start(() -> readMessages(login));
  }

  /** Returns the lifetime of the slot, under its name. */
  public History getHistory() {
    return new History(slotName, index);
  }

  /**
   * The name never recurs, so a server that has the slot is the stream's, and has not restarted. An
   * older slot has a lesser name.
   */
  public String getSlotName() {
    return slotName;
  }

  /** Records the slots of one listing, which includes this stream's. */
  public void addConcurrentSlots(List<String> slotNames) {
    concurrentSlotNames.addAll(slotNames);
  }

  /**
   * Tests whether {@code history} is that of a slot which has existed beside this stream's. A
   * restart or a crash ends both, so no transaction id can have recurred between them.
   */
  public boolean sharesHistory(History history) {
    return concurrentSlotNames.contains(history.id());
  }

  public TransactionLog getLog() {
    return log;
  }

  /** The rows of other relations are discarded, since the user may be forbidden to read them. */
  public void trackRelations(Set<Long> oids) {
    trackedOids.addAll(oids);
  }

  /** Must be called before the stream starts, and then at least once per 2^30 transactions. */
  public void setRecentXid(long xid) {
    recentXid = xid;
  }

  /** Must be called every few seconds, by one thread. */
  public void confirmLsn(long lsn) throws IOException {
    connection.confirmLsn(lsn);
  }

  @Override
  public void close() {
    log.closeLog();
    connection.close();
  }

  private void readMessages(Login login) {
    PgoutputReader reader = new PgoutputReader(log, trackedOids::contains, () -> recentXid);
    try {
      while (!connection.isClosed()) {
        reader.readMessage(connection.readStreamMessage());
      }
    } catch (IOException | RuntimeException exception) {
      if (!log.isClosed()) {
        LOGGER.info("The replication stream of {} has ended: {}", login, exception.toString());
      }
    } finally {
      close();
    }
  }
}
