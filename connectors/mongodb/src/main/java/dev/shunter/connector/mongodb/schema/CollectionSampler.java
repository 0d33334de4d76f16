package dev.shunter.connector.mongodb.schema;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.mongodb.MongoException;
import com.mongodb.MongoExecutionTimeoutException;
import com.mongodb.MongoOperationTimeoutException;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.MongoIterable;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.Document;
import org.bson.conversions.Bson;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads documents of undeclared collections, and adds what they show to the inferred schema. */
public final class CollectionSampler implements InferredSchema.ColumnSearch {
  private static final Logger LOGGER = LoggerFactory.getLogger(CollectionSampler.class);
  private static final BsonDocument NEWEST_FIRST = new BsonDocument("$natural", new BsonInt32(-1));
  private static final int MAXIMUM_NEW_DOCUMENT_COUNT = 100_000;
  private static final int MAXIMUM_CANDIDATE_PATH_COUNT = 64;
  private static final int BATCH_SIZE = 5000;
  private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration NEW_DOCUMENTS_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SHORT_SEARCH_TIMEOUT = Duration.ofMillis(100);
  private static final Duration SLOW_SAMPLE_DURATION = Duration.ofSeconds(1);
  private static final Duration SLOW_VIEW_INTERVAL = Duration.ofMinutes(10);

  private final MongoDatabase database;
  private final int sampleSize;
  private final Function<MongoException, SqlException> errorTranslator;
  private final InferredSchema schema = new InferredSchema(this);
  private final Cache<String, Long> documentCounts =
      Caffeine.newBuilder().expireAfterAccess(Duration.ofDays(1)).build();

  /** Whether each slow view's sample completed. Such a view would delay every discovery. */
  private final Cache<String, Boolean> slowViews =
      Caffeine.newBuilder().expireAfterWrite(SLOW_VIEW_INTERVAL).build();

  /** The first and last {@code sampleSize} documents decide the type of a new column. */
  public CollectionSampler(
      MongoDatabase database,
      int sampleSize,
      Function<MongoException, SqlException> errorTranslator) {
    this.errorTranslator = errorTranslator;
    this.database = database;
    this.sampleSize = sampleSize;
  }

  public InferredSchema getSchema() {
    return schema;
  }

  /** Returns false if the view did not return its first documents within the timeout. */
  public boolean sampleView(String name, String schemaKey) {
    if (slowViews.getIfPresent(schemaKey) instanceof Boolean wasComplete) {
      return wasComplete;
    }
    long startNanos = System.nanoTime();
    Shape sample = new Shape();
    boolean isComplete =
        readUntilTimeout(openCollection(name, SAMPLE_TIMEOUT).find().limit(sampleSize), sample);
    new InferredFields(schema, schemaKey).addSample(sample);
    if (System.nanoTime() - startNanos > SLOW_SAMPLE_DURATION.toNanos()) {
      slowViews.put(schemaKey, isComplete);
    }
    return isComplete;
  }

  /** If {@code readsNewDocuments}, also reads those that were added since the last such call. */
  public void sampleCollection(String name, String schemaKey, boolean readsNewDocuments) {
    MongoCollection<BsonDocument> collection = database.getCollection(name, BsonDocument.class);
    InferredFields fields = new InferredFields(schema, schemaKey);
    if (fields.isEmpty()) {
      documentCounts.invalidate(schemaKey);
    }
    Shape sample = new Shape();
    int tailSize = sampleSize / 2;
    collection.find().limit(sampleSize - tailSize).forEach(sample::addValue);
    if (tailSize > 0) {
      collection.find().hint(NEWEST_FIRST).limit(tailSize).forEach(sample::addValue);
    }
    fields.addSample(sample);
    long documentCount = collection.estimatedDocumentCount();
    long newCount = documentCount - documentCounts.asMap().getOrDefault(schemaKey, 0L);
    if (newCount > tailSize) {
      if (readsNewDocuments) {
        readNewestDocuments(name, newCount, sample);
        fields.addSample(sample);
      }
      searchFractions(
          name,
          fields,
          fields.listIntegerPaths(),
          newCount,
          readsNewDocuments ? SAMPLE_TIMEOUT : SHORT_SEARCH_TIMEOUT);
    }
    if (readsNewDocuments) {
      documentCounts.put(schemaKey, documentCount);
    }
  }

  @Override
  public void sampleNewRows(Table table) {
    CollectionHandle handle = getHandle(table);
    String schemaKey = Objects.requireNonNull(handle.schemaKey());
    InferredFields fields = getFields(handle);
    try {
      if (handle.isView()) {
        if (!handle.untypedPaths().isEmpty()) {
          sampleView(handle.name(), schemaKey);
        }
      } else if (fields.isEmpty()) {
        sampleCollection(handle.name(), schemaKey, true);
      } else {
        long documentCount = database.getCollection(handle.name()).estimatedDocumentCount();
        long newCount = documentCount - documentCounts.asMap().getOrDefault(schemaKey, 0L);
        if (newCount != 0) {
          Shape sample = new Shape();
          readNewestDocuments(handle.name(), newCount > 0 ? newCount : sampleSize, sample);
          fields.addSample(sample);
          documentCounts.put(schemaKey, documentCount);
        }
      }
    } catch (MongoException exception) {
      throw errorTranslator.apply(exception);
    }
  }

  @Override
  public boolean isOutdated(Table table) {
    CollectionHandle handle = getHandle(table);
    return !getFields(handle).listFields(table.name(), handle.isView()).equals(handle.fields());
  }

