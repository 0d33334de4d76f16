package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import dev.shunter.sandbox.engine.MongoDbServer;
import dev.shunter.systemtest.support.OldestEngines;
import java.util.Map;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(OldestEngines.class)
final class MongoOldestConformanceTest extends MongoConformanceTest {
  @Test
  void namesTheVersionThatACappedCollectionNeeds() {
    Map<String, Object> keys =
        Map.of("type", "mongodb", "uri", getConfiguration().get("uri"), "database", "capped");
    try (MongoClient client = ((MongoDbServer) getServer()).openClient();
        ConnectorHarness capped = new ConnectorHarness("capped", keys)) {
      MongoDatabase database = client.getDatabase("capped");
      database.runCommand(Document.parse("{create: 'log', capped: true, size: 10000}"));
      database.getCollection("log").insertOne(new Document("level", 1));
      capped.discoverTables();
      assertThatThrownBy(() -> capped.readRows("SELECT level FROM log"))
          .hasMessageContaining("needs MongoDB 8.0 or later to read a capped collection");
    }
  }
}
