package dev.shunter.connector.mongodb;

import com.mongodb.MongoException;
import dev.shunter.connector.mongodb.codec.MismatchException;
import dev.shunter.connector.mongodb.pipeline.Command;
import dev.shunter.connector.mongodb.pipeline.CommandRunner;
import dev.shunter.connector.mongodb.pipeline.MongoFragment;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.IndexAssumption;
import dev.shunter.connector.mongodb.schema.InferredFields;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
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
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.bson.BsonMaximumSizeExceededException;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * The commands of one attempt. On a replica set they all read at one time, which is not before the
 * primary's latest write at the session's start. A standalone server has no snapshots; there, the
 * commands are verified by their collections' write counters.
 */
final class MongoSession implements BackendSession {

  /** A count without a query, which the server answers without reading documents. */
  record DocumentCount(String collection) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "db." + collection + " count";
    }
  }

  private final MongoBackend backend;
  private final Map<IndexAssumption, SharedCheck.Reading> assumptions = new ConcurrentHashMap<>();
  private final long startNanos = System.nanoTime();
  private final SessionOptions options;
  private final Semaphore connections;
  private final List<MongoStatement> statements = new ArrayList<>(1);
  private final Object snapshotLock = new Object();
  private final WriteCounters writeCounters;

  private volatile @Nullable BsonTimestamp snapshotTime;
  private boolean isCancelled;

  MongoSession(MongoBackend backend, SessionOptions options) {
    this.backend = backend;
    this.options = options;
    writeCounters = new WriteCounters(backend.name(), backend.database());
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
    int desiredCount =
        fragment.isSplittable() && commands.size() == 1 ? Math.max(1, arguments.splitCount()) : 1;

    try {
      prepareSnapshot(fragment);
      fragment.getIndexAssumptions().forEach(this::addAssumption);
      backend
          .rangeLimiter()
          .runRead(
              desiredCount,
              rangeCount ->
                  readRows(
                      fragment,
                      commands,
                      new FragmentArguments(arguments.context(), arguments.tables(), rangeCount),
                      sink));
    } catch (MongoException exception) {
      SqlException error = MongoErrors.translate(backend.name(), fragment, exception);
      if (error instanceof MismatchException mismatch) {
        widenColumn(fragment, mismatch);
      }
      throw error;
    } catch (MismatchException mismatch) {
      widenColumn(fragment, mismatch);
      throw mismatch;
    } catch (BsonMaximumSizeExceededException exception) {
      throw new PushdownRejectedException(
          backend.name(), "the command exceeds MongoDB's size limit");
    }
  }

  @Override
  public void verifySnapshot() {
    writeCounters.verifyUnchanged();
    assumptions.forEach(backend.indexChecks()::verifyAssumption);
  }

  @Override
  public synchronized void cancel() {
    isCancelled = true;
    statements.forEach(MongoStatement::cancel);
  }

  @Override
  public void close() {}

  private void readRows(
      MongoFragment fragment, List<Command> commands, FragmentArguments arguments, BatchSink sink) {
    if (arguments.splitCount() > 1) {
      new ParallelRead(fragment, arguments, observer -> createRunner(fragment, observer), sink)
          .readRows(commands.getFirst());
    } else {
      for (Command command : commands) {
        fragment.readRows(command, arguments, createRunner(fragment, _ -> {}), sink);
      }
    }
  }

  private long countDocuments(String collection) {
    long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(options.deadlineNanos() - System.nanoTime());
    try {
      return backend
          .database()
          .withTimeout(Math.max(1, timeoutMillis), TimeUnit.MILLISECONDS)
          .getCollection(collection)
          .estimatedDocumentCount();
    } catch (MongoException exception) {
      throw MongoErrors.translate(backend.name(), null, exception);
    }
  }

  /** The server then discovers the tables, and runs the query again if the column has changed. */
  private void widenColumn(MongoFragment fragment, MismatchException mismatch) {
    for (CollectionHandle collection : fragment.getCollections()) {
      for (Field field : collection.fields()) {
        if (collection.schemaKey() != null
            && mismatch.findValue(field) instanceof BsonValue value) {
          new InferredFields(backend.schema(), collection.schemaKey())
              .addValue(field.path(), value);
        }
      }
    }
  }

  private void prepareSnapshot(MongoFragment fragment) {
    if (fragment.getCollections().getFirst().supportsSnapshots()) {
      synchronized (snapshotLock) {
        if (snapshotTime == null) {
          snapshotTime =
              backend.clock().readTime(startNanos, this::throwIfCancelled, this::readOperationTime);
        }
      }
    } else if (!backend.allowsTornReads()) {
      writeCounters.watchCollections(fragment.getCollections());
    }
  }

  private void addAssumption(IndexAssumption assumption) {
    SharedCheck.Reading reading = new SharedCheck.Reading(snapshotTime, System.nanoTime());
    if (assumptions.putIfAbsent(assumption, reading) == null) {
      backend.indexChecks().startVerification(assumption, reading);
    }
  }

  private BsonTimestamp readOperationTime() {
    MongoStatement statement = startStatement();
    try {
      BsonTimestamp time = statement.readOperationTime();
      if (time == null) {
        // The server was restarted without its replica set, which a discovery detects.
        throw new SnapshotChangedException(backend.name());
      }
      return time;
    } finally {
      endStatement(statement);
    }
  }

  private CommandRunner createRunner(MongoFragment fragment, Consumer<MongoStatement> observer) {
    List<CollectionHandle> collections = fragment.getCollections();
    boolean overridesCollation =
        collections.stream().anyMatch(one -> one.hasCollation() && !one.isView());

    return (command, consumer) -> runCommand(command, overridesCollation, observer, consumer);
  }

  private void runCommand(
      Command command,
      boolean overridesCollation,
      Consumer<MongoStatement> observer,
      Consumer<RawBsonDocument> consumer) {
    connections.acquireUninterruptibly();
    MongoStatement statement = null;
    try {
      statement = startStatement();
      observer.accept(statement);
      statement.openCursor(command, overridesCollation);
      statement.readDocuments(consumer);
    } finally {
      endStatement(statement);
      connections.release();
    }
  }

  private synchronized void throwIfCancelled() {
    if (isCancelled) {
      throw MongoStatement.createCancellation();
    }
  }

  private synchronized MongoStatement startStatement() {
    throwIfCancelled();
    statements.add(
        new MongoStatement(
            backend.client(), backend.database(), options.deadlineNanos(), snapshotTime));
    return statements.getLast();
  }

  private synchronized void endStatement(@Nullable MongoStatement statement) {
    if (statement != null) {
      statements.remove(statement);
      statement.close();
    }
  }
}
