package dev.shunter.systemtest.conformance;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.shunter.configuration.RecordBinder;
import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.Backend;
import dev.shunter.executor.ExecutablePlan;
import dev.shunter.executor.Execution;
import dev.shunter.executor.ExecutionRequest;
import dev.shunter.executor.ExecutionStatistics;
import dev.shunter.executor.ExecutorOptions;
import dev.shunter.executor.FragmentControl;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.sandbox.support.Json;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import dev.shunter.systemtest.support.SharedFixtures;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.StringJoiner;

/** Runs SQL on one connector, without the planner: with all that it accepts pushed, or nothing. */
public final class ConnectorHarness implements AutoCloseable {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(60);
  private static final ThreadLocal<ExecutionStatistics> LAST_STATISTICS = new ThreadLocal<>();

  /**
   * The outcome of a query with the largest subtrees pushed.
   *
   * @param shortfall why Shunter evaluated part of the query; null if the backend evaluated all
   * @param nativeTexts the pushed fragments
   */
  public record PushedRun(Outcome outcome, String shortfall, List<String> nativeTexts) {}

  /** A whole query as one fragment, with its parameter values. */
  public record BoundFragment(PlanNode plan, PreparedFragment prepared, EvaluationContext context) {
    public void executeIn(BackendSession session, int splitCount, BatchSink sink) {
      session.executeFragment(
          prepared, new FragmentArguments(context, List.of(), splitCount), sink);
    }

    public List<String> readRows(BackendSession session) {
      List<String> rows = new ArrayList<>();
      executeIn(session, 1, batch -> formatRows(batch, plan.columns(), ZoneOffset.UTC, rows));
      return rows;
    }
  }

  private record FixedCatalog(List<Table> tables, long version) implements Catalog {
    @Override
    public long getVersion() {
      return version;
    }

    @Override
    public boolean hasSchema(String schema) {
      return tables.stream().anyMatch(table -> table.schema().equals(schema));
    }

    @Override
    public Table findTable(String schema, String name) {
      return tables.stream()
          .filter(table -> table.schema().equals(schema) && table.name().equals(name))
          .findFirst()
          .orElse(null);
    }

    @Override
    public View findView(String schema, String name) {
      return null;
    }
  }

  private final Backend backend;
  private Map<String, Object> configuration = Map.of();
  private final StatementAnalyzer analyzer = new StatementAnalyzer(BuiltInFunctions.getRegistry());
  private final QueryExecutor executor =
      new QueryExecutor(ExecutorOptions.createDefault(SharedFixtures.createDirectory("spill")));
  private FixedCatalog catalog = new FixedCatalog(List.of(), 0);

  /** Creates the connector of a backend's configuration section, {@code type} included. */
  public ConnectorHarness(String backendName, Map<String, Object> configuration) {
    this.configuration = configuration;
    Map<String, Object> keys = new HashMap<>(configuration);
    Object type = keys.remove("type");
    keys.remove("max_connections");
    Path file = SharedFixtures.createDirectory("connector").resolve("backend.yaml");
    Json.writeFile(file, keys);
    ConnectorFactory<?> factory =
        ServiceLoader.load(ConnectorFactory.class).stream()
            .map(ServiceLoader.Provider::get)
            .filter(candidate -> candidate.getType().equals(type))
            .findFirst()
            .orElseThrow();
    backend = new Backend(backendName, createConnector(factory, backendName, file));
  }

  ConnectorHarness(String backendName, Connector connector) {
    backend = new Backend(backendName, connector);
  }

  /** Returns the harness that another planner would have, after its discovery. */
  ConnectorHarness createPeer() {
    return new ConnectorHarness(backend.getName(), configuration).discoverTables();
  }

  public Connector getConnector() {
    return backend.getConnector();
  }

  /** Reads the backend's tables, which later queries are bound to. */
  public ConnectorHarness discoverTables() {
    catalog = new FixedCatalog(getConnector().discoverTables(), catalog.version() + 1);
    return this;
  }

  public Table getTable(String name) {
    return catalog.findTable(backend.getName(), name);
  }

  public BackendSession openSession(boolean isMultiStatement, int connectionCount) {
    return getConnector()
        .openSession(
            new SessionOptions(
                isMultiStatement, connectionCount, System.nanoTime() + TIMEOUT_NANOS));
  }

  /** Returns {@code query} as one fragment, or null if the connector declines it. */
  public BoundFragment prepareQuery(String query, Object... parameters) {
    PreparedQuery analyzed = analyzeQuery(query, ZoneOffset.UTC);
    PlanNode plan = analyzed.getTemplate().getPlan();
    PreparedFragment prepared = getConnector().prepareFragment(plan);
    return prepared == null
        ? null
        : new BoundFragment(plan, prepared, bindParameters(analyzed, ZoneOffset.UTC, parameters));
  }

  /** Runs a query in UTC, and returns its rows in their order. */
  public List<String> readRows(String query, Object... parameters) {
    PreparedQuery analyzed = analyzeQuery(query, ZoneOffset.UTC);
    return executePlan(
        placeFragments(analyzed.getTemplate().getPlan(), true, new ArrayList<>()),
        bindParameters(analyzed, ZoneOffset.UTC, parameters));
  }

  Backend getBackend() {
    return backend;
  }

  /** Returns the copies of the backend's tables, which are off until they get a byte limit. */
  public BackendCopies getCopies() {
    return backend.getCopies();
  }

  Replica getReplica() {
    return backend.getReplica(executor.getCopyStore());
  }

  /** As {@link #readRows}, but repeats a query that has lost its snapshot. */
  public List<String> readRowsWithRetries(String query) {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    while (true) {
      try {
        return readRows(query);
      } catch (SnapshotChangedException change) {
        if (System.nanoTime() > deadlineNanos) {
          throw change;
        }
      }
    }
  }

