package dev.shunter.connector.mongodb;

import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import dev.shunter.core.concurrent.UpkeepThreads;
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
      UpkeepThreads.startTask(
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
    try {
      EmptyTransaction.runTransaction(
          client.getClient(),
          client.getDatabase().getName(),
          WriteConcern.W1.withJournal(true),
          ClientSession::abortTransaction);
    } catch (RuntimeException exception) {
      LOGGER.debug("Could not flush MongoDB's journal; its periodic flush follows", exception);
    }
  }
}
