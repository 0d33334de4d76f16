package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.waitUntilServed;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** QRY1170: late reads of many rows. The mistyped row 0 is the only one that the joins exclude. */
final class MongoLateReadTest extends MongoInferredFixture {
  private static final int ROW_COUNT = 20_000;
  private static final String EXPECTED_SUM = String.valueOf(ROW_COUNT - 1);
  private static final String JOIN = " JOIN generate_series(1, %d) i ON i = ".formatted(ROW_COUNT);

  /** An array of all keys in each row exceeds the spill limit. */
  @Override
  SandboxOptions.Builder createSandboxOptions() {
    List<Map<String, String>> columns =
        Stream.of("id", "code", "n").map(name -> Map.of("name", name, "type", "bigint")).toList();
    return super.createSandboxOptions()
        .plannerSetting("limits.spill_size", "20MB")
        .plannerSetting("limits.copy_memory", "0MB")
        .plannerSetting("backends.store.tables", Map.of("keyless", Map.of("columns", columns)));
  }

  @BeforeAll
  void insertKeylessRows() throws Exception {
    getCollection("keyless")
        .insertMany(
            IntStream.range(0, ROW_COUNT)
                .mapToObj(
                    id -> new Document("id", id).append("code", id).append("n", id > 0 ? 1 : "n/a"))
                .toList());
    waitUntilServed(() -> readValue("pull", "SELECT count(*) FROM store.keyless"));
  }

  @Test
  void joinsManyRowsByPrimaryKey() throws Exception {
    String name = createPrices(ROW_COUNT);
    getCollection(name).updateOne(Filters.eq(0), Updates.set("n", "n/a"));

    assertThat(readValue("pull", "SELECT sum(n) FROM store." + name + JOIN + "_id"))
        .isEqualTo(EXPECTED_SUM);
  }

  @Test
  void readsManyRowsOfAViewWithoutAKey() throws Exception {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(
          connection, "CREATE VIEW reports.joined AS SELECT n FROM store.keyless" + JOIN + "id");
    }

    assertThat(readValue("pull", "SELECT sum(n) FROM reports.joined")).isEqualTo(EXPECTED_SUM);
  }

  @Test
  void sharesScansAmongTheValuesOfTwoJoinColumns() throws Exception {
    long initialReadCount = countReads();
    String query =
        "SELECT sum(n) FROM store.keyless JOIN generate_series(1, 500) i ON i = id AND code <= i";

    assertThat(readValue("pull", query)).isEqualTo("500");
    assertThat(countReads() - initialReadCount).isLessThan(500);
  }

  private long countReads() {
    return getCollection("keyless")
        .aggregate(List.of(Document.parse("{$collStats: {latencyStats: {}}}")))
        .first()
        .getEmbedded(List.of("latencyStats", "reads", "ops"), Long.class);
  }
}
