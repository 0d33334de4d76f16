package dev.shunter.executor.merge;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.CollatedComparison;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A look-up fragment, divided at its filter by key. The lower part, which maps each filtered row to
 * output rows independently, can run once with a filter that admits the rows of several look-ups.
 * Each look-up then applies its own filter and the upper part to those rows, in Shunter.
 *
 * @param predicate the filter's predicate
 * @param lowerPart builds the lower part around another predicate; it outputs the filter's columns
 * @param upperPart builds the rest of the fragment on the rows that pass {@code predicate}
 */
record LookupSplit(
    Expression predicate,
    Function<Expression, PlanNode> lowerPart,
    UnaryOperator<PlanNode> upperPart) {
  /**
   * Returns null unless a scan is filtered by an equality with a parameter, or suits a {@link
   * ScanMerger}.
   */
  static @Nullable LookupSplit findSplit(PlanNode node) {
    if (node instanceof Join || isKeyFilter(node)) {
      return findLowerPart(node);
    }
    List<PlanNode> children = Plans.getChildren(node);
    LookupSplit split = children.size() == 1 ? findSplit(children.getFirst()) : null;
    return split == null
        ? null
        : new LookupSplit(
            split.predicate,
            split.lowerPart,
            rows -> Plans.mapChildren(node, _ -> split.upperPart.apply(rows)));
  }

  /** Tests whether {@code node} reads a column that only its backend can compare. */
  static boolean hasCollatedColumn(PlanNode node) {
    return node.columns().stream().map(Column::type).anyMatch(CollatedComparison::isApplicable)
        || Plans.getChildren(node).stream().anyMatch(LookupSplit::hasCollatedColumn);
  }

  /** A look-up tests its predicate on the rows of the others, so that must not fail. */
  private static boolean isKeyFilter(PlanNode node) {
    return node instanceof Filter(Scan scan, Expression predicate)
        && ExpressionProperties.getFailureMode(predicate) == FailureMode.NEVER
        && (ScanMerger.accepts(scan, predicate)
            || Expressions.splitConjuncts(predicate).stream()
                .anyMatch(one -> KeyTest.findTest(one) != null));
  }

  private static @Nullable LookupSplit findLowerPart(PlanNode node) {
    UnaryOperator<PlanNode> restoreColumns = rows -> Plans.selectColumns(rows, node.columns());
    if (node instanceof Filter filter && isKeyFilter(node)) {
      return new LookupSplit(
          filter.predicate(), predicate -> new Filter(filter.input(), predicate), restoreColumns);
    }
    for (PlanNode input : findRowwiseInputs(node)) {
      LookupSplit split = findLowerPart(input);
      if (split != null) {
        return new LookupSplit(
            split.predicate,
            predicate ->
                replaceInput(node, input, split.lowerPart.apply(predicate), split.predicate),
            restoreColumns);
      }
    }
    return null;
  }

  /** Returns the inputs of which each row determines its output rows without the others. */
  private static List<PlanNode> findRowwiseInputs(PlanNode node) {
    return switch (node) {
      case Filter filter -> List.of(filter.input());
      case Project project -> List.of(project.input());
      case Join join when join.kind() == JoinKind.INNER -> List.of(join.left(), join.right());
      case Join join when join.kind() != JoinKind.FULL -> List.of(join.left());
      default -> List.of();
    };
  }

  private static PlanNode replaceInput(
      PlanNode node, PlanNode oldInput, PlanNode newInput, Expression predicate) {
    if (!(node instanceof Project project)) {
      return Plans.mapChildren(node, child -> child.equals(oldInput) ? newInput : child);
    }
    List<Assignment> assignments = new ArrayList<>(project.assignments());
    for (Column column : Expressions.collectColumns(predicate)) {
      if (!project.columns().contains(column)) {
        assignments.add(Assignment.createIdentity(column));
      }
    }
    return new Project(newInput, assignments);
  }
}
