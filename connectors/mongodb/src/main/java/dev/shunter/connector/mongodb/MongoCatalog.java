package dev.shunter.connector.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.mongodb.MongoCommandException;
import com.mongodb.MongoExecutionTimeoutException;
import com.mongodb.MongoOperationTimeoutException;
import com.mongodb.client.MongoDatabase;
import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.CollectionIndexes;
import dev.shunter.connector.mongodb.schema.CollectionSampler;
import dev.shunter.connector.mongodb.schema.DocumentPaths;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.InferredFields;
import dev.shunter.connector.mongodb.schema.TableDeclaration;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.inference.InferredCatalog;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.SchemaKey;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** One read of all or some of the tables of a database. */
final class MongoCatalog {
  /** Queries wait for discoveries, so after this time new documents are left to the next one. */
  private static final long NEW_DOCUMENTS_TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();

  /** A shorter table name is not the truncated name of a collection, even with a suffix. */
  private static final int SHORTEST_TRUNCATED_BYTE_COUNT = 50;

  private final String backend;
  private final MongoDatabase database;
  private final Map<String, TableDeclaration> declarations;
  private final CollectionSampler sampler;
  private final Runnable healthCheck;
  private final InferredCatalog inferredCatalog;
  private final SchemaKeys schemaKeys;
  private final Map<String, SchemaKey> sampledKeysByTable = new TreeMap<>();
  private final long startNanos = System.nanoTime();
  private final Map<String, BsonDocument> descriptions = new TreeMap<>();
  private final List<Table> tables = new ArrayList<>();
  private final List<UnservedRelation> unservedRelations = new ArrayList<>();
  private final boolean isSharded;
  private final boolean supportsSnapshots;

  MongoCatalog(
      String backend,
      MongoDatabase database,
      Map<String, TableDeclaration> declarations,
      CollectionSampler sampler,
      Runnable healthCheck) {
    this.healthCheck = healthCheck;
    this.backend = backend;
    this.database = database;
    this.declarations = declarations;
    this.sampler = sampler;
    BsonDocument hello = runCommand("{hello: 1}");
    isSharded = hello.containsKey("msg");
    supportsSnapshots = isSharded || hello.containsKey("setName");
    inferredCatalog = sampler.getSchema().getCatalog();
    schemaKeys = new SchemaKeys(inferredCatalog, database.getName(), descriptions);
  }

  Discovery discoverRelations(RelationFilter filter) {
    return readTables(nameAllCollections(filter));
  }

  Discovery readRelations(RelationFilter filter, Set<String> tableNames) {
    Map<String, String> collectionNames =
        describeOnly(tableNames) ? nameCollections(filter) : nameAllCollections(filter);
    collectionNames.keySet().retainAll(tableNames);
    return readTables(collectionNames);
  }

  RelationListing listRelations(RelationFilter filter) {
    List<ListedRelation> relations = new ArrayList<>();
    nameAllCollections(filter)
        .forEach(
            (name, collectionName) -> {
              if (descriptions.get(collectionName) instanceof BsonDocument description) {
                relations.add(
                    new ListedRelation(
                        new ExposedName(backend, name),
                        CollectionDescriptions.getIdentity(description).toString().hashCode(),
                        !isSharded && !isView(description)));
              }
            });
    return new RelationListing(relations, Set.of());
  }

  /**
   * Describes the collections of {@code tableNames}. Returns false if that is not enough: a view
   * has sources, and a truncated name depends on all others.
   */
  private boolean describeOnly(Set<String> tableNames) {
    BsonArray collectionNames = new BsonArray();
    for (String name : tableNames) {
      if (name.getBytes(UTF_8).length >= SHORTEST_TRUNCATED_BYTE_COUNT
          || schemaKeys.needsTableName(name)) {
        return false;
      }
      collectionNames.add(new BsonString(getCollectionName(name)));
    }
    describeCollections(new BsonDocument("name", new BsonDocument("$in", collectionNames)));
    return descriptions.values().stream().noneMatch(MongoCatalog::isView);
  }

  private void describeCollections(BsonDocument condition) {
    descriptions.clear();
    CollectionDescriptions.listCollections(database, condition)
        .forEach(one -> descriptions.put(one.getString("name").getValue(), one));
  }

  private Map<String, String> nameAllCollections(RelationFilter filter) {
    // A collection whose entry is committed after the listing may be missing from it.
    Set<String> entryNames = inferredCatalog.listTables();
    describeCollections(new BsonDocument());
    inferredCatalog.recordDroppedTables(schemaKeys.selectDroppedEntries(entryNames));
    Map<String, String> collectionNames = nameCollections(filter);
    truncateNames(collectionNames);
    return collectionNames;
  }

