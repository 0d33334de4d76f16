package dev.shunter.connector.mongodb.stream;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoException;
import com.mongodb.MongoOperationTimeoutException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import dev.shunter.core.concurrent.UpkeepThreads;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A change stream of some collections of a database. It sends its own commands, because the
 * driver's cursor has no {@code getMore} without a wait, and resumes on other servers. Not
 * thread-safe.
 */
final class ChangeCursor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeCursor.class);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(5);

  private static final int BATCH_SIZE = 200;

  /**
   * A response of this size had room for any further event below the limit of 16 MB. So if it has
   * fewer than {@link #BATCH_SIZE} events, it is the last, and does not end within a transaction.
   */
  private static final int UNCUT_RESPONSE_BYTE_COUNT = 8 << 20;

  /**
   * An event's resume token cannot be omitted, and has a few times the size of its key. So a key of
   * over 1 MB fails the stream, through an invalid conversion.
   */
  private static final BsonDocument KEY_SIZE_CHECK =
      BsonDocument.parse(
          """
          {$set: {documentKey: {$cond: [{$gt: [{$bsonSize: '$documentKey'}, 1048576]},
            {$toInt: {$concat: ['an _id exceeds 1 MB in an event of type ', '$operationType']}}, '$documentKey']}}}
          """);

  /** Omits each part of an event that exceeds 32 kB. */
  private static final BsonDocument PROJECTION =
      BsonDocument.parse(
          Stream.of("documentKey", "fullDocument", "updateDescription")
              .map(
                  "%1$s: {$cond: [{$gt: [{$bsonSize: '$%1$s'}, 32768]}, '$$REMOVE', '$%1$s']}"
                      ::formatted)
              .collect(
                  Collectors.joining(
                      ", ",
                      "{$project: {operationType: 1, clusterTime: 1, 'ns.coll': 1, 'to.coll': 1, ",
                      "}}")));

  /** A resume token starts with this type byte, which precedes a timestamp. */
  private static final String TOKEN_PREFIX = "82";

  /** An event's length, the type of its first field and the name {@code _id} precede the token. */
  private static final int TOKEN_OFFSET = 9;

  /** All events after the previous result, up to and including {@code endTime}. */
  record Events(List<RawBsonDocument> documents, BsonTimestamp endTime) {}

  private final MongoDatabase database;
  private final ClientSession session;
  private final BsonTimestamp startTime;
  private BsonInt64 cursorId = new BsonInt64(0);

  /** Does no I/O. The first event will be later than {@code startTime}. */
  ChangeCursor(MongoClient client, String databaseName, BsonTimestamp startTime) {
    this.startTime = startTime;
    database = client.getDatabase(databaseName);
    session = client.startSession(ClientSessionOptions.builder().causallyConsistent(false).build());
  }

  /** Returns the {@link StreamPosition#getPrimaryId} of a reading after the stream was opened. */
  BsonDocument openStream(Set<String> collectionNames) {
    BsonDocument isWatched =
        new BsonDocument(
            "$in", new BsonArray(collectionNames.stream().map(BsonString::new).toList()));
    List<BsonDocument> alternatives =
        List.of(
            new BsonDocument("ns.coll", isWatched),
            new BsonDocument("to.coll", isWatched),
            BsonDocument.parse("{operationType: 'dropDatabase'}"));
    // The opening token excludes its own time, so the stream starts at a time that is not needed.
    BsonDocument options =
        new BsonDocument("startAtOperationTime", startTime)
            .append("showExpandedEvents", BsonBoolean.TRUE)
            // If the replica set is a shard, migrations change what a direct connection reads.
            .append("showMigrationEvents", BsonBoolean.TRUE);
    List<BsonDocument> stages =
        List.of(
            new BsonDocument("$changeStream", options),
            new BsonDocument("$match", new BsonDocument("$or", new BsonArray(alternatives))),
            new BsonDocument(
                "$match", new BsonDocument("clusterTime", new BsonDocument("$gt", startTime))),
            KEY_SIZE_CHECK,
            PROJECTION);
    BsonDocument command =
        BsonDocument.parse("{aggregate: 1, cursor: {batchSize: 0}}")
            .append("pipeline", new BsonArray(stages));
    cursorId = runCommand(command).getDocument("cursor").getInt64("id");
    return StreamPosition.getPrimaryId(runCommand(new BsonDocument("hello", new BsonInt32(1))));
  }

  /**
   * Reads up to the majority commit point.
   *
   * @param waitMillis how long the server waits for an event if it has none
   * @throws MongoException also if the events exceed {@code maximumByteCount}
   */
  Events readEvents(int waitMillis, long maximumByteCount) {
    BsonDocument command =
        new BsonDocument("getMore", cursorId)
            .append("collection", new BsonString("$cmd.aggregate"))
            .append("batchSize", new BsonInt32(BATCH_SIZE))
            .append("maxTimeMS", new BsonInt32(waitMillis));
    List<RawBsonDocument> documents = new ArrayList<>();
    for (long byteCount = 0; byteCount <= maximumByteCount; ) {
      RawBsonDocument response = runCommand(command);
      int responseByteCount = response.getByteBuffer().remaining();
      BsonDocument cursor = response.getDocument("cursor");
      if (!cursorId.equals(cursor.get("id"))) {
        throw new MongoException("the server has ended the change stream");
      }
      List<BsonValue> batch = List.copyOf(cursor.getArray("nextBatch"));
      for (BsonValue event : batch) {
        documents.add(removeToken((RawBsonDocument) event));
        byteCount += EventLog.countBytes(documents.getLast());
      }
      if (batch.size() < BATCH_SIZE && responseByteCount <= UNCUT_RESPONSE_BYTE_COUNT) {
        return new Events(documents, parseTokenTime(cursor.getDocument("postBatchResumeToken")));
      }
    }
    throw new MongoException("the unread events exceed " + maximumByteCount + " bytes");
  }

  /** Never waits for the server. */
  @Override
  public void close() {
    Thread.startVirtualThread(
        () -> {
          try (session) {
            runCommand(
                new BsonDocument("killCursors", new BsonString("$cmd.aggregate"))
                    .append("cursors", new BsonArray(List.of(cursorId))));
          } catch (RuntimeException exception) {
            LOGGER.debug("Could not close a change stream; its timeout will", exception);
          }
        });
  }

  /** Copies the bytes of {@code event} without its resume token, which is about half of them. */
  private static RawBsonDocument removeToken(RawBsonDocument event) {
    ByteBuffer bytes = event.getByteBuffer().asNIO().slice().order(ByteOrder.LITTLE_ENDIAN);
    bytes.position(Integer.BYTES);
    if (event.getFirstKey().equals("_id")) {
      bytes.position(TOKEN_OFFSET + bytes.getInt(TOKEN_OFFSET));
    }
    int length = Integer.BYTES + bytes.remaining();
    return new RawBsonDocument(
        ByteBuffer.allocate(length)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(length)
            .put(bytes)
            .array());
  }

  private static BsonTimestamp parseTokenTime(BsonDocument token) {
    String data = token.getString("_data").getValue();
    if (!data.startsWith(TOKEN_PREFIX)) {
      throw new MongoException("the resume token has an unknown format");
    }
    int start = TOKEN_PREFIX.length();
    return new BsonTimestamp(HexFormat.fromHexDigitsToLong(data, start, start + 2 * Long.BYTES));
  }

  /** The driver's timeout would set {@code maxTimeMS}, which is the wait of a {@code getMore}. */
  private RawBsonDocument runCommand(BsonDocument command) {
    FutureTask<RawBsonDocument> call =
        new FutureTask<>(() -> database.runCommand(session, command, RawBsonDocument.class));
    UpkeepThreads.forkTask(call);
    try {
      return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(call, COMMAND_TIMEOUT));
    } catch (ExecutionException exception) {
      throw MongoException.fromThrowableNonNull(Objects.requireNonNull(exception.getCause()));
    } catch (TimeoutException exception) {
      session.getServerSession().markDirty();
      call.cancel(true);
      throw new MongoOperationTimeoutException(
          "the change stream did not respond in time", exception);
    }
  }
}
