package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mongodb.client.model.Updates;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.Conditions;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scope of dormant column names in subqueries. */
final class MongoInferredScopeTest extends MongoInferredFixture {
  /** DOC101. No query has named the inner subdocument. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT address FROM store.%s",
        "SELECT address FROM (SELECT * FROM store.%s) derived",
        "SELECT address FROM (store.%s CROSS JOIN (SELECT 1 AS n) one) joined",
        "SELECT address FROM (store.%s JOIN (SELECT 'Rome' AS address_city) one USING (address_city)) joined",
        "WITH common AS MATERIALIZED (TABLE store.%s) SELECT address FROM common"
      })
  void bindsADormantNameWithinItsSubquery(String template) throws Exception {
    String inner = createCollection("{address: {city: 'Rome'}}");
    String query = "SELECT (%s)->>'city' FROM (SELECT '{}'::jsonb AS address) outer_row";

    assertThat(readValue("learned", query.formatted(template.formatted(inner)))).isEqualTo("Rome");
  }

  /** DOC101. */
  @Test
  void keepsTheNameOfARemovedFieldInScopeUnlessASelectListHidesIt() throws Exception {
    String inner = createCollection("{city: 'Rome'}");
    String query = "SELECT (SELECT city FROM %s) FROM (SELECT 'Oslo' AS city) outer_row";

    replaceCollection(inner, "{$unset: 'city'}");

    assertFailure(query.formatted("store." + inner), "42703", "was not found");
    assertThat(readValue("learned", query.formatted("(SELECT _id FROM store." + inner + ") ids")))
        .isEqualTo("Oslo");
  }

  /** DOC101. */
  @Test
  void bindsASubdocumentOfAReplacementWithinItsSubquery() throws Exception {
    String outer = createCollection("{address: {city: 'Oslo'}}");
    String inner = createCollection("{address: {city: 'Rome'}}");
    for (String name : List.of(outer, inner)) {
      assertThat(readValue("learned", "SELECT count(address) FROM store." + name)).isEqualTo("1");
    }

    replaceCollection(inner, "{$match: {}}");
    triggerDiscovery();

    String query = "SELECT count(*) FROM store.%s WHERE address IN (SELECT address FROM store.%s)";
    assertThat(readValue("learned", query.formatted(outer, inner)))
        .as("the count after the replacement")
        .isEqualTo("0");
  }

  /** The rejected file names another server, whose collection also has the field n. */
  @Test
  void keepsNoColumnNameOfARejectedReload() throws Exception {
    String scans = createCollection("{number: 1}");
    String depots = createCollection("{}");
    String query =
        "SELECT (SELECT count(*) FROM store.%s WHERE number = n) FROM (SELECT 1 AS n) outer_row"
            .formatted(scans);
    assertThat(readValue("learned", query)).isEqualTo("1");

    Path file = sandbox.getDirectory().resolve(PLANNER).resolve("config.yaml");
    String configuration = Files.readString(file);
    try (MongoDeployment deployment = new MongoDeployment();
        Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      MongoDeployment.Server staging = deployment.startServer();
      staging.insertDocuments(scans, "{number: 1, n: 1}");
      Sql.executeStatement(connection, "CREATE VIEW reports.depots AS TABLE store." + depots);
      Files.writeString(file, configuration.replaceFirst("mongodb://[^/]+/", staging.getUri()));
      // Only a rejection that names the view shows that the other server was discovered.
      Conditions.waitUntil(
          "the reload is rejected for the view",
          MongoDeployment.TIMEOUT,
          () ->
              String.valueOf(
                      catchThrowable(
                          () -> Sql.executeStatement(connection, "SELECT pg_reload_conf()")))
                  .contains("reports.depots"));
    } finally {
      Files.writeString(file, configuration);
    }
    String marker = "marker" + collectionCount++;
    getCollection(scans).updateOne(new Document(), Updates.set(marker, 1));
    MongoDeployment.waitUntilServed(
        () -> readValue("learned", "SELECT %s FROM store.%s".formatted(marker, scans)));

    assertThat(readValue("learned", query)).isEqualTo("1");
  }

  /** SCALE4. Ten views that take 4 s each make a discovery as slow as 1,000 collections do. */
  @Test
  void waitsForASlowDiscoveryOfANewCollection() throws Exception {
    String source = createCollection("{}");
    Document stage =
        Document.parse(
            "{$set: {n: {$function: {body: 'function() { sleep(4000); return 1; }', args: [], lang: 'js'}}}}");
    List<String> views = IntStream.range(0, 10).mapToObj(index -> "slow" + index).toList();
    views.forEach(view -> client.getDatabase(BACKEND).createView(view, source, List.of(stage)));
    try {
      getCollection("arrivals").insertOne(new Document());

      assertThat(readValue("learned", "3min", "SELECT count(*) FROM store.arrivals"))
          .isEqualTo("1");
    } finally {
      views.forEach(view -> getCollection(view).drop());
      getCollection("departures").insertOne(new Document());
      MongoDeployment.waitUntilServed(() -> readValue("learned", "TABLE store.departures"));
    }
  }
}
