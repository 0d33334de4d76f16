package dev.shunter.bench.peak;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.trino.ReorderedTemplates;
import dev.shunter.bench.trino.TrinoServer;
import dev.shunter.bench.workload.Template;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.write.Writers;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * A system under test.
 *
 * @param processGroups the ids of the processes whose CPU time counts, by group
 * @param hasBackendCounters whether the endpoints have the view {@code shunter.backends}
 * @param rewrite adapts each template to the target
 * @param writeSessions connects writers to the servers that the target reads
 * @param writerStateFile records the keys that writers have used in those servers
 */
public record Target(
    String name,
    List<Endpoint> endpoints,
    Map<String, List<Long>> processGroups,
    boolean hasBackendCounters,
    UnaryOperator<Template> rewrite,
    Writers.SessionFactory writeSessions,
    Path writerStateFile) {
  public static Target createShunter(BenchEnvironment environment, String policy) {
    return new Target(
        "shunter",
        environment.listPlanners(policy),
        environment.getProcessGroups(),
        true,
        UnaryOperator.identity(),
        environment.getSandbox()::openWriteSession,
        environment.getSandbox().getWriterStateFile());
  }

  /**
   * One PostgreSQL server that holds all the data, read directly or through {@code postgres_fdw}.
   */
  static Target createPostgres(BenchEnvironment environment, boolean isForeign)
      throws SQLException {
    ReferenceDatabase storage = PostgresPeers.openIndexedServer(environment);
    ReferenceDatabase front =
        isForeign ? PostgresPeers.startForeignDataServer(environment, storage) : storage;
    Map<String, List<Long>> groups = new TreeMap<>(Map.of("postgresql", List.of(storage.getPid())));
    if (isForeign) {
      groups.put("planners", List.of(front.getPid()));
    }
    return new Target(
        isForeign ? "postgres_fdw" : "postgresql",
        List.of(new Endpoint(front.getJdbcUrl())),
        groups,
        false,
        UnaryOperator.identity(),
        _ -> storage.openWriteSession(),
        environment.getScratchDirectory().resolve("writers-" + storage.getPort() + ".state"));
  }

  /** Trino over the sandbox's engines; the group {@code routes} is the PostgreSQL that it reads. */
  public static Target createTrino(
      BenchEnvironment environment, TrinoServer server, boolean isReordered) {
    Map<String, List<Long>> groups = environment.getProcessGroups();
    groups.put("planners", List.of(server.getPid()));
    groups.put("routes", List.of(server.getGraphCopyPid()));
    return new Target(
        isReordered ? "trino_reordered" : "trino",
        List.of(server.createPeakEndpoint(isReordered)),
        groups,
        false,
        isReordered ? ReorderedTemplates::reorderJoins : UnaryOperator.identity(),
        environment.getSandbox()::openWriteSession,
        environment.getSandbox().getWriterStateFile());
  }
}
