package dev.shunter.connector.mongodb.schema;

import java.util.Set;

/** What a fragment or its query assumes about a collection and its indexes. */
public sealed interface IndexAssumption {
  /** A collection, or a view and its sources, is the discovered one or an equivalent. */
  record SourceIdentities(CollectionHandle collection) implements IndexAssumption {}

  /** An index makes the combination of {@code paths} unique. */
  record UniqueKey(String collection, Set<String> paths) implements IndexAssumption {}

  /** The index {@code indexName} has no value of another type, which a search would skip. */
  record SearchedField(String collection, Field field, String indexName)
      implements IndexAssumption {}
}
