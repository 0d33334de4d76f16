package dev.shunter.engine;

import com.google.common.base.Suppliers;
import dev.shunter.catalog.backend.BackendDirectory;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.NoQuorumException;
import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.engine.execution.PlanRunner;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.engine.probe.ProbeScheduler;
import dev.shunter.engine.replay.QueryReplay;
import dev.shunter.engine.replay.RecentQueries;
import dev.shunter.engine.report.AdviceRow;
import dev.shunter.engine.report.BackendMetrics;
import dev.shunter.engine.report.BackendUsage;
import dev.shunter.engine.report.CostRow;
import dev.shunter.engine.report.DriftEvent;
import dev.shunter.engine.report.ExplainJson;
import dev.shunter.engine.report.ExplainText;
import dev.shunter.engine.report.ModelViews;
import dev.shunter.engine.report.PlanDescriber;
import dev.shunter.engine.report.PlanDescription;
import dev.shunter.engine.report.PlanRow;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.engine.report.TableRow;
import dev.shunter.engine.report.TextRows;
import dev.shunter.engine.report.TimeBreakdown;
import dev.shunter.engine.run.QueryRunner;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.planner.Coverage;
import dev.shunter.planner.Decision;
import dev.shunter.planner.Planner;
import dev.shunter.planner.estimation.ValueHasher;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Policy;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Answers queries and reports on them. Thread-safe. Without a majority, methods throw 57P03. */
public final class QueryEngine implements AutoCloseable {
  private static final int SEARCH_QUEUE_LENGTH = 64;

