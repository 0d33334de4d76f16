package dev.shunter.systemtest.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.SeaweedFsServer;
import dev.shunter.systemtest.support.Conditions;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Aggregations of a large lake table on three planners agree with those on one. */
final class LakeDistributionTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(id), avg(amount), min(label), count(DISTINCT kind) FROM lake.facts",
          "SELECT upper(label), count(*) FILTER (WHERE id % 2 = 0), max(amount) FROM lake.facts WHERE kind IN (1, 5, 9) GROUP BY 1 HAVING count(*) > 1",
          "SELECT max(total), count(*) FROM (SELECT sum(amount) AS total FROM lake.facts GROUP BY id % 50000) totals",
          "SELECT count(*), sum(id) FROM lake.facts WHERE id < 0");

  private static final String JOIN =
      "SELECT d.name || sum(f.amount) FROM lake.facts f LEFT JOIN (VALUES (1, 'a'), (1, 'b'), (2, 'b')) d (kind, name) USING (kind) GROUP BY d.name ORDER BY 1";

  @TempDir Path scratchDirectory;

  @Test
  void agreesWithOnePlannerWhilePeersFail() throws Exception {
    SandboxOptions options =
        SandboxOptions.createBuilder(SharedFixtures.createDirectory("distribution"))
            .schema(new DatasetSchema(Map.of("lake", BackendKind.LAKE), List.of()))
            .dataDirectory(SharedFixtures.createDirectory("distribution-data"))
            .engines(Engines.REAL)
            .plannerCount(3)
            .plannerSetting("log.level", "debug")
            .build();
    try (Sandbox sandbox = Sandbox.up(options);
        Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      writeTables(sandbox);
      for (int index = 1; index < 3; index++) {
        try (Connection peer = SharedFixtures.openConnection(sandbox, index)) {
          assertThat(readRows(peer, "SELECT id FROM lake.facts LIMIT 1")).hasSize(1);
        }
      }
      Sql.executeStatement(connection, "SET shunter.policy = pull");
      List<List<String>> expected = runQueries(connection);
      List<String> expectedJoin = readRows(connection, JOIN);
      Sql.executeStatement(connection, "SET shunter.policy = random");
      for (int count = 0; count < 12; count++) {
        assertThat(readRows(connection, JOIN)).isEqualTo(expectedJoin);
      }
      Sql.executeStatement(connection, "SET shunter.policy = push");
      for (String query : QUERIES) {
        assertThat(readRows(connection, "EXPLAIN " + query))
            .anyMatch(line -> line.contains("ON ALL PLANNERS"));
      }
      assertThat(runQueries(connection)).isEqualTo(expected);
      // FILE14: only the coordinator has the session that names a relation.
      assertThat(
              readRows(
                  connection,
                  "SELECT (1259 + id / 1000000)::oid::regclass::text, count(*) FROM lake.facts GROUP BY 1"))
          .containsExactly("pg_class");
      Path logFile = sandbox.getLogFile("planner1");
      for (String member : List.of("planner2", "planner3")) {
        Conditions.waitUntil(
            "a split has finished on " + member,
            Duration.ofSeconds(60),
            () -> Files.readString(logFile).contains("finished on member " + member));
      }
      assertThat(logFile).content().doesNotContain("A split failed");
      assertThatThrownBy(
              () -> readRows(connection, "SELECT sum(1 / (id - 290000)) FROM lake.facts"))
          .hasMessageContaining("division by zero");
      sandbox.pause("planner3");
      assertThat(runQueries(connection)).isEqualTo(expected);
      sandbox.kill("planner3");
      assertThat(runQueries(connection)).isEqualTo(expected);
    }
  }

  /** The unread column {@code padding} makes the files large enough for six splits. */
  private void writeTables(Sandbox sandbox) throws Exception {
    String facts =
        "SELECT range AS id, range %% 11 AS kind, 'é' || range %% 7 AS label, (range / 8)::DECIMAL(12, 3) AS amount, repeat(md5(range::TEXT), 22) AS padding FROM range(%d, %d)";
    Map<String, String> queriesByKey =
        Map.of(
            "facts/1.parquet", facts.formatted(0, 250_000),
            "facts/2.parquet", facts.formatted(250_000, 280_000),
            "facts/3.parquet", facts.formatted(280_000, 300_000));
    SeaweedFsServer server =
        Iterables.getOnlyElement(Iterables.filter(sandbox.getServers(), SeaweedFsServer.class));
    Path file = scratchDirectory.resolve("rows.parquet");
    try (Connection connection = DuckDb.openInMemory()) {
      for (Map.Entry<String, String> entry : queriesByKey.entrySet()) {
        Sql.executeStatement(
            connection,
            "COPY (%s) TO %s (COMPRESSION uncompressed, ROW_GROUP_SIZE 20000)"
                .formatted(entry.getValue(), Sql.quoteLiteral(file)));
        server.putObject(entry.getKey(), file);
      }
    }
  }

  private static List<List<String>> runQueries(Connection connection) throws SQLException {
    List<List<String>> results = new ArrayList<>();
    for (String query : QUERIES) {
      results.add(
          readRows(connection, "SELECT result::text FROM (" + query + ") result ORDER BY 1"));
    }
    return results;
  }

  private static List<String> readRows(Connection connection, String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      while (result.next()) {
        rows.add(result.getString(1));
      }
    }
    return rows;
  }
}