  /** Enables copies, and repeats {@code query} until a run has sent no statement. */
  public List<String> readRowsFromCopies(String query) {
    if (getCopies().getByteLimit() == 0) {
      getCopies().setByteLimit(16 << 20);
    }
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    while (System.nanoTime() < deadlineNanos) {
      List<String> rows = readRowsWithRetries(query);
      if (LAST_STATISTICS.get().fragments().stream()
          .allMatch(fragment -> fragment.statementCount() == 0)) {
        return rows;
      }
    }
    throw new AssertionError(
        "no run has read a copy: " + query + "; " + getCopies().getStatistics());
  }

  /** Tests whether copies gave rows to the last successful run of this thread. */
  static boolean hasLastRunReadCopies() {
    return LAST_STATISTICS.get().fragments().stream()
        .anyMatch(fragment -> fragment.statementCount() == 0 && fragment.rowCount() > 0);
  }

  /** Pushes the largest subtrees, and after a rejection only scans, as the server finally does. */
  public PushedRun runPushed(String query, ZoneId timeZone) {
    List<String> nativeTexts = new ArrayList<>();
    String shortfall = null;
    try {
      PreparedQuery analyzed = analyzeQuery(query, timeZone);
      PlanNode plan = placeFragments(analyzed.getTemplate().getPlan(), true, nativeTexts);
      shortfall = plan instanceof PlanNode.Remote ? null : "declined";
      List<String> rows = executePlan(plan, bindParameters(analyzed, timeZone));
      return new PushedRun(new Outcome(rows, null), shortfall, nativeTexts);
    } catch (PushdownRejectedException exception) {
      return new PushedRun(runUnpushed(query, timeZone), exception.getMessage(), nativeTexts);
    } catch (SqlException exception) {
      return new PushedRun(createFailure(exception), shortfall, nativeTexts);
    }
  }

  /** Reads bare scans from the backend, and evaluates the rest in Shunter. */
  public Outcome runUnpushed(String query, ZoneId timeZone) {
    try {
      PreparedQuery analyzed = analyzeQuery(query, timeZone);
      PlanNode plan = placeFragments(analyzed.getTemplate().getPlan(), false, new ArrayList<>());
      return new Outcome(executePlan(plan, bindParameters(analyzed, timeZone)), null);
    } catch (SqlException exception) {
      return createFailure(exception);
    }
  }

  @Override
  public void close() {
    getCopies().setByteLimit(0);
    getConnector().close();
  }

  /** Appends each row of {@code batch} to {@code rows}, in the form of {@link Outcome}. */
  static void formatRows(Batch batch, List<Column> columns, ZoneId timeZone, List<String> rows) {
    for (int row = 0; row < batch.rowCount(); row++) {
      StringJoiner text = new StringJoiner(Outcome.SEPARATOR);
      for (int index = 0; index < columns.size(); index++) {
        Object value = batch.getColumn(index).getValue(row);
        text.add(
            value == null
                ? Outcome.NULL
                : TextCodec.format(columns.get(index).type(), value, timeZone));
      }
      rows.add(text.toString());
    }
  }

  /** An error that is not the query's own keeps its message, and so differs from any expected. */
  private static Outcome createFailure(SqlException exception) {
    String code = exception.getState().getCode();
    return new Outcome(
        List.of(), code.startsWith("2") ? code : code + " " + exception.getMessage());
  }

  private static <C> Connector createConnector(
      ConnectorFactory<C> factory, String name, Path file) {
    return factory.createConnector(
        name, new RecordBinder(file).bindFile(factory.getConfigurationClass()));
  }

  private PreparedQuery analyzeQuery(String query, ZoneId timeZone) {
    AnalysisContext context =
        new AnalysisContext(catalog, List.of(backend.getName()), timeZone, List.of());
    return ((Statement.Query) analyzer.analyze(new StatementText(query), context)).query();
  }

  private static EvaluationContext bindParameters(
      PreparedQuery query, ZoneId timeZone, Object... parameters) {
    return query.bindParameters(
        List.of(parameters), new EvaluationContext(List.of(), timeZone, 0, null));
  }

  private PlanNode placeFragments(PlanNode node, boolean isPushed, List<String> nativeTexts) {
    PreparedFragment prepared =
        isPushed || node instanceof PlanNode.Scan ? getConnector().prepareFragment(node) : null;
    if (prepared == null) {
      return Plans.mapChildren(node, child -> placeFragments(child, isPushed, nativeTexts));
    }
    nativeTexts.add(prepared.getNativeText());
    return new PlanNode.Remote(
        nativeTexts.size() - 1, backend.getName(), node, prepared, List.of(), List.of());
  }

  private List<String> executePlan(PlanNode plan, EvaluationContext context) {
    ExecutionRequest request =
        new ExecutionRequest(
                context,
                _ -> backend,
                System.nanoTime() + TIMEOUT_NANOS,
                new CancellationToken(),
                Long.MAX_VALUE,
                false)
            .withCopies(_ -> 20_000);
    List<String> rows = new ArrayList<>();
    try (Execution execution = executor.createExecution(request);
        BatchSource result = runUntilValid(execution, executor.compile(plan))) {
      LAST_STATISTICS.set(execution.getStatistics());
      result
          .readBatches()
          .forEachRemaining(batch -> formatRows(batch, plan.columns(), context.timeZone(), rows));
    }
    return rows;
  }

  private static BatchSource runUntilValid(Execution execution, ExecutablePlan plan) {
    BatchSource result = null;
    while (result == null) {
      result = execution.tryRun(plan, _ -> FragmentControl.DEFAULT);
    }
    return result;
  }
}
