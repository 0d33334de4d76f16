package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.support.Http;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * QRY1023. The engine returns a default for a missing field and converts other types, but lets
 * MongoDB filter and sort the stored values.
 */
final class ClickHouseMongoEngineTest extends ClickHouseFixture {
  private final MongoDeployment deployment = new MongoDeployment();

  @BeforeAll
  void createTables() throws Exception {
    MongoDeployment.Server server = deployment.startServer();
    server.insertDocuments(
        "people",
        "{id: 1, n: 5, s: 'b'}",
        "{id: 2, s: 7}",
        "{id: 3, n: -1, s: 'a'}",
        "{id: 4, n: 9}");
    String arguments = "'%s%s', 'people'".formatted(server.getUri(), MongoDeployment.DATABASE);
    createDatabase(
        "CREATE TABLE @.people (id Int32, n Int32, s String) ENGINE = MongoDB(%s)"
            .formatted(arguments),
        "CREATE TABLE @.called AS mongodb(%s, 'id Int32, n Int32, s String')".formatted(arguments),
        "CREATE TABLE @.merged (id Int32, n Int32, s String) ENGINE = Merge('@', '^people$')",
        "CREATE VIEW @.viewed AS SELECT * FROM @.people",
        "CREATE TABLE @.merge_call AS merge('@', '^people$')",
        "CREATE VIEW @.merge_view AS SELECT * FROM merge('@', '^people$')",
        "CREATE TABLE @.sharded (id Int32, n Int32, s String) ENGINE = Distributed(local_shards, @, people)",
        "CREATE VIEW @.sharded_view AS SELECT * FROM @.sharded",
        "CREATE TABLE shard1.people AS @.people",
        "CREATE TABLE shard2.people AS @.people",
        "CREATE TABLE @.remote (id Int32, n Int32, s String) ENGINE = Distributed(shards, '', people)",
        "CREATE VIEW @.remote_view AS SELECT * FROM @.remote",
        "CREATE TABLE @.nested_call AS merge('@', '^merge_call$')",
        "CREATE TABLE @.merged_call (id Int32, n Int32, s String) ENGINE = Merge('@', '^nested_call$')",
        "CREATE TABLE @.amounts ORDER BY n AS SELECT toInt32(0) AS n");
    Http.postText(
        "http://127.0.0.1:%d/?database=%s"
            .formatted(getServer().getAddress().port(), getDatabase()),
        "CREATE TABLE one_argument AS merge('^people$')");
  }

  @AfterAll
  void stopMongoDb() {
    deployment.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT * FROM %s WHERE id = 1; 1|5|b
          SELECT count(*) FROM %s; 4
          SELECT id FROM %s WHERE n = 0; 2
          SELECT id FROM %s WHERE s = '7'; 2
          SELECT id FROM %s WHERE n + 1 = 10 LIMIT 1; 4
          SELECT id FROM %s ORDER BY n LIMIT 1; 3
          SELECT sum(n) FROM %s WHERE id > 1; 8
          SELECT id FROM %s JOIN amounts USING (n); 2
          """)
  void evaluatesAQueryOnTheReturnedValues(String template, String expectedRow) {
    for (String user : List.of("default", "exact_read_only")) {
      try (ConnectorHarness own = createHarness(Map.of("user", user))) {
        for (String relation : List.of("people", "called", "merged", "viewed")) {
          assertThat(own.readRows(template.formatted(relation)))
              .as("%s as %s", relation, user)
              .containsExactly(expectedRow);
        }
      }
    }
  }

  /** QRY1273 and QRY1534. Both shards read the same collection. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "merge_call",
        "merge_view",
        "sharded",
        "sharded_view",
        "remote",
        "remote_view",
        "one_argument",
        "nested_call",
        "merged_call"
      })
  void evaluatesAConditionAboveAnIndirectRead(String relation) {
    for (String user : List.of("without_indexes", "exact_read_only")) {
      try (ConnectorHarness own = createHarness(Map.of("user", user))) {
        assertThat(own.readRows("SELECT * FROM %s WHERE id = 1".formatted(relation)))
            .as(user)
            .containsOnly("1|5|b");
        assertThat(own.readRows("SELECT id FROM %s WHERE n = 0".formatted(relation)))
            .as(user)
            .containsOnly("2");
      }
    }
  }
}
