package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.waitUntilServed;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.engine.MongoDbServer;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;

/** What one planner infers reaches the others, and outlasts the documents and the process. */
final class MongoSchemaReplicationTest {
  private static final String COLUMNS_QUERY =
      "SELECT string_agg(column_name || ' ' || data_type, ', ' ORDER BY ordinal_position)"
          + " FROM information_schema.columns WHERE table_name = 'items'";
  private static final String EXPECTED_COLUMNS =
      "_id bigint, price double precision, ship_to_city text";

  @Test
  void sharesAndKeepsInferredColumns() throws Exception {
    try (Sandbox sandbox = startSandbox();
        MongoClient client = ((MongoDbServer) sandbox.getServers().getLast()).openClient()) {
      MongoCollection<Document> items = client.getDatabase("store").getCollection("items");
      items.insertMany(
          IntStream.range(0, 2000)
              .mapToObj(id -> new Document("_id", id).append("price", 7))
              .toList());
      for (int plannerIndex = 0; plannerIndex < 2; plannerIndex++) {
        assertThat(queryText(sandbox, plannerIndex, "SELECT max(price) FROM store.items"))
            .isEqualTo("7");
      }

      // No later sample reads this document.
      items.replaceOne(
          new Document("_id", 1000), Document.parse("{price: 7.5, ship_to: {city: 'Ulm'}}"));
      assertThat(queryText(sandbox, 0, "SELECT price FROM store.items WHERE price = 7.5"))
          .isEqualTo("7.5");
      assertThat(queryText(sandbox, 0, "SELECT max(ship_to_city) FROM store.items"))
          .isEqualTo("Ulm");
      assertThatThrownBy(() -> queryText(sandbox, 0, "SELECT absent FROM store.items"))
          .hasFieldOrPropertyWithValue("SQLState", "42703");
      items.deleteMany(new Document());
      items.insertOne(Document.parse("{_id: 1, price: 'seven'}"));
      waitUntil(
          "the other planner has the columns",
          Duration.ofSeconds(60),
          () -> queryText(sandbox, 1, COLUMNS_QUERY).equals(EXPECTED_COLUMNS));

      String plannerName = sandbox.getCluster().planners().getFirst().name();
      sandbox.kill(plannerName);
      sandbox.start(plannerName);
      assertThat(queryText(sandbox, 0, COLUMNS_QUERY)).isEqualTo(EXPECTED_COLUMNS);
    }
  }

  /** DOC84. No running planner has seen the former collection. */
  @Test
  void keepsColumnNamesOfACollectionReplacedDuringARestart() throws Exception {
    try (Sandbox sandbox = startSandbox();
        MongoClient client = ((MongoDbServer) sandbox.getServers().getLast()).openClient()) {
      MongoCollection<Document> items = client.getDatabase("store").getCollection("items");
      items.insertOne(Document.parse("{_id: 1, user: {id: 'nested'}}"));
      waitUntilServed(() -> queryText(sandbox, 0, "SELECT user_id FROM store.items"));
      items.updateOne(new Document(), Document.parse("{$set: {user_id: 'flat'}}"));
      String query = "SELECT user_id || '/' || user_id_ FROM store.items";
      assertThat(queryText(sandbox, 0, query)).isEqualTo("nested/flat");
      try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
        connection.createStatement().execute("CREATE VIEW public.user_ids AS " + query);
      }

      sandbox.getCluster().planners().forEach(planner -> sandbox.kill(planner.name()));
      items.aggregate(List.of(new Document("$out", "items"))).toCollection();
      sandbox.getCluster().planners().forEach(planner -> sandbox.start(planner.name()));

      waitUntilServed(() -> queryText(sandbox, 0, "TABLE public.user_ids"));
      assertThat(queryText(sandbox, 0, "TABLE public.user_ids")).isEqualTo("nested/flat");
      waitUntilServed(() -> queryText(sandbox, 1, "TABLE public.user_ids"));
      assertThat(queryText(sandbox, 1, query)).isEqualTo("nested/flat");
    }
  }

  /** KA18. The second planner meets the field as a text, directly after the first one's answer. */
  @Test
  void keepsTheTypeThatOnePlannerHasServed() throws Exception {
    try (Sandbox sandbox = startSandbox();
        MongoClient client = ((MongoDbServer) sandbox.getServers().getLast()).openClient()) {
      MongoCollection<Document> items = client.getDatabase("store").getCollection("items");
      items.insertOne(new Document("_id", 1));
      for (int plannerIndex = 0; plannerIndex < 2; plannerIndex++) {
        int index = plannerIndex;
        waitUntilServed(() -> queryText(sandbox, index, "SELECT _id FROM store.items"));
      }
      for (int round = 0; round < 3; round++) {
        String field = "f" + round;
        String query = "SELECT pg_typeof(max(%s))::text FROM store.items WHERE _id = 0";
        items.replaceOne(new Document("_id", 1), new Document(field, 1));
        waitUntilServed(() -> queryText(sandbox, 0, query.formatted(field)));
        items.replaceOne(new Document("_id", 1), new Document(field, "one"));

        assertThat(queryText(sandbox, 1, query.formatted(field))).isEqualTo("bigint");
        assertThat(queryText(sandbox, 0, query.formatted(field))).isEqualTo("bigint");
      }
    }
  }

  @Test
  void servesAWideningAndARenameOnEveryPlannerAtOnce() throws Exception {
    try (Sandbox sandbox = startSandbox();
        MongoClient client = ((MongoDbServer) sandbox.getServers().getLast()).openClient()) {
      MongoCollection<Document> items = client.getDatabase("store").getCollection("items");
      items.insertOne(Document.parse("{_id: 1, price: 7}"));
      String query = "SELECT pg_typeof(max(price))::text FROM store.items WHERE _id < 0";
      waitUntilServed(() -> queryText(sandbox, 0, query));
      waitUntilServed(() -> queryText(sandbox, 1, query));
      items.insertOne(Document.parse("{_id: 2, price: 7.5, n: 1}"));

      assertThat(queryText(sandbox, 0, "SELECT max(price) FROM store.items")).isEqualTo("7.5");
      assertThat(queryText(sandbox, 1, query)).isEqualTo("double precision");

      queryText(sandbox, 0, "SELECT shunter.rename_column('store.items', 'price', 'cost')");
      assertThatThrownBy(() -> queryText(sandbox, 1, query)).hasMessageContaining("was renamed");
    }
  }

  private static Sandbox startSandbox() {
    return Sandbox.up(MongoDeployment.createSandboxOptions().plannerCount(2).build());
  }

  private static String queryText(Sandbox sandbox, int plannerIndex, String query)
      throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, plannerIndex);
        ResultSet rows = connection.createStatement().executeQuery(query)) {
      rows.next();
      return rows.getString(1);
    }
  }
}
