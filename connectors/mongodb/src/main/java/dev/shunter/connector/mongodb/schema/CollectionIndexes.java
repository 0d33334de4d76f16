package dev.shunter.connector.mongodb.schema;

import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoCollection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** The indexes of one collection that cover all its documents. */
public final class CollectionIndexes {
  private static final int BAD_VALUE_CODE = 2;

  private final MongoCollection<BsonDocument> collection;
  private final List<BsonDocument> descriptions;

  /** {@code allDescriptions} is the result of the command listIndexes. */
  public CollectionIndexes(
      MongoCollection<BsonDocument> collection, List<BsonDocument> allDescriptions) {
    this.collection = collection;
    descriptions =
        allDescriptions.stream()
            .filter(index -> !index.containsKey("partialFilterExpression"))
            .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Tests whether an index makes the combination of {@code paths} unique across all shards. */
  public boolean enforcesUniqueness(Set<String> paths) {
    return descriptions.stream()
        .anyMatch(
            index ->
                BsonBoolean.TRUE.equals(index.get("unique"))
                    && paths.containsAll(index.getDocument("key").keySet()));
  }

  /** Returns the paths of each ordered index that compares text bytewise. */
  public List<List<String>> listPaths() {
    return listOrderedIndexes().stream().map(index -> List.copyOf(getKey(index).keySet())).toList();
  }

  /** Returns the name of one ordered index for each path with which one starts. */
  public Map<String, String> getNamesByFirstPath() {
    return listOrderedIndexes().stream()
        .collect(
            Collectors.toUnmodifiableMap(
                index -> getKey(index).getFirstKey(),
                CollectionIndexes::getName,
                (name, _) -> name));
  }

  /**
   * Searches each index for a leading value of a wrong type, which takes a few seeks. Forgets an
   * index that cannot be searched, because it was just dropped or a shard lacks it.
   */
  public Set<String> findTrustedPaths(List<Field> fields) {
    Set<String> untrustedPaths = new HashSet<>();
    Map<String, String> names = getNamesByFirstPath();
    for (Field field : fields) {
      if (field.isComparable() && names.get(field.path()) instanceof String name) {
        try {
          if (findWrongType(collection, name, field) != null) {
            untrustedPaths.add(field.path());
          }
        } catch (MongoCommandException exception) {
          if (exception.getErrorCode() != BAD_VALUE_CODE) {
            throw exception;
          }
          descriptions.removeIf(index -> getName(index).equals(name));
          return findTrustedPaths(fields);
        }
      }
    }
    return listPaths().stream()
        .flatMap(List::stream)
        .filter(path -> !untrustedPaths.contains(path))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static String getName(BsonDocument index) {
    return index.getString("name").getValue();
  }

  private static BsonDocument getKey(BsonDocument index) {
    return index.getDocument("key");
  }

  private List<BsonDocument> listOrderedIndexes() {
    return descriptions.stream()
        .filter(
            index ->
                List.of("collation", "hidden", "clustered").stream().noneMatch(index::containsKey))
        .filter(index -> getKey(index).values().stream().allMatch(BsonValue::isNumber))
        .filter(index -> !getKey(index).getFirstKey().contains("$"))
        .toList();
  }

  /** Returns the name of a BSON type in {@code indexName} that does not fit {@code field}. */
  public static @Nullable String findWrongType(
      MongoCollection<BsonDocument> collection, String indexName, Field field) {
    BsonValue value =
        collection
            .find(field.selectWrongTypes(), RawBsonDocument.class)
            .hintString(indexName)
            .first();
    for (String name : field.splitPath()) {
      value = value instanceof BsonDocument parent ? parent.get(name, BsonNull.VALUE) : value;
    }
    return value == null ? null : BsonTypes.getName(value.getBsonType());
  }
}
