package dev.shunter.connector.mongodb.schema;

import java.util.Set;
import org.bson.BsonDocument;

/** What a fragment or its query assumes about the indexes of a collection. */
public sealed interface IndexAssumption {
  /** An index makes the combination of {@code paths} unique. */
  record UniqueKey(String collection, Set<String> paths) implements IndexAssumption {}

  /** The index {@code indexKey} has no value of another type, which a search would skip. */
  record SearchedField(String collection, Field field, BsonDocument indexKey)
      implements IndexAssumption {}
}
