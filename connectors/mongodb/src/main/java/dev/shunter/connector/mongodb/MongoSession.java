package dev.shunter.connector.mongodb;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.MongoExecutionTimeoutException;
import dev.shunter.connector.mongodb.MongoStatement.Transaction;
import dev.shunter.connector.mongodb.codec.MismatchException;
import dev.shunter.connector.mongodb.codec.NativeValues;
import dev.shunter.connector.mongodb.pipeline.BatchSize;
import dev.shunter.connector.mongodb.pipeline.Command;
import dev.shunter.connector.mongodb.pipeline.CommandRunner;
import dev.shunter.connector.mongodb.pipeline.MongoFragment;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.CollectionSampler;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.IndexAssumption;
import dev.shunter.connector.mongodb.stream.StreamPosition;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.NativeFragment;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.connector.NativeRowWriter;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.RowEstimates;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.bson.BSONException;
import org.bson.BsonDocument;
import org.bson.BsonMaximumSizeExceededException;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * The commands of one attempt. On a replica set they all read at one time, which is not before the
 * primary's latest write at the query's start. A standalone server has no snapshots; there, the
 * commands are verified by their collections' write counters.
 *
 * <p>On a sharded cluster, a {@code getMore} outside a transaction does not wait for a prepared
 * transaction that commits before the snapshot's time, and misses its writes on that shard. Each
 * command therefore runs in a short transaction, or after a scan that has waited for such writes.
 */
final class MongoSession implements StateSession {

