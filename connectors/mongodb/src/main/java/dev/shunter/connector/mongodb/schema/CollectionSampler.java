package dev.shunter.connector.mongodb.schema;

import static dev.shunter.connector.mongodb.schema.NewDocumentSampler.NEWEST_FIRST;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Sets;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoException;
import com.mongodb.client.FindIterable;
import com.mongodb.client.MongoIterable;
import com.mongodb.client.model.Aggregates;
import com.mongodb.client.model.Filters;
import dev.shunter.connector.mongodb.schema.DocumentReader.Outcome;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.inference.SchemaKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads documents of undeclared collections, and proposes their columns. */
public final class CollectionSampler implements InferredSchema.ColumnSearch {
  private static final Logger LOGGER = LoggerFactory.getLogger(CollectionSampler.class);
  private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SHORT_SEARCH_TIMEOUT = Duration.ofMillis(100);
  private static final Duration SLOW_SAMPLE_DURATION = Duration.ofSeconds(1);
  private static final Duration SLOW_VIEW_INTERVAL = Duration.ofMinutes(10);

  private final DocumentReader reader;
  private final NewDocumentSampler newDocuments;
  private final ViewSourceSampler viewSources;
  private final int sampleSize;
  private final Function<MongoException, SqlException> errorTranslator;
  private final InferredSchema schema = new InferredSchema(this);
  private final Cache<SchemaKey, Long> documentCounts =
      Caffeine.newBuilder().expireAfterAccess(Duration.ofDays(1)).build();

  private final Cache<SchemaKey, SharedCheck> sharedSamples =
      Caffeine.newBuilder().expireAfterAccess(Duration.ofDays(1)).build();

  /** Whether each slow view's sample completed. Such a view would delay every discovery. */
  private final Cache<SchemaKey, Boolean> slowViews =
      Caffeine.newBuilder().expireAfterWrite(SLOW_VIEW_INTERVAL).build();

