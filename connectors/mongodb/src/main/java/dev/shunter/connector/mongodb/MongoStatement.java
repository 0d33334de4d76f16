package dev.shunter.connector.mongodb;

import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoException;
import com.mongodb.MongoExecutionTimeoutException;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.ServerAddress;
import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.AggregateIterable;
import com.mongodb.client.ClientSession;
import com.mongodb.client.FindIterable;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Collation;
import com.mongodb.connection.ClusterType;
import dev.shunter.connector.mongodb.pipeline.BatchSize;
import dev.shunter.connector.mongodb.pipeline.Command;
import dev.shunter.connector.mongodb.pipeline.Command.Aggregation;
import dev.shunter.connector.mongodb.pipeline.Command.Find;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One command and its cursor, in a server session of its own by which it can be killed. */
final class MongoStatement implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MongoStatement.class);

  /** A command that was sent just before a cancellation can arrive after the first kill. */
  private static final List<Duration> KILL_DELAYS =
      List.of(Duration.ZERO, Duration.ofSeconds(1), Duration.ofSeconds(5));

  private static final TransactionOptions TRANSACTION_OPTIONS =
      TransactionOptions.builder()
          .readConcern(ReadConcern.DEFAULT)
          .readPreference(ReadPreference.primary())
          .writeConcern(WriteConcern.W1)
          .build();

  /**
   * A transaction never yields its locks, and all writers queue behind a DDL command that waits for
   * them. A chunk migration waits for 500 ms.
   */
  static final Duration TRANSACTION_TIMEOUT = Duration.ofMillis(400);

  private static final Duration SECONDARY_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(200);
  private static final int KILL_TIMEOUT_SECONDS = 10;
  private static final Collation BYTEWISE = Collation.builder().locale("simple").build();

  /**
   * How a statement reads.
   *
   * @param snapshotTime null for a read without a snapshot
   */
  record ReadMode(@Nullable BsonTimestamp snapshotTime, Transaction transaction) {
    boolean usesTransaction() {
      return transaction != Transaction.NONE;
    }
  }

  /** Whether a statement has a transaction, and whether {@link #TRANSACTION_TIMEOUT} limits it. */
  enum Transaction {
    NONE,
    LIMITED,
    UNLIMITED
  }

  /** One blocking call of the driver. */
  record Call(MongoStatement statement, Thread thread, long startNanos, RouterRecorder router) {}

  private final String backend;
  private final ReadMode mode;
  private final MongoClient client;
  private final MongoDatabase database;
  private final long deadlineNanos;
  private final ClientSession session;
  private final BsonDocument sessionId;

  /** A session allows one command at a time. */
  private final Lock sessionLock = new ReentrantLock();

  private final CompletableFuture<Boolean> release = new CompletableFuture<>();
  private @Nullable MongoCursor<RawBsonDocument> cursor;

  /** Closes the cursor of a transaction's first command, which outlives the transaction. */
  private volatile @Nullable BsonDocument killCursorCommand;

  private @Nullable Call runningCall;
  private @Nullable SqlException abortReason;
  private boolean isClosed;

  MongoStatement(
      String backend,
      MongoClient client,
      MongoDatabase database,
      long deadlineNanos,
      ReadMode mode) {
    this.backend = backend;
    this.mode = mode;
    BsonTimestamp snapshotTime = mode.usesTransaction() ? null : mode.snapshotTime();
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

  /**
   * The driver cannot start a transaction at a given time, so a first command does, which reads no
   * document. It waits until a majority of each shard of {@code collection} has reached that time.
   */
  private void startTransaction(String collection) {
    BsonDocument readConcern =
        ReadConcern.SNAPSHOT.asDocument().append("atClusterTime", mode.snapshotTime());
    BsonDocument command =
        new BsonDocument("find", new BsonString(collection))
            .append("batchSize", new BsonInt32(0))
            .append("maxTimeMS", new BsonInt64(BoundedRead.TIMEOUT.toMillis()))
            .append("readConcern", readConcern);
    session.startTransaction(TRANSACTION_OPTIONS);
    try {
      BsonDocument response =
          callInterruptibly(() -> database.runCommand(session, command, BsonDocument.class));
      long cursorId = response.getDocument("cursor").getInt64("id").getValue();
      killCursorCommand =
          new BsonDocument("killCursors", new BsonString(collection))
              .append("cursors", new BsonArray(List.of(new BsonInt64(cursorId))));
    } catch (MongoExecutionTimeoutException exception) {
      throw new BackendUnavailableException(
          backend,
          "a shard of \"%s\" did not provide a current snapshot in time; check its secondaries"
              .formatted(collection),
          exception);
    }
  }

  /** {@code collection} is one that {@code command} reads. */
  void openCursor(Command command, String collection, int batchSize, boolean overridesCollation) {
    if (mode.usesTransaction()) {
      startTransaction(collection);
    }
    if (mode.transaction() == Transaction.UNLIMITED) {
      Thread.startVirtualThread(() -> watchTransaction(collection));
    }
    long remainingNanos = deadlineNanos - System.nanoTime();
    if (remainingNanos <= 0) {
      throw MongoErrors.createTimeout();
    }
    long maximumMillis =
        mode.transaction() == Transaction.LIMITED
            ? TRANSACTION_TIMEOUT.toMillis()
            : Integer.MAX_VALUE;
    long timeout = Math.min(maximumMillis, TimeUnit.NANOSECONDS.toMillis(remainingNanos) + 1);
    Collation collation = overridesCollation ? BYTEWISE : null;
    ServerAddress member = callInterruptibly(() -> findCurrentMember(collection));
    MongoDatabase source =
        database.withReadPreference(
            member == null ? ReadPreference.primary() : ReadPreference.nearest());
    Supplier<MongoCursor<RawBsonDocument>> opener =
        () ->
            switch (command) {
              case Find find ->
                  createFind(source, find)
                      .collation(collation)
                      .maxTime(timeout, TimeUnit.MILLISECONDS)
                      .batchSize(batchSize)
                      .cursor();
              case Aggregation aggregation ->
                  createAggregation(source, aggregation)
                      .collation(collation)
                      .maxTime(timeout, TimeUnit.MILLISECONDS)
                      .batchSize(batchSize)
                      .cursor();
            };
    cursor =
        callInterruptibly(member == null ? opener : () -> ServerPin.runOnServer(member, opener));
  }

  /**
   * Returns a member that the read preference selects and that has the snapshot, or null for the
   * primary. A lagging secondary would wait for the snapshot until the query's timeout. Behind a
   * router, no member can be chosen.
   */
  private @Nullable ServerAddress findCurrentMember(String collection) {
    if (!database.getReadPreference().isSecondaryOk()
        || client.getClusterDescription().getType() != ClusterType.REPLICA_SET) {
      return null;
    }
    try (MongoCursor<BsonDocument> probe =
        database
            .withTimeout(SECONDARY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .getCollection(collection, BsonDocument.class)
            .find(session, BsonDocument.parse("{_id: {$in: []}}"))
            .cursor()) {
      return probe.getServerAddress();
    } catch (MongoException exception) {
      LOGGER.debug("The preferred member lacks the snapshot, so the primary is read", exception);
      return null;
    }
  }

  /**
   * Ends an unlimited transaction once a DDL command waits for its locks, which makes a new
   * transaction fail. Until then, keeps it active, so that it is no {@link OrphanedTransactions}.
   */
  private void watchTransaction(String collection) {
    ReadMode probeMode = new ReadMode(mode.snapshotTime(), Transaction.LIMITED);
    while (true) {
      Uninterruptibles.sleepUninterruptibly(WATCH_INTERVAL);
      if (hasEnded()) {
        return;
      }
      try (var probe = new MongoStatement(backend, client, database, deadlineNanos, probeMode)) {
        sendKeepalive();
        probe.startTransaction(collection);
      } catch (MongoException | SqlException | IllegalStateException exception) {
        if (exception instanceof MongoException error
            && error.getCode() == MongoErrors.LOCK_TIMEOUT_CODE) {
          abort(new SnapshotChangedException(backend));
        }
        LOGGER.debug("Could not probe the locks of \"{}\"", collection, exception);
      }
    }
  }

  /** Of the commands that a transaction allows, killCursors does the least. */
  private void sendKeepalive() {
    if (sessionLock.tryLock()) {
      try {
        if (!hasEnded() && killCursorCommand instanceof BsonDocument command) {
          callInterruptibly(() -> database.runCommand(session, command));
        }
      } finally {
        sessionLock.unlock();
      }
    }
  }

  private synchronized boolean hasEnded() {
    return isClosed || abortReason != null;
  }

  /** Charges each batch to the query's memory, twice: the driver copies it from its buffer. */
  void readDocuments(BatchSize batchSize, Consumer<RawBsonDocument> consumer) {
    MongoCursor<RawBsonDocument> documents = cursor;
    WorkMeter meter = WorkMeter.getCurrent();
    while (documents != null && callInterruptibly(documents::hasNext)) {
      List<RawBsonDocument> batch =
          Stream.generate(documents::next).limit(documents.available()).toList();
      long byteCount = batch.stream().mapToLong(one -> one.getByteBuffer().remaining()).sum();
      batchSize.recordBatch(batch.size(), byteCount);
      try {
        // This charge replaces the temporary one of the response's buffer.
        meter.releaseBytes(0);
        meter.chargeBytes(2 * byteCount);
        batch.forEach(consumer);
      } finally {
        meter.releaseBytes(2 * byteCount);
      }
    }
    cursor = null;
    if (documents != null) {
      documents.close();
    }
  }

  /** Completes after {@link #close}, once the server has no cursor or transaction of it. */
  CompletableFuture<?> getRelease() {
    return release;
  }

  BsonValue getSessionId() {
    return sessionId.getBinary("id");
  }

  synchronized Optional<Call> findCall() {
    return Optional.ofNullable(runningCall);
  }

  void cancel() {
    abort(createCancellation());
  }

  /**
   * Interrupts the blocked virtual thread, which closes its socket, and kills the server session.
   * The session is marked so that the driver never gives its id to another statement.
   */
  synchronized void abort(SqlException reason) {
    if (abortReason != null || isClosed) {
      return;
    }
    abortReason = reason;
    session.getServerSession().markDirty();
    if (runningCall != null) {
      runningCall.thread().interrupt();
    }
    boolean isOpeningCursor = runningCall != null && cursor == null;
    Thread.startVirtualThread(
        () -> killSession(isOpeningCursor ? KILL_DELAYS : List.of(Duration.ZERO)));
  }

  /** Never waits for the server: an open cursor or transaction is closed in the background. */
  @Override
  public synchronized void close() {
    isClosed = true;
    MongoCursor<RawBsonDocument> openCursor = cursor;
    if (openCursor == null && !mode.usesTransaction()) {
      session.close();
      release.complete(true);
    } else {
      Thread.startVirtualThread(
          () -> {
            sessionLock.lock();
            try (session) {
              if (openCursor != null) {
                openCursor.close();
              }
            } finally {
              sessionLock.unlock();
              killFirstCursor();
              release.complete(true);
            }
          });
    }
  }

  static SqlException createCancellation() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to user request");
  }

  private FindIterable<RawBsonDocument> createFind(MongoDatabase source, Find find) {
    return source
        .getCollection(find.collection(), RawBsonDocument.class)
        .find(session, find.filter())
        .projection(find.projection())
        .sort(find.sort())
        .skip(find.skip())
        .limit(find.limit());
  }

  private AggregateIterable<RawBsonDocument> createAggregation(
      MongoDatabase source, Aggregation aggregation) {
    return aggregation.collection() == null
        ? source.aggregate(session, aggregation.stages(), RawBsonDocument.class)
        : source
            .getCollection(aggregation.collection(), RawBsonDocument.class)
            .aggregate(session, aggregation.stages())
            .let(aggregation.variables());
  }

  private <T extends @Nullable Object> T callInterruptibly(Supplier<T> call) {
    sessionLock.lock();
    try {
      return runCall(call);
    } finally {
      sessionLock.unlock();
    }
  }

  /** Confines interrupts to the driver: one that reached the sink would close a spill file. */
  private <T extends @Nullable Object> T runCall(Supplier<T> call) {
    RouterRecorder router = new RouterRecorder();
    synchronized (this) {
      if (abortReason != null) {
        throw abortReason;
      }
      runningCall = new Call(this, Thread.currentThread(), System.nanoTime(), router);
    }
    try {
      return router.runCall(() -> SocketTransport.runCharged(call));
    } catch (MongoException exception) {
      synchronized (this) {
        throw abortReason != null ? abortReason : exception;
      }
    } finally {
      synchronized (this) {
        runningCall = null;
        if (abortReason != null) {
          Thread.interrupted();
        }
      }
    }
  }

  private void killFirstCursor() {
    try {
      if (killCursorCommand instanceof BsonDocument command) {
        database.withTimeout(KILL_TIMEOUT_SECONDS, TimeUnit.SECONDS).runCommand(command);
      }
    } catch (MongoException | IllegalStateException exception) {
      LOGGER.debug("Could not kill a MongoDB cursor; the end of its session will", exception);
    }
  }

  static void runKillCommand(MongoClient client, BsonDocument sessionId) {
    client
        .getDatabase("admin")
        .withTimeout(KILL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .runCommand(new BsonDocument("killSessions", new BsonArray(List.of(sessionId))));
  }

  private void killSession(List<Duration> delays) {
    try {
      for (Duration delay : delays) {
        Uninterruptibles.sleepUninterruptibly(delay);
        runKillCommand(client, sessionId);
      }
    } catch (MongoException | IllegalStateException exception) {
      LOGGER.debug("Could not kill a MongoDB session; its maxTimeMS will end it", exception);
    }
  }
}
