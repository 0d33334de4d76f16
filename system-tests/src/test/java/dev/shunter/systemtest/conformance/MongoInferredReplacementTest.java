package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The inferred columns of a replaced collection. */
final class MongoInferredReplacementTest extends MongoInferredFixture {
  /** DOC81. No sample reaches the document, since it is not among the newest 100,000. */
  @Test
  void keepsARareFieldOfAReplacedCollection() throws Exception {
    String name = createPrices(102_000);
    MongoCollection<Document> collection = getCollection(name);
    collection.updateOne(Filters.eq(1500), Updates.set("rare", 5));
    collection.updateOne(Filters.eq(1600), Updates.set("removed", 2));
    Document output = new Document("$out", name);

    collection.aggregate(List.of(output)).toCollection();
    assertThat(readValue("learned", "SELECT sum(rare) + sum(removed) FROM store." + name))
        .isEqualTo("7");

    collection.aggregate(List.of(new Document("$unset", "removed"), output)).toCollection();
    assertThat(readValue("learned", "SELECT to_jsonb(t) FROM store." + name + " t WHERE _id = 1"))
        .contains("rare")
        .doesNotContain("removed");
  }

  /** DOC85. No sample adds a column for a flattened subdocument or for the key of a map. */
  @ParameterizedTest
  @CsvSource({"address->>'city', address", "labels_city, labels"})
  void answersAViewOfANamedColumnAfterAReplacement(String expression, String field)
      throws Exception {
    String name = "places" + collectionCount++;
    Document labels = new Document("city", "Oslo");
    IntStream.range(0, 100).forEach(index -> labels.append("key" + index, index));
    Document document =
        new Document("address", new Document("city", "Oslo")).append("labels", labels);
    String restoringStage = new Document("$set", document).toJson();
    getCollection(name).insertOne(document);
    assertThat(readValue("learned", "SELECT count(*) FROM store." + name)).isEqualTo("1");
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP VIEW cities AS SELECT %s AS city FROM store.%s".formatted(expression, name));

      replaceCollection(name, restoringStage);
      assertThat(Queries.readValue(connection, "SELECT city FROM cities")).isEqualTo("Oslo");

      replaceCollection(name, "{$unset: '%s'}".formatted(field));
      assertThat(catchThrowable(() -> Queries.readValue(connection, "SELECT city FROM cities")))
          .hasFieldOrPropertyWithValue("SQLState", "42703");

      replaceCollection(name, restoringStage);
      assertThat(Queries.readValue(connection, "SELECT city FROM cities")).isEqualTo("Oslo");
    }
  }

  /** DOC90. Replacements are more frequent than discoveries. */
  @ParameterizedTest
  @ValueSource(strings = {"address", "address_city_"})
  void answersBesideReplacementsWithEqualDocuments(String column) throws Exception {
    String name = createCollection("{address: {city: 'Oslo'}}");
    if (column.endsWith("_")) {
      getCollection(name).updateOne(new Document(), Updates.set("address_city", "Bergen"));
    }
    String query = "SELECT count(%s) FROM store.%s".formatted(column, name);
    assertThat(readValue("learned", query)).isEqualTo("1");

    AtomicBoolean isStopped = new AtomicBoolean();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> replacements =
          executor.submit(
              () -> {
                for (int round = 0; round < 200 && !isStopped.get(); round++) {
                  getCollection(name).aggregate(List.of(new Document("$out", name))).toCollection();
                  TimeUnit.MILLISECONDS.sleep(50);
                }
                return null;
              });
      try {
        do {
          assertThat(readValue("learned", query)).isEqualTo("1");
        } while (!replacements.isDone());
      } finally {
        isStopped.set(true);
      }
      replacements.get();
    }
  }

  /** DOC91. */
  @Test
  void dropsAFlattenedColumnThatAReplacementDoesNotFit() throws Exception {
    String name = createCollection("{_id: 1, address: {city: 'Oslo'}}");
    getCollection(name).insertOne(Document.parse("{_id: 2}"));
    assertThat(readValue("learned", "SELECT count(address) FROM store." + name)).isEqualTo("1");

    replaceCollection(name, "{$set: {address: {$ifNull: ['$address', 'unknown']}}}");

    assertThat(readValue("learned", "SELECT to_jsonb(t) FROM store." + name + " t WHERE _id = 2"))
        .contains("unknown")
        .doesNotContain("address_city");
  }

  /** DOC100. */
  @Test
  void findsASubdocumentAfterAnUndiscoveredReplacement() throws Exception {
    String name = createCollection("{address: {city: 'Oslo'}}");

    getCollection(name).aggregate(List.of(new Document("$out", name))).toCollection();

    assertThat(readValue("learned", "SELECT count(address) FROM store." + name)).isEqualTo("1");
  }
}
