package dev.shunter.systemtest.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.systemtest.support.Conditions;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Saved tables in a real S3 server, while the writing planner, that server or all planners are
 * killed.
 */
@Timeout(400)
class SavedTableCrashTest {
  private static final int ROW_COUNT = 20_000;
  private static final String WRITE =
      """
      BEGIN;
      TRUNCATE versions;
      INSERT INTO versions SELECT %d, md5(g::text) FROM generate_series(1, %d) g;
      REFRESH MATERIALIZED VIEW summary;
      COMMIT""";
  private static final String READ =
      "SELECT min(version), max(version), count(DISTINCT hash), min(total) FROM versions, summary";

  @Test
  void keepsTheConfirmedOrTheNextVersion() throws Exception {
    try (Sandbox objectStore =
            Sandbox.up(
                SharedFixtures.createEmptySandboxOptions("s3", Map.of("lake", BackendKind.LAKE))
                    .plannerCount(0)
                    .build());
        Sandbox cluster = startCluster(objectStore.getBackendConfiguration("lake"))) {
      try (Connection connection = SharedFixtures.openConnection(cluster, 0)) {
        Sql.executeStatement(
            connection,
            """
            CREATE TABLE versions (version int, hash text);
            CREATE MATERIALIZED VIEW summary AS SELECT sum(version) AS total FROM versions""");
      }
      int version = 0;
      for (int index = 0; index < 3; index++) {
        String name = cluster.getCluster().planners().get(index).name();
        int confirmedVersion = writeUntilKilled(cluster, index, version);
        version = readVersion(cluster, (index + 1) % 3);
        assertThat(version).isBetween(confirmedVersion, confirmedVersion + 1);
        cluster.start(name);
      }
      int lastVersion = readVersion(cluster, 2);
      assertThat(lastVersion).isBetween(version, version + 1);

      // The planner's pooled connections to the object store are all dropped.
      writeVersion(cluster, lastVersion + 1);
      objectStore.kill("lake");
      objectStore.start("lake");
      writeVersion(cluster, lastVersion + 2);

      List<String> names = List.of("planner1", "planner2", "planner3");
      names.forEach(cluster::kill);
      try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        names.forEach(name -> executor.execute(() -> cluster.start(name)));
      }
      assertThat(readVersion(cluster, 1)).isEqualTo(lastVersion + 2);
    }
  }

  private static void writeVersion(Sandbox cluster, int version) throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(cluster, 0)) {
      Sql.executeStatement(connection, WRITE.formatted(version, ROW_COUNT));
    }
  }

  private static Sandbox startCluster(Map<String, Object> lake) {
    SandboxOptions.Builder options =
        SharedFixtures.createSandboxOptions("saved-tables")
            .backends("sales")
            .plannerSetting("workspace.location", lake.get("location") + "/workspace");
    for (String key : List.of("endpoint", "access_key", "secret_key")) {
      options.plannerSetting("workspace." + key, lake.get(key));
    }
    return Sandbox.up(options.build());
  }

  /** Returns the last version whose COMMIT succeeded. */
  private static int writeUntilKilled(Sandbox cluster, int plannerIndex, int startVersion)
      throws Exception {
    AtomicInteger confirmedVersion = new AtomicInteger(startVersion);
    try (Connection connection = SharedFixtures.openConnection(cluster, plannerIndex)) {
      Thread writer =
          Thread.startVirtualThread(
              () -> {
                for (int version = startVersion + 1; ; version++) {
                  try {
                    Sql.executeStatement(connection, WRITE.formatted(version, ROW_COUNT));
                    confirmedVersion.set(version);
                  } catch (SQLException error) {
                    if (!error.getSQLState().equals("40001")) {
                      return;
                    }
                  }
                }
              });
      Conditions.waitUntil(
          "five commits", Duration.ofMinutes(1), () -> confirmedVersion.get() >= startVersion + 5);
      cluster.kill(cluster.getCluster().planners().get(plannerIndex).name());
      writer.join();
    }
    return confirmedVersion.get();
  }

  /** Also asserts that the table and the view have all rows of that version. */
  private static int readVersion(Sandbox cluster, int plannerIndex) throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(cluster, plannerIndex)) {
      List<String> row = Queries.readRows(connection, READ).getFirst();
      int version = Integer.parseInt(row.getFirst());
      assertThat(row.stream().map(Integer::valueOf))
          .containsExactly(version, version, ROW_COUNT, version * ROW_COUNT);
      return version;
    }
  }
}
