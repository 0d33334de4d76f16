package dev.shunter.connector.mongodb;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import com.mongodb.connection.ClusterType;
import dev.shunter.connector.mongodb.stream.ChangeFeed;
import dev.shunter.connector.mongodb.stream.StreamPosition;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.History;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.ValueDigest;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.jspecify.annotations.Nullable;

/**
 * The time of the primary's latest write, read once for all sessions that wait for it. MongoDB's
 * own choice of a snapshot, the majority commit point, omits acknowledged writes. Thread-safe.
 */
final class ClusterClock {
  /** A read at the time of a write waits until a majority of the members has that write. */
  private static final Duration MAXIMUM_COMMIT_LAG = Duration.ofSeconds(3);

  static final BsonDocument HELLO = BsonDocument.parse("{hello: 1}");

  /** A router knows the writes through other routers only after a command to all shards. */
  private static final BsonDocument SHARD_BROADCAST =
      BsonDocument.parse("{listDatabases: 1, nameOnly: true, authorizedDatabases: true}");

  /**
   * One reading of the clock.
   *
   * @param needsFlush whether the commit point precedes {@code time}, and a flush can advance it
   */
  record Reading(
      BsonTimestamp time, BsonDocument primaryId, boolean isReplicaSet, boolean needsFlush) {}

  private final String backend;
  private final JournalFlusher flusher;
  private final PrimaryCheck primaryCheck;
  private final ChangeFeed feed;
  private final SharedCheck sharedRead = new SharedCheck();
  private volatile StreamPosition latestPosition =
      new StreamPosition(new History("", 1), new BsonTimestamp());
  private volatile BsonDocument primaryId = new BsonDocument();
  private @Nullable BsonTimestamp uncommittedTime;
  private long uncommittedSinceNanos;

  ClusterClock(String backend, JournalFlusher flusher, PrimaryCheck primaryCheck, ChangeFeed feed) {
    this.primaryCheck = primaryCheck;
    this.feed = feed;
    this.flusher = flusher;
    this.backend = backend;
  }

  /** Returns the result of a reading that started after {@code startNanos}. */
  StreamPosition readPosition(
      Supplier<MongoClient> client, long startNanos, Runnable cancellationCheck) {
    sharedRead.runUnlessCovered(
        new SharedCheck.Reading(null, startNanos),
        cancellationCheck,
        () ->
            publishReading(
                BoundedRead.runAttempts(
                        backend,
                        "the time of its latest write",
                        cancellationCheck,
                        () -> queryCurrentTime(client.get()))
                    // The server was restarted without its replica set, which a discovery detects.
                    .orElseThrow(() -> new SnapshotChangedException(backend))));
    return latestPosition;
  }

  private void publishReading(Reading reading) {
    if (reading.needsFlush()) {
      flusher.requestFlush(reading.time());
    }
    boolean hasNewPrimary = reading.isReplicaSet() && !reading.primaryId().equals(primaryId);
    primaryId = reading.primaryId();
    History history = latestPosition.history();
    if (hasNewPrimary) {
      history = new History(ValueDigest.computeDigest(primaryId).toString(), history.index() + 1);
    }
    StreamPosition position = new StreamPosition(history, reading.time());
    feed.observeReading(position, reading.primaryId(), reading.needsFlush());
    latestPosition = position;
  }

  /**
   * Sends one reading through {@code client}. The result is empty on a standalone server.
   *
   * @throws BackendUnavailableException if a snapshot at that time would be stale, or would block
   */
  Optional<Reading> queryTime(MongoClient client, Duration timeout) {
    return queryTime(client, timeout, Supplier::get);
  }

  /** As {@link #queryTime}, but never returns the reading of a former primary. */
  private Optional<Reading> queryCurrentTime(MongoClient client) {
    return queryTime(
        client, BoundedRead.TIMEOUT, command -> primaryCheck.readConfirmedHello(client, command));
  }

  private Optional<Reading> queryTime(
      MongoClient client,
      Duration timeout,
      Function<Supplier<BsonDocument>, BsonDocument> helloReader) {
    MongoDatabase admin =
        client.getDatabase("admin").withTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    if (client.getClusterDescription().getType() != ClusterType.SHARDED) {
      long startNanos = System.nanoTime();
      BsonDocument hello = helloReader.apply(() -> admin.runCommand(HELLO, BsonDocument.class));
      if (!hello.containsKey("msg")) {
        requirePrimary(hello);
        requireAdvancingCommitPoint(hello, startNanos);
        return parseReading(hello);
      }
    }
    return parseReading(admin.runCommand(SHARD_BROADCAST, BsonDocument.class));
  }

  /**
   * With one host and no {@code replicaSet}, the driver sends commands to a member of any state.
   */
  private void requirePrimary(BsonDocument hello) {
    if (hello.containsKey("setName") && !BsonBoolean.TRUE.equals(hello.get("isWritablePrimary"))) {
      throw new BackendUnavailableException(
          backend,
          "%s is not the primary of its replica set; add replicaSet=%s to uri to follow elections"
              .formatted(
                  hello.getString("me", new BsonString("the server")).getValue(),
                  hello.getString("setName").getValue()),
          null);
    }
  }

  private synchronized void requireAdvancingCommitPoint(BsonDocument hello, long startNanos) {
    boolean hasOtherMembers =
        hello.getArray("hosts", new BsonArray()).size() > 1
            || hello.containsKey("passives")
            || hello.containsKey("arbiters");
    if (!hasOtherMembers || !(hello.get("lastWrite") instanceof BsonDocument lastWrite)) {
      return;
    }
    BsonTimestamp commitPoint = getTimestamp(lastWrite, "majorityOpTime");
    if (uncommittedTime == null || commitPoint.compareTo(uncommittedTime) >= 0) {
      BsonTimestamp writeTime = getTimestamp(lastWrite, "opTime");
      uncommittedTime = commitPoint.compareTo(writeTime) < 0 ? writeTime : null;
      uncommittedSinceNanos = System.nanoTime();
    } else if (startNanos - uncommittedSinceNanos > MAXIMUM_COMMIT_LAG.toNanos()) {
      throw new BackendUnavailableException(
          backend,
          "a majority of its replica set has not replicated a write within %d s, so it has no current snapshot; check its secondaries"
              .formatted(MAXIMUM_COMMIT_LAG.toSeconds()),
          null);
    }
  }

  private static BsonTimestamp getTimestamp(BsonDocument lastWrite, String name) {
    return lastWrite.getDocument(name, new BsonDocument()).getTimestamp("ts", new BsonTimestamp());
  }

  private static Optional<Reading> parseReading(BsonDocument response) {
    return Optional.ofNullable(response.getTimestamp("operationTime", null))
        .map(
            time ->
                new Reading(
                    time,
                    StreamPosition.getPrimaryId(response),
                    response.containsKey("setName"),
                    response.get("lastWrite") instanceof BsonDocument lastWrite
                        && response.getInt32("maxWireVersion").getValue()
                            >= JournalFlusher.MINIMUM_WIRE_VERSION
                        && getTimestamp(lastWrite, "majorityOpTime").compareTo(time) < 0));
  }
}
