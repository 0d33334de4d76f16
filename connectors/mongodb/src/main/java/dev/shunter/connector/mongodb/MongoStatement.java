package dev.shunter.connector.mongodb;

import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoException;
import com.mongodb.client.AggregateIterable;
import com.mongodb.client.ClientSession;
import com.mongodb.client.FindIterable;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Collation;
import com.mongodb.connection.ClusterType;
import dev.shunter.connector.mongodb.pipeline.Command;
import dev.shunter.connector.mongodb.pipeline.Command.Aggregation;
import dev.shunter.connector.mongodb.pipeline.Command.Find;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.Batch;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One command and its cursor, in a server session of its own by which it can be killed. */
final class MongoStatement implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MongoStatement.class);

  /** The default of 101 documents in the first batch would cost a look-up a second round trip. */
  private static final int BATCH_SIZE = 4 * Batch.TARGET_ROW_COUNT;

  static final BsonDocument PING = BsonDocument.parse("{ping: 1}");

  /** A router knows the writes through other routers only after a command to all shards. */
  private static final BsonDocument SHARD_BROADCAST =
      BsonDocument.parse("{listDatabases: 1, nameOnly: true, authorizedDatabases: true}");

  private static final int KILL_TIMEOUT_SECONDS = 10;
  private static final Collation BYTEWISE = Collation.builder().locale("simple").build();

  private final MongoClient client;
  private final MongoDatabase database;
  private final long deadlineNanos;
  private final ClientSession session;
  private final BsonDocument sessionId;
  private @Nullable MongoCursor<RawBsonDocument> cursor;
  private @Nullable Thread blockedThread;
  private boolean isCancelled;
  private boolean isClosed;

  /** Reads at {@code snapshotTime}, or without a snapshot if it is null. */
  MongoStatement(
      MongoClient client,
      MongoDatabase database,
      long deadlineNanos,
      @Nullable BsonTimestamp snapshotTime) {
    this.client = client;
    this.database = database;
    this.deadlineNanos = deadlineNanos;
    session =
        client.startSession(
            ClientSessionOptions.builder()
                .snapshot(snapshotTime != null)
                .causallyConsistent(false)
                .build());
    sessionId = session.getServerSession().getIdentifier();
    if (snapshotTime != null) {
      session.setSnapshotTimestamp(snapshotTime);
    }
  }

  /** Returns the time of the primary's latest write, or null on a standalone server. */
  @Nullable BsonTimestamp readOperationTime() {
    boolean isSharded = client.getClusterDescription().getType() == ClusterType.SHARDED;
    callInterruptibly(
        () ->
            client
                .getDatabase("admin")
                .runCommand(session, isSharded ? SHARD_BROADCAST : PING, RawBsonDocument.class));
    return session.getOperationTime();
  }

  void openCursor(Command command, boolean overridesCollation) {
    long remainingNanos = deadlineNanos - System.nanoTime();
    if (remainingNanos <= 0) {
      throw MongoErrors.createTimeout();
    }
    long timeout = Math.min(Integer.MAX_VALUE, TimeUnit.NANOSECONDS.toMillis(remainingNanos) + 1);
    Collation collation = overridesCollation ? BYTEWISE : null;
    cursor =
        callInterruptibly(
            () ->
                switch (command) {
                  case Find find ->
                      createFind(find)
                          .collation(collation)
                          .maxTime(timeout, TimeUnit.MILLISECONDS)
                          .batchSize(BATCH_SIZE)
                          .cursor();
                  case Aggregation aggregation ->
                      createAggregation(aggregation)
                          .collation(collation)
                          .maxTime(timeout, TimeUnit.MILLISECONDS)
                          .batchSize(BATCH_SIZE)
                          .cursor();
                });
  }

  void readDocuments(Consumer<RawBsonDocument> consumer) {
    MongoCursor<RawBsonDocument> documents = cursor;
    while (documents != null && callInterruptibly(documents::hasNext)) {
      for (int count = documents.available(); count > 0; count--) {
        consumer.accept(documents.next());
      }
    }
    cursor = null;
    if (documents != null) {
      documents.close();
    }
  }

  /**
   * Interrupts the blocked virtual thread, which closes its socket, and kills the server session.
   * The session is marked so that the driver never gives its id to another statement.
   */
  synchronized void cancel() {
    if (isCancelled || isClosed) {
      return;
    }
    isCancelled = true;
    session.getServerSession().markDirty();
    if (blockedThread != null) {
      blockedThread.interrupt();
    }
    Thread.startVirtualThread(this::killSession);
  }

  /** Never waits for the server: an open cursor is closed in the background. */
  @Override
  public synchronized void close() {
    isClosed = true;
    MongoCursor<RawBsonDocument> openCursor = cursor;
    if (openCursor == null) {
      session.close();
    } else {
      Thread.startVirtualThread(
          () -> {
            try (session) {
              openCursor.close();
            }
          });
    }
  }

  static SqlException createCancellation() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  private FindIterable<RawBsonDocument> createFind(Find find) {
    return database
        .getCollection(find.collection(), RawBsonDocument.class)
        .find(session, find.filter())
        .projection(find.projection())
        .sort(find.sort())
        .skip(find.skip())
        .limit(find.limit());
  }

  private AggregateIterable<RawBsonDocument> createAggregation(Aggregation aggregation) {
    return aggregation.collection() == null
        ? database.aggregate(session, aggregation.stages(), RawBsonDocument.class)
        : database
            .getCollection(aggregation.collection(), RawBsonDocument.class)
            .aggregate(session, aggregation.stages());
  }

  /** Confines interrupts to the driver: one that reached the sink would close a spill file. */
  private <T> T callInterruptibly(Supplier<T> call) {
    synchronized (this) {
      if (isCancelled) {
        throw createCancellation();
      }
      blockedThread = Thread.currentThread();
    }
    try {
      return call.get();
    } catch (MongoException exception) {
      synchronized (this) {
        throw isCancelled ? createCancellation() : exception;
      }
    } finally {
      synchronized (this) {
        blockedThread = null;
        if (isCancelled) {
          Thread.interrupted();
        }
      }
    }
  }

  private void killSession() {
    try {
      client
          .getDatabase("admin")
          .withTimeout(KILL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .runCommand(new BsonDocument("killSessions", new BsonArray(List.of(sessionId))));
    } catch (MongoException | IllegalStateException exception) {
      LOGGER.debug("Could not kill a MongoDB session; its maxTimeMS will end it", exception);
    }
  }
}
