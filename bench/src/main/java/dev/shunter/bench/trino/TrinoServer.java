package dev.shunter.bench.trino;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.engine.EngineInstaller;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.ManagedProcess;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A single-node Trino over the real engines of a sandbox, with one catalog per backend. Trino has
 * no graph connector, so it reads the graph's tables from a PostgreSQL server of its own.
 */
public final class TrinoServer implements AutoCloseable {
  private static final String VERSION = "476";

  /** The PostgreSQL plugin needs the geospatial one. */
  private static final List<String> PLUGINS =
      List.of("postgresql", "geospatial", "mongodb", "hive", "clickhouse");

  /** Every further thread, stage or compiled filter only adds cost to small queries. */
  private static final Map<String, String> PEAK_SETTINGS =
      Map.of(
          "task_concurrency", "1",
          "distributed_sort", "false",
          "join_distribution_type", "BROADCAST",
          "enable_dynamic_row_filtering", "false");

  private final ManagedProcess process;
  private final ReferenceDatabase graphCopy;
  private final TrinoCatalogs catalogs;
  private final int port = PortAllocator.allocateRange(1);

  /** Installs and starts Trino, and collects statistics. It stops with {@code environment}. */
  public TrinoServer(BenchEnvironment environment) throws SQLException {
    if (environment.getSandbox().getSpecification().engines() != Engines.REAL) {
      throw new SandboxException("Trino needs real engines: pass --engines real");
    }
    Path directory =
        Tasks.callStep(
            "create a directory",
            () -> Files.createTempDirectory(environment.getScratchDirectory(), "trino-"));
    process = new ManagedProcess("trino", directory);
    graphCopy =
        environment.registerResource(
            ReferenceDatabase.start(
                environment.getScratchDirectory(),
                selectGraphTables(environment.getSandbox().getDataset())));
    catalogs = new TrinoCatalogs(environment.getSandbox(), graphCopy.getPort());
    environment.registerResource(this);
    System.out.println("Starting Trino " + VERSION);
    catalogs.writeProperties(directory);
    launchServer(installDistribution(), directory);
    Endpoint endpoint = createEndpoint(Map.of());
    process.waitUntilReady(
        () -> {
          try (Connection connection = endpoint.openConnection()) {
            Answer.executeText(connection, catalogs.formatProbeQuery());
          }
        });
    try (Connection connection = endpoint.openConnection()) {
      catalogs.declareTables(connection);
    }
  }

  public Endpoint createEndpoint(Map<String, String> sessionProperties) {
    Map<String, String> properties =
        new HashMap<>(Map.of("user", "bench", "explicitPrepare", "false"));
    if (!sessionProperties.isEmpty()) {
      properties.put(
          "sessionProperties",
          sessionProperties.entrySet().stream()
              .map(entry -> entry.getKey() + ":" + entry.getValue())
              .collect(Collectors.joining(";")));
    }
    return new Endpoint(
        "jdbc:trino://127.0.0.1:" + port,
        properties,
        query -> query.withText(catalogs.qualifyTables(query.text())));
  }

  /** Returns an endpoint with the cheapest settings found for the peak mix. */
  public Endpoint createPeakEndpoint(boolean isReordered) {
    Map<String, String> settings = new HashMap<>(PEAK_SETTINGS);
    if (!isReordered) {
      return createEndpoint(settings);
    }
    settings.put("join_reordering_strategy", "NONE");
    Endpoint endpoint = createEndpoint(settings);
    return new Endpoint(
        endpoint.jdbcUrl(),
        endpoint.properties(),
        query -> endpoint.dialect().apply(StarJoins.reorderJoins(query)));
  }

  public long getPid() {
    return process.getPid();
  }

  public long getGraphCopyPid() {
    return graphCopy.getPid();
  }

  @Override
  public void close() {
    process.kill();
  }

  private static Dataset selectGraphTables(Dataset dataset) {
    DatasetSchema schema = dataset.schema();
    return new Dataset(
        schema.selectBackends(
            schema.backends().keySet().stream()
                .filter(backend -> schema.getKind(backend) == BackendKind.GRAPH_STORE)
                .toList()),
        dataset.directory());
  }

  private void launchServer(Path distribution, Path directory) {
    Path configuration =
        LocalFiles.writeText(
            directory.resolve("etc/config.properties"),
            LocalFiles.readResource("/trino/config.properties")
                + "http-server.http.port=%1$d\ndiscovery.uri=http://127.0.0.1:%1$d\n"
                    .formatted(port));
    process.launch(
        Commands.createCommand(
            "env",
            "AWS_EC2_METADATA_DISABLED=true",
            Commands.getJavaExecutable(),
            LocalFiles.readResource("/trino/jvm.config").lines().toList(),
            "-Dconfig=" + configuration,
            "-Dlog.levels-file="
                + LocalFiles.writeText(
                    directory.resolve("etc/log.properties"),
                    LocalFiles.readResource("/trino/log.properties")),
            "-Dplugin.dir=" + distribution.resolve("plugin"),
            "-cp",
            distribution.resolve("lib") + "/*",
            "io.trino.server.TrinoServer"));
  }

  private static Path installDistribution() {
    String name = "trino-server-" + VERSION;
    return EngineInstaller.createDefault()
        .installOnce(
            name,
            target -> {
              EngineInstaller.runDependencyPlugin(
                  "copy",
                  "--non-recursive",
                  "--file",
                  LocalFiles.getHomeDirectory().resolve("pom.xml"),
                  "-Dartifact=io.trino:trino-server:" + VERSION + ":tar.gz",
                  "-DoutputDirectory=" + target);
              // Plugins share jars through hard links, so the archive cannot be extracted
              // selectively.
              Path archive = target.resolve(name + ".tar.gz");
              Commands.runCommand(
                  Commands.createCommand(
                      "tar",
                      "--extract",
                      "--gzip",
                      "--strip-components=1",
                      "--file",
                      archive,
                      "--directory",
                      target));
              Files.delete(archive);
              try (Stream<Path> plugins = Files.list(target.resolve("plugin"))) {
                plugins
                    .filter(plugin -> !PLUGINS.contains(plugin.getFileName().toString()))
                    .forEach(LocalFiles::deleteRecursively);
              }
            });
  }
}
