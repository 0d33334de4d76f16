package dev.shunter.planner;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.model.Formats;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.Observation;
import dev.shunter.model.PlanSample;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.TableStatistics.ColumnStatistics;
import dev.shunter.model.WorkFeature;
import dev.shunter.model.training.Trainer;
import dev.shunter.planner.estimation.ValueHasher;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Policy;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * A planner over tables of the form (id primary key, parent indexed, kind, amount, day), in which
 * id and day follow the storage order, with a model that the test sets directly. The backend {@code
 * files} can only filter and project.
 */
public final class PlannerFixture implements Catalog, Connector {
  static final long HOT_PARENT = 7;
  static final int MAXIMUM_CONJUNCT_COUNT = 64;
  private static final ValueHasher HASHER = new ValueHasher(new byte[16]);

  private final Map<String, Table> tables = new HashMap<>();
  private final StatementAnalyzer analyzer = new StatementAnalyzer(BuiltInFunctions.getRegistry());
  private final Planner planner = new Planner(_ -> this, _ -> {});
  private Model model = Model.EMPTY;

  /** Adds a table in which {@link #HOT_PARENT} owns half the rows. */
  public void addTable(String backend, String name, long rowCount, long parentCount) {
    addTable(backend, name, rowCount, parentCount, () -> true);
  }

  void addTable(String backend, String name, long rowCount, long parentCount, Table.Stored handle) {
    List<TableColumn> columns =
        List.of(
            new TableColumn("id", Type.BIGINT, false),
            new TableColumn("parent", Type.BIGINT, false),
            new TableColumn("kind", Type.TEXT, true),
            new TableColumn("amount", Type.createNumeric(12, 2), true),
            new TableColumn("day", Type.DATE, false));
    Table table =
        new Table(backend, backend, name, columns, List.of(0), List.of(List.of(1)), handle);
    tables.put(table.getQualifiedName(), table);
    List<ColumnStatistics> statistics =
        List.of(
            describeColumn("id", rowCount, true),
            describeColumn("day", 1000, true),
            new ColumnStatistics(
                Hashes.hashText("parent"),
                parentCount,
                0,
                1,
                parentCount,
                new long[] {HASHER.hashValue(HOT_PARENT)},
                new float[] {0.5f},
                false,
                new float[0]),
            describeColumn("kind", 5, false));
    long key = Hashes.hashText(table.getQualifiedName());
    int epoch = model.tables().find(key) == null ? 1 : 2;
    ModelDelta delta = ModelDelta.createEmpty();
    delta
        .tables()
        .put(
            key,
            new TableStatistics(
                table.getQualifiedName(), rowCount, 0, epoch, rowCount, 1, 1, statistics, 1, 1));
    model = model.applyDelta(delta);
  }

  private static ColumnStatistics describeColumn(
      String name, long distinctCount, boolean isClustered) {
    return new ColumnStatistics(
        Hashes.hashText(name),
        distinctCount,
        0,
        Double.NaN,
        Double.NaN,
        new long[0],
        new float[0],
        isClustered,
        new float[0]);
  }

  void setUnitNanos(String backend, WorkFeature feature, float nanos) {
    setUnitNanos(backend, feature, nanos, 0);
  }

  /** Sets a unit cost that has drifted at the model time {@code driftTime}. */
  void setUnitNanos(String backend, WorkFeature feature, float nanos, long driftTime) {
    SiteCosts prior = SiteCosts.createPrior(backend);
    SiteCosts site =
        new SiteCosts(
            backend,
            prior.unitNanos(),
            prior.logDeviations(),
            0,
            prior.traffic(),
            driftTime,
            driftTime);
    site.unitNanos()[feature.ordinal()] = nanos;
    ModelDelta delta = ModelDelta.createEmpty();
    delta.sites().put(Hashes.hashText(backend), site);
    model = model.applyDelta(delta);
  }

  /** Trains one run of a plan in the class of {@code decision}. */
  void addRun(Decision decision, long planId, byte[] placement) {
    addRun(decision, planId, placement, 1000);
  }

