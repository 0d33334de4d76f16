package dev.shunter.bench.peak;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.trino.ReorderedTemplates;
import dev.shunter.bench.trino.TrinoServer;
import dev.shunter.bench.workload.Template;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.write.Writers;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A system under test.
 *
 * @param processGroups the ids of the processes whose CPU time counts, by group
 * @param hasBackendCounters whether the endpoints have the view {@code shunter.backends}
 * @param rewrite adapts each template to the target
 * @param writeSessions connects writers to the servers that the target reads
 */
public record Target(
    String name,
    List<Endpoint> endpoints,
    Map<String, List<Long>> processGroups,
    boolean hasBackendCounters,
    UnaryOperator<Template> rewrite,
    Writers.SessionFactory writeSessions) {
  public static Target createShunter(BenchEnvironment environment, String policy) {
    return new Target(
        "shunter",
        environment.listPlanners(policy),
        environment.getProcessGroups(),
        true,
        UnaryOperator.identity(),
        environment.getSandbox()::openWriteSession);
  }

  /** One PostgreSQL server that holds all the data. */
  public static Target createPostgres(BenchEnvironment environment) throws SQLException {
    ReferenceDatabase reference = environment.getReference();
    return new Target(
        "postgresql",
        List.of(new Endpoint(reference.getJdbcUrl())),
        Map.of("postgresql", List.of(reference.getPid())),
        false,
        UnaryOperator.identity(),
        _ -> reference.openWriteSession());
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
        environment.getSandbox()::openWriteSession);
  }
}
