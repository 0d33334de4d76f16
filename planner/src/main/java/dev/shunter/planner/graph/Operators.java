package dev.shunter.planner.graph;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Properties of single operators that decide where they may be placed. */
public final class Operators {
  /** Every error of these functions has an SQLSTATE of class 22. */
  private static final Set<String> ARITHMETIC_FUNCTIONS =
      Set.of(
          "+", "-", "*", "/", "%", "abs", "round", "trunc", "floor", "ceil", "sqrt", "ln", "log");

  private Operators() {}

  static boolean isUnary(PlanNode node) {
    return switch (node) {
      case Filter _, Project _, Aggregate _, Window _, Sort _, Limit _, Expand _ -> true;
      default -> false;
    };
  }

  /** Tests whether the operator at {@code index} of a chain is a sort that a limit follows. */
  public static boolean isSortOfTopRows(List<PlanNode> chain, int index) {
    return chain.get(index) instanceof Sort
        && index + 1 < chain.size()
        && chain.get(index + 1) instanceof Limit;
  }

  static boolean isReorderable(Join join) {
    return join.kind() != JoinKind.FULL && isPushable(join);
  }

  static boolean isColumnSelection(PlanNode node) {
    return node instanceof Project project
        && project.assignments().stream().allMatch(Assignment::isIdentity);
  }

  /** Tests whether a node, not counting its inputs, may be offered to a connector. */
  public static boolean isPushable(PlanNode node) {
    return switch (node) {
      case Scan _, Aggregate _, Window _, Sort _, Union _ -> true;
      case Limit limit -> !limit.isMaterialization();
      case Filter filter -> !ExpressionProperties.isVolatile(filter.predicate());
      case Project project ->
          project.assignments().stream()
              .noneMatch(each -> ExpressionProperties.isVolatile(each.expression()));
      case Join join ->
          !ExpressionProperties.isVolatile(join.condition())
              && (join.mark() == null || !ExpressionProperties.isVolatile(join.mark().test()));
      default -> false;
    };
  }

  /** Returns the one backend in which a whole subtree might run, or null if there is none. */
  static @Nullable String findSoleBackend(PlanNode node) {
    if (node instanceof Scan scan) {
      return scan.table().backend();
    }
    if (!isPushable(node)) {
      return null;
    }
    Set<@Nullable String> backends = new HashSet<>();
    Plans.getChildren(node).forEach(child -> backends.add(findSoleBackend(child)));
    return backends.size() == 1 ? backends.iterator().next() : null;
  }

  public static PlanNode replaceInput(PlanNode operator, PlanNode input) {
    return Plans.mapChildren(operator, _ -> input);
  }

  public static PlanNode addFilter(PlanNode input, List<Expression> conjuncts) {
    return conjuncts.isEmpty() ? input : new Filter(input, Expressions.combineConjuncts(conjuncts));
  }

  /** Returns {@code node} with only those of its columns that are in {@code columns}. */
  public static PlanNode retainColumns(PlanNode node, Set<Column> columns) {
    return Plans.selectColumns(node, node.columns().stream().filter(columns::contains).toList());
  }

  /** Returns the input columns that a chain of operators, lowest first, needs for its outputs. */
  public static Set<Column> collectInputColumns(List<PlanNode> chain, Collection<Column> outputs) {
    Set<Column> columns = new HashSet<>(outputs);
    for (PlanNode operator : chain.reversed()) {
      if (operator instanceof Project || operator instanceof Aggregate) {
        columns.clear();
      }
      columns.addAll(listReadColumns(operator));
    }
    return columns;
  }

  private static Collection<Column> listReadColumns(PlanNode operator) {
    List<Column> columns = new ArrayList<>();
    switch (operator) {
      case Filter filter -> columns.addAll(Expressions.collectColumns(filter.predicate()));
      case Project project ->
          project
              .assignments()
              .forEach(each -> columns.addAll(Expressions.collectColumns(each.expression())));
      case Aggregate aggregate -> {
        columns.addAll(aggregate.keys());
        aggregate.calls().forEach(call -> columns.addAll(call.listReadColumns()));
      }
      case Window window -> {
        columns.addAll(window.partitionKeys());
        window.ordering().stream().map(SortKey::column).forEach(columns::add);
        for (WindowCall call : window.calls()) {
          columns.addAll(call.arguments());
          Stream.of(call.filter(), call.frame().start().value(), call.frame().end().value())
              .filter(Objects::nonNull)
              .forEach(columns::add);
        }
      }
      case Sort sort -> sort.keys().forEach(key -> columns.add(key.column()));
      case Limit limit -> columns.addAll(limit.tieKeys());
      case Expand expand ->
          expand.generators().stream()
              .flatMap(generator -> generator.arguments().stream())
              .forEach(argument -> columns.addAll(Expressions.collectColumns(argument)));
      default -> throw new IllegalArgumentException(operator.getClass() + " is not unary");
    }
    return columns;
  }

  /**
   * Tests whether a partial aggregation or a batch loop may evaluate {@code expression} on rows
   * that a later join removes. After a data error, such as a zero divisor, the query runs again
   * without them.
   */
  public static boolean canEvaluateEarly(Expression expression) {
    return ExpressionProperties.isSafe(expression)
        || (expression instanceof Expression.Call call
            && ARITHMETIC_FUNCTIONS.contains(call.function().getName())
            && call.arguments().stream().allMatch(Operators::canEvaluateEarly))
        || (expression instanceof Expression.Case
            && Expressions.getChildren(expression).stream().allMatch(Operators::canEvaluateEarly));
  }
}
