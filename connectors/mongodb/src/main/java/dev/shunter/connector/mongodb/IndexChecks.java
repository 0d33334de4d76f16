package dev.shunter.connector.mongodb;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.mongodb.MongoException;
import com.mongodb.client.MongoDatabase;
import dev.shunter.connector.mongodb.codec.MismatchException;
import dev.shunter.connector.mongodb.schema.CollectionIndexes;
import dev.shunter.connector.mongodb.schema.IndexAssumption;
import dev.shunter.connector.mongodb.schema.IndexAssumption.SearchedField;
import dev.shunter.connector.mongodb.schema.IndexAssumption.UniqueKey;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.connector.SnapshotChangedException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.bson.BsonDocument;

/** Verifies what fragments assume about indexes, at most once per snapshot time. Thread-safe. */
final class IndexChecks {
  private final String backend;
  private final MongoDatabase database;
  private final LoadingCache<IndexAssumption, SharedCheck> checks =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(Duration.ofHours(1))
          .build(_ -> new SharedCheck());

  IndexChecks(String backend, MongoDatabase database) {
    this.backend = backend;
    this.database = database.withTimeout(WriteCounters.TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Lets the check run beside the session's command, unless another one covers it. */
  void startVerification(IndexAssumption assumption, SharedCheck.Reading reading) {
    if (!checks.get(assumption).isCovered(reading)) {
      // After a failure the session's own verification runs the check again, and reports it.
      var _ =
          CompletableFuture.runAsync(
              () -> verifyAssumption(assumption, reading), Thread::startVirtualThread);
    }
  }

  void verifyAssumption(IndexAssumption assumption, SharedCheck.Reading reading) {
    Runnable check =
        switch (assumption) {
          case UniqueKey key -> () -> verifyUniqueIndex(key);
          case SearchedField field -> () -> verifyTypes(field);
        };
    long startNanos = System.nanoTime();
    try {
      checks.get(assumption).runUnlessCovered(reading, () -> checkTimeout(startNanos), check);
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

  private void verifyUniqueIndex(UniqueKey key) {
    CollectionIndexes indexes =
        new CollectionIndexes(
            database.getCollection(key.collection(), BsonDocument.class),
            MongoCatalog.listIndexes(database, key.collection()));
    if (!indexes.enforcesUniqueness(key.paths())) {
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
