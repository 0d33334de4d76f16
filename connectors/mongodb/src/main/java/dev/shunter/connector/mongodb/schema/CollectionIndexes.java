package dev.shunter.connector.mongodb.schema;

import com.mongodb.client.MongoCollection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** The indexes of one collection that cover all its documents. */
public final class CollectionIndexes {
  private final MongoCollection<BsonDocument> collection;
  private final List<BsonDocument> descriptions;

  /** {@code allDescriptions} is the result of the command listIndexes. */
  public CollectionIndexes(
      MongoCollection<BsonDocument> collection, List<BsonDocument> allDescriptions) {
    this.collection = collection;
    descriptions =
        allDescriptions.stream()
            .filter(index -> !index.containsKey("partialFilterExpression"))
            .toList();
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
    return listOrderedKeys().stream().map(key -> List.copyOf(key.keySet())).toList();
  }

  /** Returns the key of one ordered index for each path with which one starts. */
  public Map<String, BsonDocument> getKeysByFirstPath() {
    return listOrderedKeys().stream()
        .collect(
            Collectors.toUnmodifiableMap(BsonDocument::getFirstKey, key -> key, (key, _) -> key));
  }

  /** Searches each index for a leading value of a wrong type, which takes a few seeks. */
  public Set<String> findTrustedPaths(List<Field> fields) {
    Set<String> paths = new HashSet<>();
    listPaths().forEach(paths::addAll);
    Map<String, BsonDocument> keys = getKeysByFirstPath();
    for (Field field : fields) {
      if (field.isComparable()
          && keys.get(field.path()) instanceof BsonDocument key
          && findWrongType(collection, key, field) != null) {
        paths.remove(field.path());
      }
    }
    return Set.copyOf(paths);
  }

  private List<BsonDocument> listOrderedKeys() {
    return descriptions.stream()
        .filter(
            index ->
                List.of("collation", "hidden", "clustered").stream().noneMatch(index::containsKey))
        .map(index -> index.getDocument("key"))
        .filter(key -> key.values().stream().allMatch(direction -> direction.isNumber()))
        .filter(key -> !key.getFirstKey().contains("$"))
        .toList();
  }

  /** Returns the name of a BSON type in the index {@code key} that does not fit {@code field}. */
  public static @Nullable String findWrongType(
      MongoCollection<BsonDocument> collection, BsonDocument key, Field field) {
    BsonValue value = collection.find(field.selectWrongTypes()).hint(key).first();
    for (String name : field.splitPath()) {
      value = value instanceof BsonDocument parent ? parent.get(name, BsonNull.VALUE) : value;
    }
    return value == null ? null : BsonTypes.getName(value.getBsonType());
  }
}