  private static CollectionHandle getHandle(Table table) {
    return (CollectionHandle) Objects.requireNonNull(table.handle());
  }

  private InferredFields getFields(CollectionHandle handle) {
    return new InferredFields(schema, Objects.requireNonNull(handle.schemaKey()));
  }

  private void readNewestDocuments(String name, long documentCount, Shape sample) {
    readUntilTimeout(
        openCollection(name, NEW_DOCUMENTS_TIMEOUT)
            .find()
            .hint(NEWEST_FIRST)
            .limit((int) Math.min(documentCount, MAXIMUM_NEW_DOCUMENT_COUNT)),
        sample);
  }

  @Override
  public boolean searchFractions(Table table, Set<Integer> columnIndexes, Duration timeout) {
    CollectionHandle handle = getHandle(table);
    List<String> paths =
        columnIndexes.stream().map(index -> handle.fields().get(index).path()).toList();
    try {
      return searchFractions(handle.name(), getFields(handle), paths, Long.MAX_VALUE, timeout);
    } catch (MongoException exception) {
      throw errorTranslator.apply(exception);
    }
  }

  /**
   * Widens those of {@code candidatePaths} that hold a fraction in one of the newest {@code
   * documentCount} documents, and returns false after {@code timeout}. The server searches, so only
   * one document per widened column is transferred.
   */
  private boolean searchFractions(
      String name,
      InferredFields fields,
      List<String> candidatePaths,
      long documentCount,
      Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean isLimited = documentCount < Long.MAX_VALUE;
    List<String> paths = new ArrayList<>(candidatePaths);
    paths.retainAll(fields.listIntegerPaths());
    while (!paths.isEmpty()) {
      List<Bson> stages =
          List.of(
              new BsonDocument("$limit", new BsonInt64(documentCount)),
              Aggregates.match(
                  Filters.or(paths.stream().map(CollectionSampler::selectFractions).toList())),
              Aggregates.limit(1));
      Shape sample = new Shape();
      if (!readUntilTimeout(
          openCollection(name, Duration.ofNanos(deadlineNanos - System.nanoTime()))
              .aggregate(stages.subList(isLimited ? 0 : 1, stages.size()))
              .hint(isLimited ? NEWEST_FIRST : null),
          sample)) {
        return false;
      }
      sample.listPaths().forEach(fields::widenColumn);
      if (!paths.retainAll(fields.listIntegerPaths())) {
        break;
      }
    }
    return true;
  }

  /** Selects the documents with a fraction at {@code path}, or in an array there. */
  private static Bson selectFractions(String path) {
    String value = "$" + path;
    Document elements =
        new Document("$cond", List.of(new Document("$isArray", value), value, List.of(value)));
    Document remainder =
        Document.parse("{$cond: [{$isNumber: '$$this'}, {$mod: ['$$this', 1]}, false]}");
    return Filters.and(
        new Document(path, new Document("$type", List.of("double", "decimal"))),
        Filters.expr(
            new Document(
                "$anyElementTrue",
                new Document("$map", new Document("input", elements).append("in", remainder)))));
  }

  @Override
  public void searchColumn(Table table, String columnName, long deadlineNanos) {
    CollectionHandle handle = getHandle(table);
    List<Bson> tests = listCandidatePaths(columnName).stream().map(Filters::exists).toList();
    if (handle.schemaKey() == null || tests.isEmpty()) {
      return;
    }
    Shape sample = new Shape();
    try {
      // A cursor returns nothing until its batch is full, so a rare field needs a limit of 1.
      Duration timeout = Duration.ofNanos(deadlineNanos - System.nanoTime());
      readUntilTimeout(
          openCollection(handle.name(), timeout).find(Filters.or(tests)).limit(1), sample);
      if (!sample.listPaths().isEmpty()) {
        readUntilTimeout(
            openCollection(handle.name(), NEW_DOCUMENTS_TIMEOUT)
                .find(Filters.or(tests))
                .limit(sampleSize),
            sample);
      }
    } catch (MongoException exception) {
      LOGGER.warn("Cannot search {} for a field: {}", table, exception.getMessage());
    }
    getFields(handle).addNamedColumn(sample, columnName);
  }

  /** Returns the paths that flatten to {@code columnName}: any underscore may stand for a dot. */
  private static List<String> listCandidatePaths(String columnName) {
    List<String> paths = new ArrayList<>(List.of(columnName));
    for (int index = columnName.indexOf('_');
        index >= 0 && paths.size() < MAXIMUM_CANDIDATE_PATH_COUNT;
        index = columnName.indexOf('_', index + 1)) {
      for (String path : List.copyOf(paths)) {
        if (path.split("\\.", -1).length < Shape.MAXIMUM_DEPTH) {
          paths.add(path.substring(0, index) + '.' + path.substring(index + 1));
        }
      }
    }
    paths.removeIf(path -> !Arrays.stream(path.split("\\.", -1)).allMatch(Shape::isAddressable));
    return paths;
  }

  private MongoCollection<BsonDocument> openCollection(String name, Duration timeout) {
    return database
        .getCollection(name, BsonDocument.class)
        .withTimeout(Math.max(1, timeout.toMillis()), TimeUnit.MILLISECONDS);
  }

  /** Returns false after a timeout, which leaves the documents read so far in {@code sample}. */
  private static boolean readUntilTimeout(MongoIterable<BsonDocument> documents, Shape sample) {
    try {
      documents.batchSize(BATCH_SIZE).forEach(sample::addValue);
      return true;
    } catch (MongoOperationTimeoutException | MongoExecutionTimeoutException _) {
      return false;
    }
  }
}
