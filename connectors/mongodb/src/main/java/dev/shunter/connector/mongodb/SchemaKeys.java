package dev.shunter.connector.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.connector.mongodb.schema.InferredFields;
import dev.shunter.connector.mongodb.schema.SchemaKeyHistory;
import dev.shunter.core.connector.InferredNames;
import dev.shunter.core.connector.InferredSchema;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;

/**
 * The keys of collections among the facts of {@code schema}. A collection that is created again, or
 * a view that is redefined, gets a new key.
 *
 * @param descriptions the result of listCollections, by name
 */
record SchemaKeys(InferredSchema schema, String database, Map<String, BsonDocument> descriptions) {
  private static final String ALIASES_KEY = "aliases";

  /**
   * The description of a time series has no UUID, and changes with its options. Stored facts may
   * have a key from that description, so the UUID of its buckets is an alias of the first such key.
   */
  String assignKey(String name, Map<String, BsonDocument> sources) {
    String describedKey = hashSources(name, sources, source -> source);
    String stableKey =
        hashSources(
            name,
            sources,
            source ->
                descriptions.getOrDefault(
                    "system.buckets." + source.getString("name").getValue(), source));
    if (stableKey.equals(describedKey)) {
      return stableKey;
    }
    Map<String, Set<String>> aliases = schema.getAttributes(ALIASES_KEY);
    if (aliases.get(stableKey) instanceof Set<String> keys) {
      return Collections.min(keys);
    }
    boolean isRecreated = aliases.values().stream().anyMatch(keys -> keys.contains(describedKey));
    String key = isRecreated ? stableKey : describedKey;
    schema.addAttribute(ALIASES_KEY, stableKey, key);
    return key;
  }

  /**
   * Removes the facts of those {@code candidates} that belong to no current collection, nor to one
   * from which a current collection has yet to inherit.
   */
  void removeObsoleteFacts(Set<String> candidates, Map<String, String> currentKeysByName) {
    Set<String> obsoleteKeys = new HashSet<>(candidates);
    obsoleteKeys.removeAll(Set.of(ALIASES_KEY, InferredNames.formatFactKey(database)));
    currentKeysByName.forEach(
        (name, currentKey) -> {
          SchemaKeyHistory history = new SchemaKeyHistory(schema, name);
          String latestKey = Objects.requireNonNullElse(history.findLatestKey(), currentKey);
          for (String key : List.of(currentKey, latestKey)) {
            obsoleteKeys.removeAll(
                Set.of(
                    key,
                    InferredNames.formatFactKey(key),
                    InferredFields.formatLiteralKey(key),
                    InferredFields.formatInheritedKey(key),
                    history.formatFactKey(key)));
          }
        });
    obsoleteKeys.forEach(schema::removeTable);
  }

  private String hashSources(
      String name, Map<String, BsonDocument> sources, UnaryOperator<BsonDocument> resolver) {
    BsonDocument identity = new BsonDocument();
    sources.forEach(
        (sourceName, description) -> {
          BsonDocument source = resolver.apply(description);
          identity.put(sourceName, source.getDocument("info", source).get("uuid", source));
        });
    return UUID.nameUUIDFromBytes((database + "." + name + identity.toJson()).getBytes(UTF_8))
        .toString();
  }
}
