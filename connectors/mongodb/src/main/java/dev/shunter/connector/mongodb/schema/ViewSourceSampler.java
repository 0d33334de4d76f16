package dev.shunter.connector.mongodb.schema;

import static dev.shunter.connector.mongodb.schema.NewDocumentSampler.NEWEST_FIRST;
import static dev.shunter.connector.mongodb.schema.NewDocumentSampler.TIMEOUT;
import static dev.shunter.connector.mongodb.schema.NewDocumentSampler.hashIdentity;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import com.mongodb.MongoException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoCursor;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Collation;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Projections;
import dev.shunter.connector.mongodb.schema.DocumentReader.Outcome;
import dev.shunter.core.inference.SchemaKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonMaximumSizeExceededException;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * Samples a view by applying its pipeline to the new documents of its collection. A read of the
 * view itself scans that collection until enough documents match. Thread-safe.
 */
final class ViewSourceSampler {
  private static final int MAXIMUM_NEW_COUNT = 10_000;
  private static final int ID_BATCH_SIZE = 64;

  /** The size of a collection, and the hash of its newest document; null if it is empty. */
  private record SourceEnd(long documentCount, @Nullable Integer newestHash) {}

  private final DocumentReader reader;
  private final Cache<SchemaKey, Map<String, SourceEnd>> sampledEndsByKey =
      Caffeine.newBuilder().expireAfterAccess(Duration.ofDays(1)).build();

  ViewSourceSampler(DocumentReader reader) {
    this.reader = reader;
  }

  /** Runs {@code viewScan} instead if the sources do not tell which documents are new. */
  void sampleNewDocuments(CollectionHandle view, Shape sample, Runnable viewScan) {
    SchemaKey schemaKey = requireNonNull(view.schemaKey());
    Map<String, SourceEnd> previousEnds = sampledEndsByKey.getIfPresent(schemaKey);
    Map<String, SourceEnd> ends = readSourceEnds(view);
    if (ends.isEmpty()
        || previousEnds == null
        || !(ends.equals(previousEnds) || tryPipeline(view, previousEnds, ends, sample))) {
      viewScan.run();
    }
    sampledEndsByKey.put(schemaKey, ends);
  }

  /** Returns nothing if a source is a time series, is unknown, or cannot be read. */
  private Map<String, SourceEnd> readSourceEnds(CollectionHandle view) {
    Map<String, SourceEnd> ends = new HashMap<>();
    try {
      for (String name : view.sourceNames()) {
        if (!(view.identities().get(name) instanceof BsonDocument identity
            && identity.getString("type").getValue().equals("collection"))) {
          return Map.of();
        }
        MongoCollection<RawBsonDocument> source = reader.openCollection(name, TIMEOUT);
        long documentCount = source.estimatedDocumentCount();
        RawBsonDocument newest = source.find().hint(NEWEST_FIRST).first();
        ends.put(name, new SourceEnd(documentCount, newest == null ? null : hashIdentity(newest)));
      }
      return ends;
    } catch (MongoException _) {
      // The scan of the view reports an outage.
      return Map.of();
    }
  }

  private boolean tryPipeline(
      CollectionHandle view,
      Map<String, SourceEnd> previousEnds,
      Map<String, SourceEnd> ends,
      Shape sample) {
    List<Bson> stages = new ArrayList<>();
    String name = view.name();
    while (view.identities().get(name) instanceof BsonDocument identity
        && identity.get("viewOn") instanceof BsonString input) {
      stages.addAll(0, identity.getArray("pipeline").stream().map(BsonValue::asDocument).toList());
      name = input.getValue();
    }
    if (!view.isReversible()
        || view.hasCollation()
        || !Maps.difference(previousEnds, ends).entriesDiffering().keySet().equals(Set.of(name))) {
      return false;
    }
    SourceEnd previous = requireNonNull(previousEnds.get(name));
    MongoCollection<RawBsonDocument> source = reader.openCollection(name, TIMEOUT);
    try {
      List<BsonValue> ids = readNewIds(source, previous);
      // The order of a sharded collection is not that of insertion.
      if (ids == null
          || previous.documentCount + ids.size() < requireNonNull(ends.get(name)).documentCount) {
        return false;
      }
      stages.addFirst(Aggregates.match(Filters.in("_id", ids)));
      return reader.readDocuments(
              source.aggregate(stages).collation(Collation.builder().locale("simple").build()),
              sample::addDocument)
          != Outcome.TIMEOUT;
    } catch (MongoException | BsonMaximumSizeExceededException _) {
      // The scan of the view reports an outage.
      return false;
    }
  }

  /** Returns null unless the newest document of {@code previous} is among the newest ones. */
  private static @Nullable List<BsonValue> readNewIds(
      MongoCollection<RawBsonDocument> source, SourceEnd previous) {
    List<BsonValue> ids = new ArrayList<>();
    try (MongoCursor<RawBsonDocument> documents =
        source
            .find()
            .projection(Projections.include("_id"))
            .hint(NEWEST_FIRST)
            .limit(MAXIMUM_NEW_COUNT)
            .batchSize(ID_BATCH_SIZE)
            .cursor()) {
      while (documents.hasNext()) {
        RawBsonDocument document = documents.next();
        if (previous.newestHash instanceof Integer hash && hash == hashIdentity(document)) {
          return ids;
        }
        if (!(document.get("_id") instanceof BsonValue id)) {
          return null;
        }
        ids.add(id);
      }
      return null;
    }
  }
}
