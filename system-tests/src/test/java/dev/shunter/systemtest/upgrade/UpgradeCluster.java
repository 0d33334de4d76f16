package dev.shunter.systemtest.upgrade;

import static dev.shunter.systemtest.support.Conditions.waitUntil;

import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.ManagedProcess;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Three planner processes, each of either {@link Release}, over PostgreSQL and MongoDB. Unlike a
 * sandbox's, each one's configuration has only keys of its release.
 */
final class UpgradeCluster implements AutoCloseable {
  static final List<Integer> PLANNERS = List.of(0, 1, 2);
  static final String PASSWORD = "correct-horse";
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Sandbox backends =
      Sandbox.up(
          SharedFixtures.createSandboxOptions("backends")
              .engines(Engines.REAL)
              .backends("sales", "events")
              .plannerCount(0)
              .build());
  private final Path directory = SharedFixtures.createDirectory("planners");
  private final Path workspace = SharedFixtures.createDirectory("workspace");
  private final int firstPort = PortAllocator.allocateRange(3 * PLANNERS.size());
  private final Release[] releases = new Release[PLANNERS.size()];

  UpgradeCluster() {
    var administrator =
        Map.of(
            "password", ScramVerifier.createFromPassword(PASSWORD).format(), "administrator", true);
    LocalFiles.writeText(workspace.resolve(".shunter-workspace"), "");
    // JSON is valid YAML.
    Json.writeFile(
        directory.resolve("users.yaml"),
        Map.of("format_version", 1, "users", Map.of("admin", administrator)));
  }

  /** Starts all planners, and waits until they are ready. */
  void startAll(Release release) throws InterruptedException {
    PLANNERS.forEach(planner -> launch(planner, release));
    waitUntilReady();
  }

  /** One step of a rolling upgrade or rollback. */
  void restart(int planner, Release release) throws InterruptedException {
    stop(planner);
    launch(planner, release);
    waitUntilReady();
  }

  void launch(int planner, Release release) {
    releases[planner] = release;
    writeConfiguration(planner);
    getProcess(planner)
        .launch(release.createCommand("server", "--config", getConfigurationFile(planner)));
  }

  void stop(int planner) {
    getProcess(planner).stop("TERM");
  }

  void killAll() {
    PLANNERS.forEach(planner -> getProcess(planner).kill());
  }

  void deleteDataDirectories() {
    PLANNERS.forEach(
        planner -> LocalFiles.deleteRecursively(getDirectory(planner).resolve("data")));
  }

  ManagedProcess getProcess(int planner) {
    return new ManagedProcess(formatName(planner), getDirectory(planner));
  }

  Release getRelease(int planner) {
    return releases[planner];
  }

  Path getBackupFile() {
    return directory.resolve("backup");
  }

  /** Returns the leader that {@code planner} knows, or -1. */
  int findLeader(int planner) throws SQLException {
    List<String> names = runSql(planner, "admin", "SELECT name FROM shunter.nodes WHERE is_leader");
    return PLANNERS.stream().filter(each -> names.contains(formatName(each))).findAny().orElse(-1);
  }

  /**
   * Runs {@code command}, whose words have no spaces, with the configuration of {@code planner}.
   */
  String runCommand(Release release, int planner, String command) {
    return Commands.runCommand(
        Commands.createCommand(
            "sh",
            "-c",
            "echo \"$0\" | \"$@\"",
            PASSWORD,
            release.createCommand((Object[]) command.split(" ")),
            "--config=" + getConfigurationFile(planner)));
  }

  /** Runs {@code texts} in one session, and returns the first column of the last result. */
  List<String> runSql(int planner, String user, String... texts) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:%d/shunter".formatted(firstPort + planner);
    List<String> values = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(url, user, PASSWORD);
        Statement statement = connection.createStatement()) {
      for (String text : texts) {
        values.clear();
        if (statement.execute(text)) {
          ResultSet rows = statement.getResultSet();
          while (rows.next()) {
            values.add(rows.getString(1));
          }
        }
      }
    }
    return values;
  }

  /** Runs {@code text} in the PostgreSQL backend. */
  void changeBackend(String text) throws SQLException {
    Map<String, Object> sales = backends.getBackendConfiguration("sales");
    String url =
        "jdbc:postgresql://%s:%s/%s"
            .formatted(sales.get("host"), sales.get("port"), sales.get("database"));
    try (Connection connection =
            DriverManager.getConnection(
                url, (String) sales.get("user"), (String) sales.get("password"));
        Statement statement = connection.createStatement()) {
      statement.execute(text);
    }
  }

  @Override
  public void close() {
    killAll();
    backends.close();
  }

  private void waitUntilReady() throws InterruptedException {
    for (int planner : PLANNERS) {
      getProcess(planner)
          .waitUntilReady(() -> runSql(planner, "admin", "SHOW shunter.model_version"));
    }
    for (int planner : PLANNERS) {
      waitUntil(
          formatName(planner) + " sees a leader, and every member ready",
          TIMEOUT,
          () ->
              runSql(
                              planner,
                              "admin",
                              "SELECT name FROM shunter.nodes WHERE lower(state) IN ('ready', 'slow')")
                          .size()
                      == PLANNERS.size()
                  && findLeader(planner) >= 0);
    }
  }

  private void writeConfiguration(int planner) {
    int count = PLANNERS.size();
    var members =
        IntStream.range(0, count)
            .mapToObj(
                member ->
                    Map.of(
                        "name",
                        formatName(member),
                        "host",
                        "127.0.0.1",
                        "port",
                        firstPort + 2 * count + member))
            .toList();
    Path ownDirectory = LocalFiles.createDirectories(getDirectory(planner));
    Map<String, Object> root =
        new HashMap<>(
            Map.of(
                "node",
                Map.of(
                    "name",
                    formatName(planner),
                    "data_directory",
                    ownDirectory.resolve("data").toString()),
                "listen",
                Map.of("port", firstPort + planner),
                "console",
                Map.of("port", firstPort + count + planner),
                "cluster",
                Map.of("members", members),
                "security",
                Map.of("users_file", directory.resolve("users.yaml").toString()),
                "backends",
                Map.of(
                    "sales", backends.getBackendConfiguration("sales"),
                    "events", backends.getBackendConfiguration("events"))));
    if (releases[planner] == Release.CURRENT) {
      root.put("workspace", Map.of("location", workspace.toString()));
    }
    Json.writeFile(getConfigurationFile(planner), root);
  }

  private Path getDirectory(int planner) {
    return directory.resolve(formatName(planner));
  }

  private Path getConfigurationFile(int planner) {
    return getDirectory(planner).resolve("shunter.yaml");
  }

  private static String formatName(int planner) {
    return "planner" + planner;
  }
}
