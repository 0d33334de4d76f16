package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;

/** A flattened subdocument whose path holds another type in some documents. */
final class MongoInferredMixedSubdocumentTest extends MongoInferredFixture {
  /** QRY921. The query does not read the document with the array. */
  @Test
  void returnsANewFieldThatAnotherDocumentHoldsInAnArray() throws Exception {
    String name = createPrices(30_000);
    getCollection(name).updateMany(Filters.lt("_id", 10), Updates.set("m", new Document("a", 1)));
    readValue("learned", "SELECT * FROM store.%s WHERE _id = 1".formatted(name));
    getCollection(name)
        .updateOne(Filters.eq(3000), Updates.set("m", List.of(new Document("added", "other"))));
    getCollection(name)
        .updateOne(Filters.eq(2000), Updates.set("m", new Document("added", "rare")));

    assertThat(
            readValue(
                "learned", "SELECT to_jsonb(t) FROM store.%s t WHERE _id = 2000".formatted(name)))
        .contains("added\": \"rare\"");
  }
}
