package dev.shunter.sandbox;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.ManagedServer;
import dev.shunter.sandbox.engine.ServerAddress;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A planner: {@code bin/shunter server} with a generated configuration. */
final class PlannerServer extends ManagedServer {
  static final int PORT_COUNT = 3;

  private static final YAMLMapper YAML = new YAMLMapper();
  private static final int DEFAULT_BACKEND_CONNECTION_COUNT = 64;
  private static final int BACKEND_CONNECTIONS_PER_PLANNER = 4;
  private static final int MAXIMUM_HEAP_PERCENTAGE = 25;
  private static final int TOTAL_HEAP_PERCENTAGE = 60;

  private final SandboxSpecification specification;
  private final SandboxSecrets secrets;

  PlannerServer(ServerAddress address, SandboxSpecification specification, SandboxSecrets secrets) {
    super(address);
    this.specification = specification;
    this.secrets = secrets;
  }

  /** Brings the server's jars up to date, unless a launcher that did so started this JVM. */
  static void buildServer() {
    if (System.getenv("SHUNTER_SKIP_BUILD") == null) {
      Commands.runCommand(Commands.createCommand(getLauncher(), "--help"));
    }
  }

  @Override
  public List<Integer> getPorts() {
    return List.of(address.port(), getConsolePort(), getClusterPort());
  }

  PlannerDescription describePlanner() {
    String password = secrets.readPassword();
    String credentials = SandboxSecrets.ADMINISTRATOR + ":" + password;
    return new PlannerDescription(
        address.name(),
        process.getPid(),
        address.port(),
        "jdbc:postgresql://%s:%s/shunter?user=%s&password=%s"
            .formatted(address.host(), address.port(), SandboxSecrets.ADMINISTRATOR, password),
        "postgresql://%s@%s:%s/shunter".formatted(credentials, address.host(), address.port()),
        "http://%s@%s:%s/".formatted(credentials, address.host(), getConsolePort()),
        getDataDirectory().toString());
  }

  void writeConfiguration(
      List<PlannerServer> members,
      Map<String, Map<String, Object>> backends,
      Map<String, String> copyLimits)
      throws IOException {
    Path usersFile = LocalFiles.createDirectories(address.directory()).resolve("users.yaml");
    // A new cluster imports its users file only if all planners have the same one.
    byte[] salt = "shunter-sandbox!".getBytes(StandardCharsets.UTF_8);
    ObjectNode users = YAML.createObjectNode().put("format_version", 1);
    users
        .putObject("users")
        .putObject(SandboxSecrets.ADMINISTRATOR)
        .put("password", ScramVerifier.createFromPassword(secrets.readPassword(), salt).format())
        .put("administrator", true);
    YAML.writeValue(usersFile.toFile(), users);

    ObjectNode root = YAML.createObjectNode();
    root.putObject("node")
        .put("name", address.name())
        .put("data_directory", getDataDirectory().toString());
    root.putObject("listen").put("host", address.host()).put("port", address.port());
    root.putObject("console").put("host", address.host()).put("port", getConsolePort());
    ObjectNode cluster = root.putObject("cluster");
    ArrayNode memberList = cluster.putArray("members");
    for (PlannerServer member : members) {
      memberList
          .addObject()
          .put("name", member.address.name())
          .put("host", member.address.host())
          .put("port", member.getClusterPort());
    }
    secrets.issueMemberCertificate(address.name());
    cluster
        .putObject("tls")
        .put("certificate_file", secrets.getMemberCertificateFile(address.name()).toString())
        .put("key_file", secrets.getMemberKeyFile(address.name()).toString())
        .put("authority_file", secrets.getAuthorityFile().toString());
    root.putObject("security").put("users_file", usersFile.toString());
    // Planners on several machines share no directory.
    if (members.stream().allMatch(member -> member.address.host().equals(address.host()))) {
      Path workspace =
          LocalFiles.createDirectories(address.directory().resolveSibling("workspace"));
      LocalFiles.writeText(workspace.resolve(".shunter-workspace"), "");
      root.putObject("workspace").put("location", workspace.toString());
    }
    copyLimits.forEach((key, value) -> root.withObjectProperty("limits").put(key, value));
    backends.forEach(
        (name, configuration) -> {
          ObjectNode backend = root.withObjectProperty("backends").putObject(name);
          backend.setAll(YAML.<ObjectNode>valueToTree(configuration));
          if (members.size() > DEFAULT_BACKEND_CONNECTION_COUNT) {
            backend.put("max_connections", BACKEND_CONNECTIONS_PER_PLANNER * members.size());
          }
        });
    specification.plannerSettings().forEach((path, value) -> applySetting(root, path, value));
    YAML.writeValue(getConfigurationFile().toFile(), root);
    LocalFiles.syncFile(usersFile);
    LocalFiles.syncFile(getConfigurationFile());
  }

