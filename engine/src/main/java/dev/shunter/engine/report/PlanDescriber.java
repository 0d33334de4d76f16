package dev.shunter.engine.report;

import static java.util.stream.Collectors.joining;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionFormatter;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.Plans;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.engine.report.PlanDescription.Alternative;
import dev.shunter.engine.report.PlanDescription.Interval;
import dev.shunter.engine.report.PlanDescription.Node;
import dev.shunter.executor.FragmentStatistics;
import dev.shunter.executor.local.LocalStatistics;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.planner.estimation.Belief;
import dev.shunter.planner.estimation.CountSource;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Count;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds the description of a plan from its predictions and, if it ran, its measurements. */
public final class PlanDescriber {
  private static final String CENTRAL_SITE = "shunter";

  private final RunTrace.Run run;
  private final Map<PlanNode, Integer> countIndexes = new IdentityHashMap<>();
  private final Map<Integer, Count> fragmentCounts = new HashMap<>();

  public PlanDescriber(RunTrace.Run run) {
    this.run = run;
    List<Count> counts = run.plan().getCounts();
    for (int index = 0; index < counts.size(); index++) {
      if (counts.get(index).source() instanceof CountSource.NodeRows(PlanNode node)) {
        countIndexes.put(node, index);
      } else if (counts.get(index).source() instanceof CountSource.FragmentRows(int fragmentId)) {
        fragmentCounts.put(fragmentId, counts.get(index));
      }
    }
  }

  /** Summarizes a plan in one line, such as {@code sales(orders) events(carrier_events keys)}. */
  public static String summarizePlacement(PhysicalPlan plan) {
    if (plan.isLocal()) {
      Set<String> tables = new LinkedHashSet<>();
      Plans.visitAll(
          plan.getRoot(),
          node -> {
            if (node instanceof Scan scan) {
              tables.add(scan.table().getQualifiedName());
            }
          });
      return "local(" + String.join("+", tables) + ")";
    }
    return plan.getStatements().stream()
        .map(each -> summarizeStatement(each.remote()))
        .collect(joining(" "));
  }

  public PlanDescription describePlan(
      String reason, List<PhysicalPlan> candidates, @Nullable PlanHistory history) {
    PhysicalPlan plan = run.plan();
    Map<Long, Alternative> alternatives = new LinkedHashMap<>();
    for (PhysicalPlan candidate : candidates) {
      PlanRecord measured = history == null ? null : history.findPlan(candidate.getPlanId());
      alternatives.put(
          candidate.getPlanId(), createAlternative(candidate.getPlanId(), candidate, measured));
    }
    for (PlanRecord measured : history == null ? List.<PlanRecord>of() : history.plans()) {
      alternatives.putIfAbsent(
          measured.planId(), createAlternative(measured.planId(), null, measured));
    }
    alternatives.remove(plan.getPlanId());
    return new PlanDescription(
        QueryLog.formatId(plan.getPlanId()),
        summarizePlacement(plan),
        reason,
        run.getPredictedNanos() / 1e6,
        run.elapsedNanos() == 0 ? null : run.elapsedNanos() / 1e6,
        (run.workNanos() - run.fragments().stream().mapToLong(FragmentStatistics::workNanos).sum())
            / 1e6,
        run.fragments().stream().mapToLong(FragmentStatistics::slotWaitNanos).sum() / 1e6,
        describeNode(
            run.local() instanceof LocalStatistics local ? local.plan().root() : plan.getRoot(),
            CENTRAL_SITE),
        List.copyOf(alternatives.values()));
  }

  private static Alternative createAlternative(
      long planId, @Nullable PhysicalPlan plan, @Nullable PlanRecord measured) {
    return new Alternative(
        QueryLog.formatId(planId),
        plan == null ? null : summarizePlacement(plan),
        plan == null || plan.isLocal() ? null : plan.getLatencyNanos() / 1e6,
        measured == null ? null : Math.exp(measured.logElapsed()) / 1e6,
        measured == null || measured.comparison().pairCount() == 0
            ? null
            : Math.exp(measured.comparison().pairedMean()));
  }

  private static String summarizeStatement(Remote remote) {
    Set<String> tables = new LinkedHashSet<>();
    Set<String> features = new LinkedHashSet<>();
    remote.keySets().forEach(keys -> features.add(keys.isScalar() ? "range" : "keys"));
    Plans.visitAll(
        remote.fragment(),
        node -> {
          switch (node) {
            case Scan scan -> tables.add(scan.table().name());
            case PlanNode.SentTable _ -> features.add("sent");
            case Aggregate _, Limit _, Sort _, PlanNode.Window _ ->
                features.add(node.getClass().getSimpleName().toLowerCase(Locale.ROOT));
            default -> {}
          }
        });
    String suffix = features.isEmpty() ? "" : " " + String.join(" ", features);
    return remote.backend() + "(" + String.join("+", tables) + suffix + ")";
  }

