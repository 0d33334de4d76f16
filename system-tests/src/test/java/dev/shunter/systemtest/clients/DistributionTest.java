package dev.shunter.systemtest.clients;

import static dev.shunter.systemtest.clients.ClientPrograms.runProgram;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.Conditions;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/getting-started.md, from the unpacked archive, followed by a failover. */
class DistributionTest {
  private static final String CONFIGURATION =
      """
      node: {name: installed}
      listen: {port: %s}
      console: {port: %s}
      security: {users_file: users.yaml}
      log: {format: json}
      backends:
        sales: {type: postgresql, host: 127.0.0.1, port: %s, database: %s, schema: sales, user: postgres}
        lake: {type: lake, location: my files}
      """;
  private static final String JOIN =
      "SELECT count(*), sum(total_amount) FROM sales.orders JOIN lake.invoices USING (order_id)";

  @TempDir Path directory;

  @Test
  void servesAUsersDatabasesAndHandsOverOnShutdown() throws Exception {
    PlannerDescription standby =
        SharedFixtures.getStandinSandbox().getCluster().planners().getFirst();
    String password = URI.create(standby.psqlUrl()).getUserInfo().split(":")[1];
    Path launcher = unpackArchive();
    assertThat(launcher.resolveSibling("../lib/mariadb-java-client-LICENSE.txt"))
        .content()
        .contains("GNU LESSER GENERAL PUBLIC LICENSE");
    int port = PortAllocator.allocateRange(2);
    Path configuration = writeConfiguration(port);
    runProgram(
        "sh",
        "-c",
        "echo \"$1\" | \"$2\" user add admin --administrator --file \"$3\"",
        "sh",
        password,
        launcher,
        directory.resolve("users.yaml"));
    assertThat(runProgram(launcher, "check-config", "--config", configuration))
        .contains("ok      backend sales: 4 tables", "ok      backend lake: 1 tables");
    assertThat(runProgram(launcher, "demo", "--help")).contains("demo");

    Path log = directory.resolve("server.log");
    Process server =
        new ProcessBuilder(launcher.toString(), "server", "--config", configuration.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      String url = standby.jdbcUrl().replace("//", "//127.0.0.1:" + port + ",");
      Conditions.waitUntil(
          "the first host answers",
          Duration.ofSeconds(120),
          () -> readNodeName(url).equals("installed"));
      try (Connection connection = DriverManager.getConnection(url);
          Connection reference = SharedFixtures.getReference().openConnection()) {
        assertThat(Queries.readRows(connection, JOIN)).isEqualTo(Queries.readRows(reference, JOIN));
        server.destroy();
        assertThat(server.waitFor()).isZero();
      }
      assertThat(readNodeName(url)).isEqualTo(standby.name());
      assertThat(Files.readAllLines(log)).isNotEmpty().allMatch(line -> line.startsWith("{\""));
    } finally {
      server.destroyForcibly().waitFor();
    }
  }

  /** USER413. The stub of the build takes long enough for the second command to start. */
  @Test
  void buildsACheckoutOnceForConcurrentCommands() throws Exception {
    runProgram("cp", "-R", LocalFiles.getHomeDirectory().resolve("bin"), directory);
    Files.writeString(directory.resolve("mvnw"), "#!/bin/sh\necho build >>builds.txt; sleep 3\n");
    runProgram(
        "sh",
        "-c",
        "cd \"$1\"; chmod +x mvnw; unset SHUNTER_SKIP_BUILD; bin/shunter & bin/shunter; wait",
        "sh",
        directory);
    assertThat(Files.readAllLines(directory.resolve("builds.txt"))).hasSize(1);
  }

  /** USER408. */
  @Test
  void failsTheCheckOfAMisspelledSchema() throws Exception {
    Path file = writeConfiguration(PortAllocator.allocateRange(2));
    Files.writeString(
        file,
        Files.readString(file)
            .replace("schema: sales", "schema: Sales")
            .replaceAll("security:.*\n", ""));
    Path launcher = LocalFiles.getHomeDirectory().resolve("bin/shunter");

    assertThatThrownBy(
            () ->
                Commands.runCommand(
                    Commands.createCommand(
                        "env", "SHUNTER_SKIP_BUILD=1", launcher, "check-config", "--config", file)))
        .hasMessageContainingAll(
            "exit code 1", "FAILED  backend sales: the schema \"Sales\"", "ok      backend lake");
  }

  /** OPS305: runs the manual's command beside everything that bin/package writes. */
  private Path unpackArchive() throws Exception {
    Path home = LocalFiles.getHomeDirectory();
    runProgram(home.resolve("bin/package"), directory);
    Path installation = Files.createDirectory(directory.resolve("program files"));
    String command =
        Files.readAllLines(home.resolve("docs/deployment.md")).stream()
            .filter(line -> line.startsWith("tar "))
            .findFirst()
            .orElseThrow()
            .replace("/opt/shunter", "\"$2\"");
    runProgram("sh", "-c", "cd \"$1\" && " + command, "sh", directory, installation);
    return installation.resolve("bin/shunter");
  }

  private Path writeConfiguration(int port) throws Exception {
    Path lake = Files.createDirectory(directory.resolve("my files"));
    Files.copy(
        SharedFixtures.getDataset().directory().resolve("lake.invoices.parquet"),
        lake.resolve("invoices.parquet"));
    URI reference = URI.create(SharedFixtures.getReference().getJdbcUrl().replace("jdbc:", ""));
    return Files.writeString(
        directory.resolve("shunter.yaml"),
        CONFIGURATION.formatted(
            port, port + 1, reference.getPort(), reference.getPath().substring(1)));
  }

  private static String readNodeName(String url) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      return Queries.readValue(connection, "SHOW shunter.node");
    }
  }
}
