package dev.shunter.connector.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Reads MongoDB's descriptions of collections and of their indexes. */
final class CollectionDescriptions {
  private static final int NAMESPACE_NOT_FOUND_CODE = 26;

  /** The stages whose output for a document depends on no other input document. */
  private static final Set<String> PER_DOCUMENT_STAGES =
      Set.of(
          "$addFields",
          "$graphLookup",
          "$lookup",
          "$match",
          "$project",
          "$redact",
          "$replaceRoot",
          "$replaceWith",
          "$set",
          "$unset",
          "$unwind");

  private CollectionDescriptions() {}

  static List<BsonDocument> listCollections(MongoDatabase database, BsonDocument filter) {
    try {
      return database.listCollections(BsonDocument.class).filter(filter).into(new ArrayList<>());
    } catch (MongoCommandException exception) {
      if (exception.getErrorCode() != MongoErrors.UNAUTHORIZED_CODE) {
        throw exception;
      }
      // A user with privileges on single collections may list only their names and types.
      return readFirstBatch(
          database,
          BsonDocument.parse("{listCollections: 1, authorizedCollections: true, nameOnly: true}")
              .append("filter", filter));
    }
  }

  /** Returns a value that changes if the collection is replaced, or the view is redefined. */
  static BsonValue getIdentity(BsonDocument description) {
    BsonDocument options = description.getDocument("options", new BsonDocument());
    BsonDocument identity = new BsonDocument("type", description.get("type"));
    identity.putAll(description.getDocument("info", new BsonDocument()));
    identity.keySet().retainAll(List.of("type", "uuid"));
    for (String name : List.of("viewOn", "pipeline", "collation", "capped")) {
      identity.put(name, options.get(name, new BsonArray()));
    }
    return identity;
  }

  /**
   * Tests whether a backward scan only reverses the documents. MongoDB applies a view's hint to the
   * scan below its pipeline, and refuses one beside {@code $text}.
   */
  static boolean isReversible(BsonDocument description) {
    if (!description.getString("type").getValue().equals("view")) {
      return true;
    }
    return description.getDocument("options", new BsonDocument()).get("pipeline")
            instanceof BsonArray stages
        && stages.stream()
            .map(BsonValue::asDocument)
            .allMatch(
                stage ->
                    PER_DOCUMENT_STAGES.contains(stage.getFirstKey())
                        && !stage.toJson().contains("\"$text\""));
  }

  /** Omits the indexes that are being built. A user who may not list indexes gets none. */
  static List<BsonDocument> listIndexes(MongoDatabase database, String collectionName) {
    BsonDocument command =
        new BsonDocument("listIndexes", new BsonString(collectionName))
            .append("includeBuildUUIDs", BsonBoolean.TRUE);
    try {
      return readFirstBatch(database, command).stream()
          .filter(index -> !index.containsKey("buildUUID"))
          .map(index -> index.getDocument("spec", index))
          .toList();
    } catch (MongoCommandException exception) {
      if (exception.getErrorCode() != MongoErrors.UNAUTHORIZED_CODE
          && exception.getErrorCode() != NAMESPACE_NOT_FOUND_CODE) {
        throw exception;
      }
      return List.of();
    }
  }

  static List<BsonDocument> readFirstBatch(MongoDatabase database, BsonDocument command) {
    return database
        .runCommand(command, BsonDocument.class)
        .getDocument("cursor")
        .getArray("firstBatch")
        .stream()
        .map(BsonValue::asDocument)
        .toList();
  }
}