  /** In a sandbox of a release up to 38670cd3, all planners share one certificate. */
  private void replaceSharedCertificate() throws IOException {
    String configuration = Files.readString(getConfigurationFile());
    String updated =
        configuration
            .replace(
                secrets.getCertificateFile().toString(),
                secrets.getMemberCertificateFile(address.name()).toString())
            .replace(
                secrets.getKeyFile().toString(),
                secrets.getMemberKeyFile(address.name()).toString());
    if (!updated.equals(configuration)) {
      secrets.issueMemberCertificate(address.name());
      Files.writeString(getConfigurationFile(), updated);
      LocalFiles.syncFile(getConfigurationFile());
    }
  }

  /** Returns when the planner accepts connections. It needs a majority to answer queries. */
  @Override
  public void start() {
    Tasks.runStep("update " + getConfigurationFile(), this::replaceSharedCertificate);
    int localPlannerCount =
        Math.ceilDiv(specification.plannerCount(), specification.hosts().plannerHosts().size());
    String javaOptions =
        "-Xms128m -XX:MaxRAMPercentage=%s %s %s %s"
            .formatted(
                Math.clamp(TOTAL_HEAP_PERCENTAGE / localPlannerCount, 1, MAXIMUM_HEAP_PERCENTAGE),
                Commands.chooseCompilerOption(localPlannerCount),
                Objects.requireNonNullElse(System.getenv("SHUNTER_JAVA_OPTIONS"), ""),
                specification.plannerJavaOptions());
    process.launch(
        Commands.createCommand(
            "env",
            "SHUNTER_SKIP_BUILD=1",
            "JAVA_HOME=" + System.getProperty("java.home"),
            "SHUNTER_JAVA_OPTIONS=" + javaOptions,
            getLauncher(),
            "server",
            "--config",
            getConfigurationFile()));
    waitUntilAnswering(Duration.ZERO);
  }

  /**
   * Waits for an answer, or, after {@code majorityTimeout}, for a refusal that lacks a majority.
   */
  void waitUntilAnswering(Duration majorityTimeout) {
    long deadlineNanos = System.nanoTime() + majorityTimeout.toNanos();
    String url = describePlanner().jdbcUrl() + "&socketTimeout=10";
    process.waitUntilReady(
        () -> {
          try (Connection connection = DriverManager.getConnection(url)) {
            Sql.executeStatement(connection, "SHOW shunter.model_version");
          } catch (SQLException exception) {
            boolean lacksMajority =
                SqlState.CANNOT_CONNECT_NOW.getCode().equals(exception.getSQLState());
            if (!lacksMajority || System.nanoTime() < deadlineNanos) {
              throw exception;
            }
          }
        });
  }

  private static void applySetting(ObjectNode root, String path, Object value) {
    List<String> keys = List.of(path.split("\\."));
    ObjectNode parent = root;
    for (String key : keys.subList(0, keys.size() - 1)) {
      parent = parent.withObjectProperty(key);
    }
    parent.set(keys.getLast(), YAML.valueToTree(value));
  }

  private static Path getLauncher() {
    return LocalFiles.getHomeDirectory().resolve("bin/shunter");
  }

  private int getConsolePort() {
    return address.port() + specification.plannerCount();
  }

  private int getClusterPort() {
    return address.port() + 2 * specification.plannerCount();
  }

  private Path getDataDirectory() {
    return address.directory().resolve("data");
  }

  private Path getConfigurationFile() {
    return address.directory().resolve("config.yaml");
  }
}
