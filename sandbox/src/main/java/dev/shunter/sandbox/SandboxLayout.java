package dev.shunter.sandbox;

import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.FreightGenerator;
import dev.shunter.sandbox.engine.BackendServer;
import dev.shunter.sandbox.engine.CacheSizing;
import dev.shunter.sandbox.engine.ClickHouseServer;
import dev.shunter.sandbox.engine.DuckDbStandinServer;
import dev.shunter.sandbox.engine.ManagedServer;
import dev.shunter.sandbox.engine.MongoDbServer;
import dev.shunter.sandbox.engine.MySqlServer;
import dev.shunter.sandbox.engine.Neo4jServer;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.sandbox.engine.S3StandinServer;
import dev.shunter.sandbox.engine.SeaweedFsServer;
import dev.shunter.sandbox.engine.ServerAddress;
import dev.shunter.sandbox.engine.VersionedEngine;
import dev.shunter.sandbox.machine.Machine;
import dev.shunter.sandbox.machine.MachineMonitor;
import dev.shunter.sandbox.machine.MonitorServer;
import dev.shunter.sandbox.network.ProxyServer;
import dev.shunter.sandbox.process.HostAssignment;
import dev.shunter.sandbox.support.SandboxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files, hosts and ports of a sandbox, derived from its specification.
 *
 * <p>The port range holds the planners' SQL, console and cluster ports, then each backend's ports.
 * A sandbox on several machines then has the port of their monitors, and that of the reference.
 */
final class SandboxLayout {
  private static final long MAXIMUM_COPY_MEMORY_KILOBYTES = 256 << 10;

  private final Path directory;
  private final SandboxSpecification specification;
  private final List<PlannerServer> planners = new ArrayList<>();
  private final Map<String, BackendServer> backends = new LinkedHashMap<>();
  private final Map<String, ProxyServer> proxies = new LinkedHashMap<>();
  private final @Nullable MonitorServer monitor;
  private final @Nullable PostgresServer reference;
  private final int portCount;

  SandboxLayout(Path directory, SandboxSpecification specification, int firstPort) {
    this.directory = directory;
    this.specification = specification;
    int plannerCount = specification.plannerCount();
    for (int index = 0; index < plannerCount; index++) {
      ServerAddress address =
          createAddress(
              "planner" + (index + 1),
              specification.hosts().getPlannerHost(index),
              firstPort + index);
      planners.add(new PlannerServer(address, specification, getSecrets()));
    }
    int nextPort = firstPort + PlannerServer.PORT_COUNT * plannerCount;
    for (String name : specification.schema().backends().keySet()) {
      String host = specification.hosts().getBackendHost(backends.size());
      BackendServer backend = createBackend(createAddress(name, host, nextPort));
      backends.put(name, backend);
      nextPort += backend.getPorts().size();
      if (specification.network() != null) {
        proxies.put(
            name,
            new ProxyServer(
                createAddress(name + "-proxy", host, nextPort++), backend.getAddress()));
      }
    }
    HostAssignment hosts = specification.hosts();
    monitor =
        hosts.hasSeveralHosts()
            ? new MonitorServer(createAddress("monitor", hosts.localHost(), nextPort++))
            : null;
    reference =
        hosts.referenceHost() instanceof String host
            ? ReferenceDatabase.createServer(
                createAddress(Machine.REFERENCE, host, nextPort++),
                specification.schema(),
                VersionedEngine.POSTGRESQL.getNewestVersion())
            : null;
    portCount = nextPort - firstPort;
    List<BackendServer> databases = selectLocal(getDatabases());
    CacheSizing sizing = CacheSizing.createForMachine(specification.scale(), databases.size());
    databases.forEach(database -> database.setCacheSizing(sizing));
  }

  SandboxSpecification getSpecification() {
    return specification;
  }

  int getPortCount() {
    return portCount;
  }

  Path getDirectory() {
    return directory;
  }

  Path getClusterFile() {
    return directory.resolve("cluster.json");
  }

  Path getWriterStateFile() {
    return directory.resolve("writers.state");
  }

  Path getAddedDirectory() {
    return directory.resolve("added");
  }

  SandboxSecrets getSecrets() {
    String shared = specification.secretsDirectory();
    return new SandboxSecrets(shared == null ? directory.resolve("secrets") : Path.of(shared));
  }

  Dataset getDataset() {
    String supplied = specification.dataDirectory();
    return new Dataset(
        specification.schema(), supplied == null ? directory.resolve("data") : Path.of(supplied));
  }

  /** Returns what the sandbox writes, and therefore may delete, besides its state file. */
  List<Path> getOwnedPaths() {
    List<Path> paths =
        new ArrayList<>(List.of(getClusterFile(), getAddedDirectory(), getWriterStateFile()));
    getLocalServers().forEach(server -> paths.add(server.getAddress().directory()));
    if (specification.dataDirectory() == null) {
      paths.add(getDataset().directory());
    }
    if (specification.secretsDirectory() == null) {
      paths.add(getSecrets().directory());
    }
    return paths;
  }

  List<PlannerServer> getPlanners() {
    return planners;
  }

  List<BackendServer> getBackends() {
    return List.copyOf(backends.values());
  }

  /** Returns the servers that hold rows: the backends and the reference. */
  List<BackendServer> getDatabases() {
    return Stream.concat(backends.values().stream(), Stream.ofNullable(reference)).toList();
  }

