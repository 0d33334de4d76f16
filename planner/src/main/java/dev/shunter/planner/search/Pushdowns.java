package dev.shunter.planner.search;

import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.NativeFragment;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.sql.algebra.ViewFilters;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks connectors what they can evaluate, for the searches of one query. Not thread-safe. */
final class Pushdowns {
  /** Up to this many conjuncts, a connector that translates each also translates them together. */
  private static final int SMALL_CONJUNCTION_SIZE = 8;

  private final Function<String, Connector> connectors;
  private final Restrictions restrictions;
  private final ViewFilters viewFilters;
  private final Map<List<Object>, Boolean> conjunctSupport = new HashMap<>();

  private final Map<List<Object>, Boolean> valueSupport = new HashMap<>();
  private final Map<Object, Boolean> splitSupport = new HashMap<>();

  Pushdowns(
      Function<String, Connector> connectors, Restrictions restrictions, ViewFilters viewFilters) {
    this.connectors = connectors;
    this.restrictions = restrictions;
    this.viewFilters = viewFilters;
  }

  boolean allowsConcurrentStatements(String backend) {
    return connectors.apply(backend).allowsConcurrentStatements();
  }

  boolean allowsOperators(String backend) {
    return restrictions.getPushdownLevel(backend).allowsOperators()
        && connectors.apply(backend).supportsOperators();
  }

  Restrictions getRestrictions() {
    return restrictions;
  }

  /**
   * Returns conjuncts that the backend can evaluate together, preferring views' filters, then
   * equalities.
   */
  List<Expression> selectConjuncts(Scan scan, List<Expression> conjuncts) {
    List<Expression> selected =
        conjuncts.stream().filter(conjunct -> supportsConjunct(scan, conjunct)).toList();
    while (selected.size() > SMALL_CONJUNCTION_SIZE
        && !supportsConjunct(scan, Expressions.combineConjuncts(selected))) {
      selected =
          selected.stream()
              .sorted(
                  Comparator.comparing(
                          (Expression conjunct) -> !viewFilters.containsConjunct(conjunct))
                      .thenComparing(conjunct -> !isEquality(conjunct)))
              .limit(selected.size() / 2)
              .toList();
    }
    return selected;
  }

  @Nullable PreparedFragment prepareFragment(String backend, PlanNode fragment) {
    if (NativeQuery.containsQuery(fragment)) {
      return NativeFragment.tryCreate(fragment);
    }
    return restrictions.getPushdownLevel(backend).allowsFragment(fragment)
        ? connectors.apply(backend).prepareFragment(fragment)
        : null;
  }

  /**
   * Tests whether the backend computes {@code value}; one over several scans of {@code input} is
   * left to the whole statement.
   */
  boolean supportsValue(String backend, PlanNode input, Expression value) {
    if (!restrictions.getPushdownLevel(backend).allowsExpression(value)) {
      return false;
    }
    return Expressions.getChildren(value).isEmpty()
        || valueSupport.computeIfAbsent(
            List.of(backend, value),
            _ -> {
              Set<Column> columns = Expressions.collectColumns(value);
              List<PlanNode> scans = new ArrayList<>();
              Plans.visitAll(
                  input,
                  node -> {
                    if (node instanceof Scan && node.columns().containsAll(columns)) {
                      scans.add(node);
                    }
                  });
              return scans.isEmpty()
                  || prepareFragment(
                          backend,
                          new Project(
                              scans.getFirst(),
                              List.of(
                                  new Assignment(new Column(-1, "value", value.type()), value))))
                      != null;
            });
  }

  /** Translates only the first statement of each {@code kind}, and answers alike for the others. */
  boolean isSplittable(Object kind, Supplier<@Nullable PreparedFragment> translator) {
    return splitSupport.computeIfAbsent(
        kind,
        _ -> {
          PreparedFragment prepared = translator.get();
          return prepared != null && prepared.isSplittable();
        });
  }

  private boolean supportsConjunct(Scan scan, Expression conjunct) {
    String backend = scan.table().backend();
    PushdownLevel level = restrictions.getPushdownLevel(backend);
    return (level.allowsExpression(conjunct)
            || (level != PushdownLevel.SCANS && viewFilters.containsConjunct(conjunct)))
        && conjunctSupport.computeIfAbsent(
            List.of(backend, conjunct),
            _ -> prepareFragment(backend, new Filter(scan, conjunct)) != null);
  }

  private static boolean isEquality(Expression conjunct) {
    return switch (conjunct) {
      case Expression.Comparison comparison -> comparison.operator() == ComparisonOperator.EQUAL;
      case Expression.ArrayComparison list -> list.operator() == ComparisonOperator.EQUAL;
      default -> false;
    };
  }
}
