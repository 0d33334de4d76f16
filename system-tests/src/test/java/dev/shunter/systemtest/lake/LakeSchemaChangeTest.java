package dev.shunter.systemtest.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.systemtest.support.LakeFiles;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A query sees the tables and columns that the lake's files have, without a periodic discovery. */
final class LakeSchemaChangeTest {
  @TempDir static Path scratchDirectory;
  private static Sandbox sandbox;
  private static LakeFiles lake;

  @BeforeAll
  static void startServers() {
    sandbox =
        Sandbox.up(
            SharedFixtures.createEmptySandboxOptions(
                    "lake-changes", Map.of("lake", BackendKind.LAKE))
                .plannerSetting("backends.lake.tables.days.path", "days")
                .build());
    lake = new LakeFiles(sandbox, scratchDirectory);
  }

  @AfterAll
  static void stopServers() {
    sandbox.close();
  }

  /** KA11. */
  @Test
  void seesANewOrWiderColumnInAnotherPartition() throws Exception {
    for (int day = 0; day < 14; day++) {
      lake.putFile("days/day=" + day + "/0.parquet", "SELECT 7 AS v, 0 AS w");
    }
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      String division = "SELECT max(v) / 2 FROM lake.days WHERE day = 4";
      assertThat(Queries.readValue(connection, division)).isEqualTo("3");
      lake.putFile("days/day=3/1.parquet", "SELECT 0.5::DOUBLE AS v");
      assertThat(Queries.readValue(connection, division)).isEqualTo("3.5");
      lake.putFile("days/day=3/2.parquet", "SELECT 1 AS added");
      assertThat(Queries.readValue(connection, "SELECT to_jsonb(d) FROM lake.days d WHERE day = 4"))
          .contains("\"added\": null");
    }
  }

  /** KA14. */
  @Test
  void refusesADirectoryThatGainsASecondDataset() throws Exception {
    lake.putFile("finance/invoices_2024.parquet", "SELECT 1 AS amount");
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      assertThat(Queries.readValue(connection, "SELECT sum(amount) FROM lake.finance"))
          .isEqualTo("1");
      lake.putFile("finance/refunds_2024.parquet", "SELECT 2 AS amount");
      assertThatThrownBy(
              () -> Queries.readValue(connection, "SELECT sum(amount) FROM lake.finance"))
          .hasMessageContaining("{\"finance\": {path: \"finance/\"}}");
      assertThatThrownBy(
              () -> Queries.readValue(connection, "SELECT sum(amount) FROM lake.finance_refunds"))
          .hasMessageContaining(
              "{\"finance_refunds\": {path: \"finance/\", files: [\"refunds_#.parquet\"]}}");
    }
  }

  /** ANS1. */
  @Test
  void joinsNaturallyOnANewColumn() throws Exception {
    lake.putFile("parcels/0.parquet", "SELECT 1 AS id, 0 AS unread");
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      String query = "SELECT count(*) FROM lake.parcels NATURAL JOIN (VALUES (1, 1)) AS o(id, v)";
      assertThat(Queries.readValue(connection, query)).isEqualTo("1");
      lake.putFile("parcels/0.parquet", "SELECT 1 AS id, 0 AS unread, 2 AS v");
      assertThat(Queries.readValue(connection, query)).isEqualTo("0");
    }
  }
}
