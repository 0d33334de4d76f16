package dev.shunter.connector.mongodb;

import com.mongodb.ClientSessionOptions;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the primary flush its journal. A snapshot and a change stream include a write only once a
 * majority has journaled it, and MongoDB journals a write with {@code w: 1} up to 100 ms later.
 *
 * <p>The abort of an empty transaction with {@code j: true} needs no privilege and writes nothing.
 * Thread-safe.
 */
final class JournalFlusher {
  /** That of MongoDB 7.0. Earlier versions ignore the write concern of such an abort. */
  static final int MINIMUM_WIRE_VERSION = 21;

  private static final Logger LOGGER = LoggerFactory.getLogger(JournalFlusher.class);

  private static final ClientSessionOptions SESSION_OPTIONS =
      ClientSessionOptions.builder()
          .causallyConsistent(false)
          .defaultTimeout(BoundedRead.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .defaultTransactionOptions(
              TransactionOptions.builder()
                  .readConcern(ReadConcern.LOCAL)
                  .readPreference(ReadPreference.primary())
                  .writeConcern(WriteConcern.W1.withJournal(true))
                  .build())
          .build();

  /** Starts the transaction without a lock on a collection. */
  private static final BsonDocument EMPTY_READ =
      BsonDocument.parse("{aggregate: 1, pipeline: [{$documents: []}], cursor: {}}");

  private final ReplaceableClient client;
  private BsonTimestamp requestedTime = new BsonTimestamp();
  private boolean hasRequest;
  private boolean isRunning;

  JournalFlusher(ReplaceableClient client) {
    this.client = client;
  }

  /** Flushes the write at {@code writeTime} in the background. Flushes never overlap. */
  synchronized void requestFlush(BsonTimestamp writeTime) {
    if (writeTime.equals(requestedTime)) {
      return;
    }
    requestedTime = writeTime;
    hasRequest = true;
    if (!isRunning) {
      isRunning = true;
      Thread.startVirtualThread(
          () -> {
            while (takeRequest()) {
              flushJournal();
            }
          });
    }
  }

  private synchronized boolean takeRequest() {
    isRunning = hasRequest;
    hasRequest = false;
    return isRunning;
  }

  private void flushJournal() {
    try (ClientSession session = client.getClient().startSession(SESSION_OPTIONS)) {
      session.startTransaction();
      client.getDatabase().runCommand(session, EMPTY_READ);
      session.abortTransaction();
    } catch (RuntimeException exception) {
      LOGGER.debug("Could not flush MongoDB's journal; its periodic flush follows", exception);
    }
  }
}