  private Node describeNode(PlanNode node, String site) {
    if (node instanceof Remote remote) {
      return run.local() instanceof LocalStatistics local
          ? describeCopyRead(remote, local)
          : describeRemote(remote);
    }
    if (node instanceof Project project
        && project.assignments().stream().allMatch(each -> each.isIdentity())) {
      return describeNode(project.input(), site);
    }
    Integer countIndex = countIndexes.get(node);
    Count count = countIndex == null ? null : run.plan().getCounts().get(countIndex);
    return new Node(
        site,
        node.getClass().getSimpleName(),
        describeOperator(node),
        null,
        count == null ? null : count.estimate().getValue(),
        findRowInterval(count),
        findActualRows(node),
        null,
        null,
        null,
        Plans.getChildren(node).stream().map(child -> describeNode(child, site)).toList());
  }

  private @Nullable Long findActualRows(PlanNode node) {
    if (run.local() instanceof LocalStatistics local) {
      return local.findRowCount(node);
    }
    return countIndexes.get(node) instanceof Integer index
            && index < run.counts().length
            && run.counts()[index] >= 0
        ? run.counts()[index]
        : null;
  }

  private Node describeCopyRead(Remote leaf, LocalStatistics local) {
    long hitCount = local.countExecutions(leaf);
    return new Node(
        CENTRAL_SITE,
        "Copy",
        hitCount == 0 ? "" : formatHits(hitCount, local.waitNanos()),
        null,
        local.estimatedRowCounts()[leaf.fragmentId()],
        null,
        local.findRowCount(leaf),
        null,
        null,
        null,
        List.of(describeNode(leaf.fragment(), CENTRAL_SITE)));
  }

  private Node describeRemote(Remote remote) {
    Statement statement = run.plan().getStatement(remote.fragmentId());
    FragmentStatistics actual =
        run.fragments().stream()
            .filter(each -> each.fragmentId() == remote.fragmentId())
            .findFirst()
            .orElse(null);
    List<Node> children =
        new ArrayList<>(List.of(describeNode(remote.fragment(), remote.backend())));
    remote
        .keySets()
        .forEach(
            keys ->
                children.add(
                    describeInput(
                        keys.isScalar() ? "Bound" : "Keys",
                        "$" + (keys.parameterIndex() + 1),
                        keys.source())));
    remote
        .tables()
        .forEach(
            table -> children.add(describeInput("Send", formatColumns(table.columns()), table)));
    return new Node(
        remote.backend(),
        "Statement",
        "in " + remote.backend() + describeHits(actual),
        remote.prepared().getNativeText(),
        statement.rowCount(),
        findRowInterval(fragmentCounts.get(remote.fragmentId())),
        actual == null ? null : actual.rowCount(),
        statement.time().median() / 1e6,
        createInterval(statement.time(), 1e-6),
        actual == null ? null : (actual.backendNanos() + actual.runningNanos()) / 1e6,
        children);
  }

  private static String describeHits(@Nullable FragmentStatistics actual) {
    return actual == null || actual.hitCount() == 0
        ? ""
        : ", " + formatHits(actual.hitCount(), actual.barrierNanos());
  }

  private static String formatHits(long hitCount, long barrierNanos) {
    return String.format(
        Locale.ROOT, "read from copies (hits=%d, barrier=%.1f ms)", hitCount, barrierNanos / 1e6);
  }

  private static @Nullable Interval findRowInterval(@Nullable Count count) {
    return count == null
        ? null
        : createInterval(new Belief(count.estimate().getValue(), count.logDeviation()), 1);
  }

  private static Interval createInterval(Belief belief, double scale) {
    return new Interval(
        scale * belief.getQuantile(-Belief.INTERVAL_DEVIATION_COUNT),
        scale * belief.getQuantile(Belief.INTERVAL_DEVIATION_COUNT));
  }

  private Node describeInput(String operator, String detail, PlanNode source) {
    return new Node(
        CENTRAL_SITE,
        operator,
        detail,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        List.of(describeNode(source, CENTRAL_SITE)));
  }

  private static String describeOperator(PlanNode node) {
    return switch (node) {
      case Scan scan -> scan.table().getQualifiedName();
      case Filter filter -> ExpressionFormatter.format(filter.predicate());
      case Project project -> formatColumns(project.columns());
      case Join join ->
          join.kind().name().toLowerCase(Locale.ROOT)
              + (join.condition().equals(Literal.TRUE)
                  ? ""
                  : " on " + ExpressionFormatter.format(join.condition()));
      case Aggregate aggregate ->
          aggregate.calls().stream()
                  .map(
                      call ->
                          call.function().getName() + "(" + formatColumns(call.arguments()) + ")")
                  .collect(joining(", "))
              + (aggregate.keys().isEmpty() ? "" : " by " + formatColumns(aggregate.keys()));
      case Sort sort ->
          sort.keys().stream()
              .map(key -> key.column().name() + (key.isDescending() ? " DESC" : ""))
              .collect(joining(", "));
      case Limit limit -> ExpressionFormatter.format(limit.count());
      case PlanNode.Window window ->
          window.calls().stream().map(call -> call.name()).collect(joining(", "));
      case PlanNode.With with -> "result " + with.relationId();
      case PlanNode.Recursion recursion -> "result " + recursion.relationId();
      case PlanNode.BatchLoop loop -> "result " + loop.relationId();
      case PlanNode.Reference reference -> "result " + reference.relationId();
      default -> "";
    };
  }

  private static String formatColumns(List<Column> columns) {
    return columns.stream().map(Column::name).collect(joining(", "));
  }
}
