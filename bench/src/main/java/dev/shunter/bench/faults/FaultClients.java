package dev.shunter.bench.faults;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.LoadOptions;
import dev.shunter.bench.load.Observation;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.slowdown.PinnedComparison;
import dev.shunter.bench.workload.ParameterDomains;
import dev.shunter.bench.workload.Query;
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
  private static final double PLANNER_RATE_SHARE = 0.07;
  private static final double MINIMUM_PLANNER_RATE = 2.8;

  private final BenchEnvironment environment;
  private final ParameterDomains domains;
  private final LoadOptions load;
  private final double plannerRate;
  private final int plannerConnectionCount;
  private final ClusterMonitor monitor;
  private final Supplier<Query> workload;
  private final List<String> plannerNames;
  private final List<String> backends;
  private final LedgerWriter writer;
  private final PinnedComparison comparison;
  private final SplittableRandom random;
  private final Queue<History.Operation> operations = new ConcurrentLinkedQueue<>();

  FaultClients(
      BenchEnvironment environment,
      LoadOptions load,
      ClusterMonitor monitor,
      LedgerWriter writer,
      PinnedComparison comparison,
      Duration faultDuration,
      long seed)
      throws SQLException {
    this.environment = environment;
    this.load = load;
    this.monitor = monitor;
    this.writer = writer;
    this.comparison = comparison;
    domains = environment.getDomains();
    workload = environment.createWorkload();
    plannerNames =
        environment.getSandbox().getCluster().planners().stream()
            .map(PlannerDescription::name)
            .toList();
    backends =
        List.copyOf(environment.getSandbox().getSpecification().schema().backends().keySet());
    random = new SplittableRandom(seed);
    plannerRate =
        Math.max(MINIMUM_PLANNER_RATE, PLANNER_RATE_SHARE * load.rate / plannerNames.size());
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
        var queries = new PlannerWorkload(backends, writer, domains, random.split());
        tasks.add(
            () ->
                sendLoad(
                    reader,
                    queries,
                    _ -> isFinished.get() ? 0 : queries.getRate(plannerRate),
                    _ -> planner));
      }
      long twinSeed = random.nextLong();
      tasks.add(
          () ->
              comparison.sendPairs(
                  environment,
                  load.connectionCount,
                  second -> isFinished.get() ? 0 : rateAtSecond.applyAsDouble(second),
                  Duration.ofDays(1),
                  twinSeed));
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