  /** Returns the described and the declared collections, by their untruncated table names. */
  private Map<String, String> nameCollections(RelationFilter filter) {
    Map<String, String> collectionNames = new TreeMap<>();
    descriptions.keySet().stream()
        .filter(name -> !name.startsWith("system."))
        .forEach(name -> collectionNames.put(name, name));
    declarations.keySet().forEach(name -> collectionNames.put(name, getCollectionName(name)));
    collectionNames.keySet().removeIf(name -> !filter.isIncluded(backend, name));
    return collectionNames;
  }

  private String getCollectionName(String tableName) {
    return declarations.get(tableName) instanceof TableDeclaration declaration
        ? Objects.requireNonNullElse(declaration.collection(), tableName)
        : tableName;
  }

  private Discovery readTables(Map<String, String> collectionNames) {
    collectionNames.forEach(
        (name, collectionName) -> readRelation(name, () -> addRelation(name, collectionName)));
    inferredCatalog.commitProposals(sampledKeysByTable.values(), DocumentPaths.SYNTAX);
    collectionNames.forEach(
        (name, collectionName) -> {
          if (sampledKeysByTable.get(name) instanceof SchemaKey key) {
            readRelation(name, () -> addInferredTable(name, collectionName, key));
          }
        });
    return new Discovery(tables, unservedRelations);
  }

  /** Runs {@code read}, and reports table {@code name} as unserved if only that table fails. */
  private void readRelation(String name, Runnable read) {
    try {
      read.run();
    } catch (MongoCommandException exception) {
      if (MongoErrors.isUnreachable(exception)) {
        throw exception;
      }
      addUnservedRelation(name, "it cannot be read: " + MongoErrors.describe(exception));
    } catch (MongoOperationTimeoutException | MongoExecutionTimeoutException _) {
      healthCheck.run();
      addUnservedRelation(name, "reading its size or its indexes timed out");
    }
  }

  /** Gives each undeclared collection whose name exceeds 63 bytes a name that SQL can spell. */
  private void truncateNames(Map<String, String> collectionNames) {
    List<String> longNames =
        collectionNames.keySet().stream()
            .filter(name -> !declarations.containsKey(name) && schemaKeys.needsTableName(name))
            .toList();
    longNames.forEach(collectionNames::remove);
    Map<String, String> tableNames =
        schemaKeys.commitTableNames(longNames, collectionNames.keySet());
    for (String longName : longNames) {
      if (tableNames.get(longName) instanceof String tableName) {
        collectionNames.put(tableName, longName);
      } else if (inferredCatalog.findRefusalReason(schemaKeys.createDatabaseKey(longNames))
          instanceof String reason) {
        addUnservedRelation(Texts.truncateName(longName), reason);
      }
    }
  }

  private void addRelation(String name, String collectionName) {
    BsonDocument description = descriptions.get(collectionName);
    TableDeclaration declaration = declarations.get(name);
    if (description == null) {
      addUnservedRelation(name, "collection \"" + collectionName + "\" does not exist");
    } else if (!supportsSnapshots
        && findStoredNames(collectionName).isEmpty()
        && !description.containsKey("options")) {
      addUnservedRelation(
          name, "on a standalone server, a view needs the privilege listCollections");
    } else if (declaration != null) {
      addTable(name, description, null, declaration.createFields(name), declaration.primaryKey());
    } else {
      SchemaKey schemaKey = schemaKeys.resolveKey(collectionName, findSources(collectionName));
      boolean readsNewDocuments = System.nanoTime() - startNanos < NEW_DOCUMENTS_TIMEOUT_NANOS;
      boolean isSampled =
          isView(description)
              ? sampler.sampleView(
                  collectionName,
                  schemaKey,
                  findTimeField(description),
                  isReversible(collectionName),
                  readsNewDocuments)
              : sampler.sampleCollection(collectionName, schemaKey, readsNewDocuments);
      if (isSampled || !inferredCatalog.getProposedTypes(schemaKey).isEmpty()) {
        sampledKeysByTable.put(name, schemaKey);
      } else {
        addUnservedRelation(name, "sampling it timed out; declare its columns under \"tables\"");
      }
    }
  }

  private void addInferredTable(String name, String collectionName, SchemaKey key) {
    if (inferredCatalog.findUnservedReason(key) instanceof String reason) {
      addUnservedRelation(name, reason);
      return;
    }
    BsonDocument description = Objects.requireNonNull(descriptions.get(collectionName));
    InferredColumns columns = inferredCatalog.getColumns(key);
    List<Field> fields = InferredFields.createFields(columns, name, isView(description));
    addTable(name, description, columns, fields, List.of());
  }

  private void addUnservedRelation(String name, String reason) {
    unservedRelations.add(new UnservedRelation(backend, name, reason));
  }