  /** The column names that searches have found since each collection's last sample. */
  private final Cache<String, Set<String>> foundColumnNames =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofHours(1)).build();

  /** The first and last {@code sampleSize} documents decide the type of a new column. */
  public CollectionSampler(
      DocumentReader reader,
      int sampleSize,
      Function<MongoException, SqlException> errorTranslator) {
    this.errorTranslator = errorTranslator;
    this.reader = reader;
    newDocuments = new NewDocumentSampler(reader);
    viewSources = new ViewSourceSampler(reader);
    this.sampleSize = sampleSize;
  }

  public InferredSchema getSchema() {
    return schema;
  }

  /**
   * Returns false if the view did not return its first documents within the timeout.
   *
   * @param timeField null unless the view is a time series
   * @param isReversible whether the view returns the same documents in a backward scan
   */
  public boolean sampleView(
      String name,
      SchemaKey schemaKey,
      @Nullable String timeField,
      boolean isReversible,
      boolean readsNewDocuments) {
    if (slowViews.getIfPresent(schemaKey) instanceof Boolean wasComplete) {
      return wasComplete;
    }
    long startNanos = System.nanoTime();
    boolean isNewIdentity = schema.getCatalog().isNewIdentity(schemaKey);
    InferredFields fields = new InferredFields(schema.getCatalog(), schemaKey);
    Shape sample = startSample(fields);
    boolean isComplete = readSample(findDocuments(name, SAMPLE_TIMEOUT).limit(sampleSize), sample);
    if (System.nanoTime() - startNanos > SLOW_SAMPLE_DURATION.toNanos()) {
      slowViews.put(schemaKey, isComplete);
    } else if (readsNewDocuments) {
      sampleNewViewDocuments(name, schemaKey, timeField, isReversible, sample);
    }
    fields.addSample(sample);
    searchKnownFields(
        name, fields, isNewIdentity, readsNewDocuments ? SAMPLE_TIMEOUT : SHORT_SEARCH_TIMEOUT);
    return isComplete;
  }

  /** A document on which the view fails ends this read, and only fails queries that reach it. */
  private void sampleNewViewDocuments(
      String name,
      SchemaKey schemaKey,
      @Nullable String timeField,
      boolean isReversible,
      Shape sample) {
    if (slowViews.getIfPresent(schemaKey) != null) {
      return;
    }
    try {
      boolean isInTime =
          isReversible
              ? newDocuments.readNewDocuments(name, schemaKey, timeField, 0, sample)
              : newDocuments.readForwards(name, sample);
      if (!isInTime) {
        slowViews.put(schemaKey, true);
      }
    } catch (MongoCommandException exception) {
      if (errorTranslator.apply(exception) instanceof BackendUnavailableException) {
        throw exception;
      }
      LOGGER.debug("Cannot read the new documents of view {}", name, exception);
    }
  }

  /**
   * Tests whether the current documents have the columns of {@code handle}. A jsonb column of a
   * flattened subdocument is not compared: it holds any value, and only a search adds it.
   */
  public boolean hasEqualFields(CollectionHandle handle) {
    Map<String, String> actual = inferTypesAnew(handle);
    Set<String> flattenedPaths = new HashSet<>();
    actual.keySet().forEach(path -> flattenedPaths.addAll(DocumentPaths.SYNTAX.listParents(path)));
    flattenedPaths.removeAll(actual.keySet());
    return Objects.requireNonNull(handle.inferredColumns()).columns().stream()
        .filter(
            column ->
                !(column.typeName().equals("jsonb") && flattenedPaths.contains(column.path())))
        .map(column -> Map.entry(column.path(), column.typeName()))
        .toList()
        .equals(List.copyOf(actual.entrySet()));
  }

  /** Infers the type of each path from the current documents alone. */
  private Map<String, String> inferTypesAnew(CollectionHandle handle) {
    CollectionSampler sampler = new CollectionSampler(reader, sampleSize, errorTranslator);
    SchemaKey schemaKey = Objects.requireNonNull(handle.schemaKey());
    try {
      if (handle.isView()) {
        sampler.sampleView(
            handle.name(), schemaKey, handle.timeField(), handle.isReversible(), true);
      } else {
        sampler.sampleCollection(handle.name(), schemaKey, true);
      }
    } catch (MongoException exception) {
      throw errorTranslator.apply(exception);
    }
    return sampler.schema.getCatalog().getProposedTypes(schemaKey);
  }

  /**
   * If {@code readsNewDocuments}, also reads those that were added since the last such call.
   * Returns false if the collection did not return its first documents within the timeout.
   */
  public boolean sampleCollection(String name, SchemaKey schemaKey, boolean readsNewDocuments) {
    boolean isNewIdentity = schema.getCatalog().isNewIdentity(schemaKey);
    InferredFields fields = new InferredFields(schema.getCatalog(), schemaKey);
    Shape sample = startSample(fields);
    int tailSize = sampleSize / 2;
    boolean isComplete =
        readSample(findDocuments(name, SAMPLE_TIMEOUT).limit(sampleSize - tailSize), sample);
    if (isComplete && tailSize > 0) {
      readSample(findDocuments(name, SAMPLE_TIMEOUT).hint(NEWEST_FIRST).limit(tailSize), sample);
    }
    fields.addSample(sample);
    long documentCount = countDocuments(name);
    long newCount = documentCount - documentCounts.asMap().getOrDefault(schemaKey, 0L);
    if (readsNewDocuments) {
      newDocuments.readNewDocuments(name, schemaKey, null, newCount, sample);
      fields.addSample(sample);
      documentCounts.put(schemaKey, documentCount);
      searchFirstValues(name, fields, SHORT_SEARCH_TIMEOUT);
    }
    Duration searchTimeout = readsNewDocuments ? SAMPLE_TIMEOUT : SHORT_SEARCH_TIMEOUT;
    searchKnownFields(name, fields, isNewIdentity, searchTimeout);
    if (newCount > tailSize) {
      searchFractions(name, fields, fields.listIntegerPaths(), newCount, searchTimeout, null);
    }
    return isComplete;
  }

  /**
   * Searches a replacement for the fields of its predecessors that {@code fields} lacks. A query's
   * search proposes its column for the identity that was served, so it is repeated too.
   */
  private void searchKnownFields(
      String name, InferredFields fields, boolean isNewIdentity, Duration timeout) {
    if (foundColumnNames.asMap().remove(name) instanceof Set<String> columnNames) {
      long deadlineNanos = System.nanoTime() + SAMPLE_TIMEOUT.toNanos();
      columnNames.forEach(columnName -> searchName(name, fields, columnName, deadlineNanos));
    }
    if (!isNewIdentity) {
      return;
    }
    List<String> paths =
        schema.getCatalog().getTable(fields.getSchemaKey().table()).versions().stream()
            .flatMap(version -> version.typesByPath().keySet().stream())
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    fields.addSubdocuments(paths);
    paths.removeAll(fields.getPaths());
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!paths.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
      Shape sample = searchPaths(name, fields, paths, deadlineNanos);
      fields.addSample(sample);
      if (!paths.removeAll(sample.listPaths().keySet())) {
        break;
      }
    }
  }

  /** Without types, which an administrator may have removed, all documents count as new. */
  private Shape startSample(InferredFields fields) {
    if (fields.isEmpty()) {
      documentCounts.invalidate(fields.getSchemaKey());
      newDocuments.forgetPosition(fields.getSchemaKey());
    }
    return fields.createSample(List.of());
  }

  /** Concurrent queries share one sample, whose batches no query's memory covers. */
  @Override
  public void sampleNewRows(Table table) {
    CollectionHandle handle = getHandle(table);
    sharedSamples
        .get(Objects.requireNonNull(handle.schemaKey()), _ -> new SharedCheck())
        .runUnlessCovered(
            new SharedCheck.Reading(null, System.nanoTime()),
            () -> {},
            () -> reader.runRepeatably(() -> sampleNewDocuments(handle)));
  }

  /** Returns a sample for the documents of a query that have a field without a column. */
  public UnknownFieldSample startUnknownFieldSample(CollectionHandle handle) {
    return new UnknownFieldSample(handle);
  }

  /** The fields that a read of all columns has met, and no sample before it. Thread-safe. */
  public final class UnknownFieldSample {
    private final CollectionHandle handle;
    private @Nullable Shape sample;

    private UnknownFieldSample(CollectionHandle handle) {
      this.handle = handle;
    }

    public synchronized void addDocument(RawBsonDocument document) {
      if (sample == null) {
        sample = getFields(handle).createSample(List.of());
      }
      sample.addDocument(document);
    }

    /**
     * Adds the new columns. Further documents with these fields take part in deciding their types.
     */
    public synchronized void addColumns() {
      if (sample == null) {
        return;
      }
      InferredFields fields = getFields(handle);
      List<String> omittedPaths = fields.listOmittedPaths(sample);
      if (sample.hasOmittedRootField() || !fields.hasLiteralCapacity(omittedPaths)) {
        throw createColumnLimitError();
      }
      List<String> literalPaths = omittedPaths.stream().filter(Field::isLiteral).toList();
      Set<String> paths = new LinkedHashSet<>(fields.listNewPaths(sample));
      paths.addAll(literalPaths);
      if (!paths.isEmpty()) {
        readSample(
            findDocuments(handle.name(), NewDocumentSampler.TIMEOUT)
                .filter(Filters.or(paths.stream().map(SampleFilters::selectPresence).toList()))
                .limit(sampleSize),
            sample);
        getFields(handle).addColumns(sample, literalPaths);
        getFields(handle).addSample(sample);
      }
      getFields(handle).addOverflowingSubdocuments(sample);
      if (getFields(handle).exceedsColumnLimit(omittedPaths)) {
        throw createColumnLimitError();
      }
    }

    private SqlException createColumnLimitError() {
      return new SqlException(
              SqlState.TOO_MANY_COLUMNS,
              "the documents of collection \"%s\" have more fields than * or a whole row can return: a table has at most %d columns, and %d names with a dot or a leading $"
                  .formatted(
                      handle.name(),
                      Shape.MAXIMUM_COLUMN_COUNT,
                      Shape.MAXIMUM_LITERAL_COLUMN_COUNT))
          .withHint("Name the columns instead, or declare the table's columns.");
    }
  }

  private void sampleNewDocuments(CollectionHandle handle) {
    SchemaKey schemaKey = Objects.requireNonNull(handle.schemaKey());
    InferredFields fields = getFields(handle);
    Shape sample = fields.createSample(List.of());
    try {
      if (handle.isView()) {
        if (fields.isEmpty() || !fields.findUntypedPaths().isEmpty()) {
          sampleView(handle.name(), schemaKey, handle.timeField(), handle.isReversible(), true);
          return;
        }
        viewSources.sampleNewDocuments(
            handle,
            sample,
            () ->
                sampleNewViewDocuments(
                    handle.name(), schemaKey, handle.timeField(), handle.isReversible(), sample));
      } else if (fields.isEmpty()) {
        sampleCollection(handle.name(), schemaKey, true);
      } else {
        long documentCount = reader.readWithRetry(() -> countDocuments(handle.name()));
        long newCount = documentCount - documentCounts.asMap().getOrDefault(schemaKey, 0L);
        newDocuments.readNewDocuments(handle.name(), schemaKey, null, newCount, sample);
        documentCounts.put(schemaKey, documentCount);
      }
      fields.addSample(sample);
    } catch (MongoException exception) {
      throw errorTranslator.apply(exception);
    }
  }

  /** Proposes a type for {@code value}, which a query read from the inferred {@code field}. */
  public void addMismatch(CollectionHandle handle, Field field, BsonValue value) {
    InferredFields fields = getFields(handle);
    if (field.encoding() == Field.Encoding.UNTYPED) {
      try {
        searchFirstValues(handle.name(), fields, NewDocumentSampler.TIMEOUT);
      } catch (MongoException exception) {
        throw errorTranslator.apply(exception);
      }
    }
    fields.addValue(field.path(), value);
  }

  /**
   * Types the untyped columns that updates have given values. The matches of one column can fill a
   * sample, so the search repeats for the others, each time with {@code timeout}.
   */
  private void searchFirstValues(String name, InferredFields fields, Duration timeout) {
    Set<String> paths = new HashSet<>(fields.findUntypedPaths());
    while (!paths.isEmpty()) {
      List<Bson> tests = paths.stream().map(SampleFilters::selectValues).toList();
      Shape sample = fields.createSample(List.of());
      readMatches(name, Filters.or(tests), timeout, sample);
      fields.addSample(sample);
      if (!paths.retainAll(fields.findUntypedPaths())) {
        break;
      }
    }
  }

  private static CollectionHandle getHandle(Table table) {
    return (CollectionHandle) Objects.requireNonNull(table.handle());
  }

  private InferredFields getFields(CollectionHandle handle) {
    return new InferredFields(schema.getCatalog(), Objects.requireNonNull(handle.schemaKey()));
  }

  @Override
  public boolean searchFractions(Table table, Set<Integer> columnIndexes, Duration timeout) {
    return searchTableFractions(table, columnIndexes, timeout, null);
  }

  @Override
  public boolean readsPastSnapshots(Table table) {
    return getHandle(table).supportsSnapshots();
  }

  /** Searches the current documents if the server has discarded the snapshot. */
  @Override
  public boolean searchSnapshotFractions(
      Table table, Set<Integer> columnIndexes, Duration timeout, String snapshotId) {
    try {
      return searchTableFractions(
          table, columnIndexes, timeout, new BsonTimestamp(Long.parseLong(snapshotId)));
    } catch (SnapshotChangedException _) {
      return searchFractions(table, columnIndexes, timeout);
    }
  }

  private boolean searchTableFractions(
      Table table,
      Set<Integer> columnIndexes,
      Duration timeout,
      @Nullable BsonTimestamp snapshotTime) {
    CollectionHandle handle = getHandle(table);
    List<String> paths =
        columnIndexes.stream().map(index -> handle.fields().get(index).path()).toList();
    try {
      Supplier<Outcome> search =
          () ->
              searchFractions(
                  handle.name(), getFields(handle), paths, Long.MAX_VALUE, timeout, snapshotTime);
      return reader
          .repeater()
          .apply(
              () -> {
                Outcome outcome = search.get();
                return (outcome == Outcome.NO_RESPONSE ? search.get() : outcome)
                    == Outcome.COMPLETE;
              });
    } catch (MongoException exception) {
      throw errorTranslator.apply(exception);
    }
  }

  /**
   * Widens those of {@code candidatePaths} that hold a fraction in one of the newest {@code
   * documentCount} documents. The server searches, so only one document per widened column is
   * transferred.
   *
   * @param snapshotTime null for the current documents; a snapshot is searched completely
   */
  private Outcome searchFractions(
      String name,
      InferredFields fields,
      List<String> candidatePaths,
      long documentCount,
      Duration timeout,
      @Nullable BsonTimestamp snapshotTime) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    boolean isLimited = documentCount < Long.MAX_VALUE;
    List<String> paths = new ArrayList<>(candidatePaths);
    paths.retainAll(fields.listIntegerPaths());
    while (!paths.isEmpty()) {
      Bson filter = Filters.or(paths.stream().map(SampleFilters::selectFractions).toList());
      Duration remainingTime = Duration.ofNanos(deadlineNanos - System.nanoTime());
      List<Bson> stages =
          List.of(
              new BsonDocument("$limit", new BsonInt64(documentCount)),
              Aggregates.match(filter),
              Aggregates.limit(1));
      Shape sample = fields.createSample(List.of());
      Outcome outcome =
          snapshotTime != null
              ? reader.searchSnapshot(
                  name, remainingTime, filter, snapshotTime, sample::addDocument)
              : reader.searchDocument(
                  name,
                  remainingTime,
                  collection ->
                      collection
                          .aggregate(stages.subList(isLimited ? 0 : 1, stages.size()))
                          .hint(isLimited ? NEWEST_FIRST : null),
                  sample::addDocument);
      if (outcome != Outcome.COMPLETE) {
        return outcome;
      }
      sample.listPaths().forEach(fields::widenColumn);
      if (!paths.retainAll(fields.listIntegerPaths())) {
        break;
      }
    }
    return Outcome.COMPLETE;
  }

  @Override
  public void searchColumn(Table table, String columnName, long deadlineNanos) {
    CollectionHandle handle = getHandle(table);
    if (handle.schemaKey() != null
        && searchName(handle.name(), getFields(handle), columnName, deadlineNanos)) {
      foundColumnNames
          .asMap()
          .merge(
              handle.name(),
              Set.of(columnName),
              (known, added) -> Sets.union(known, added).immutableCopy());
    }
  }

  /** Returns whether the search has proposed a column for {@code columnName}. */
  private boolean searchName(
      String name, InferredFields fields, String columnName, long deadlineNanos) {
    List<String> paths = fields.listMissingPaths(columnName);
    return !paths.isEmpty()
        && fields.addNamedColumn(searchPaths(name, fields, paths, deadlineNanos), paths);
  }

  /** Returns a sample of the documents that have one of {@code paths}. */
  private Shape searchPaths(
      String name, InferredFields fields, List<String> paths, long deadlineNanos) {
    Shape sample = fields.createSample(paths);
    try {
      readMatches(
          name,
          Filters.or(paths.stream().map(SampleFilters::selectPresence).toList()),
          Duration.ofNanos(deadlineNanos - System.nanoTime()),
          sample);
    } catch (MongoException exception) {
      if (errorTranslator.apply(exception) instanceof BackendUnavailableException outage) {
        throw outage;
      }
      LOGGER.warn("Cannot search {} for a field: {}", name, exception.getMessage());
    }
    return sample;
  }

  /** A cursor returns nothing until its batch is full, so a rare match needs a limit of 1. */
  private void readMatches(String name, Bson filter, Duration timeout, Shape sample) {
    readSample(findDocuments(name, timeout).filter(filter).limit(1), sample);
    if (!sample.listPaths().isEmpty()) {
      readSample(
          findDocuments(name, NewDocumentSampler.TIMEOUT).filter(filter).limit(sampleSize), sample);
    }
  }

  private long countDocuments(String name) {
    return reader.openCollection(name, SAMPLE_TIMEOUT).estimatedDocumentCount();
  }

  private FindIterable<RawBsonDocument> findDocuments(String name, Duration timeout) {
    return reader.openCollection(name, timeout).find();
  }

  /** Returns false after a timeout, which leaves the documents read so far in {@code sample}. */
  private boolean readSample(MongoIterable<RawBsonDocument> documents, Shape sample) {
    return reader.readDocuments(documents, sample::addDocument) != Outcome.TIMEOUT;
  }
}
