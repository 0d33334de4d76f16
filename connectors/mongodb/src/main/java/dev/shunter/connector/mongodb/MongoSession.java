package dev.shunter.connector.mongodb;

import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import dev.shunter.connector.mongodb.codec.MismatchException;
import dev.shunter.connector.mongodb.pipeline.Command;
import dev.shunter.connector.mongodb.pipeline.Command.Find;
import dev.shunter.connector.mongodb.pipeline.CommandRunner;
import dev.shunter.connector.mongodb.pipeline.MongoFragment;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.CollectionIndexes;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.InferredFields;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.PreparedFragment;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.RowEstimates;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.vector.BatchSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.bson.BsonMaximumSizeExceededException;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * The commands of one attempt. On a replica set the first one chooses a snapshot and the others
 * read at its time, without any further round trip. A standalone server has no snapshots; there,
 * the commands are verified by their collections' write counters.
 */
final class MongoSession implements BackendSession {
  private static final BsonDocument EMPTY_QUERY = BsonDocument.parse("{_id: {$in: []}}");

  /** A count without a query, which the server answers without reading documents. */
  record DocumentCount(String collection) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "db." + collection + " count";
    }
  }

  private final String backend;
  private final MongoClient client;
  private final MongoDatabase database;
  private final InferredSchema schema;
  private final Set<CollectionHandle> keyedCollections = ConcurrentHashMap.newKeySet();
  private final Function<CollectionHandle, SharedCheck> indexChecks;
  private final SessionOptions options;
  private final Semaphore connections;
  private final List<MongoStatement> statements = new ArrayList<>(1);
  private final Object snapshotLock = new Object();
  private final WriteCounters writeCounters;
  private final boolean allowsTornReads;
  private volatile @Nullable BsonTimestamp snapshotTime;
  private boolean isCancelled;

  MongoSession(
      String backend,
      MongoClient client,
      MongoDatabase database,
      InferredSchema schema,
      Function<CollectionHandle, SharedCheck> indexChecks,
      boolean allowsTornReads,
      SessionOptions options) {
    this.indexChecks = indexChecks;
    this.backend = backend;
    this.client = client;
    this.database = database;
    this.schema = schema;
    this.allowsTornReads = allowsTornReads;
    this.options = options;
    writeCounters = new WriteCounters(backend, database);
    connections = new Semaphore(options.connectionCount());
  }

  @Override
  public void executeFragment(
      PreparedFragment prepared, FragmentArguments arguments, BatchSink sink) {
    if (prepared instanceof DocumentCount(String collection)) {
      sink.accept(RowEstimates.createBatch(countDocuments(collection)));
      return;
    }
    MongoFragment fragment = (MongoFragment) prepared;
    List<Command> commands = fragment.createCommands(arguments);
    boolean isSplit = arguments.splitCount() > 1 && fragment.isSplittable() && commands.size() == 1;
    for (CollectionHandle collection : fragment.getCollections()) {
      if (!collection.uniquePaths().isEmpty()) {
        keyedCollections.add(collection);
      }
    }
    try {
      prepareSnapshot(fragment, isSplit);
      if (isSplit) {
        new ParallelRead(fragment, arguments, observer -> createRunner(fragment, observer), sink)
            .readRows(commands.getFirst());
      } else {
        for (Command command : commands) {
          fragment.readRows(command, arguments, createRunner(fragment, _ -> {}), sink);
        }
      }
    } catch (MongoException exception) {
      SqlException error = MongoErrors.translate(backend, fragment, exception);
      if (error instanceof MismatchException mismatch) {
        widenColumn(fragment, mismatch);
      }
      throw error;
    } catch (MismatchException mismatch) {
      widenColumn(fragment, mismatch);
      throw mismatch;
    } catch (BsonMaximumSizeExceededException exception) {
      throw new PushdownRejectedException(backend, "the command exceeds MongoDB's size limit");
    }
  }

  @Override
  public void verifySnapshot() {
    writeCounters.verifyUnchanged();
    SharedCheck.Reading reading = new SharedCheck.Reading(snapshotTime, System.nanoTime());
    for (CollectionHandle collection : keyedCollections) {
      indexChecks
          .apply(collection)
          .runUnlessCovered(
              reading, () -> checkTimeout(reading), () -> verifyUniqueIndex(collection));
    }
  }

  @Override
  public synchronized void cancel() {
    isCancelled = true;
    statements.forEach(MongoStatement::cancel);
  }

  @Override
  public void close() {}

  private long countDocuments(String collection) {
    long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(options.deadlineNanos() - System.nanoTime());
    try {
      return database
          .withTimeout(Math.max(1, timeoutMillis), TimeUnit.MILLISECONDS)
          .getCollection(collection)
          .estimatedDocumentCount();
    } catch (MongoException exception) {
      throw MongoErrors.translate(backend, null, exception);
    }
  }

  /** The server then discovers the tables, and runs the query again if the column has changed. */
  private void widenColumn(MongoFragment fragment, MismatchException mismatch) {
    for (CollectionHandle collection : fragment.getCollections()) {
      for (Field field : collection.fields()) {
        if (collection.schemaKey() != null
            && mismatch.findValue(field) instanceof BsonValue value) {
          new InferredFields(schema, collection.schemaKey()).addValue(field.path(), value);
        }
      }
    }
  }

  /** A verification also follows a cancellation, so only a timeout ends its wait. */
  private void checkTimeout(SharedCheck.Reading reading) {
    if (System.nanoTime() - reading.nanos()
        > TimeUnit.SECONDS.toNanos(WriteCounters.TIMEOUT_SECONDS)) {
      throw new BackendUnavailableException(backend, "listIndexes timed out", null);
    }
  }

  private void verifyUniqueIndex(CollectionHandle collection) {
    MongoDatabase bounded = database.withTimeout(WriteCounters.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    try {
      CollectionIndexes indexes =
          new CollectionIndexes(
              bounded.getCollection(collection.name(), BsonDocument.class),
              MongoCatalog.listIndexes(bounded, collection.name()));
      if (!indexes.enforcesUniqueness(collection.uniquePaths())) {
        throw new SnapshotChangedException(backend);
      }
    } catch (MongoException exception) {
      throw MongoErrors.translate(backend, null, exception);
    }
  }

  private void prepareSnapshot(MongoFragment fragment, boolean isSplit) {
    CollectionHandle first = fragment.getCollections().getFirst();
    if (!first.supportsSnapshots()) {
      if (!allowsTornReads) {
        writeCounters.watchCollections(fragment.getCollections());
      }
    } else if (isSplit || (options.isMultiStatement() && options.connectionCount() > 1)) {
      // Commands that may start concurrently cannot leave the choice of the snapshot to the first.
      synchronized (snapshotLock) {
        if (snapshotTime == null) {
          Command probe = new Find(first.name(), EMPTY_QUERY, new BsonDocument(), null, 0, 1);
          runCommand(probe, true, false, _ -> {}, _ -> {});
        }
      }
    }
  }

  private CommandRunner createRunner(MongoFragment fragment, Consumer<MongoStatement> observer) {
    List<CollectionHandle> collections = fragment.getCollections();
    boolean overridesCollation =
        collections.stream().anyMatch(one -> one.hasCollation() && !one.isView());
    boolean isSnapshot = collections.getFirst().supportsSnapshots();
    return (command, consumer) ->
        runCommand(command, isSnapshot, overridesCollation, observer, consumer);
  }

  private void runCommand(
      Command command,
      boolean isSnapshot,
      boolean overridesCollation,
      Consumer<MongoStatement> observer,
      Consumer<RawBsonDocument> consumer) {
    connections.acquireUninterruptibly();
    MongoStatement statement = null;
    try {
      statement = startStatement(isSnapshot);
      observer.accept(statement);
      BsonTimestamp time = statement.openCursor(command, overridesCollation);
      if (isSnapshot) {
        snapshotTime = time;
      }
      statement.readDocuments(consumer);
    } finally {
      endStatement(statement);
      connections.release();
    }
  }

  private synchronized MongoStatement startStatement(boolean isSnapshot) {
    if (isCancelled) {
      throw MongoStatement.createCancellation();
    }
    statements.add(
        new MongoStatement(
            client,
            database,
            options.deadlineNanos(),
            isSnapshot,
            isSnapshot ? snapshotTime : null));
    return statements.getLast();
  }

  private synchronized void endStatement(@Nullable MongoStatement statement) {
    if (statement != null) {
      statements.remove(statement);
      statement.close();
    }
  }
}
