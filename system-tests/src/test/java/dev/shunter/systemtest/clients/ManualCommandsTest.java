package dev.shunter.systemtest.clients;

import static dev.shunter.systemtest.clients.Manual.readBlocks;
import static dev.shunter.systemtest.clients.Manual.replaceValues;
import static dev.shunter.systemtest.clients.Manual.runScript;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.engine.EngineInstaller;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands of docs/getting-started.md and docs/deployment.md from the archive. Only hosts,
 * ports, credentials and absolute paths are replaced.
 */
class ManualCommandsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /**
   * Stands in for the commands that need root: useradd, chown and systemctl. Each checks its
   * arguments against the unit, and the last one starts the unit's command as systemd would.
   */
  private static final String ROOT_COMMANDS =
      """
      read_unit() { sed -n "s/^$1=-\\?//p" /etc/systemd/system/shunter.service; }
      useradd() { [ $# = 2 ] && [ "$1" = --system ] && echo "$2" >/etc/passwd; }
      chown() {
        [ "$*" = "-R root:$(read_unit Group) /etc/shunter" ] && grep -qx "$(read_unit User)" /etc/passwd || exit 1
      }
      systemctl() {
        [ "$*" = "enable --now shunter" ]
        mkdir "/var/lib/$(read_unit StateDirectory)" "/var/log/$(read_unit LogsDirectory)"
        %s
      }
      """
          .formatted(
              Manual.createBackgroundCommand(
                  "(set -a; . \"$(read_unit EnvironmentFile)\"; exec $(read_unit ExecStart))"));

  @TempDir Path directory;

  @Test
  void runsTheCommandsOfGettingStarted() throws Exception {
    Path root = Manual.unpackArchive(directory);
    int port = PortAllocator.allocateRange(2);
    String configuration = readBlocks("docs/getting-started.md", "yaml").getFirst();
    Files.writeString(
        root.resolve("shunter.yaml"),
        replaceValues(replaceDatabase(configuration), "/data/parquet", createLake())
            + "listen: {port: %d}\nconsole: {port: %d}\n".formatted(port, port + 1));
    List<String> lines =
        readBlocks("docs/getting-started.md", "console").stream().flatMap(String::lines).toList();
    List<String> commands = selectLines(lines, "$ ");
    String script = String.join("\n", commands.subList(0, commands.size() - 1));
    String psql = replaceValues(commands.getLast(), "5433", port) + " -X -v ON_ERROR_STOP=1";
    String statements = String.join("\n", selectLines(lines, "shunter=# "));

    try {
      assertThat(runScript(root, replaceValues(script, " &", Manual.createBackgroundCommand(""))))
          .containsSubsequence(
              lines.stream()
                  .filter(line -> !line.startsWith("$ ") && !line.startsWith("shunter=# "))
                  .map(line -> line.replace("...", ""))
                  .toList());
      waitUntil("the planner answers", TIMEOUT, () -> runPsql(root, psql, "").isEmpty());

      try (Connection reference = SharedFixtures.getReference().openConnection()) {
        String rowCount =
            Queries.readValue(
                reference, "SELECT count(*) FROM sales.orders JOIN lake.invoices USING (order_id)");
        assertThat(runPsql(root, psql, statements + "\nSELECT pg_reload_conf();"))
            .contains("| orders", " " + rowCount + "\n", "Placement:");
      }
      assertThat(root.resolve("shunter-data")).isDirectory();
    } finally {
      Manual.stopServer(root);
    }
  }

  @Test
  void runsTheCommandsOfDeploymentOnThreeMachines() throws Exception {
    List<String> blocks = readBlocks("docs/deployment.md", "sh");
    assertThat(blocks).as("the installation, the certificates and the start").hasSize(3);
    Manual.buildArchive(directory);
    int firstPort = PortAllocator.allocateRange(9);
    Path lake = createLake();
    List<Path> machines = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      Path machine = Files.createDirectory(directory.resolve("machine" + (index + 1)));
      machines.add(machine);
      runScript(machine, "mkdir -p etc/systemd/system var/lib var/log; ln -s ../*.tar.gz .");
      runOnMachine(machine, blocks.getFirst());
      editConfiguration(machine, index, firstPort, lake);
    }

    runScript(directory, "exec <<<password\n" + relocatePaths(machines.getFirst(), blocks.get(1)));
    runScript(
        directory,
        """
        openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=localhost -keyout tls/server.key -out tls/server.crt
        mkdir secrets; echo password >secrets/sales.password
        for number in 1 2 3; do
          cp -R tls users.yaml secrets machine$number/etc/shunter
          cp planner$number/member.* machine$number/etc/shunter/tls
        done
        """);

    List<String> startLines = blocks.getLast().lines().toList();
    try {
      for (Path machine : machines) {
        runOnMachine(machine, String.join("\n", startLines.subList(0, startLines.size() - 1)));
      }
      for (Path machine : machines) {
        waitUntil(
            "the status lists the members",
            TIMEOUT,
            () -> runOnMachine(machine, startLines.getLast()).contains("planner3"));
      }
      String psql =
          "PGPASSWORD=password psql -X 'host=127.0.0.1 port=%d user=admin dbname=shunter sslmode=require'"
              .formatted(firstPort + 3);
      waitUntil(
          "the administrator signs in",
          TIMEOUT,
          () -> runPsql(directory, psql, "SHOW shunter.node").contains("planner1"));
    } finally {
      for (Path machine : machines) {
        Manual.stopServer(machine);
      }
    }
  }

  private static void editConfiguration(Path machine, int index, int firstPort, Path lake)
      throws Exception {
    Path file = machine.resolve("etc/shunter/shunter.yaml");
    String text =
        replaceValues(
            replaceDatabase(relocatePaths(machine, Files.readString(file))),
            "node:\n  name: planner1",
            "node:\n  name: planner" + (index + 1),
            "listen:\n  host: 0.0.0.0",
            "listen:\n  port: " + (firstPort + 3 + index),
            "console:\n  host: 0.0.0.0",
            "console:\n  port: " + (firstPort + 6 + index),
            "orders-db.example.com",
            "127.0.0.1",
            "s3://freight-lake/tables/",
            "${env:LAKE_LOCATION}");
    for (int member = 0; member < 3; member++) {
      text =
          replaceValues(
              text,
              "planner%d.example.com, port: 7433".formatted(member + 1),
              "127.0.0.1, port: " + (firstPort + member));
    }
    Files.writeString(file, text.replaceAll(" +(access|secret)_key:.*\n", ""));
    Files.writeString(file.resolveSibling("environment"), "LAKE_LOCATION='" + lake + "'\n");
    Path unit = machine.resolve("etc/systemd/system/shunter.service");
    Files.writeString(unit, relocatePaths(machine, Files.readString(unit)));
  }

  private static String replaceDatabase(String configuration) {
    URI reference = URI.create(SharedFixtures.getReference().getJdbcUrl().replace("jdbc:", ""));
    return replaceValues(
        configuration,
        "database: orders",
        "database: %s\n    port: %d"
            .formatted(reference.getPath().substring(1), reference.getPort()),
        "schema: public",
        "schema: sales",
        "user: shunter",
        "user: postgres");
  }

  private Path createLake() throws Exception {
    Path lake = Files.createDirectory(directory.resolve("my files"));
    Files.copy(
        SharedFixtures.getDataset().directory().resolve("lake.invoices.parquet"),
        lake.resolve("invoices.parquet"));
    return lake;
  }

  private static String runOnMachine(Path machine, String script) {
    return runScript(machine, relocatePaths(machine, ROOT_COMMANDS + script));
  }

  private static String relocatePaths(Path machine, String text) {
    return text.replaceAll("/(opt|etc|var)/", machine + "$0");
  }

  private static String runPsql(Path workingDirectory, String command, String input) {
    return runScript(
        workingDirectory,
        "PATH=\"%s:$PATH\"\n%s <<'END'\n%s\nEND"
            .formatted(EngineInstaller.createDefault().installPostgres(), command, input));
  }

  private static List<String> selectLines(List<String> lines, String prompt) {
    return lines.stream()
        .flatMap(
            line ->
                line.startsWith(prompt)
                    ? Stream.of(line.substring(prompt.length()))
                    : Stream.empty())
        .toList();
  }
}
