package dev.shunter.systemtest.cluster;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** An operator's commands on planner processes, while a client that reconnects keeps querying. */
class OperatorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final int PLANNER_COUNT = 3;

  private final AtomicBoolean isFinished = new AtomicBoolean();

  @Test
  void rollingRestartWithANewDiskAndARemovalFailNoQuery() throws Exception {
    try (Sandbox sandbox =
            Sandbox.up(SharedFixtures.createSandboxOptions("operator").backends("sales").build());
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<List<String>> client = executor.submit(() -> runClient(sandbox));
      try {
        for (PlannerDescription planner : sandbox.getCluster().planners()) {
          sandbox.stop(planner.name());
          if (planner.name().equals("planner2")) {
            LocalFiles.deleteRecursively(Path.of(planner.dataDirectory()));
          }
          sandbox.start(planner.name());
        }
        assertThat(runClusterCommand(sandbox, "drain", "planner1"))
            .containsPattern("planner1 .* DRAINING +no");
        assertThatThrownBy(() -> runClusterCommand(sandbox, "status"))
            .hasMessageContaining("2 of 3 members are ready");
        assertThat(runClusterCommand(sandbox, "remove", "planner1")).doesNotContain("planner1");
        assertThat(
                runClusterCommand(sandbox, "status").lines().filter(line -> line.contains("READY")))
            .hasSize(2);
      } finally {
        isFinished.set(true);
      }

      List<String> observationIds = client.get();
      assertThat(observationIds).isNotEmpty();
      try (Connection connection = SharedFixtures.openConnection(sandbox, 1)) {
        for (String id : observationIds) {
          waitUntil(
              "observation " + id + " is trained",
              TIMEOUT,
              () ->
                  "t"
                      .equals(
                          readValue(
                              connection,
                              "SELECT shunter.get_observation_version(?) IS NOT NULL",
                              id)));
        }
      }
    }
  }

  /** Stays on a planner until its connection ends. Any other error fails the test. */
  private List<String> runClient(Sandbox sandbox) throws Exception {
    List<String> observationIds = new ArrayList<>();
    long highestVersion = 0;
    for (int index = 0; !isFinished.get(); index = (index + 1) % PLANNER_COUNT) {
      Connection connection;
      try {
        connection = SharedFixtures.openConnection(sandbox, index);
      } catch (SQLException _) {
        continue;
      }
      try (connection) {
        while (!isFinished.get()) {
          assertThat(readValue(connection, "SELECT order_id FROM sales.orders WHERE order_id = 7"))
              .isEqualTo("7");
          observationIds.add(readValue(connection, "SHOW shunter.last_observation_id"));
          long version = Long.parseLong(readValue(connection, "SHOW shunter.model_version"));
          assertThat(version).isGreaterThanOrEqualTo(highestVersion);
          highestVersion = version;
          Thread.sleep(20);
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as(e.getMessage()).matches("57P01|08...");
      }
    }
    return observationIds;
  }

  static String runClusterCommand(Sandbox sandbox, String... arguments) {
    List<String> command =
        new ArrayList<>(
            Commands.createCommand(
                "env",
                "SHUNTER_SKIP_BUILD=1",
                LocalFiles.getHomeDirectory().resolve("bin/shunter"),
                "cluster"));
    command.addAll(List.of(arguments));
    command.addAll(
        List.of("--config", sandbox.getDirectory().resolve("planner3/config.yaml").toString()));
    return Commands.runCommand(command);
  }
}
