package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.ColumnDefinition;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.GraphMapping;
import dev.shunter.sandbox.data.GraphMapping.Endpoint;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.neo4j.driver.AuthTokens;
import org.neo4j.driver.Config;
import org.neo4j.driver.Driver;
import org.neo4j.driver.GraphDatabase;
import org.neo4j.driver.Session;
import org.neo4j.driver.exceptions.SecurityException;

/** Neo4j Community, the real graph store. It is GPL software, and runs on its own classpath. */
public final class Neo4jServer extends BackendServer {
  private static final String CONFIGURATION =
      """
      server.bolt.listen_address=%s:%s
      server.http.enabled=false
      server.config.strict_validation.enabled=false
      server.bolt.telemetry.enabled=false
      client.allow_telemetry=false
      dbms.usage_report.enabled=false
      dbms.fleet_manager.enabled=false
      server.fleet_discovery.enabled=false
      dbms.security.auth_enabled=false
      server.memory.pagecache.size=%sm
      db.tx_log.preallocate=false
      internal.server.bolt.thread_pool_shutdown_wait_time=1s
      internal.server.bolt.connection_shutdown_wait_time=1s
      db.shutdown_transaction_end_timeout=1s
      db.tx_log.rotation.retention_policy=keep_none
      """;

  private static final String PLUGIN_FILE_NAME = "shunter-neo4j-plugin.jar";

  private final boolean hasPlugin;

  public Neo4jServer(ServerAddress address, DatasetSchema schema, boolean hasPlugin) {
    super(address, schema);
    this.hasPlugin = hasPlugin;
  }

  /** Returns the file that each start reads. */
  public Path getConfigurationFile() {
    return address.directory().resolve("conf/neo4j.conf");
  }

  public Driver openDriver() {
    return GraphDatabase.driver(
        "bolt://" + address.host() + ":" + address.port(),
        AuthTokens.none(),
        Config.builder().withTelemetryDisabled(true).build());
  }

  @Override
  public void create(Dataset dataset) throws SQLException {
    LocalFiles.writeText(
        getConfigurationFile(),
        CONFIGURATION.formatted(
            address.host(), address.port(), cacheSizing.computeMegabytes(1024)));
    start();
    try (Driver driver = openDriver()) {
      GraphLoader loader = new GraphLoader(driver, schema);
      loader.createIndexes();
      loader.loadRows(dataset);
    }
  }

  /** The distribution archive lacks the plugin, which is under the GPL; see bin/package. */
  private static Path requirePluginFile() {
    Path home = LocalFiles.getHomeDirectory();
    if (!Files.isDirectory(home.resolve("lib"))) {
      return home.resolve("neo4j-plugin/target").resolve(PLUGIN_FILE_NAME);
    }
    Path file = home.resolve("lib").resolve(PLUGIN_FILE_NAME);
    if (!Files.exists(file)) {
      throw new SandboxException(
          "the archive does not include the Neo4j plugin: copy shunter-neo4j-plugin-VERSION.jar to "
              + file
              + ", or pass --no-change-feeds");
    }
    return file;
  }

  @Override
  public void start() {
    Path home = address.directory();
    Path pluginDirectory = LocalFiles.createDirectories(home.resolve("plugins"));
    Path pluginFile = pluginDirectory.resolve(PLUGIN_FILE_NAME);
    LocalFiles.deleteRecursively(pluginFile);
    if (hasPlugin) {
      Path sourceFile = requirePluginFile();
      Tasks.callStep("install " + sourceFile, () -> Files.copy(sourceFile, pluginFile));
    }
    Path libraryDirectory = EngineInstaller.createDefault().installNeo4j();
    process.launch(
        Commands.createCommand(
            Commands.getJavaExecutable(),
            "-Xmx3g",
            "-XX:+UseParallelGC",
            "-Duser.timezone=UTC",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--add-opens=java.base/java.io=ALL-UNNAMED",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
            "-cp",
            pluginDirectory.resolve("*") + File.pathSeparator + libraryDirectory.resolve("*"),
            Tasks.callStep("find the main class of Neo4j", () -> readMainClass(libraryDirectory)),
            "--home-dir=" + home,
            "--config-dir=" + getConfigurationFile().getParent(),
            "--console-mode"));
    process.waitUntilReady(
        () -> {
          new Socket(address.host(), address.port()).close();
          try (Driver driver = openDriver();
              Session session = driver.session()) {
            session.run("MATCH (node) RETURN node LIMIT 1").consume();
          } catch (SecurityException exception) {
            // The server answers; its edited configuration requires a password.
          }
        });
  }

  @Override
  public void addRows(Dataset rows) throws SQLException {
    try (Driver driver = openDriver()) {
      new GraphLoader(driver, schema).loadRows(rows);
    }
  }

  @Override
  public WriteSession openWriteSession() {
    return new GraphWriteSession(openDriver(), schema);
  }

  @Override
  public Map<String, Object> createConnectorConfiguration(int port) {
    Map<String, Object> tables = new LinkedHashMap<>();
    schema.tables().forEach(table -> tables.put(table.name(), describeTable(table)));
    return Map.of(
        "type", "neo4j", "tls", NO_TLS, "host", address.host(), "port", port, "tables", tables);
  }

  /** The name differs between versions. */
  private static String readMainClass(Path libraryDirectory) throws IOException {
    String jarName = "neo4j-" + VersionedEngine.NEO4J.getSelectedVersion() + ".jar";
    try (FileSystem jar = FileSystems.newFileSystem(libraryDirectory.resolve(jarName))) {
      return Files.readString(jar.getPath("META-INF/services/org.neo4j.server.startup.EntryPoint"))
          .strip();
    }
  }

  private static Map<String, Object> describeTable(TableDefinition table) {
    GraphMapping mapping = table.graphMapping();
    Map<String, Object> description = new LinkedHashMap<>();
    List<Endpoint> endpoints = mapping.endpoints();
    if (endpoints.isEmpty()) {
      description.put("label", mapping.name());
      description.put("excluded_label", GraphLoader.PLACEHOLDER_LABEL);
    } else {
      description.put("relationship", mapping.name());
      description.put("start_label", endpoints.getFirst().label());
      description.put("end_label", endpoints.getLast().label());
    }
    description.put("primary_key", table.primaryKey());
    description.put(
        "columns",
        table.columns().stream().map(column -> describeColumn(column, endpoints)).toList());
    return description;
  }

  private static Map<String, String> describeColumn(
      ColumnDefinition column, List<Endpoint> endpoints) {
    for (int index = 0; index < endpoints.size(); index++) {
      if (endpoints.get(index).column().equals(column.name())) {
        return Map.of(
            "name",
            column.name(),
            "type",
            column.getSqlType(),
            "source",
            index == 0 ? "start" : "end",
            "property",
            endpoints.get(index).property());
      }
    }
    return Map.of("name", column.name(), "type", column.getSqlType());
  }
}
