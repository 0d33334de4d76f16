package dev.shunter.connector.mongodb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.connector.mongodb.schema.ReleasedCollections;
import dev.shunter.core.inference.InferredCatalog;
import dev.shunter.core.inference.ReleasedFacts;
import dev.shunter.core.inference.SchemaKey;
import dev.shunter.core.text.Texts;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.bson.BsonDocument;

/**
 * The keys of collections in {@code catalog}. A collection that is created again, or a view that is
 * redefined, gets a new identity.
 *
 * @param descriptions the result of listCollections, by name
 */
record SchemaKeys(
    InferredCatalog catalog, String database, Map<String, BsonDocument> descriptions) {
  /** Returns the key of collection {@code name}, after migrating an earlier release's columns. */
  SchemaKey resolveKey(String name, Map<String, BsonDocument> sources) {
    // The description of a time series has no UUID, and changes with its options.
    String identity =
        hashSources(
            name,
            sources,
            source ->
                descriptions.getOrDefault(
                    "system.buckets." + source.getString("name").getValue(), source));
    SchemaKey key = new SchemaKey(formatEntryName(name), identity);
    catalog.migrateTable(
        key.table(),
        facts ->
            new ReleasedCollections(facts)
                .migrateCollection(
                    name, findReleasedScope(facts, name, sources, identity), identity));
    return key;
  }

  /**
   * Commits a table name for each of {@code collectionNames}, and returns them by collection.
   *
   * @param reservedNames the names of all other tables
   */
  Map<String, String> commitTableNames(List<String> collectionNames, Set<String> reservedNames) {
    SchemaKey key = createDatabaseKey(collectionNames);
    catalog.migrateTable(
        key.table(),
        facts -> {
          SequencedMap<String, String> preferredNames = new TreeMap<>();
          collectionNames.forEach(name -> preferredNames.put(name, name));
          preferredNames.keySet().retainAll(facts.getNameRanks(database).keySet());
          return facts.migrateTableNames(database, key.identity(), preferredNames, reservedNames);
        });
    return catalog.commitTableNames(key, collectionNames, name -> name, reservedNames);
  }

  /** Each set of names is an identity, so that the name of a dropped collection is dormant. */
  SchemaKey createDatabaseKey(List<String> collectionNames) {
    byte[] names = String.join("$", collectionNames).getBytes(UTF_8);
    return new SchemaKey(database, UUID.nameUUIDFromBytes(names).toString());
  }

  /** Tests whether {@code name} exceeds 63 bytes, or is bound to a collection with such a name. */
  boolean needsTableName(String name) {
    return !Texts.truncateName(name).equals(name)
        || catalog.getTable(database).pathsByName().containsKey(name);
  }

  /** Returns those of {@code entryNames} that belong to no current collection. */
  Set<String> selectDroppedEntries(Set<String> entryNames) {
    Set<String> droppedNames = new HashSet<>(entryNames);
    droppedNames.remove(database);
    descriptions.keySet().forEach(name -> droppedNames.remove(formatEntryName(name)));
    return droppedNames;
  }

  private String formatEntryName(String collectionName) {
    return database + "." + collectionName;
  }

  /** The facts of a time series have the scope of its first description. */
  private String findReleasedScope(
      ReleasedFacts facts, String name, Map<String, BsonDocument> sources, String identity) {
    Map<String, Set<String>> aliases = facts.getAttributes("aliases");
    if (aliases.get(identity) instanceof Set<String> scopes) {
      return Collections.min(scopes);
    }
    String describedScope = hashSources(name, sources, source -> source);
    boolean isRecreated =
        aliases.values().stream().anyMatch(scopes -> scopes.contains(describedScope));
    return isRecreated ? identity : describedScope;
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
