package dev.shunter.connector.mongodb.schema;

import dev.shunter.core.connector.InferredSchema;
import java.util.Comparator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The order of the schema keys that one collection name has had. It is stored among the facts, so
 * that a restarted planner knows which collection was replaced.
 */
public record SchemaKeyHistory(InferredSchema schema, String collectionName) {
  private static final String SEQUENCE_FIELD = "sequence";

  /**
   * Each entry has its own key, so that it can be removed. No collection name has a dollar sign.
   */
  public String formatFactKey(String schemaKey) {
    return "history:" + collectionName + "$" + schemaKey;
  }

  public @Nullable String findLatestKey() {
    String prefix = formatFactKey("");
    return schema.listTables(prefix).stream()
        .map(factKey -> factKey.substring(prefix.length()))
        .max(Comparator.comparingLong(this::getSequenceNumber).thenComparing(key -> key))
        .orElse(null);
  }

  boolean containsKey(String schemaKey) {
    return getSequenceNumber(schemaKey) > 0;
  }

  void recordLatestKey(String schemaKey) {
    String latestKey = findLatestKey();
    if (!schemaKey.equals(latestKey)) {
      long sequenceNumber = latestKey == null ? 1 : getSequenceNumber(latestKey) + 1;
      schema.addAttribute(formatFactKey(schemaKey), SEQUENCE_FIELD, Long.toString(sequenceNumber));
    }
  }

  private long getSequenceNumber(String schemaKey) {
    return schema
        .getAttributes(formatFactKey(schemaKey))
        .getOrDefault(SEQUENCE_FIELD, Set.of())
        .stream()
        .mapToLong(Long::parseLong)
        .max()
        .orElse(0);
  }
}
