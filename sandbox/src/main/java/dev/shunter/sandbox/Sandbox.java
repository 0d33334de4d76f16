package dev.shunter.sandbox;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetGrower;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.FreightGenerator;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.BackendServer;
import dev.shunter.sandbox.engine.ManagedServer;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.sandbox.engine.StandinServer;
import dev.shunter.sandbox.engine.WriteSession;
import dev.shunter.sandbox.machine.Machine;
import dev.shunter.sandbox.network.NetworkConditions;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.profile.Operator;
import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of planners and its backends, as processes whose state lies in one directory.
 *
 * <p>Processes are named {@code planner1}, {@code planner2} and so on, after a backend's schema, or
 * {@code BACKEND-proxy}. Thread-safe.
 */
public final class Sandbox implements AutoCloseable {
  private static final Duration MAJORITY_TIMEOUT = Duration.ofSeconds(30);

  /** How many keys above the largest one {@link #grow} leaves to writers. */
  private static final long WRITER_KEY_COUNT = 100_000_000;

  private final SandboxLayout layout;

  Sandbox(SandboxLayout layout) {
    this.layout = layout;
  }

  /** Starts a sandbox, and returns when every planner answers. */
  public static Sandbox up(SandboxOptions options) {
    Path directory = LocalFiles.createDirectories(options.directory());
    LocalFiles.runWithLock(
        directory.resolve(".up.lock"), new SandboxLauncher(options)::launchSandbox);
    return attach(directory);
  }

  /** Controls a sandbox that {@link #up} created in {@code directory}. */
  public static Sandbox attach(Path directory) {
    Path absoluteDirectory = directory.toAbsolutePath().normalize();
    SandboxState state = SandboxState.findIn(absoluteDirectory);
    if (state == null) {
      throw new SandboxException("there is no sandbox in " + absoluteDirectory);
    }
    // A copy names the processes and links of its origin; a moved sandbox can still be stopped.
    if (state.findOtherOrigin(absoluteDirectory) instanceof Path origin && Files.exists(origin)) {
      throw new SandboxException(
          "the sandbox in %s is a copy of the one in %s, whose processes and files it would change"
              .formatted(absoluteDirectory, origin));
    }
    return new Sandbox(state.createLayout(absoluteDirectory));
  }

  public Path getDirectory() {
    return layout.getDirectory();
  }

  public SandboxSpecification getSpecification() {
    return layout.getSpecification();
  }

  public SandboxSecrets getSecrets() {
    return layout.getSecrets();
  }

  /** Returns the initial rows, without those that {@link #grow} added. */
  public Dataset getDataset() {
    return layout.getDataset();
  }

  /** Returns the initial rows of all backends, and first generates those that are not local. */
  public Dataset completeDataset() {
    Dataset dataset = getDataset();
    DatasetSchema schema = dataset.schema();
    // A machine holds only its own backends' files, and the generator is deterministic.
    LocalFiles.runWithLock(
        getDirectory().resolve(".generate.lock"),
        () -> {
          List<TableDefinition> missingTables =
              schema.tables().stream()
                  .filter(table -> !Files.exists(dataset.getFile(table)))
                  .toList();
          if (!missingTables.isEmpty() && getSpecification().dataDirectory() == null) {
            FreightGenerator.generate(
                new Dataset(
                    new DatasetSchema(schema.backends(), missingTables), dataset.directory()),
                getSpecification().scale(),
                getSpecification().seed());
          }
        });
    return dataset;
  }

  /** Returns the rows that {@link #grow} has added so far, as one dataset per grown backend. */
  public List<Dataset> getAddedDatasets() {
    return layout.getBackends().stream()
        .map(backend -> createGrower(backend.getAddress().name()).getAddedRows())
        .filter(dataset -> !dataset.getTables().isEmpty())
        .toList();
  }

  /** Returns the current content of cluster.json. A process on another machine has the id 0. */
  public ClusterDescription getCluster() {
    return new ClusterDescription(
        layout.getPlanners().stream().map(PlannerServer::describePlanner).toList(),
        layout.getBackends().stream()
            .map(
                backend ->
                    new BackendDescription(
                        backend.getAddress().name(),
                        backend.getProcess().getPid(),
                        backend.getAddress().port()))
            .toList());
  }

  /** Returns a backend's section of the planners' configuration, {@code type} included. */
  public Map<String, Object> getBackendConfiguration(String backend) {
    getSpecification().schema().getKind(backend);
    return Objects.requireNonNull(layout.createBackendConfigurations().get(backend));
  }

  /** Returns the machines of a sandbox that has several, this one included; otherwise none. */
  public List<Machine> listMachines() {
    return layout.listMachines();
  }

  /** Returns the reference with the initial rows, if the sandbox has one on any machine. */
  public @Nullable ReferenceDatabase findReference() {
    return layout.getReference() instanceof PostgresServer server
        ? new ReferenceDatabase(server, false)
        : null;
  }

  /** Returns the processes of this machine. */
  public List<ManagedServer> getServers() {
    return layout.getLocalServers();
  }

  /** Returns whether this machine runs the process, and so can stop, start or grow it. */
  public boolean isLocal(String name) {
    return getServers().stream().anyMatch(server -> server.getAddress().name().equals(name));
  }

  public boolean isRunning(String name) {
    return getServer(name).getProcess().isRunning();
  }

  public Path getLogFile(String name) {
    return getServer(name).getProcess().getLogFile();
  }