  private void addTable(
      String name,
      BsonDocument description,
      @Nullable InferredColumns inferred,
      List<Field> fields,
      List<String> declaredKey) {
    String collectionName = description.getString("name").getValue();
    CollectionIndexes indexes =
        new CollectionIndexes(
            database.getCollection(collectionName, BsonDocument.class),
            isView(description)
                ? List.of()
                : CollectionDescriptions.listIndexes(database, collectionName));
    Set<String> trustedPaths = indexes.findTrustedPaths(fields);
    List<String> paths = fields.stream().map(Field::path).toList();
    List<List<Integer>> accessPaths =
        indexes.listPaths().stream()
            .map(index -> index.stream().takeWhile(paths::contains).map(paths::indexOf).toList())
            .filter(columns -> !columns.isEmpty())
            .toList();
    List<String> names = fields.stream().map(Field::name).toList();
    List<Field> key = declaredKey.stream().map(names::indexOf).map(fields::get).toList();
    Set<String> uniquePaths = key.stream().map(Field::path).collect(Collectors.toSet());
    if (!key.stream().allMatch(MongoCatalog::isKeyField)
        || !indexes.enforcesUniqueness(uniquePaths)) {
      // Each shard enforces the uniqueness of _id only among its own documents.
      boolean hasUniqueId = !isSharded && !isView(description);
      uniquePaths = Set.of();
      key =
          fields.stream()
              .filter(field -> hasUniqueId && field.path().equals("_id") && isKeyField(field))
              .limit(1)
              .toList();
    }
    BsonDocument options = description.getDocument("options", null);
    CollectionHandle handle =
        new CollectionHandle(
            collectionName,
            inferred,
            findStoredNames(collectionName),
            isSharded ? findTransactionalNames(collectionName) : Set.of(),
            Map.copyOf(
                Maps.transformValues(
                    findSources(collectionName), CollectionDescriptions::getIdentity)),
            fields,
            indexes.listPaths(),
            uniquePaths,
            trustedPaths,
            indexes.getNamesByFirstPath(),
            options == null || options.containsKey("collation"),
            isView(description),
            findTimeField(description),
            isReversible(collectionName),
            supportsSnapshots);
    // Only a read of a field verifies that it is not null, so the optimizer must not assume it.
    List<TableColumn> columns =
        fields.stream().map(field -> new TableColumn(field.name(), field.type(), true)).toList();
    List<Integer> keyIndexes = key.stream().map(fields::indexOf).toList();
    tables.add(new Table(backend, backend, name, columns, keyIndexes, accessPaths, handle));
  }

  /** Tests whether distinct stored values are distinct SQL values. */
  private static boolean isKeyField(Field field) {
    return !field.isNullable() && (field.isComparable() || field.type().equals(Type.UUID));
  }

  private boolean isReversible(String name) {
    return findSources(name).values().stream().allMatch(CollectionDescriptions::isReversible);
  }

  private static @Nullable String findTimeField(BsonDocument description) {
    return getOptions(description).get("timeseries") instanceof BsonDocument timeSeries
        ? timeSeries.getString("timeField").getValue()
        : null;
  }

  private static BsonDocument getOptions(BsonDocument description) {
    return description.getDocument("options", new BsonDocument());
  }

  /**
   * No transaction writes to a capped collection or a time series. Unknown sources may be others.
   */
  private Set<String> findTransactionalNames(String name) {
    Map<String, BsonDocument> sources = findSources(name);
    sources
        .values()
        .removeIf(
            source ->
                source.containsKey("options")
                    && (isView(source)
                        || BsonBoolean.TRUE.equals(getOptions(source).get("capped"))));
    return Set.copyOf(sources.keySet());
  }

  /** Returns the collections and time series whose writes change the documents of {@code name}. */
  private Set<String> findStoredNames(String name) {
    Map<String, BsonDocument> sources = findSources(name);
    sources.values().removeIf(source -> source.getString("type").getValue().equals("view"));
    return Set.copyOf(sources.keySet());
  }

  /** A view is taken to read every collection whose name is a string in its definition. */
  private Map<String, BsonDocument> findSources(String name) {
    Map<String, BsonDocument> sources = new TreeMap<>();
    Deque<BsonValue> values = new ArrayDeque<>(List.of(new BsonString(name)));
    while (!values.isEmpty()) {
      switch (values.pop()) {
        case BsonDocument document -> values.addAll(document.values());
        case BsonArray array -> values.addAll(array);
        case BsonString text
            when descriptions.get(text.getValue()) instanceof BsonDocument source -> {
          if (sources.put(text.getValue(), source) == null
              && source.getString("type").getValue().equals("view")) {
            values.add(getOptions(source));
          }
        }
        default -> {}
      }
    }
    return sources;
  }

  private static boolean isView(BsonDocument description) {
    return !description.getString("type").getValue().equals("collection");
  }

  private BsonDocument runCommand(String command) {
    return database.runCommand(BsonDocument.parse(command), BsonDocument.class);
  }
}
