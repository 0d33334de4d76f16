package dev.shunter.connector.mongodb;

import com.mongodb.MongoException;
import com.mongodb.client.MongoDatabase;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.core.connector.SnapshotChangedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;

/**
 * Detects writes during a session on a standalone server, which has no snapshots. Even one command
 * can return a document twice there, or miss it, if a write moves it within an index. Thread-safe.
 */
final class WriteCounters {
  /** A reading is not cancelled with its session, since a cancelled session is verified too. */
  static final int TIMEOUT_SECONDS = 5;

  /**
   * MongoDB counts a command when it ends, and its storage engine counts each document's write when
   * it starts, which reveals a command that is still running.
   */
  private static final List<BsonDocument> STAGES =
      List.of(
          BsonDocument.parse("{$collStats: {latencyStats: {}, storageStats: {}}}"),
          BsonDocument.parse(
              """
              {$project: {commands: '$latencyStats.writes.ops', documents: [
                '$storageStats.wiredTiger.cursor.insert calls',
                '$storageStats.wiredTiger.cursor.modify',
                '$storageStats.wiredTiger.cursor.update calls',
                '$storageStats.wiredTiger.cursor.remove calls']}}
              """));

  /**
   * Hashes no collection, but locks the database. It thus waits for each write that was counted but
   * has not committed, which could otherwise commit unnoticed during the session.
   */
  private static final BsonDocument WRITE_BARRIER =
      BsonDocument.parse("{dbHash: 1, collections: ['$none']}");

  private final String backend;
  private final MongoDatabase database;
  private final Map<String, List<BsonDocument>> initialCounts = new HashMap<>();

  WriteCounters(String backend, MongoDatabase database) {
    this.backend = backend;
    this.database = database;
  }

  /** Reads the counters of the collections that the session is about to read for the first time. */
  synchronized void watchCollections(List<CollectionHandle> collections) {
    int watchedCount = initialCounts.size();
    for (CollectionHandle collection : collections) {
      collection
          .sourceNames()
          .forEach(name -> initialCounts.computeIfAbsent(name, this::readCount));
    }
    if (initialCounts.size() > watchedCount) {
      try {
        database.withTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).runCommand(WRITE_BARRIER);
      } catch (MongoException exception) {
        throw MongoErrors.translate(backend, null, exception);
      }
    }
  }

  synchronized void verifyUnchanged() {
    initialCounts.forEach(
        (name, count) -> {
          if (!readCount(name).equals(count)) {
            throw new SnapshotChangedException(backend)
                .withHint(
                    "A standalone MongoDB server has no snapshots; make it a replica set of one member.");
          }
        });
  }

  private List<BsonDocument> readCount(String name) {
    try {
      return database
          .withTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .getCollection(name, BsonDocument.class)
          .aggregate(STAGES)
          .into(new ArrayList<>());
    } catch (MongoException exception) {
      throw MongoErrors.translate(backend, null, exception);
    }
  }
}
