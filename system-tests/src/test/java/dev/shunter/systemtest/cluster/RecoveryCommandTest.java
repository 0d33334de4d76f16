package dev.shunter.systemtest.cluster;

import static dev.shunter.systemtest.cluster.OperatorTest.runClusterCommand;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.process.ManagedProcess;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** The commands that create or choose a cluster, on planner processes. */
class RecoveryCommandTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final long HIGHEST_SEEN_VERSION = 900_000_000_000_000_000L;

  /** CORE100, CORE111, CORE123, KC20, LIM16, OPS90 */
  @Test
  void keepsTheAbandonedMajorityAndRestoresItsBackup() throws Exception {
    try (Sandbox sandbox =
        Sandbox.up(SharedFixtures.createSandboxOptions("recovery").backends("sales").build())) {
      try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE TABLE public.kept AS SELECT 7 AS value");
        statement.execute("CREATE VIEW public.answer AS SELECT 'answer 42' AS text");
      }
      List<String> majority = List.of("planner2", "planner3");
      majority.forEach(sandbox::pause);
      waitForResult(sandbox, 0, "reaches 1 of 3");
      assertThatThrownBy(() -> runClusterCommand(sandbox, "force-recover", "planner2", "planner3"))
          .hasMessageContaining("repeat the command with --confirm-stopped");
      assertThat(
              runClusterCommand(
                  sandbox, "force-recover", "--confirm-stopped", "planner2", "planner3"))
          .contains("cluster forget planner2", "cluster forget planner3");
      assertThat(runClusterCommand(sandbox, "forget", "planner3"))
          .contains("cluster forget planner2")
          .doesNotContain("cluster forget planner3");
      long recoveredVersion = readVersion(sandbox, 0);
      try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE VIEW public.dropped AS SELECT 1 AS value");
        statement.execute("CREATE TABLE public.lost AS TABLE public.kept");
      }

      majority.forEach(sandbox::resume);
      waitForResult(sandbox, 0, "shunter cluster keep");
      waitUntil(
          "the status lists both clusters",
          TIMEOUT,
          () ->
              String.valueOf(catchThrowable(() -> runClusterCommand(sandbox, "status")))
                  .contains("The other cluster:"));
      assertThat(runClusterCommand(sandbox, "keep", "planner2"))
          .containsPattern("The clusters differ in the view .*dropped")
          .contains("The clusters differ in the table public.lost")
          .doesNotContain("answer", "public.kept");
      assertThat(readVersion(sandbox, 1)).isGreaterThan(recoveredVersion);

      String backupFile = sandbox.getDirectory().resolve("backup").toString();
      runClusterCommand(sandbox, "backup", backupFile);
      List<PlannerDescription> planners = sandbox.getCluster().planners();
      for (PlannerDescription planner : planners) {
        sandbox.kill(planner.name());
        LocalFiles.deleteRecursively(Path.of(planner.dataDirectory()));
      }
      assertThatThrownBy(() -> runClusterCommand(sandbox, "restore", backupFile))
          .hasMessageContaining("restore needs --above-version");
      // LIM16.
      assertThat(
              runClusterCommand(
                  sandbox, "restore", backupFile, "--above-version=" + HIGHEST_SEEN_VERSION))
          .contains("removed or revoked later work again");
      try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        planners.forEach(planner -> executor.execute(() -> sandbox.start(planner.name())));
      }

      waitForResult(sandbox, 0, "answer 42");
      assertThat(readVersion(sandbox, 0)).isGreaterThan(HIGHEST_SEEN_VERSION);
      try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
        assertThat(Queries.readValue(connection, "TABLE public.kept")).isEqualTo("7");
      }
    }
  }

  /** HIST503, OPS549. Opening a named pipe for writing blocks until it has a reader. */
  @Test
  void exitsAfterSigtermAlthoughTheDiskHangs() throws Exception {
    try (Sandbox sandbox =
        Sandbox.up(
            SharedFixtures.createSandboxOptions("hung-disk")
                .backends("sales")
                .plannerCount(1)
                .plannerSetting("node.shutdown_timeout", "1s")
                .build())) {
      PlannerDescription planner = sandbox.getCluster().planners().getFirst();
      Path pipe = Path.of(planner.dataDirectory(), "pipe");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      Files.move(pipe, pipe.resolveSibling("cluster/probe"), StandardCopyOption.ATOMIC_MOVE);
      waitForResult(sandbox, 0, "has completed no write");
      ManagedProcess process =
          sandbox.getServers().stream()
              .filter(server -> server.getAddress().name().equals(planner.name()))
              .findAny()
              .orElseThrow()
              .getProcess();

      process.signalTree("TERM");

      assertThat(process.waitUntilEnded(TIMEOUT)).isTrue();
    }
  }

  private static long readVersion(Sandbox sandbox, int plannerIndex) throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, plannerIndex)) {
      return Long.parseLong(readValue(connection, "SHOW shunter.model_version"));
    }
  }

  /** Waits until the view's value or the error message contains {@code expectedText}. */
  private static void waitForResult(Sandbox sandbox, int plannerIndex, String expectedText)
      throws Exception {
    waitUntil(
        "the planner returns " + expectedText,
        TIMEOUT,
        () -> {
          try (Connection connection = SharedFixtures.openConnection(sandbox, plannerIndex)) {
            return readValue(connection, "SELECT * FROM public.answer").contains(expectedText);
          } catch (SQLException e) {
            return e.getMessage().contains(expectedText);
          }
        });
  }
}