  @Nullable PostgresServer getReference() {
    return reference;
  }

  List<ProxyServer> getProxies() {
    return List.copyOf(proxies.values());
  }

  /** Returns the servers without data of their own: the proxies and this machine's monitor. */
  List<ManagedServer> getAuxiliaryServers() {
    return Stream.<ManagedServer>concat(proxies.values().stream(), Stream.ofNullable(monitor))
        .toList();
  }

  /** Returns the machines with a server, and this one; none if the sandbox has only this one. */
  List<Machine> listMachines() {
    if (monitor == null) {
      return List.of();
    }
    Map<String, Set<String>> rolesByHost = new LinkedHashMap<>();
    for (ManagedServer server :
        Stream.concat(planners.stream(), getDatabases().stream()).toList()) {
      rolesByHost
          .computeIfAbsent(server.getAddress().host(), _ -> new LinkedHashSet<>())
          .add(server instanceof PlannerServer ? Machine.PLANNERS : server.getAddress().name());
    }
    rolesByHost.putIfAbsent(specification.hosts().localHost(), Set.of());
    int port = monitor.getAddress().port();
    return rolesByHost.entrySet().stream()
        .map(
            entry ->
                new Machine(
                    new MachineMonitor(entry.getKey(), port), List.copyOf(entry.getValue())))
        .toList();
  }

  <T extends ManagedServer> List<T> selectLocal(List<T> servers) {
    return servers.stream()
        .filter(server -> server.getAddress().host().equals(specification.hosts().localHost()))
        .toList();
  }

  List<ManagedServer> getServers() {
    return Stream.of(planners, getDatabases(), getAuxiliaryServers())
        .<ManagedServer>flatMap(List::stream)
        .toList();
  }

  List<ManagedServer> getLocalServers() {
    return selectLocal(getServers());
  }

  /** Finds one of {@code servers}; {@code role} names them in the error. */
  <T extends ManagedServer> T getServer(List<T> servers, String role, String name) {
    List<String> names = servers.stream().map(server -> server.getAddress().name()).toList();
    if (!names.contains(name)) {
      throw new SandboxException("unknown " + role + " \"" + name + "\"; expected one of " + names);
    }
    return servers.get(names.indexOf(name));
  }

  /** Like {@link #getServer}, but refuses a server of another machine. */
  <T extends ManagedServer> T getLocalServer(List<T> servers, String role, String name) {
    T server = getServer(servers, role, name);
    if (selectLocal(List.of(server)).isEmpty()) {
      throw new SandboxException(
          "%s %s runs on %s; run the command there"
              .formatted(role, name, server.getAddress().host()));
    }
    return server;
  }

  /** Returns each backend's section of a planner's configuration. */
  Map<String, Map<String, Object>> createBackendConfigurations() {
    Map<String, Map<String, Object>> configurations = new LinkedHashMap<>();
    backends.forEach(
        (name, backend) -> {
          ManagedServer entry = proxies.containsKey(name) ? proxies.get(name) : backend;
          configurations.put(name, backend.createConnectorConfiguration(entry.getAddress().port()));
        });
    return configurations;
  }

  /** Returns the keys of a planner's section {@code limits} that bound its copies together. */
  Map<String, String> createCopyLimits() {
    if (!(specification.copyShare() instanceof Double share)) {
      return Map.of();
    }
    Dataset dataset = getDataset();
    long valueCount =
        dataset.getTables().stream()
            .mapToLong(
                table ->
                    table.columns().size()
                        * (specification.dataDirectory() == null
                            ? FreightGenerator.estimateRowCount(table, specification.scale())
                            : dataset.countRows(table)))
            .sum();
    // An uncompressed value counts as eight bytes.
    long kilobytes = (long) (share * valueCount * Long.BYTES) / 1024;
    long memoryKilobytes = Math.min(kilobytes, MAXIMUM_COPY_MEMORY_KILOBYTES);
    return Map.of(
        "copy_memory", memoryKilobytes + "KB", "copy_disk", kilobytes - memoryKilobytes + "KB");
  }

  private ServerAddress createAddress(String name, String host, int port) {
    return new ServerAddress(name, directory.resolve(name), host, port);
  }

  private BackendServer createBackend(ServerAddress address) {
    DatasetSchema schema = specification.schema().selectBackends(List.of(address.name()));
    BackendKind kind = schema.getKind(address.name());
    if (specification.engines() == Engines.STANDIN) {
      return kind == BackendKind.LAKE
          ? new S3StandinServer(address, schema, specification.profileSeed())
          : new DuckDbStandinServer(address, schema, specification.profileSeed());
    }
    return switch (kind) {
      case ROW_STORE ->
          specification.engines() == Engines.REAL
              ? new PostgresServer(address, schema, !specification.areChangeFeedsDisabled())
              : new MySqlServer(address, schema, specification.engines() == Engines.MARIADB);
      case WAREHOUSE -> new ClickHouseServer(address, schema);
      case DOCUMENT_STORE -> new MongoDbServer(address, schema);
      case GRAPH_STORE -> new Neo4jServer(address, schema, !specification.areChangeFeedsDisabled());
      case LAKE -> new SeaweedFsServer(address, schema);
    };
  }
}
