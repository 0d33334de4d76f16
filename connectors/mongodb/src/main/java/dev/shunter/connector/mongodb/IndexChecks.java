package dev.shunter.connector.mongodb;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.mongodb.ReadPreference;
import com.mongodb.client.MongoDatabase;
import dev.shunter.connector.mongodb.codec.MismatchException;
import dev.shunter.connector.mongodb.schema.CollectionIndexes;
import dev.shunter.connector.mongodb.schema.IndexAssumption;
import dev.shunter.connector.mongodb.schema.IndexAssumption.SearchedField;
import dev.shunter.connector.mongodb.schema.IndexAssumption.SourceIdentities;
import dev.shunter.connector.mongodb.schema.IndexAssumption.UniqueKey;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.connector.SnapshotChangedException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * Verifies what fragments assume about collections and indexes, at most once per snapshot time.
 * Thread-safe.
 */
final class IndexChecks {
  private final String backend;
  private final ReplaceableClient client;
  private final LoadingCache<IndexAssumption, SharedCheck> checks =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(Duration.ofHours(1))
          .build(_ -> new SharedCheck());

  IndexChecks(String backend, ReplaceableClient client) {
    this.backend = backend;
    this.client = client;
  }

  /**
   * Lets the check run beside the session's command, unless another one covers it. It is not
   * cancelled with its session, since a cancelled session is verified too.
   */
  CompletableFuture<?> startVerification(IndexAssumption assumption, SharedCheck.Reading reading) {
    SharedCheck sharedCheck = checks.get(assumption);
    if (sharedCheck.isCovered(reading)) {
      return CompletableFuture.completedFuture(true);
    }
    Runnable check =
        () ->
            BoundedRead.runAttempts(
                backend, "a collection's definition", () -> {}, () -> verifyAssumption(assumption));
    return CompletableFuture.runAsync(
        () -> sharedCheck.runUnlessCovered(reading, () -> {}, check), Thread::startVirtualThread);
  }

  private IndexAssumption verifyAssumption(IndexAssumption assumption) {
    MongoDatabase database =
        client.getDatabase(BoundedRead.TIMEOUT).withReadPreference(ReadPreference.primary());
    switch (assumption) {
      case SourceIdentities sources -> verifyIdentities(database, sources.identitiesByName());
      case UniqueKey key -> verifyUniqueIndex(database, key);
      case SearchedField field -> verifyTypes(database, field);
    }
    return assumption;
  }

  private void verifyIdentities(MongoDatabase database, Map<String, BsonValue> expected) {
    BsonArray names = new BsonArray(expected.keySet().stream().map(BsonString::new).toList());
    BsonValue condition = names.size() == 1 ? names.getFirst() : new BsonDocument("$in", names);
    Map<String, BsonValue> actual = new HashMap<>();
    for (BsonDocument description :
        CollectionDescriptions.listCollections(database, new BsonDocument("name", condition))) {
      actual.put(
          description.getString("name").getValue(),
          CollectionDescriptions.getIdentity(description));
    }
    if (!actual.equals(expected)) {
      throw new SnapshotChangedException(backend);
    }
  }

  private void verifyUniqueIndex(MongoDatabase database, UniqueKey key) {
    CollectionIndexes indexes =
        new CollectionIndexes(
            database.getCollection(key.collection(), BsonDocument.class),
            CollectionDescriptions.listIndexes(database, key.collection()));
    if (!indexes.enforcesUniqueness(key.paths())) {
      throw new SnapshotChangedException(backend);
    }
  }

  /** The error starts a discovery, after which the query itself tests the field's type. */
  private void verifyTypes(MongoDatabase database, SearchedField searched) {
    String typeName =
        CollectionIndexes.findWrongType(
            database.getCollection(searched.collection(), BsonDocument.class),
            searched.indexName(),
            searched.field());
    if (typeName != null) {
      throw new MismatchException(backend, searched.field(), typeName, null);
    }
  }
}
