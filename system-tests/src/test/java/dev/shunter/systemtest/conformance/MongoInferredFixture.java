package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.waitUntilServed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Indexes;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.engine.MongoDbServer;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;

/** The base of tests that query inferred MongoDB collections through a planner. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class MongoInferredFixture {
  static final String BACKEND = MongoDeployment.DATABASE;
  static final String PLANNER = "planner1";

  Sandbox sandbox;
  MongoClient client;
  int collectionCount;

  @BeforeAll
  void startSandbox() {
    sandbox = Sandbox.up(createSandboxOptions().build());
    client = ((MongoDbServer) sandbox.getBackendServer(BACKEND)).openClient();
    getCollection("quotes").insertOne(Document.parse("{amount: NumberDecimal('10.5')}"));
  }

  SandboxOptions.Builder createSandboxOptions() {
    return MongoDeployment.createSandboxOptions().plannerCount(1).plannerJavaOptions("-Xmx512m");
  }

  @AfterAll
  void stopSandbox() {
    try (Sandbox _ = sandbox;
        MongoClient _ = client) {
      // Both are closed, even if one of them was never created.
    }
  }

  void assertFailure(String query, String expectedState, String expectedText) {
    assertThat(catchThrowable(() -> readValue("learned", query)))
        .hasMessageContaining(expectedText)
        .hasFieldOrPropertyWithValue("SQLState", expectedState);
  }

  /** The query of an unknown table waits for a discovery of the whole database. */
  void triggerDiscovery() throws SQLException {
    createCollection("{}");
  }

  /** Returns the name of a new collection with {@code document} that the planner has discovered. */
  String createCollection(String document) throws SQLException {
    String name = "documents" + collectionCount++;
    getCollection(name).insertOne(Document.parse(document));
    assertThat(readValue("learned", "SELECT count(*) FROM store." + name)).isEqualTo("1");
    return name;
  }

  /** Returns once the planner has discovered the replacement, which a new field enforces. */
  void replaceCollection(String name, String stage) throws SQLException {
    String marker = "marker" + collectionCount++;
    getCollection(name)
        .aggregate(
            List.of(
                Document.parse(stage),
                new Document("$set", new Document(marker, 1)),
                new Document("$out", name)))
        .toCollection();
    assertThat(readValue("learned", "SELECT %s FROM store.%s".formatted(marker, name)))
        .isEqualTo("1");
  }

  /** Returns the name of a new collection that the planner has sampled, with an indexed price. */
  String createPrices(int documentCount) throws Exception {
    String name = "prices" + collectionCount++;
    getCollection("staging")
        .insertMany(
            IntStream.range(0, documentCount)
                .mapToObj(id -> new Document("_id", id).append("price", id % 100).append("n", 1))
                .toList());
    getCollection("staging").createIndex(Indexes.ascending("price"));
    getCollection("staging").renameCollection(new MongoNamespace(BACKEND, name));
    waitUntilServed(() -> readValue("learned", "SELECT * FROM store." + name + " LIMIT 1"));
    return name;
  }

  MongoCollection<Document> getCollection(String name) {
    return client.getDatabase(BACKEND).getCollection(name);
  }

  String readValue(String policy, String query) throws SQLException {
    return readValue(policy, "60s", query);
  }

  String readValue(String policy, String timeout, String query) throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "SET statement_timeout = '%s'; SET shunter.policy = %s".formatted(timeout, policy));
      return Queries.readValue(connection, query);
    }
  }
}
