package dev.shunter.planner.graph;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.sql.algebra.InexactKeys;
import dev.shunter.sql.algebra.ViewBarriers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves the filter of a bind join through a subquery to its scans. The join checks the keys again,
 * so the filter may be omitted from any branch.
 */
public final class KeyFilterPushdown {
  private KeyFilterPushdown() {}

  /** Returns {@code node} with the filter directly above scans, or null if it reaches none. */
  public static @Nullable PlanNode pushFilter(PlanNode node, Expression filter) {
    Set<Column> columns = Expressions.collectColumns(filter);
    if (columns.isEmpty()
        || !node.columns().containsAll(columns)
        || !ExpressionProperties.isSafe(filter)) {
      return null;
    }
    return switch (node) {
      case Scan _ -> new Filter(node, filter);
      case Filter(Scan scan, Expression predicate) when ExpressionProperties.isSafe(predicate) -> {
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(predicate));
        conjuncts.add(filter);
        yield Operators.addFilter(scan, conjuncts);
      }
      case Filter(PlanNode input, _) -> pushThrough(node, input, filter);
      case PlanNode.Limit limit when ViewBarriers.admitsFilter(limit, filter) ->
          pushThrough(node, limit.input(), filter);
      case Sort(PlanNode input, _) -> pushThrough(node, input, filter);
      case Aggregate aggregate
          when aggregate.keys().containsAll(columns) && keepsWholeGroups(filter, node) ->
          pushThrough(node, aggregate.input(), filter);
      case Window window
          when window.partitionKeys().containsAll(columns) && keepsWholeGroups(filter, node) ->
          pushThrough(node, window.input(), filter);
      case Project project -> {
        Map<Column, Expression> definitions = new HashMap<>();
        project.assignments().forEach(each -> definitions.put(each.column(), each.expression()));
        yield pushThrough(node, project.input(), Expressions.replaceColumns(filter, definitions));
      }
      case Join join when join.kind() != JoinKind.FULL -> pushIntoJoin(join, filter);
      case Union union -> pushIntoUnion(union, filter);
      default -> null;
    };
  }

  private static boolean keepsWholeGroups(Expression filter, PlanNode node) {
    return !new InexactKeys(node).areDistinguishedBy(filter);
  }

  private static @Nullable PlanNode pushThrough(PlanNode node, PlanNode input, Expression filter) {
    PlanNode filtered = pushFilter(input, filter);
    return filtered == null ? null : Operators.replaceInput(node, filtered);
  }

  private static @Nullable PlanNode pushIntoJoin(Join join, Expression filter) {
    PlanNode left = pushFilter(join.left(), filter);
    if (left != null) {
      return new Join(join.kind(), left, join.right(), join.condition(), join.mark());
    }
    PlanNode right = join.kind() == JoinKind.INNER ? pushFilter(join.right(), filter) : null;
    return right == null ? null : new Join(join.kind(), join.left(), right, join.condition());
  }

  private static @Nullable PlanNode pushIntoUnion(Union union, Expression filter) {
    List<PlanNode> inputs = new ArrayList<>();
    boolean isChanged = false;
    for (PlanNode input : union.inputs()) {
      Map<Column, Expression> renaming = new HashMap<>();
      List<Column> inputColumns = input.columns();
      for (int index = 0; index < inputColumns.size(); index++) {
        renaming.put(union.columns().get(index), new ColumnReference(inputColumns.get(index)));
      }
      PlanNode filtered = pushFilter(input, Expressions.replaceColumns(filter, renaming));
      isChanged |= filtered != null;
      inputs.add(filtered == null ? input : filtered);
    }
    return isChanged ? new Union(inputs, union.columns()) : null;
  }
}
