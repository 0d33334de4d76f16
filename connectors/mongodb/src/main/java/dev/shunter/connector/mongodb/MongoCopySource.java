package dev.shunter.connector.mongodb;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Maps;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.MongoExecutionTimeoutException;
import com.mongodb.MongoTimeoutException;
import com.mongodb.ReadConcern;
import dev.shunter.connector.mongodb.codec.RowIds;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.stream.ChangeCompletion;
import dev.shunter.connector.mongodb.stream.EventDecoder;
import dev.shunter.connector.mongodb.stream.StreamPosition;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the collections of a replica set by its change stream. A barrier is one reading of the
 * clock. DDL commands and revoked roles are writes too, which the stream then reports as a reset.
 */
final class MongoCopySource implements CopySource {
  private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(5);

  private final MongoBackend backend;

  /** A value must not refer to its table, which is a weak key. */
  private final LoadingCache<Table, ChangeTracking.Rows> trackings;

  MongoCopySource(MongoBackend backend) {
    this.backend = backend;
    trackings =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .build(MongoCopySource::createTracking);
  }

  @Override
  public @Nullable ChangeTracking findTracking(Table table) {
    return backend.feed().isAvailable() && isStreamed(getHandle(table))
        ? trackings.get(table)
        : null;
  }

  @Override
  public boolean mayCopyTable(Table table) {
    return isStreamed(getHandle(table));
  }

  @Override
  public void setCopiedByteCount(Table table, long byteCount) {
    backend.feed().getBudget().setCopiedByteCount(table, byteCount);
  }

  @Override
  public void stopFeed() {
    backend.feed().unwatchCollections();
  }

  @Override
  public List<?> encodePosition(TableState.Position position) {
    return ((StreamPosition) position).encodeValues();
  }

  @Override
  public TableState.Position decodePosition(List<?> values) {
    return StreamPosition.decodeValues(values);
  }

  @Override
  public Map<Scope, TableState> readBarrier(Set<Scope> scopes, long deadlineNanos) {
    scopes.forEach(scope -> backend.feed().watchCollection(getHandle(scope.table()).name()));
    TableState position =
        backend
            .clock()
            .readPosition(
                backend.client()::getClient,
                System.nanoTime(),
                () -> {
                  if (System.nanoTime() - deadlineNanos > 0) {
                    throw MongoErrors.createTimeout();
                  }
                });
    return Maps.toMap(scopes, _ -> position);
  }

  @Override
  public StateSession openSession(SessionOptions options, List<Table> tables) {
    tables.forEach(table -> backend.feed().extendWatch(getHandle(table).name()));
    return new MongoSession(backend, options, null, tables);
  }

  @Override
  public StateSession openLoadSession(SessionOptions options, Table table) {
    backend.feed().watchCollection(getHandle(table).name());
    return openSession(options, List.of(table));
  }

  @Override
  public TableChanges readChanges(
      Table table,
      BitSet columns,
      TableState.Position from,
      TableState.Position to,
      long timeoutNanos) {
    return backend
        .feed()
        .readChanges(
            getHandle(table).name(),
            events ->
                events.isEmpty()
                    ? TableChanges.NONE
                    : createDecoder(table, columns).decodeEvents(events),
            (StreamPosition) from,
            (StreamPosition) to,
            timeoutNanos);
  }

  @Override
  public @Nullable List<RowChange> completeChanges(
      Table table, BitSet columns, TableState.Position from, TableState.Position to) {
    StreamPosition end = (StreamPosition) to;
    EventDecoder decoder = createDecoder(table, columns);
    Function<List<RawBsonDocument>, TableChanges> completion =
        events ->
            ChangeCompletion.decodeEvents(
                decoder,
                events,
                backend.feed().getBudget(),
                ids ->
                    findDocuments(getHandle(table), decoder.listDecodedFields(), ids, end.time()));
    return backend
                .feed()
                .readChanges(getHandle(table).name(), completion, (StreamPosition) from, end, 0)
            instanceof TableChanges.Rows rows
        ? rows.changes()
        : null;
  }