  /** A count without a query, which the server answers without reading documents. */
  record DocumentCount(String collection) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "db." + collection + " count";
    }
  }

  /** Matches no document, which only a scan can tell. */
  private static final BsonDocument SCAN_FILTER =
      BsonDocument.parse("{$expr: {$eq: ['$_id', '$$ROOT']}}");

  private final MongoBackend backend;
  private final Set<String> replicatedCollections = ConcurrentHashMap.newKeySet();
  private final Set<String> scannedCollections = ConcurrentHashMap.newKeySet();
  private final Map<IndexAssumption, CompletableFuture<?>> verifications =
      new ConcurrentHashMap<>();
  private final long startNanos = System.nanoTime();
  private final SessionOptions options;
  private final Semaphore connections;
  private final List<MongoStatement> statements = new ArrayList<>(1);
  private final Object snapshotLock = new Object();
  private final WriteCounters writeCounters;

  private final List<Table> copiedTables;
  private volatile @Nullable StreamPosition position;
  private boolean isCancelled;

  /**
   * @param position null if the first command determines it
   * @param copiedTables the keys of {@link #readStates}
   */
  MongoSession(
      MongoBackend backend,
      SessionOptions options,
      @Nullable StreamPosition position,
      List<Table> copiedTables) {
    this.position = position;
    this.copiedTables = copiedTables;
    this.backend = backend;
    this.options = options;
    writeCounters = new WriteCounters(backend.name(), backend.client());
    connections = new Semaphore(options.connectionCount());
  }

  @Override
  public void executeFragment(
      PreparedFragment prepared, FragmentArguments arguments, BatchSink sink) {
    if (prepared instanceof DocumentCount(String collection)) {
      sink.accept(RowEstimates.createBatch(countDocuments(collection)));
      return;
    }
    if (prepared instanceof NativeFragment nativeFragment) {
      runNativeQuery(nativeFragment, arguments, sink);
      return;
    }
    MongoFragment fragment = (MongoFragment) prepared;
    FragmentArguments splitArguments =
        new FragmentArguments(
            arguments.context(),
            arguments.tables(),
            fragment.isSplittable() ? Math.max(1, arguments.splitCount()) : 1);
    List<Command> commands = fragment.createCommands(splitArguments);

    try {
      prepareSnapshot(fragment);
      fragment.getIndexAssumptions().forEach(this::addAssumption);
      readRows(fragment, commands, splitArguments, sink);
    } catch (MongoException exception) {
      if (exception instanceof MongoExecutionTimeoutException
          && backend.commandTimeout() instanceof Duration timeout
          && options.deadlineNanos() - System.nanoTime() > 0) {
        throw new SqlException(
            SqlState.QUERY_CANCELED,
            "canceling statement due to timeoutMS=%d in the uri of backend \"%s\""
                .formatted(timeout.toMillis(), backend.name()));
      }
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
    verifications.values().forEach(Futures::getResult);
  }

  @Override
  public Map<Table, TableState> readStates() {
    verifySnapshot();
    return position instanceof TableState state ? Maps.toMap(copiedTables, _ -> state) : Map.of();
  }

  @Override
  public @Nullable String findSnapshotId() {
    return findSnapshotTime() instanceof BsonTimestamp time
        ? formatSnapshotId(time)
        : writeCounters.formatSnapshotId();
  }

  static String formatSnapshotId(BsonTimestamp time) {
    return Long.toString(time.getValue());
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
    CollectionSampler.UnknownFieldSample sample =
        backend.sampler().startUnknownFieldSample(fragment.getCollections().getFirst());
    if (arguments.splitCount() > 1) {
      new ParallelRead(
              fragment,
              arguments,
              observer -> createRunner(fragment, observer),
              sample::addDocument,
              sink)
          .readRows(commands);
    } else {
      for (Command command : commands) {
        fragment.readRows(
            command, arguments, createRunner(fragment, _ -> {}), sample::addDocument, sink);
      }
    }
    sample.addColumns();
  }

  private void runNativeQuery(
      NativeFragment fragment, FragmentArguments arguments, BatchSink sink) {
    Command.Aggregation command =
        NativePipeline.createCommand(fragment.query(), arguments.context());
    String collection = Objects.requireNonNull(command.collection());
    List<TableColumn> columns = fragment.query().columns();
    NativeRowWriter writer = new NativeRowWriter(fragment, arguments.context(), sink);
    try {
      if (!backend.client().isStandalone()) {
        readPosition();
      }
      waitForShards(Set.of(collection));
      MongoStatement statement = startStatement(Transaction.NONE);
      try {
        BatchSize batchSize = new BatchSize();
        statement.openCursor(command, collection, batchSize.getDocumentCount(), false);
        statement.readDocuments(
            batchSize,
            document ->
                writer.appendRow(
                    index ->
                        NativeValues.formatField(
                            document.get(columns.get(index).name()), columns.get(index).type())));
      } finally {
        endStatement(statement);
      }
    } catch (MongoException exception) {
      throw MongoErrors.translate(backend.name(), null, exception);
    } catch (BSONException exception) {
      throw NativeQuery.createFailure(
          SqlState.FDW_ERROR, backend.name(), String.valueOf(exception.getMessage()));
    }
    writer.finish();
  }

  private long countDocuments(String collection) {
    try {
      return backend
          .client()
          .getDatabase(Duration.ofNanos(options.deadlineNanos() - System.nanoTime()))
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
          backend.sampler().addMismatch(collection, field, value);
        }
      }
    }
  }

  private void prepareSnapshot(MongoFragment fragment) {
    if (fragment.getCollections().getFirst().supportsSnapshots()) {
      readPosition();
    } else if (!backend.allowsTornReads()) {
      writeCounters.watchCollections(fragment.getCollections());
    }
  }

  private void readPosition() {
    synchronized (snapshotLock) {
      if (position == null) {
        position =
            backend
                .clock()
                .readPosition(backend.client()::getClient, startNanos, this::throwIfCancelled);
      }
    }
  }

  private @Nullable BsonTimestamp findSnapshotTime() {
    return position instanceof StreamPosition snapshot ? snapshot.time() : null;
  }

  private void addAssumption(IndexAssumption assumption) {
    var _ =
        verifications.computeIfAbsent(
            assumption, _ -> backend.indexChecks().startVerification(assumption, position));
  }

  private CommandRunner createRunner(MongoFragment fragment, Consumer<MongoStatement> observer) {
    return (command, consumer) -> {
      connections.acquireUninterruptibly();
      try {
        List<String> sourceNames =
            fragment.getCollections().stream()
                .flatMap(collection -> collection.transactionalSourceNames().stream())
                .filter(name -> !scannedCollections.contains(name))
                .distinct()
                .toList();
        if (sourceNames.isEmpty()) {
          runCommand(fragment, command, Transaction.NONE, observer, consumer);
        } else if (readsAllMatches(fragment, command)
            || !tryTransaction(fragment, command, observer, consumer)) {
          runAfterScans(fragment, command, sourceNames, observer, consumer);
        }
      } finally {
        connections.release();
      }
    };
  }

  /** The scan before such a command reads no more than the command itself, and holds no lock. */
  private static boolean readsAllMatches(MongoFragment fragment, Command command) {
    return command instanceof Command.Find find
        && find.limit() == 0
        && !fragment.getCollections().getFirst().isView();
  }

  /** A view whose sources the user cannot list or read is consistent only in a transaction. */
  private void runAfterScans(
      MongoFragment fragment,
      Command command,
      List<String> sourceNames,
      Consumer<MongoStatement> observer,
      Consumer<RawBsonDocument> consumer) {
    boolean hasUnknownSources =
        fragment.getCollections().stream()
            .anyMatch(one -> one.isView() && one.transactionalSourceNames().contains(one.name()));
    if (hasUnknownSources && tryUnlimitedTransaction(fragment, command, observer, consumer)) {
      return;
    }
    try {
      sourceNames.forEach(name -> waitForPreparedWrites(fragment, command, name, observer));
    } catch (MongoCommandException exception) {
      if (exception.getErrorCode() == MongoErrors.UNAUTHORIZED_CODE
          && tryUnlimitedTransaction(fragment, command, observer, consumer)) {
        return;
      }
      throw exception;
    }
    runCommand(fragment, command, Transaction.NONE, observer, consumer);
  }

  /** Returns false, before any document, if a transaction does not allow {@code command}. */
  private boolean tryUnlimitedTransaction(
      MongoFragment fragment,
      Command command,
      Consumer<MongoStatement> observer,
      Consumer<RawBsonDocument> consumer) {
    try {
      runCommand(fragment, command, Transaction.UNLIMITED, observer, consumer);
      return true;
    } catch (MongoCommandException exception) {
      if (exception.getErrorCode() == MongoErrors.UNSUPPORTED_IN_TRANSACTION_CODE) {
        return false;
      }
      throw MongoErrors.isTransactionFailure(exception)
          ? new SnapshotChangedException(backend.name())
          : exception;
    }
  }

  /** Returns false, before any document, if {@code command} cannot finish in a transaction. */
  private boolean tryTransaction(
      MongoFragment fragment,
      Command command,
      Consumer<MongoStatement> observer,
      Consumer<RawBsonDocument> consumer) {
    try (DocumentBuffer buffer = new DocumentBuffer(MongoStatement.TRANSACTION_TIMEOUT)) {
      try {
        runCommand(fragment, command, Transaction.LIMITED, observer, buffer::addDocument);
      } catch (MongoExecutionTimeoutException | DocumentBuffer.LimitExceededException _) {
        return false;
      } catch (MongoCommandException exception) {
        if (MongoErrors.isTransactionFailure(exception)) {
          return false;
        }
        throw exception;
      }
      buffer.emitDocuments(consumer);
      return true;
    }
  }

  /**
   * A find command without a result needs no {@code getMore}, so it waits for each such write. It
   * fetches all documents of {@code collection} that {@code command} can read.
   */
  private void waitForPreparedWrites(
      MongoFragment fragment,
      Command command,
      String collection,
      Consumer<MongoStatement> observer) {
    List<CollectionHandle> collections = fragment.getCollections();
    BsonDocument filter =
        collections.size() == 1 && !collections.getFirst().isView()
            ? command.getSourceFilter()
            : new BsonDocument();
    Command scan = new Command.Find(collection, SCAN_FILTER, new BsonDocument(), null, 0, 0);
    runCommand(fragment, scan.withQuery(filter), Transaction.NONE, observer, _ -> {});
    if (filter.isEmpty()) {
      scannedCollections.add(collection);
    }
  }

  private void runCommand(
      MongoFragment fragment,
      Command command,
      Transaction transaction,
      Consumer<MongoStatement> observer,
      Consumer<RawBsonDocument> consumer) {
    List<CollectionHandle> collections = fragment.getCollections();
    if (transaction == Transaction.NONE) {
      collections.forEach(collection -> waitForShards(collection.sourceNames()));
    }
    MongoStatement statement = startStatement(transaction);
    try {
      observer.accept(statement);
      statement.openCursor(
          command,
          collections.getFirst().name(),
          fragment.getBatchSize().getDocumentCount(),
          collections.stream().anyMatch(one -> one.hasCollation() && !one.isView()));
      statement.readDocuments(fragment.getBatchSize(), consumer);
    } catch (MongoExecutionTimeoutException exception) {
      if (transaction != Transaction.NONE) {
        // The router's timeout may leave a shard's operation running, with the transaction's locks.
        statement.cancel();
      }
      throw exception;
    } finally {
      endStatement(statement);
    }
  }

  /** On a replica set, the {@link ClusterClock} notices a majority that does not replicate. */
  private void waitForShards(Set<String> collectionNames) {
    if (findSnapshotTime() instanceof BsonTimestamp time && backend.client().usesRouters()) {
      for (String name : Sets.difference(collectionNames, replicatedCollections)) {
        backend.indexChecks().waitForSnapshot(name, time, this::throwIfCancelled);
        replicatedCollections.add(name);
      }
    }
  }

  private synchronized void throwIfCancelled() {
    if (isCancelled) {
      throw MongoStatement.createCancellation();
    }
  }

  private synchronized MongoStatement startStatement(Transaction transaction) {
    throwIfCancelled();
    long deadlineNanos = options.deadlineNanos();
    if (backend.commandTimeout() instanceof Duration timeout) {
      deadlineNanos += Math.min(0, System.nanoTime() + timeout.toNanos() - deadlineNanos);
    }
    statements.add(
        backend
            .client()
            .openStatement(
                deadlineNanos, new MongoStatement.ReadMode(findSnapshotTime(), transaction)));
    return statements.getLast();
  }

  private synchronized void endStatement(MongoStatement statement) {
    statements.remove(statement);
    backend.client().closeStatement(statement);
  }
}
