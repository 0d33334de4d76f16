package dev.shunter.connector.mongodb.schema;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.inference.InferredColumns;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * The physical description of a table.
 *
 * @param inferredColumns null if the columns are declared
 * @param sourceNames the collections whose writes change its documents
 * @param transactionalSourceNames on a sharded cluster, those of them that a transaction can write
 * @param identities those of the collection, or of the view and all that it reads
 * @param fields one per column
 * @param indexes the paths of each usable index
 * @param uniquePaths the primary key, if it depends on a unique index that could be dropped
 * @param trustedPaths the indexed paths in which no value of a wrong type is known; a filter on
 *     them does not test each document for such values, because that would defeat the index
 * @param indexNamesByFirstPath the name of one index for each path with which an index starts
 * @param hasCollation whether the collection's default collation must be overridden
 * @param isView whether it is a view or a time series, whose collation cannot be overridden
 * @param timeField null unless it is a time series
 * @param isReversible whether a backward scan returns the same documents
 * @param supportsSnapshots whether the server is a replica set or a sharded cluster
 */
public record CollectionHandle(
    String name,
    @Nullable InferredColumns inferredColumns,
    Set<String> sourceNames,
    Set<String> transactionalSourceNames,
    Map<String, BsonValue> identities,
    List<Field> fields,
    List<List<String>> indexes,
    Set<String> uniquePaths,
    Set<String> trustedPaths,
    Map<String, String> indexNamesByFirstPath,
    boolean hasCollation,
    boolean isView,
    @Nullable String timeField,
    boolean isReversible,
    boolean supportsSnapshots)
    implements Table.Indexable, Table.Stored, InferredSchema.Handle {

  @Override
  public CollectionHandle withInferredColumns(InferredColumns newColumns) {
    return withColumns(newColumns, fields);
  }

  public CollectionHandle withFields(List<Field> newFields) {
    return withColumns(inferredColumns, newFields);
  }

  private CollectionHandle withColumns(
      @Nullable InferredColumns newColumns, List<Field> newFields) {
    return new CollectionHandle(
        name,
        newColumns,
        sourceNames,
        transactionalSourceNames,
        identities,
        newFields,
        indexes,
        uniquePaths,
        trustedPaths,
        indexNamesByFirstPath,
        hasCollation,
        isView,
        timeField,
        isReversible,
        supportsSnapshots);
  }

  @Override
  public boolean isStored() {
    return !isView || timeField != null;
  }

  @Override
  public boolean isUntyped(int columnIndex) {
    return fields.get(columnIndex).encoding() == Field.Encoding.UNTYPED;
  }

  public boolean hasIndexStartingWith(String path) {
    return indexNamesByFirstPath.containsKey(path);
  }

  @Override
  public @Nullable String formatIndexDdl(Table table, List<Integer> columnIndexes) {
    BsonDocument keys = new BsonDocument();
    columnIndexes.forEach(index -> keys.put(fields.get(index).path(), new BsonInt32(1)));
    BsonDocument index =
        new BsonDocument("key", keys)
            .append("name", new BsonString(String.join("_", keys.keySet())));
    BsonDocument command =
        new BsonDocument("createIndexes", new BsonString(name))
            .append("indexes", new BsonArray(List.of(index)));
    return isView || keys.keySet().stream().anyMatch(Field::isLiteral)
        ? null
        : "db.runCommand(" + command.toJson() + ")";
  }
}
