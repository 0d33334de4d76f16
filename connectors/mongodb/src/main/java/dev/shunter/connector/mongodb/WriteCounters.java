package dev.shunter.connector.mongodb;

import com.google.common.collect.Sets;
import com.mongodb.client.MongoDatabase;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.core.connector.SnapshotChangedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonValue;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriterSettings;
import org.jspecify.annotations.Nullable;

/**
 * Detects writes during a session on a standalone server, which has no snapshots. Even one command
 * can return a document twice there, or miss it, if a write moves it within an index. Thread-safe.
 */
final class WriteCounters {
  /**
   * MongoDB counts a command when it ends, and its storage engine counts each document's write when
   * it starts, which reveals a command that is still running. The counters restart with a
   * collection that replaces this one, which has another file. An update can count as an insert,
   * but only an insert of a document raises the collection's count.
   */
  private static final List<BsonDocument> STAGES =
      List.of(
          BsonDocument.parse("{$collStats: {latencyStats: {}, storageStats: {}}}"),
          BsonDocument.parse(
              """
              {$project: {file: '$storageStats.wiredTiger.uri', commands: '$latencyStats.writes.ops',
                inserts: '$storageStats.wiredTiger.cursor.insert calls', overwrites: [
                {$subtract: ['$storageStats.wiredTiger.cursor.insert calls', {$ifNull: ['$storageStats.count', 0]}]},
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

  private static final JsonWriterSettings EXACT_JSON =
      JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

  private final String backend;
  private final ReplaceableClient client;
  private final Map<String, List<BsonDocument>> initialCounts = new TreeMap<>();

  WriteCounters(String backend, ReplaceableClient client) {
    this.backend = backend;
    this.client = client;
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
      readCounters(database -> database.runCommand(WRITE_BARRIER));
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

  /** Returns the counters that the session has read, or null if it has read none. */
  synchronized @Nullable String formatSnapshotId() {
    BsonDocument counts = new BsonDocument();
    initialCounts.forEach((name, count) -> counts.put(name, new BsonArray(count)));
    return counts.isEmpty() ? null : counts.toJson(EXACT_JSON);
  }

  /** Throws if {@code collection} has had other writes than inserts since {@code snapshotId}. */
  void verifyOnlyInserts(CollectionHandle collection, String snapshotId) {
    BsonDocument counts = BsonDocument.parse(snapshotId);
    for (String name : Sets.intersection(collection.sourceNames(), counts.keySet())) {
      if (!formatOverwrites(counts.getArray(name)).equals(formatOverwrites(readCount(name)))) {
        throw new SnapshotChangedException(backend)
            .withHint(
                "On a standalone MongoDB server, / on an inferred integer column needs a scan without updates or deletes. Write div(x, y) or x::numeric / y, declare the table's columns, or make the server a replica set of one member.");
      }
    }
  }

  private static List<String> formatOverwrites(List<? extends BsonValue> count) {
    return count.stream()
        .map(BsonValue::asDocument)
        .map(counters -> counters.get("file") + " " + counters.get("overwrites"))
        .toList();
  }

  private List<BsonDocument> readCount(String name) {
    return readCounters(
        database ->
            database
                .getCollection(name, BsonDocument.class)
                .aggregate(STAGES)
                .into(new ArrayList<>()));
  }

  /** A reading is not cancelled with its session, since a cancelled session is verified too. */
  private <T> T readCounters(Function<MongoDatabase, T> reader) {
    return BoundedRead.runAttempts(
        backend,
        "its write counters",
        () -> {},
        () -> reader.apply(client.getDatabase(BoundedRead.TIMEOUT)));
  }
}
