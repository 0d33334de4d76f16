package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.waitUntilServed;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.sql.Connection;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;

/** QRY1211 and QRY1021: fields without a column that change the meaning of a query. */
final class MongoAbsentFieldTest extends MongoInferredFixture {
  private static final int ROW_COUNT = 3000;
  private static final int CHANGED_ID = 1500;
  private static final String COUNT_QUERY =
      "SELECT (SELECT count(*) FROM store.%s WHERE z = 7) FROM (VALUES (7)) o(z)";

  @Test
  void searchesAgainForEachExecution() throws Exception {
    String name = createPrices(ROW_COUNT);
    assertThat(readValue("learned", COUNT_QUERY.formatted(name))).isEqualTo("3000");

    getCollection(name).updateOne(Filters.eq(CHANGED_ID), Updates.set("z", 7));

    assertThat(readValue("learned", COUNT_QUERY.formatted(name))).isEqualTo("1");
  }

  @Test
  void bindsANewViewToTheField() throws Exception {
    String name = createPrices(ROW_COUNT);
    // The first discovery after the collection's own would read the field as a new document's.
    triggerDiscovery();
    getCollection(name).updateOne(Filters.eq(CHANGED_ID), Updates.set("z", 7));

    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(
          connection, "CREATE VIEW reports.counted AS " + COUNT_QUERY.formatted(name));
    }

    assertThat(readValue("learned", "TABLE reports.counted")).isEqualTo("1");
  }

  /** The query returns no document that has the field. */
  @Test
  void findsAFieldOfASubdocumentForATestOfTheWholeRow() throws Exception {
    String name = createPrices(ROW_COUNT);
    getCollection(name)
        .updateMany(
            Filters.empty(), Document.parse("{$set: {'owner.id': 1, 'owner.home.zip': 2}}"));
    String query = "SELECT t IS NOT NULL FROM store." + name + " t WHERE _id = 5";
    assertThat(readValue("learned", query)).isEqualTo("t");

    getCollection(name).updateOne(Filters.eq(CHANGED_ID), Updates.set("owner.home.city", "Oslo"));

    assertThat(readValue("learned", query)).isEqualTo("f");
  }

  /** Only a query that names it makes a column of a field inside a jsonb column. */
  @Test
  void keepsAnOuterColumnBesideAFieldOfAJsonColumn() throws Exception {
    getCollection("mixed")
        .insertMany(
            List.of(
                Document.parse("{k: 1, owner: {id: 2}}"), Document.parse("{k: 7, owner: 'none'}")));
    String query =
        "SELECT (SELECT count(*) FROM store.mixed WHERE k = owner_id) FROM (VALUES (7)) o(owner_id)";
    waitUntilServed(() -> readValue("learned", "SELECT count(*) FROM store.mixed"));

    assertThat(readValue("learned", query)).isEqualTo("1");
  }

  /** Each read of the document with the field takes longer than any search or sample may. */
  @Test
  @KnownBug(id = "QRY1211", symptom = "the documents with the field.*but was: \"3000\"")
  void findsTheFieldInATableWhoseScanTakesOverFiveSeconds() throws Exception {
    String name = createPrices(ROW_COUNT);
    Document delay =
        Document.parse(
            "{$match: {$expr: {$function: {lang: 'js', args: ['$z'],"
                + " body: 'function(z) { if (z) sleep(7000); return true; }'}}}}");
    client.getDatabase(BACKEND).createView("delayed", name, List.of(delay));
    try {
      waitUntilServed(() -> readValue("pull", "SELECT count(*) FROM store.delayed"));
      getCollection(name).updateOne(Filters.eq(CHANGED_ID), Updates.set("z", 7));

      assertThat(readValue("pull", COUNT_QUERY.formatted("delayed")))
          .as("the documents with the field")
          .isEqualTo("1");
    } finally {
      getCollection("delayed").drop();
    }
  }
}