  private final ClusterNode<Model> cluster;
  private final EngineServices services;
  private final RecentQueries recentQueries;
  private final MaintenanceScheduler maintenance;
  private final ThreadPoolExecutor backgroundSearch =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(SEARCH_QUEUE_LENGTH),
          Thread.ofPlatform().name("plan-search").daemon().factory());

  public QueryEngine(
      ClusterNode<Model> cluster,
      QueryExecutor executor,
      BackendDirectory backends,
      EngineOptions options,
      QueryLog log,
      BackendMetrics metrics,
      RecentQueries recentQueries) {
    this.cluster = cluster;
    this.recentQueries = recentQueries;
    PlanRunner runner = new PlanRunner(executor, backends, options.resultByteLimit());

    services =
        new EngineServices(
            cluster,
            Suppliers.memoize(() -> new ValueHasher(cluster.getHashKey())),
            new Planner(name -> backends.getBackend(name).getConnector(), backgroundSearch),
            runner,
            new QueryRunner(cluster, runner, log, metrics, options.experimentRowCap()),
            new ProbeScheduler(cluster, runner),
            log);
    maintenance = new MaintenanceScheduler(cluster, runner.getBackends());
  }

  public QueryResult execute(ClientQuery query) {
    return runQuery(query, true).result();
  }

  /** Tells, without looking at the parameters, whether copies may have rows of a query. */
  public boolean mayReadCopies(QueryTemplate template) {
    return services.runner().getLocalRunner().countCopiedTables(template) > 0;
  }

  /**
   * Returns the plan as lines of text or one JSON value; with {@code analyze}, after running it.
   */
  public QueryResult explain(ClientQuery query, boolean analyze, boolean isJson) {
    QueryStateMachine.Finished answer = runQuery(query, analyze);
    TimeBreakdown times =
        analyze ? new TimeBreakdown(query.getProgress().getTimes().listParts()) : null;
    answer.result().rows().close();
    Decision decision = answer.decision();
    PlanDescription description =
        new PlanDescriber(answer.trace().getLastRun())
            .describePlan(
                decision.describeReason(),
                decision.subject().listAlternatives(),
                getModel().histories().find(decision.subject().classKey()));
    int replanCount = Math.max(0, answer.trace().getRunCount() - 1);
    long modelVersion = answer.result().modelVersion();
    return new QueryResult(
        new TextRows(
            isJson
                ? List.of(ExplainJson.formatPlan(description, modelVersion, replanCount, times))
                : new ExplainText(
                        description,
                        modelVersion,
                        replanCount,
                        times,
                        services.runner().getBackends()::findPublisher)
                    .getLines()),
        modelVersion,
        answer.result().observationId());
  }

  /** Returns a version that is at least that of every statement that has returned on any node. */
  public long readModelVersion() {
    return requireQuorum(() -> cluster.beginStatement().finish().version());
  }

  /** Returns a model version that includes an observation, or empty while there is none. */
  public OptionalLong findObservationVersion(String observationId) {
    try {
      return cluster.findRecordVersion(observationId);
    } catch (IllegalArgumentException malformed) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"" + observationId + "\" is not an observation id",
          malformed);
    }
  }

  public RecentQueries getRecentQueries() {
    return recentQueries;
  }

  /** Creates a replay that fills this engine's caches, and that of {@code analyzer}. */
  public QueryReplay createReplay(StatementAnalyzer analyzer, Supplier<Catalog> catalog) {
    return new QueryReplay(
        recentQueries,
        analyzer,
        catalog,
        (template, context) ->
            services
                .planner()
                .choosePlan(
                    template,
                    context.parameters(),
                    getModel(),
                    services.hasher().get(),
                    Policy.LEARNED,
                    Coverage.NONE,
                    System.nanoTime()),
        services.runner());
  }

  public QueryLog getLog() {
    return services.log();
  }

  public List<PlanRow> listPlans() {
    Map<Long, String> placements = new HashMap<>();
    for (QueryLog.Entry entry : services.log().listEntriesAfter(0)) {
      PhysicalPlan plan = entry.run().plan();
      placements.computeIfAbsent(
          Hashes.combine(entry.templateId(), plan.getPlanId()),
          _ -> PlanDescriber.summarizePlacement(plan));
    }
    return ModelViews.listPlans(getModel(), placements);
  }

  public List<AdviceRow> listAdvice() {
    return AdviceRow.listAdvice(services.log(), getModel());
  }

  public List<CostRow> listCosts() {
    return ModelViews.listCosts(getModel());
  }

  public List<BackendUsage> listBackendUsage() {
    return ModelViews.listUsage(getModel(), services.log().getTotals());
  }

  public List<TableRow> listTableStatistics() {
    return ModelViews.listTables(getModel());
  }

  public List<DriftEvent> listDriftEvents() {
    return ModelViews.listDriftEvents(getModel(), Model.EMPTY);
  }

  public PlanDescription describePlan(QueryLog.Entry entry) {
    List<PhysicalPlan> candidates =
        services.log().listEntriesAfter(0).stream()
            .filter(other -> other.classKey() == entry.classKey())
            .flatMap(other -> QueryLog.listRetainedRuns(other.run(), other.completion()).stream())
            .map(RunTrace.Run::plan)
            .distinct()
            .toList();
    return new PlanDescriber(entry.run())
        .describePlan(
            entry.completion().reason(), candidates, getModel().histories().find(entry.classKey()));
  }

  @Override
  public void close() {
    maintenance.close();
    services.probes().close();
    services.queries().close();
    backgroundSearch.shutdownNow();
  }

  private QueryStateMachine.Finished runQuery(ClientQuery query, boolean runsPlan) {
    return requireQuorum(() -> new QueryStateMachine(services, query, runsPlan).runQuery());
  }

  private Model getModel() {
    return cluster.getCurrentModel().model();
  }

  /** Returns the client's error for {@code failure}. */
  public static SqlException createQuorumError(NoQuorumException failure) {
    return new SqlException(
            SqlState.CANNOT_CONNECT_NOW, String.valueOf(failure.getMessage()), failure)
        .withHint("Retry the query, or connect to another planner.");
  }

  private static <T> T requireQuorum(Supplier<T> operation) {
    try {
      return operation.get();
    } catch (NoQuorumException failure) {
      throw createQuorumError(failure);
    }
  }
}
