package dev.shunter.sandbox.command;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.process.HostAssignment;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code sandbox up} command. */
@Command(
    name = "up",
    sortOptions = false,
    description = "Starts planners and backends, and returns when the cluster answers.")
final class UpCommand extends CommonSandboxOptions implements Runnable {
  @Mixin private DirectoryOption directory = new DirectoryOption();

  @Option(
      names = "--scale",
      paramLabel = "SCALE",
      description = "The size of the generated data; 1 is 16 million rows. Default: 0.1.")
  private @Nullable Double scale;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "The tables of --data, if they are not the freight tables.")
  private @Nullable Path schemaFile;

  @Option(
      names = "--port",
      description = "The first port of the range; 0 finds a free range. Default: 5433.")
  private int port = 5433;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Sets a key of every planner's configuration.")
  private Map<String, String> plannerSettings = new LinkedHashMap<>();

  @Option(
      names = "--backends",
      split = ",",
      paramLabel = "NAME",
      description = "Starts only these backends.")
  private String[] backendNames = {};

  @Option(
      names = "--instances",
      paramLabel = "COUNT",
      description = "Copies of each backend: NAME, NAME_2 and so on. Default: 1.")
  private int instanceCount = 1;

  @Option(
      names = "--planner-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The machines of the planners.")
  private @Nullable List<String> plannerHosts;

  @Option(
      names = "--backend-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The machines of the backends, which need no password.")
  private @Nullable List<String> backendHosts;

  @Option(
      names = "--reference-host",
      paramLabel = "HOST",
      description = "The machine of a PostgreSQL server with all tables, for bench peak.")
  private @Nullable String referenceHost;

  @Option(
      names = "--local-host",
      paramLabel = "HOST",
      description = "This machine's name in the host lists.")
  private @Nullable String localHost;

  @Option(
      names = "--secrets",
      paramLabel = "DIR",
      description = "The output of create-secrets, shared by all machines.")
  private @Nullable Path secretsDirectory;

  @Override
  public void run() {
    if (scale != null && dataDirectory != null) {
      throw new SandboxException("--scale and --data exclude each other");
    }
    SandboxOptions.Builder builder =
        createBuilder(directory.path)
            .schema(createSchema())
            .port(port)
            .hosts(createHostAssignment())
            .secretsDirectory(secretsDirectory)
            .detached(true);
    if (scale != null) {
      builder.scale(scale);
    }

    plannerSettings.forEach(
        (key, text) ->
            builder.plannerSetting(
                key,
                Tasks.callStep(
                    "parse the value of " + key,
                    () -> new YAMLMapper().readValue(text, Object.class))));
    Sandbox sandbox = Sandbox.up(builder.build());
    System.out.println(
        "The sandbox is up; " + sandbox.getDirectory().resolve("cluster.json") + " describes it.");
    List<PlannerDescription> planners = sandbox.getCluster().planners();
    if (!planners.isEmpty()) {
      System.out.println("  psql " + planners.getFirst().psqlUrl());
      System.out.println("  console: " + planners.getFirst().consoleUrl());
    }
  }

  private DatasetSchema createSchema() {
    Path file = schemaFile;
    if (file != null && dataDirectory == null) {
      throw new SandboxException("--schema needs --data");
    }
    DatasetSchema schema =
        file == null
            ? DatasetSchema.loadFreight()
            : DatasetSchema.parse(Tasks.callStep("read " + file, () -> Files.readString(file)));
    return (backendNames.length == 0 ? schema : schema.selectBackends(List.of(backendNames)))
        .replicateBackends(instanceCount);
  }

  private HostAssignment createHostAssignment() {
    if (plannerHosts == null
        && backendHosts == null
        && localHost == null
        && referenceHost == null) {
      return HostAssignment.LOOPBACK;
    }
    if (plannerHosts == null || backendHosts == null || localHost == null) {
      throw new SandboxException(
          "--planner-hosts, --backend-hosts and --local-host go together, and --reference-host needs them");
    }
    return new HostAssignment(plannerHosts, backendHosts, localHost, referenceHost);
  }
}