  /** Returns the documents that fit in one response, and none after a failure that would recur. */
  private List<BsonValue> findDocuments(
      CollectionHandle collection, List<Field> fields, List<BsonValue> ids, BsonTimestamp time) {
    BsonDocument projection = new BsonDocument();
    if (fields.stream().noneMatch(Field::hasLiteralName)) {
      fields.forEach(field -> projection.put(field.splitPath().getFirst(), BsonBoolean.TRUE));
    }
    BsonDocument command =
        new BsonDocument("find", new BsonString(collection.name()))
            .append("filter", new BsonDocument("_id", new BsonDocument("$in", new BsonArray(ids))))
            .append("projection", projection)
            .append("batchSize", new BsonInt32(ids.size()))
            .append("singleBatch", BsonBoolean.TRUE)
            .append("readConcern", ReadConcern.SNAPSHOT.asDocument().append("atClusterTime", time));
    try {
      return backend
          .client()
          .getDatabase(LOOKUP_TIMEOUT)
          .runCommand(command, RawBsonDocument.class)
          .getDocument("cursor")
          .getArray("firstBatch");
    } catch (MongoTimeoutException | MongoExecutionTimeoutException _) {
      throw MongoErrors.createTimeout();
    } catch (MongoException | IllegalStateException _) {
      return List.of();
    }
  }

  @Override
  public String describeFeed() {
    try {
      Optional<ClusterClock.Reading> reading =
          backend.clock().queryTime(backend.client().getClient(), BoundedRead.TIMEOUT);
      if (reading.isEmpty()) {
        return "No change feed: a standalone server has none. Make it a replica set of one member.";
      }
      if (!reading.get().isReplicaSet()) {
        return "No change feed: the change stream of a sharded cluster lags by up to 10 s.";
      }
      backend.feed().checkAccess(reading.get().time());
      return "The database's change stream keeps copies of its collections current.";
    } catch (MongoCommandException exception) {
      return exception.getErrorCode() == MongoErrors.UNAUTHORIZED_CODE
          ? "No change feed: the user may not watch the database. Grant it the role read."
          : "No change feed: " + MongoErrors.describe(exception);
    } catch (MongoException exception) {
      throw MongoErrors.translate(backend.name(), null, exception);
    }
  }

  /** A capped collection can lose documents without an event, and a system collection has none. */
  private static boolean isStreamed(CollectionHandle collection) {
    return collection.supportsSnapshots()
        && !collection.isView()
        && !collection.name().startsWith("system.")
        && collection.transactionalSourceNames().isEmpty()
        && collection.identities().get(collection.name()) instanceof BsonDocument identity
        && !BsonBoolean.TRUE.equals(identity.get("capped"));
  }

  private static EventDecoder createDecoder(Table table, BitSet columns) {
    return new EventDecoder(table.backend(), getHandle(table).fields(), columns);
  }

  private static ChangeTracking.Rows createTracking(Table table) {
    CollectionHandle collection = getHandle(table);
    List<Field> fields = new ArrayList<>(collection.fields());
    List<TableColumn> columns = new ArrayList<>(table.columns());
    List<Integer> keyIndexes = new ArrayList<>();
    for (Field field : RowIds.createFields(table.name())) {
      keyIndexes.add(fields.size());
      fields.add(field);
      columns.add(new TableColumn(field.name(), field.type(), true));
    }
    Table keyedTable =
        new Table(
            table.backend(),
            table.schema(),
            table.name(),
            List.copyOf(columns),
            table.primaryKey(),
            table.accessPaths(),
            collection.withFields(List.copyOf(fields)));
    return new ChangeTracking.Rows(keyedTable, List.copyOf(keyIndexes));
  }

  private static CollectionHandle getHandle(Table table) {
    return (CollectionHandle) Objects.requireNonNull(table.handle());
  }
}
