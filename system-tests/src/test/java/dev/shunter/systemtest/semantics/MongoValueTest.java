package dev.shunter.systemtest.semantics;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.BackendServer;
import dev.shunter.sandbox.engine.MongoDbServer;
import java.time.ZonedDateTime;
import java.util.Map;
import org.bson.Document;

/** PUB34 shows on versions before 8.3. */
class MongoValueTest extends PushedValueSuite {
  MongoValueTest() {
    super(BackendKind.DOCUMENT_STORE, 1000);
  }

  @Override
  Map<String, Object> createTable(
      BackendServer server, String name, Type type, Map<Integer, Sample> samplesById) {
    Map<Integer, Object> values = DriverValues.convertSamples(type, samplesById);
    if (values.isEmpty()) {
      return null;
    }
    try (MongoClient client = ((MongoDbServer) server).openClient()) {
      MongoCollection<Document> collection = client.getDatabase(BACKEND).getCollection(name);
      collection.createIndex(new Document("id", 1));
      values.forEach(
          (id, value) ->
              collection.insertOne(
                  new Document("id", id)
                      .append(
                          "v", value instanceof ZonedDateTime time ? time.toInstant() : value)));
    }
    return Map.of("columns", declareColumns(Types.formatName(type)));
  }
}
