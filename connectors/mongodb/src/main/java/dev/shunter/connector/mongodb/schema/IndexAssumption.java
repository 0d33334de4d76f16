package dev.shunter.connector.mongodb.schema;

import java.util.Map;
import java.util.Set;
import org.bson.BsonValue;

/** What a fragment or its query assumes about a collection and its indexes. */
public sealed interface IndexAssumption {
  /** A collection, or a view and its sources, is still the one that was discovered. */
  record SourceIdentities(Map<String, BsonValue> identitiesByName) implements IndexAssumption {}

  /** An index makes the combination of {@code paths} unique. */
  record UniqueKey(String collection, Set<String> paths) implements IndexAssumption {}

  /** The index {@code indexName} has no value of another type, which a search would skip. */
  record SearchedField(String collection, Field field, String indexName)
      implements IndexAssumption {}
}
