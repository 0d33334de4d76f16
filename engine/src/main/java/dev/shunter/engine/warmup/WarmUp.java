package dev.shunter.engine.warmup;

import static dev.shunter.engine.warmup.WarmUpQueries.chooseElement;

import com.google.common.collect.ImmutableList;
import dev.shunter.catalog.backend.BackendRegistry;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.NoQuorumException;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.engine.ModelAdapter;
import dev.shunter.engine.execution.Attempt;
import dev.shunter.engine.execution.PlanRunner;
import dev.shunter.engine.execution.RunLimits;
import dev.shunter.executor.CapExceededException;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.model.BoundedTable;
import dev.shunter.model.Formats;
import dev.shunter.model.Model;
import dev.shunter.model.Observation;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.planner.Coverage;
import dev.shunter.planner.Decision;
import dev.shunter.planner.Planner;
import dev.shunter.planner.estimation.ValueHasher;
import dev.shunter.planner.search.Policy;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans and runs generated queries until clients send theirs, so that this JVM and the backends
 * load and compile their code. It has its own caches and model, and records no observation.
 * Backends receive only look-ups with a LIMIT, under the limits of an experiment. See
 * journal/cold-start.md.
 */
public final class WarmUp implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
  private static final int TABLES_PER_BACKEND = 3;
  private static final int ROUND_COUNT = 1000;
  private static final int SEARCH_COUNT = 300;
  private static final Duration MAXIMUM_DURATION = Duration.ofSeconds(45);

  private static final int RECORDS_PER_TRAINING = 20;
  private static final int JOIN_INPUT_COUNT = 3;
  private static final long ROW_CAP = 10_000;
  private static final long RESULT_BYTE_LIMIT = 16 << 20;
  private static final EvaluationContext CONTEXT =
      new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null);

  private record PlannedQuery(Decision decision, EvaluationContext context) {}

  private final BackendRegistry backends;
  private final PlanRunner runner;
  private final Planner planner;
  private final StatementAnalyzer analyzer;
  private final ValueHasher hasher = new ValueHasher(new byte[16]);
  private final Map<Table, List<String>> keyLiterals = new ConcurrentHashMap<>();
  private final AtomicInteger completedCount = new AtomicInteger();
  private final AtomicInteger failedCount = new AtomicInteger();
  private final ModelAdapter trainer = new ModelAdapter();
  private final List<byte[]> records = new ArrayList<>();
  private final long startNanos = System.nanoTime();
  private final ClusterNode<Model> cluster;
  private final Duration timeout;
  private volatile Model model = Model.EMPTY;

  /** The cluster's measured plans when the node became ready; any query changes them. */
  private volatile @Nullable BoundedTable<PlanHistory> initialHistories;

  private volatile boolean isClosed;
  private @Nullable Thread thread;

  /** {@code timeout} limits {@link #awaitQueries}, and each query. */
  public WarmUp(
      BackendRegistry backends,
      FunctionRegistry functions,
      QueryExecutor executor,
      ClusterNode<Model> cluster,
      Duration timeout) {
    this.timeout = timeout;
    this.backends = backends;
    this.cluster = cluster;
    analyzer = new StatementAnalyzer(functions);
    runner = new PlanRunner(executor, backends, RESULT_BYTE_LIMIT);
    planner = new Planner(name -> backends.getBackend(name).getConnector(), Runnable::run);
  }

  /** Starts the queries, which go on while the cluster is idle. */
  public void startQueries() {
    List<Table> tables = selectTables(backends.listTables());
    if (timeout.isPositive() && !tables.isEmpty()) {
      thread = Thread.ofVirtual().name("warm-up").start(() -> runThreads(tables));
    }
  }

  /** Returns when the queries have ended, or half of the timeout has elapsed. */
  public void awaitQueries() throws InterruptedException {
    if (thread != null && !isClosed) {
      thread.join(timeout.dividedBy(2).minusNanos(System.nanoTime() - startNanos));
      initialHistories = cluster.getCurrentModel().model().histories();
    }
  }

  /** Starts no further query. */
  @Override
  public void close() {
    isClosed = true;
  }

  /** Each backend has its own thread, since a cold one would otherwise occupy all. */
  private void runThreads(List<Table> tables) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      threads.execute(() -> repeatTask(ROUND_COUNT, this::runBarrier));
      threads.execute(() -> repeatTask(SEARCH_COUNT, () -> planJoin(tables)));
      for (List<Table> backendTables :
          tables.stream().collect(Collectors.groupingBy(Table::backend)).values()) {
        threads.execute(() -> warmBackend(backendTables));
      }
    }
    LOGGER.info(
        "Warmed up in {} ms: {} queries ran, and {} failed",
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
        completedCount,
        failedCount);
  }

  private void warmBackend(List<Table> tables) {
    for (Table table : tables) {
      if (!table.accessPaths().isEmpty()) {
        runTask(() -> sampleKeys(table));
      }
    }
    repeatTask(ROUND_COUNT, () -> runLookups(chooseElement(tables), chooseElement(tables)));
  }

  private boolean isOver() {
    BoundedTable<PlanHistory> histories = initialHistories;
    return isClosed
        || System.nanoTime() - startNanos > MAXIMUM_DURATION.toNanos()
        || runner.getExecutor().hasReceivedQuery()
        || (histories != null && !histories.equals(cluster.getCurrentModel().model().histories()));
  }

  /** Prefers tables with an access path; the others may be views, and are never read. */
  private static List<Table> selectTables(List<Table> tables) {
    return tables.stream()
        .sorted(Comparator.comparing(table -> table.accessPaths().isEmpty()))
        .collect(Collectors.groupingBy(Table::backend))
        .values()
        .stream()
        .flatMap(backendTables -> backendTables.stream().limit(TABLES_PER_BACKEND))
        .toList();
  }

  /** A read barrier takes the replication path of an observation, and stores nothing. */
  private void runBarrier() {
    try {
      if (cluster.waitUntilReady(Duration.ofSeconds(1))) {
        cluster.beginStatement().finish();
      }
    } catch (NoQuorumException | InterruptedException failure) {
      LOGGER.debug("A warm-up barrier failed", failure);
    }
  }

  private void repeatTask(int roundCount, Runnable task) {
    for (int round = 0; round < roundCount; round++) {
      runTask(task);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck")
  private void runTask(Runnable task) {
    try {
      if (!isOver()) {
        task.run();
      }
    } catch (CapExceededException | SqlException failure) {
      failedCount.incrementAndGet();
      LOGGER.debug("A warm-up query failed", failure);
    }
    // Planning never blocks, and would keep its carrier from the first clients.
    Thread.yield();
  }

  private void sampleKeys(Table table) {
    List<String> literals = new ArrayList<>();
    for (Batch batch : runQuery(WarmUpQueries.createKeySample(table))) {
      for (int row = 0; row < batch.rowCount(); row++) {
        literals.add(Quoting.quoteLiteral((String) batch.getColumn(0).getValue(row)));
      }
    }
    if (!literals.isEmpty()) {
      keyLiterals.put(table, literals);
    }
  }

  /** A join of whole tables exercises the search, but its work is unbounded, so it never runs. */
  private void planJoin(List<Table> tables) {
    String text = createJoin(chooseInputs(tables), WarmUpQueries::createScan);
    runner.compilePlan(planQuery(text).decision().plan());
  }

  /** Reads a table alone, and joined with others. After a failure, none of them is read again. */
  private void runLookups(Table first, Table second) {
    Map<Table, List<String>> literals = Map.copyOf(keyLiterals);
    if (!literals.containsKey(first)) {
      return;
    }
    Function<Table, String> createLookup =
        table -> WarmUpQueries.createLookup(table, literals.getOrDefault(table, List.of()));
    List<Table> tables = List.of(first);
    try {
      runQuery(createLookup.apply(first));
      runQuery(
          WarmUpQueries.createSummary(WarmUpQueries.createInput(first, createLookup.apply(first))));
      tables = List.of(first, literals.containsKey(second) ? second : first, first);
      runQuery(createJoin(tables, createLookup));
    } catch (CapExceededException | SqlException failure) {
      tables.forEach(keyLiterals::remove);
      throw failure;
    }
  }

  private static List<Table> chooseInputs(List<Table> tables) {
    return Stream.generate(() -> chooseElement(tables)).limit(JOIN_INPUT_COUNT).toList();
  }

  private static String createJoin(List<Table> tables, Function<Table, String> createQuery) {
    return WarmUpQueries.createJoin(
        tables.stream()
            .map(table -> WarmUpQueries.createInput(table, createQuery.apply(table)))
            .toList());
  }

  private PlannedQuery planQuery(String text) {
    var analysis = new AnalysisContext(backends.getCatalog(), List.of(), ZoneOffset.UTC, List.of());
    PreparedQuery query =
        ((Statement.Query) analyzer.analyze(new StatementText(text), analysis)).query();
    EvaluationContext context = query.bindParameters(List.of(), CONTEXT);
    return new PlannedQuery(
        planner.choosePlan(
            query.getTemplate(),
            context.parameters(),
            model,
            hasher,
            Policy.LEARNED,
            Coverage.NONE,
            System.nanoTime()),
        context);
  }

  private List<Batch> runQuery(String text) {
    PlannedQuery query = planQuery(text);
    Decision decision = query.decision();
    var limits =
        RunLimits.createForExperiment(
            System.nanoTime() + timeout.toNanos(), new CancellationToken(), ROW_CAP);
    var attempt =
        new Attempt(
            runner, decision.subject(), decision.plan(), query.context(), Policy.LEARNED, limits);
    try (BatchSource rows = attempt.run()) {
      completedCount.incrementAndGet();
      trainModel(attempt.getTrace().createObservation(false, List.of()));
      return ImmutableList.copyOf(rows.readBatches());
    }
  }

  private synchronized void trainModel(Observation observation) {
    records.add(ObservationCodec.encodeObservation(observation, Formats.NEWEST));
    if (records.size() == RECORDS_PER_TRAINING) {
      model = trainer.applyDelta(model, 0, trainer.train(model, records, Formats.NEWEST));
      records.clear();
    }
  }
}