  void addRun(Decision decision, long planId, byte[] placement, long nanos) {
    PlanningSubject subject = decision.subject();
    PlanSample sample =
        new PlanSample(
            subject.templateId(),
            subject.classKey(),
            planId,
            placement,
            nanos,
            nanos,
            0,
            false,
            0,
            0,
            0);
    Observation observation =
        new Observation(1, false, List.of(sample), List.of(), List.of(), List.of());
    model = model.applyDelta(Trainer.trainModel(model, List.of(observation), 1, Formats.NEWEST));
  }

  public Model getModel() {
    return model;
  }

  Decision choosePlan(String text, String policy) {
    return choosePlan(planner, model, text, Policy.parse(policy), 0);
  }

  public Decision choosePlan(
      Planner nodePlanner, Model nodeModel, String text, Policy policy, long nowNanos) {
    return choosePlan(nodePlanner, nodeModel, text, policy, Coverage.NONE, nowNanos);
  }

  Decision choosePlan(
      Planner nodePlanner,
      Model nodeModel,
      String text,
      Policy policy,
      Coverage coverage,
      long nowNanos) {
    AnalysisContext context = new AnalysisContext(this, List.of(), ZoneOffset.UTC, List.of());
    PreparedQuery query =
        ((Statement.Query) analyzer.analyze(new StatementText(text), context)).query();
    EvaluationContext bound =
        query.bindParameters(List.of(), new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null));
    return nodePlanner.choosePlan(
        query.getTemplate(), bound.parameters(), nodeModel, HASHER, policy, coverage, nowNanos);
  }

  /** Describes each statement by its tables and operators, in alphabetical order. */
  static String summarizePlan(PhysicalPlan plan) {
    List<String> statements = new ArrayList<>();
    for (var statement : plan.getStatements()) {
      List<String> words =
          new ArrayList<>(
              statement.remote().keySets().stream()
                  .map(keys -> keys.isScalar() ? "Range" : "Keys")
                  .distinct()
                  .toList());
      Plans.visitAll(
          statement.remote().fragment(),
          node -> {
            switch (node) {
              case PlanNode.Scan scan -> words.add(scan.table().name());
              case PlanNode.Aggregate _, PlanNode.Limit _, PlanNode.SentTable _ ->
                  words.add(node.getClass().getSimpleName());
              default -> {}
            }
          });
      statements.add(
          words.stream().sorted(String.CASE_INSENSITIVE_ORDER).collect(Collectors.joining("+")));
    }
    return statements.stream()
        .sorted(String.CASE_INSENSITIVE_ORDER)
        .collect(Collectors.joining(" "));
  }

  @Override
  public long getVersion() {
    return 1;
  }

  @Override
  public boolean hasSchema(String schema) {
    return true;
  }

  @Override
  public Table findTable(String schema, String name) {
    return tables.get(schema + "." + name);
  }

  @Override
  public View findView(String schema, String name) {
    return null;
  }

  @Override
  public PreparedFragment prepareFragment(PlanNode fragment) {
    List<PlanNode> nodes = new ArrayList<>();
    Plans.visitAll(fragment, nodes::add);
    boolean readsFiles =
        nodes.stream()
            .anyMatch(
                node ->
                    node instanceof PlanNode.Scan scan && scan.table().backend().equals("files"));
    boolean isScan =
        nodes.stream()
            .allMatch(
                node ->
                    node instanceof PlanNode.Scan
                        || node instanceof PlanNode.Filter
                        || node instanceof PlanNode.Project);
    boolean hasLongFilter =
        nodes.stream()
            .anyMatch(
                node ->
                    node instanceof PlanNode.Filter filter
                        && Expressions.splitConjuncts(filter.predicate()).size()
                            > MAXIMUM_CONJUNCT_COUNT);
    return hasLongFilter || (readsFiles && !isScan) ? null : fragment::toString;
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    return new Discovery(List.copyOf(tables.values()));
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    throw new AssertionError("the planner must not contact a backend");
  }

  @Override
  public void checkHealth() {
    throw new AssertionError("the planner must not contact a backend");
  }

  @Override
  public void close() {}
}