  /**
   * Restarts a process that has ended, on its existing data. Returns when it answers; for a planner
   * without a majority, when it accepts connections.
   */
  public void start(String name) {
    ManagedServer server = getServer(name);
    LocalFiles.runWithLock(
        LocalFiles.createDirectories(server.getAddress().directory()).resolve(".start.lock"),
        () -> {
          if (!server.getProcess().waitUntilEnded(Duration.ofSeconds(2))) {
            throw new SandboxException(
                name + " is already running, with process id " + server.getProcess().getPid());
          }
          PortAllocator.waitUntilFree(server.getAddress().host(), server.getPorts());
          try {
            Tasks.runStep("start " + name, server::start);
          } finally {
            writeClusterFile();
          }
        });
    if (server instanceof PlannerServer planner && canHaveMajority()) {
      planner.waitUntilAnswering(MAJORITY_TIMEOUT);
    }
  }

  /** Ends a process with SIGKILL. */
  public void kill(String name) {
    getServer(name).getProcess().kill();
  }

  /** Shuts a process down in an orderly way. */
  public void stop(String name) {
    getServer(name).stop();
  }

  /** Freezes a process and its children with SIGSTOP. Pausing a proxy partitions its backend. */
  public void pause(String name) {
    getServer(name).getProcess().signalTree("STOP");
  }

  public void resume(String name) {
    getServer(name).getProcess().signalTree("CONT");
  }

  /** Multiplies the row counts of a backend's tables that are not fixed; returns the new rows. */
  public Dataset grow(String backend, double factor) {
    DatasetGrower.checkFactor(factor);
    BackendServer server = getRunningBackend(backend);
    Path growthDirectory =
        LocalFiles.createDirectories(server.getAddress().directory().resolve("growth"));
    DatasetGrower grower = createGrower(backend);
    Dataset rows =
        grower.createOutput(
            Tasks.callStep(
                "create a directory", () -> Files.createTempDirectory(growthDirectory, "rows-")));
    LocalFiles.runWithLock(
        growthDirectory.resolve(".lock"),
        () ->
            Tasks.runStep(
                "grow " + backend,
                () -> {
                  grower.deriveRows(factor, rows);
                  server.addRows(rows);
                  grower.recordRows(rows);
                }));
    return rows;
  }

  /** Opens a session that writes directly to a backend, on any machine. */
  public WriteSession openWriteSession(String backend) throws SQLException {
    return getBackendServer(backend).openWriteSession();
  }

  /** Returns a backend of any machine. Only its own machine can control its process. */
  public BackendServer getBackendServer(String backend) {
    return layout.getServer(layout.getBackends(), "backend", backend);
  }

  /** Returns the file in which writers record the keys that they have used. */
  public Path getWriterStateFile() {
    return layout.getWriterStateFile();
  }

  /** Sets an operator's unit cost in a stand-in to {@code factor} times that of its profile. */
  public void slow(String backend, String operator, double factor) {
    getStandin(backend).setSlowdown(Operator.parse(operator), factor);
  }

  /** Returns the controls and the accounting of a running stand-in, on any machine. */
  public StandinServer getStandin(String backend) {
    BackendServer server = getBackendServer(backend);
    if (!((isLocal(backend) ? getRunningBackend(backend) : server)
        instanceof StandinServer standin)) {
      throw new SandboxException(
          "backend " + backend + " is a real engine; only stand-ins have a profile");
    }
    return standin;
  }

  /** Changes the link to a backend, in a sandbox that was created with network conditions. */
  public void setNetworkConditions(String backend, NetworkConditions conditions) {
    layout
        .getLocalServer(layout.getProxies(), "proxy", backend + "-proxy")
        .setConditions(conditions);
  }

  /** Stops every process and keeps the files. Idempotent. */
  public void down() {
    Tasks.runConcurrently(
        "stop a planner", layout.selectLocal(layout.getPlanners()), ManagedServer::stop);
    Tasks.runConcurrently("stop a process", getServers(), ManagedServer::stop);
  }

  @Override
  public void close() {
    down();
  }

  void writeClusterFile() {
    LocalFiles.runWithLock(
        getDirectory().resolve(".cluster.lock"),
        () -> Json.writeFile(layout.getClusterFile(), getCluster()));
  }

  private DatasetGrower createGrower(String backend) {
    Dataset dataset = getDataset().selectBackend(backend);
    // Further instances of a backend have tables of the same file names.
    boolean isCopy =
        dataset.getTables().stream()
            .noneMatch(table -> table.sourceName().equals(table.getQualifiedName()));
    return new DatasetGrower(
        dataset,
        isCopy ? layout.getAddedDirectory().resolve(backend) : layout.getAddedDirectory(),
        Files.exists(getWriterStateFile()) ? WRITER_KEY_COUNT : 0);
  }

  private boolean canHaveMajority() {
    long stoppedCount =
        layout.selectLocal(layout.getPlanners()).stream()
            .filter(planner -> !planner.getProcess().isRunning())
            .count();
    return 2 * stoppedCount < layout.getPlanners().size();
  }

  private ManagedServer getServer(String name) {
    return layout.getLocalServer(layout.getServers(), "process", name);
  }

  private BackendServer getRunningBackend(String name) {
    BackendServer server = layout.getLocalServer(layout.getBackends(), "backend", name);
    if (!server.getProcess().isRunning()) {
      throw new SandboxException(
          "backend " + name + " is not running; use \"sandbox start " + name + "\"");
    }
    return server;
  }
}
