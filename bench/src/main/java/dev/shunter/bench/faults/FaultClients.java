package dev.shunter.bench.faults;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.LoadOptions;
import dev.shunter.bench.load.Observation;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.ParameterDomains;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.QueryClass;
import dev.shunter.bench.workload.Template;
import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The clients of a fault run. A pool sends the peak mix over all planners, and fails over. Each
 * planner also has clients that reconnect only to it, so they receive its first answers after a
 * restart. They read the ledgers, the model version and the queries of faults.sql.
 */
final class FaultClients {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(60);
  private static final List<String> LEDGER_POLICIES = List.of("learned", "random", "bind");
  private static final double LEDGER_RATE_SHARE = 0.05;
  private static final double MINIMUM_LEDGER_RATE = 2;

  /** Beside five reads of a ledger, a planner's clients send one query of each other kind. */
  private static final int OTHER_QUERY_KIND_COUNT = 2;

  private static final List<Template> TEMPLATES =
      Template.readTemplates("faults.sql", QueryClass.AD_HOC);

  private final BenchEnvironment environment;
  private final ParameterDomains domains;
  private final LoadOptions load;
  private final double plannerRate;
  private final int plannerConnectionCount;
  private final ClusterMonitor monitor;
  private final Supplier<Query> workload;
  private final List<String> plannerNames;
  private final List<List<Query>> ledgerQueries;
  private final SplittableRandom random;
  private final Queue<History.Operation> operations = new ConcurrentLinkedQueue<>();

  FaultClients(
      BenchEnvironment environment,
      LoadOptions load,
      ClusterMonitor monitor,
      Duration faultDuration,
      long seed)
      throws SQLException {
    this.environment = environment;
    this.load = load;
    this.monitor = monitor;
    domains = environment.getDomains();
    workload = environment.createWorkload();
    plannerNames =
        environment.getSandbox().getCluster().planners().stream()
            .map(PlannerDescription::name)
            .toList();
    ledgerQueries =
        environment.getSandbox().getSpecification().schema().backends().keySet().stream()
            .map(Ledger::createQueries)
            .toList();
    random = new SplittableRandom(seed);
    double ledgerRate =
        Math.max(MINIMUM_LEDGER_RATE, LEDGER_RATE_SHARE * load.rate / plannerNames.size());
    plannerRate =
        ledgerRate * (ledgerQueries.size() + OTHER_QUERY_KIND_COUNT) / ledgerQueries.size();
    // Enough that a paused planner still receives queries after the others have newer versions.
    plannerConnectionCount =
        Math.max(LEDGER_POLICIES.size(), (int) (plannerRate * faultDuration.toSeconds() / 2));
  }

  List<History.Operation> getOperations() {
    return List.copyOf(operations);
  }

  /** Sends load until {@code action} returns, over new connections to all planners. */
  void runLoadDuring(DoubleUnaryOperator rateAtSecond, Tasks.Action action) {
    var isFinished = new AtomicBoolean();
    List<LoadDriver> drivers = new ArrayList<>();
    List<Tasks.Action> tasks = new ArrayList<>();
    try {
      LoadDriver pool = openDriver(environment.listPlanners("learned"), load.connectionCount);
      drivers.add(pool);
      tasks.add(
          () ->
              sendLoad(
                  pool,
                  workload,
                  second -> isFinished.get() ? 0 : rateAtSecond.applyAsDouble(second),
                  index -> index < 0 ? "" : plannerNames.get(index)));
      for (String planner : plannerNames) {
        List<Endpoint> endpoints =
            LEDGER_POLICIES.stream()
                .map(policy -> environment.listPlanners(policy).get(plannerNames.indexOf(planner)))
                .toList();
        LoadDriver reader = openDriver(endpoints, plannerConnectionCount);
        drivers.add(reader);
        SplittableRandom choices = random.split();
        tasks.add(
            () ->
                sendLoad(
                    reader,
                    () -> drawPlannerQuery(choices),
                    _ -> isFinished.get() ? 0 : plannerRate,
                    _ -> planner));
      }
      tasks.add(
          () -> {
            try {
              action.run();
            } finally {
              isFinished.set(true);
            }
          });
      Tasks.runConcurrently("run load", tasks, Tasks.Action::run);
    } finally {
      drivers.forEach(LoadDriver::close);
    }
  }

  private Query drawPlannerQuery(SplittableRandom choices) {
    int index = choices.nextInt(ledgerQueries.size() + OTHER_QUERY_KIND_COUNT);
    if (index < ledgerQueries.size()) {
      List<Query> queries = ledgerQueries.get(index);
      return queries.get(choices.nextInt(queries.size()));
    }
    return index == ledgerQueries.size()
        ? VersionCheck.VERSION_QUERY
        : TEMPLATES
            .get(choices.nextInt(TEMPLATES.size()))
            .createQuery(domains, choices, choices.nextBoolean());
  }

  private LoadDriver openDriver(List<Endpoint> endpoints, int connectionCount) {
    return new LoadDriver(endpoints, connectionCount, QUERY_TIMEOUT, random.nextLong());
  }

  private void sendLoad(
      LoadDriver driver,
      Supplier<Query> queries,
      DoubleUnaryOperator rateAtSecond,
      IntFunction<String> plannerOfEndpoint) {
    driver.runLoad(
        queries,
        rateAtSecond,
        Duration.ofDays(1),
        (record, connection) ->
            addOperation(plannerOfEndpoint.apply(record.endpointIndex()), record, connection));
  }

  private void addOperation(String planner, QueryRecord record, @Nullable Connection connection)
      throws SQLException {
    String observationId = null;
    try {
      if (connection != null && !record.query().equals(VersionCheck.VERSION_QUERY)) {
        observationId = Observation.readLastId(connection);
        monitor.trackObservation(observationId);
      }
    } finally {
      operations.add(new History.Operation(planner, record, observationId));
    }
  }
}
