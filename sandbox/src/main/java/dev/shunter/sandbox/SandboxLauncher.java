package dev.shunter.sandbox;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetValidator;
import dev.shunter.sandbox.data.FreightGenerator;
import dev.shunter.sandbox.engine.BackendServer;
import dev.shunter.sandbox.engine.ManagedServer;
import dev.shunter.sandbox.network.NetworkConditions;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.Json;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Creates a sandbox, or resumes a stopped one that has the same specification and data. */
final class SandboxLauncher {
  private static final int MAXIMUM_PORT = 65_535;
  private static final Duration UNLIMITED = Duration.ofDays(1);

  private final SandboxOptions options;
  private final SandboxSpecification specification;
  private final Path directory;
  private final long startNanos = System.nanoTime();

  SandboxLauncher(SandboxOptions options) {
    this.options = options;
    specification = options.specification();
    directory = options.directory();
  }

  /** Starts all processes. If that fails or the JVM exits first, none is left running. */
  void launchSandbox() {
    SandboxState state = prepareDirectory();
    SandboxLayout layout = state.createLayout(directory);
    Sandbox sandbox = new Sandbox(layout);
    Thread shutdownHook = new Thread(sandbox::down);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      if (state.isComplete()) {
        reportProgress("Resuming the stopped sandbox in " + directory);
        Tasks.runConcurrently(
            "start a backend", layout.selectLocal(layout.getDatabases()), BackendServer::start);
      } else {
        createServers(layout);
      }
      Tasks.runConcurrently(
          "start a proxy or a monitor",
          layout.selectLocal(layout.getAuxiliaryServers()),
          ManagedServer::start);
      startPlanners(layout);
      sandbox.writeClusterFile();
      state.markComplete(directory.toAbsolutePath()).writeTo(directory);
    } catch (RuntimeException exception) {
      sandbox.down();
      throw exception;
    }
    if (options.isDetached()) {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  private SandboxState prepareDirectory() {
    SandboxState previous = SandboxState.findIn(directory);
    List<Path> previousPaths = List.of();
    SandboxLayout layout = new SandboxLayout(directory, specification, 0);
    String fingerprint = computeDataFingerprint(layout.getDataset());
    if (previous != null) {
      SandboxLayout previousLayout = previous.createLayout(directory);
      if (previousLayout.getLocalServers().stream()
          .anyMatch(server -> server.getProcess().isRunning())) {
        requireOriginalDirectory(previous);
        throw new SandboxException(
            "a sandbox is already running in " + directory + "; stop it with \"sandbox down\"");
      }
      if (previous.isComplete()
          && previous.dataFingerprint().equals(fingerprint)
          && formatJson(previous.specification()).equals(formatJson(specification))) {
        requireOriginalDirectory(previous);
        checkPorts(previousLayout);
        return previous;
      }
      previousPaths = previousLayout.getOwnedPaths();
    }
    List<Path> inputs =
        Stream.of(specification.dataDirectory(), specification.secretsDirectory())
            .filter(Objects::nonNull)
            .map(Path::of)
            .toList();
    List<Path> obsoletePaths =
        previousPaths.stream()
            .filter(path -> inputs.stream().noneMatch(input -> input.startsWith(path)))
            .toList();
    if (previous != null) {
      requireNoForeignData(previous.createLayout(directory), obsoletePaths);
    }
    for (Path path : layout.getOwnedPaths()) {
      if (Files.exists(path) && !obsoletePaths.contains(path)) {
        throw new SandboxException(
            "the sandbox would overwrite " + path + "; choose another --dir");
      }
    }
    SandboxState state =
        new SandboxState(
            SandboxState.FORMAT_VERSION,
            null,
            chooseFirstPort(layout.getPortCount()),
            fingerprint,
            false,
            specification);
    checkPorts(state.createLayout(directory));
    if (specification.dataDirectory() != null) {
      DatasetValidator.validateDataset(layout.getDataset());
    }
    if (previous != null) {
      reportProgress(
          "Replacing the stopped sandbox in " + directory + ", whose options or data differ");
      new Sandbox(previous.createLayout(directory)).down();
      obsoletePaths.forEach(LocalFiles::deleteRecursively);
    }
    state.writeTo(directory);
    return state;
  }

  private void requireOriginalDirectory(SandboxState state) {
    if (state.findOtherOrigin(directory) instanceof Path original) {
      throw new SandboxException(
          "the sandbox in %s was created in %s, whose paths its configuration files name; move it back, or choose another --dir"
              .formatted(directory, original));
    }
  }

  /** Throws if one of the directories of rows is to be deleted, and has a file of no table. */
  private static void requireNoForeignData(SandboxLayout layout, List<Path> obsoletePaths) {
    Dataset dataset = layout.getDataset();
    for (Path root : List.of(dataset.directory(), layout.getAddedDirectory())) {
      if (!obsoletePaths.contains(root) || !Files.isDirectory(root)) {
        continue;
      }
      for (File file : FileUtils.listFiles(root.toFile(), null, true)) {
        if (!dataset.isOwnFile(file.toPath())) {
          throw new SandboxException(
              "replacing the sandbox would delete " + file + "; move it, or choose another --dir");
        }
      }
    }
  }

  private void createServers(SandboxLayout layout) {
    if (specification.secretsDirectory() == null) {
      layout.getSecrets().createFiles();
    }
    List<BackendServer> backends = layout.selectLocal(layout.getDatabases());
    Dataset dataset = layout.getDataset();
    if (specification.dataDirectory() == null && !backends.isEmpty()) {
      List<String> names =
          backends.stream()
              .flatMap(backend -> backend.getSchemaNames().stream())
              .distinct()
              .toList();
      FreightGenerator.generate(
          new Dataset(dataset.schema().selectBackends(names), dataset.directory()),
          specification.scale(),
          specification.seed());
      reportProgress("Generated data at scale " + specification.scale());
    }
    Tasks.runConcurrently(
        "create a backend",
        backends,
        backend -> {
          String name = backend.getAddress().name();
          LocalFiles.createDirectories(backend.getAddress().directory());
          backend
              .getProcess()
              .runMonitored(
                  "create backend " + name,
                  () ->
                      backend.create(
                          new Dataset(
                              dataset.schema().selectBackends(backend.getSchemaNames()),
                              dataset.directory())));
          reportProgress("Loaded backend " + name);
        });
    NetworkConditions network = specification.network();
    if (network != null) {
      layout.selectLocal(layout.getProxies()).forEach(proxy -> proxy.setConditions(network));
    }
    Map<String, String> copyLimits = layout.createCopyLimits();
    Tasks.runConcurrently(
        "configure a planner",
        layout.selectLocal(layout.getPlanners()),
        planner ->
            planner.writeConfiguration(
                layout.getPlanners(), layout.createBackendConfigurations(), copyLimits));
  }

  private void startPlanners(SandboxLayout layout) {
    List<PlannerServer> planners = layout.selectLocal(layout.getPlanners());
    if (!planners.isEmpty()) {
      PlannerServer.buildServer();
      Tasks.runConcurrently("start a planner", planners, PlannerServer::start);
      Tasks.runConcurrently(
          "start a planner", planners, planner -> planner.waitUntilAnswering(UNLIMITED));
      reportProgress(
          "Started " + planners.size() + (planners.size() == 1 ? " planner" : " planners"));
    }
  }

  private int chooseFirstPort(int portCount) {
    int port = specification.port();
    if (port < 0 || port > MAXIMUM_PORT - portCount + 1) {
      throw new SandboxException(
          "the sandbox needs %s ports, so its first port must be between 1 and %s, but is %s"
              .formatted(portCount, MAXIMUM_PORT - portCount + 1, port));
    }
    return port == 0 ? PortAllocator.allocateRange(portCount) : port;
  }

  private static void checkPorts(SandboxLayout layout) {
    for (ManagedServer server : layout.getLocalServers()) {
      for (int port : server.getPorts()) {
        if (!PortAllocator.isFree(server.getAddress().host(), port)) {
          throw new SandboxException(
              "cannot listen on %s:%s for %s; choose a --port at which %s free ports start"
                  .formatted(
                      server.getAddress().host(),
                      port,
                      server.getAddress().name(),
                      layout.getPortCount()));
        }
      }
    }
  }

  private String computeDataFingerprint(Dataset dataset) {
    StringBuilder fingerprint = new StringBuilder();
    if (specification.dataDirectory() != null) {
      for (File file :
          dataset.getTables().stream().map(table -> dataset.getFile(table).toFile()).toList()) {
        fingerprint.append(file.length()).append('@').append(file.lastModified()).append(' ');
      }
    }
    return fingerprint.toString();
  }

  private static String formatJson(SandboxSpecification value) {
    return Json.MAPPER.valueToTree(value).toString();
  }

  private synchronized void reportProgress(String message) {
    options
        .progress()
        .accept(
            String.format(
                Locale.ROOT, "%s (%.1f s)", message, (System.nanoTime() - startNanos) / 1e9));
  }
}
