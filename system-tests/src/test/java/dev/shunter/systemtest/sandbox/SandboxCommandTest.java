package dev.shunter.systemtest.sandbox;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.SharedFixtures;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code bin/shunter sandbox}, as a user runs it. */
final class SandboxCommandTest {
  private static final String COUNTS =
      "SELECT (SELECT count(*) FROM events.carrier_events) || ' ' || (SELECT count(*) FROM lake.invoices)";

  private final Path directory = SharedFixtures.createDirectory("it's a sandbox");

  @AfterEach
  void stopSandbox() {
    if (Files.exists(directory.resolve("sandbox.json"))) {
      Sandbox.attach(directory).down();
    }
  }

  @Test
  void startsGrowsRestartsAndResumes() throws Exception {
    Object[] up = {
      "up",
      "--planners",
      1,
      "--port",
      0,
      "--copy-share",
      "0.1",
      "--backends",
      "events,lake",
      "--data",
      SharedFixtures.getDataset().directory()
    };
    runCommand(up);
    assertThat(readCluster().at("/planners/0").fieldNames())
        .toIterable()
        .containsExactly(
            "name", "pid", "port", "jdbc_url", "psql_url", "console_url", "data_directory");
    assertThat(queryPlanner(COUNTS)).isEqualTo("20000 10000");
    assertThatThrownBy(() -> runCommand(up)).hasMessageContaining("already running");
    assertThatThrownBy(() -> runCommand("slow", "events", "--operator", "hash"))
        .hasMessageContaining("expected one of [scan,");
    assertThatThrownBy(() -> runCommand("grow", "sales"))
        .hasMessageContaining("expected one of [events, lake]");

    runCommand("grow", "events", "--factor", 3);
    runCommand("grow", "lake", "--factor", 2);
    assertThat(directory.resolve("added/events.carrier_events.parquet")).exists();
    assertThat(queryPlanner(COUNTS)).isEqualTo("60000 20000");

    long killedPid = readCluster().at("/backends/0/pid").asLong();
    ProcessHandle.of(killedPid).orElseThrow().destroyForcibly();
    runCommand("start", "events");
    assertThat(readCluster().at("/backends/0/pid").asLong()).isNotEqualTo(killedPid);
    waitUntil(
        "the backend is used again",
        Duration.ofSeconds(30),
        () -> queryPlanner(COUNTS).equals("60000 20000"));

    runCommand("down");
    assertThat(runCommand("status")).contains("stopped").doesNotContain("running");
    assertThat(runCommand(up)).contains("Resuming");
    assertThat(queryPlanner(COUNTS)).isEqualTo("60000 20000");
  }

  @Test
  void refusesAUsedPortAndAForeignFileBeforeChangingAnything() throws Exception {
    try (ServerSocket other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> runCommand("up", "--port", other.getLocalPort()))
          .hasMessageContaining("cannot listen on 127.0.0.1:" + other.getLocalPort());
    }
    Path file = LocalFiles.writeText(directory.resolve("data/notes.txt"), "mine");
    assertThatThrownBy(() -> runCommand("up", "--port", 0)).hasMessageContaining("would overwrite");
    assertThat(file).hasContent("mine");
  }

  /** ADM18, ADM42. */
  @Test
  void neitherResumesACopyNorDeletesAForeignFile() throws Exception {
    List<Object> up = List.of("up", "--planners", 1, "--port", 0, "--backends", "lake", "--scale");
    runCommand(up, "0.001");
    runCommand("down");
    Path copy = SharedFixtures.createDirectory("copy").resolve("sandbox");
    Commands.runCommand(Commands.createCommand("cp", "-a", directory, copy));
    assertThatThrownBy(() -> runCommandIn(copy, "down"))
        .hasMessageContaining("is a copy of the one in " + directory);
    assertThatThrownBy(() -> runCommandIn(copy, up, "0.001"))
        .hasMessageContaining("was created in " + directory);
    Path file = LocalFiles.writeText(directory.resolve("data/mine.parquet"), "mine");
    assertThatThrownBy(() -> runCommand(up, "0.002")).hasMessageContaining("would delete " + file);
    Files.delete(file);
    assertThat(runCommand(up, "0.002")).contains("Replacing");
  }

  private String runCommand(Object... arguments) {
    return runCommandIn(directory, arguments);
  }

  private static String runCommandIn(Path directory, Object... arguments) {
    return Commands.runCommand(
        Commands.createCommand(
            LocalFiles.getHomeDirectory().resolve("bin/shunter"),
            "sandbox",
            Commands.createCommand(arguments),
            "--dir",
            directory));
  }

  private JsonNode readCluster() {
    return Json.readFile(directory.resolve("cluster.json"), JsonNode.class);
  }

  private String queryPlanner(String query) throws Exception {
    try (Connection connection =
        DriverManager.getConnection(readCluster().at("/planners/0/jdbc_url").asText())) {
      return readValue(connection, query);
    }
  }
}
