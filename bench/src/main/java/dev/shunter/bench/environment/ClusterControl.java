package dev.shunter.bench.environment;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Administrative actions on the planners of a sandbox. */
public record ClusterControl(BenchEnvironment environment) {
  public List<String> getPlannerNames() {
    return environment.getSandbox().getCluster().planners().stream()
        .map(PlannerDescription::name)
        .toList();
  }

  /** Runs a query on a new connection to the first planner. */
  public Answer executeQuery(String text) throws SQLException {
    try (Connection connection =
        environment.listPlanners("learned").getFirst().openConnection(LoadDriver.DEFAULT_TIMEOUT)) {
      return Answer.executeText(connection, text);
    }
  }

  public String findLeader() throws SQLException {
    return executeQuery("SELECT name FROM shunter.nodes WHERE is_leader").rows().getFirst();
  }

  public void setExplorationPaused(boolean isPaused) {
    runClusterCommand(isPaused ? "pause-exploration" : "resume-exploration");
  }

  /** Publishes the empty model. The planners keep running, and so keep their compiled code. */
  public void eraseModel() {
    runClusterCommand("republish", "0");
  }

  private void runClusterCommand(String... arguments) {
    Path dataDirectory =
        Path.of(environment.getSandbox().getCluster().planners().getFirst().dataDirectory());
    Commands.runCommand(
        Commands.createCommand(
            LocalFiles.getHomeDirectory().resolve("bin/shunter"),
            "cluster",
            List.of(arguments),
            "--config",
            dataDirectory.resolveSibling("config.yaml")));
  }
}
