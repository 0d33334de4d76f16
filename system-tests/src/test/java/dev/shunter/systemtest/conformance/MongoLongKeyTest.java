package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.waitUntilServed;
import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.testing.KnownBug;
import java.sql.SQLException;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Late reads by 18 MB of keys. Only the row with {@code k = 0} has a mistyped value. */
final class MongoLongKeyTest extends MongoInferredFixture {
  private static final int ROW_COUNT = 20_000;

  @Override
  SandboxOptions.Builder createSandboxOptions() {
    return super.createSandboxOptions().plannerSetting("limits.copy_memory", "0MB");
  }

  @BeforeAll
  void insertRows() throws Exception {
    getCollection("pages")
        .insertMany(
            IntStream.range(0, ROW_COUNT)
                .mapToObj(
                    k -> new Document("_id", "x".repeat(900) + k).append("k", k).append("n", 1))
                .toList());
    waitUntilServed(() -> readValue("pull", "SELECT sum(n) FROM store.pages"));
    getCollection("pages").updateOne(Filters.eq("k", 0), Updates.set("n", "n/a"));
  }

  /** QRY1401. */
  @Test
  void reportsTheMismatchOfAJoinedRow() {
    assertThat(readJoinOutcome(0)).isEqualTo("HV004");
  }

  @Test
  @KnownBug(id = "QRY1170", symptom = "the outcome.*but was: \"HV004\"")
  void ignoresTheMismatchOfAnExcludedRow() {
    assertThat(readJoinOutcome(1)).as("the outcome").isEqualTo(String.valueOf(ROW_COUNT - 1));
  }

  /** Returns the sum over the rows from {@code firstKey} on, or the SQLSTATE of its error. */
  private String readJoinOutcome(int firstKey) {
    try {
      return readValue(
          "pull",
          "SELECT sum(n) FROM store.pages JOIN generate_series(%d, %d) i ON i = k"
              .formatted(firstKey, ROW_COUNT));
    } catch (SQLException error) {
      return error.getSQLState();
    }
  }
}
