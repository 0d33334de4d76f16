package dev.shunter.connector.mongodb;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.mongodb.MongoException;
import com.mongodb.client.MongoDatabase;
import dev.shunter.connector.mongodb.codec.MismatchException;
import dev.shunter.connector.mongodb.pipeline.MongoFragment;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.CollectionIndexes;
import dev.shunter.connector.mongodb.schema.SearchedField;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.connector.SnapshotChangedException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;

/** Verifies what fragments assume about indexes, at most once per snapshot time. Thread-safe. */
final class IndexChecks {
  private final String backend;
  private final MongoDatabase database;
  private final LoadingCache<Object, SharedCheck> checks =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(Duration.ofHours(1))
          .build(_ -> new SharedCheck());

  IndexChecks(String backend, MongoDatabase database) {
    this.backend = backend;
    this.database = database.withTimeout(WriteCounters.TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  void verifyFragment(MongoFragment fragment, SharedCheck.Reading reading) {
    for (CollectionHandle collection : fragment.getCollections()) {
      if (!collection.uniquePaths().isEmpty()) {
        runCheck(
            List.of(collection.name(), collection.uniquePaths()),
            reading,
            () -> verifyUniqueIndex(collection));
      }
    }
    for (SearchedField field : fragment.getSearchedFields()) {
      runCheck(field, reading, () -> verifyTypes(field));
    }
  }

  private void runCheck(Object key, SharedCheck.Reading reading, Runnable check) {
    long startNanos = System.nanoTime();
    try {
      checks.get(key).runUnlessCovered(reading, () -> checkTimeout(startNanos), check);
    } catch (MongoException exception) {
      throw MongoErrors.translate(backend, null, exception);
    }
  }

  /** A verification also follows a cancellation, so only a timeout ends its wait. */
  private void checkTimeout(long startNanos) {
    if (System.nanoTime() - startNanos > TimeUnit.SECONDS.toNanos(WriteCounters.TIMEOUT_SECONDS)) {
      throw new BackendUnavailableException(backend, "the check of an index timed out", null);
    }
  }

  private void verifyUniqueIndex(CollectionHandle collection) {
    CollectionIndexes indexes =
        new CollectionIndexes(
            database.getCollection(collection.name(), BsonDocument.class),
            MongoCatalog.listIndexes(database, collection.name()));
    if (!indexes.enforcesUniqueness(collection.uniquePaths())) {
      throw new SnapshotChangedException(backend);
    }
  }

  /** The error starts a discovery, after which the query itself tests the field's type. */
  private void verifyTypes(SearchedField searched) {
    String typeName =
        CollectionIndexes.findWrongType(
            database.getCollection(searched.collection(), BsonDocument.class),
            searched.indexKey(),
            searched.field());
    if (typeName != null) {
      throw new MismatchException(backend, searched.field(), typeName, null);
    }
  }
}
