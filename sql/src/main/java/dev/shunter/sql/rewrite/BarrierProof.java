package dev.shunter.sql.rewrite;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.connector.ReadGuarantees.FailingRows;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.algebra.TotalOperators;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Searches a view's normalized plan for anything that sees a hidden row and is not known to be
 * total: by {@link TotalOperators}, {@link TotalExpressions} and the tables' {@link
 * ReadGuarantees}.
 */
final class BarrierProof {
  /** A backend's parser may reject a scan's filters if they have more nodes, or are deeper. */
  private static final int MAXIMUM_FILTER_NODE_COUNT = 1000;

  private static final int MAXIMUM_FILTER_DEPTH = 32;

  private final TotalExpressions expressions;
  private final boolean areFiltersPushed;
  private final Set<Column> lookupKeys;
  private final Set<Column> usedColumns = new HashSet<>();
  private final Set<Integer> hiddenRelationIds = new HashSet<>();
  private final Set<Column> fallibleColumns = new HashSet<>();
  private final Set<String> filteringBackends = new HashSet<>();
  private final List<Expression> requiredFilters = new ArrayList<>();
  private final List<String> hazards = new ArrayList<>();

  /**
   * @param lookupKeys the columns by which {@link LateColumnReads} searches for visible rows
   */
  BarrierProof(PlanNode plan, PlanFactory factory, Set<Column> lookupKeys) {
    areFiltersPushed = !factory.getLaziness().includes(Laziness.UNFILTERED_VALUES);
    this.lookupKeys = lookupKeys;
    expressions = new TotalExpressions(plan, factory.getParameters());
    usedColumns.addAll(plan.columns());
    checkNode(plan, false);
    if (!hiddenRelationIds.isEmpty()) {
      hazards.add("a table sample");
    }
  }

  /** Describes something that can fail on a hidden row, or returns null if nothing can. */
  @Nullable String findHazard() {
    return hazards.isEmpty() ? null : hazards.getFirst();
  }

  /** Returns the scanned columns whose reading can fail on a hidden row. */
  Set<Column> getFallibleColumns() {
    return fallibleColumns;
  }

  /** Returns the backends that the proof expects to evaluate more than plain comparisons. */
  Set<String> getFilteringBackends() {
    return filteringBackends;
  }

  /** Returns the conjuncts that the proof expects backends to evaluate. */
  List<Expression> getRequiredFilters() {
    return requiredFilters;
  }

  /**
   * Visits each use of a column before its scan.
   *
   * @param hasHiddenRows whether an operator above may discard rows of {@code node}
   */
  private void checkNode(PlanNode node, boolean hasHiddenRows) {
    switch (node) {
      case Scan scan -> checkScan(scan, List.of(), hasHiddenRows);
      case Filter(Scan scan, var predicate) -> {
        checkExpression(predicate);
        checkScan(scan, Expressions.splitConjuncts(predicate), hasHiddenRows);
      }
      case Join join -> checkJoin(node, join.kind(), hasHiddenRows);
      case Apply apply -> checkJoin(node, apply.kind(), hasHiddenRows);
      case With(var relationId, var definition, var body) -> {
        checkOperator(node, hasHiddenRows);
        checkNode(body, hasHiddenRows);
        checkNode(definition, hiddenRelationIds.remove(relationId));
      }
      case Reference reference when hasHiddenRows -> hiddenRelationIds.add(reference.relationId());
      // No filter enters a closed view, and here no hidden row decides whether it is read.
      case Limit _
          when ViewBarriers.isClosedBarrier(node) && !hasHiddenRows && !isLookup(node) -> {}
      default -> {
        boolean discardsRows =
            node instanceof Filter
                || node instanceof Recursion
                || (node instanceof Limit && !ViewBarriers.isBarrier(node));
        checkOperator(node, hasHiddenRows || discardsRows);
        // A table function hides the rows for which it returns nothing, but not one that it fails
        // on.
        boolean hidesInput =
            hasHiddenRows || discardsRows || (node instanceof Expand expand && !expand.isOuter());
        Plans.getChildren(node).forEach(child -> checkNode(child, hidesInput));
        if (node instanceof Recursion recursion) {
          hiddenRelationIds.remove(recursion.relationId());
        }
      }
    }
  }

  private void checkJoin(PlanNode join, JoinKind kind, boolean hasHiddenRows) {
    PlanNode left = Plans.getChildren(join).getFirst();
    PlanNode right = Plans.getChildren(join).getLast();
    boolean hidesRight = hasHiddenRows || !isLookup(right);
    checkOperator(join, hidesRight);
    checkNode(right, hidesRight);
    checkNode(left, hasHiddenRows || (hidesRight && !Nodes.preservesLeft(kind)));
  }

  private boolean isLookup(PlanNode plan) {
    Set<Boolean> hasLookupKey = new HashSet<>();
    Plans.visitAll(
        plan,
        node -> {
          if (node instanceof Scan) {
            hasLookupKey.add(!Collections.disjoint(lookupKeys, node.columns()));
          }
        });
    return hasLookupKey.equals(Set.of(true));
  }

  private void checkOperator(PlanNode node, boolean seesHiddenRows) {
    usedColumns.addAll(PlanExpressions.collectUsedColumns(node));
    if (seesHiddenRows) {
      if (TotalOperators.findFalliblePart(node) instanceof String part) {
        hazards.add(part);
      }
      PlanExpressions.getOwn(node).forEach(this::checkExpression);
    }
  }

  private void checkExpression(Expression expression) {
    switch (expressions.findFalliblePart(expression)) {
      case null -> {}
      case Call(var function, var arguments, var _) ->
          hazards.add(
              arguments.stream()
                  .map(argument -> argument.type().toString())
                  .collect(Collectors.joining(", ", function.getName() + "(", ")")));
      case Cast(var operand, var type) ->
          hazards.add("a cast from " + operand.type() + " to " + type);
      default -> hazards.add("a comparison of composite or opaque values");
    }
  }

  private void checkScan(Scan scan, List<Expression> conjuncts, boolean hasHiddenRows) {
    Table table = scan.table();
    if (!(ReadGuarantees.findFor(table) instanceof ReadGuarantees guarantees)) {
      if (hasHiddenRows || !conjuncts.isEmpty()) {
        hazards.add("a row of " + table);
        fallibleColumns.addAll(scan.columns());
      }
      return;
    }
    Map<Column, TableColumn> columns = new LinkedHashMap<>();
    for (int index = 0; index < scan.columns().size(); index++) {
      columns.put(scan.columns().get(index), table.columns().get(scan.columnIndexes().get(index)));
    }
    Set<Column> partitionColumns = new HashSet<>();
    columns.forEach(
        (column, stored) -> {
          if (guarantees.isPartitionColumn(stored)) {
            partitionColumns.add(column);
          }
        });
    boolean mayPushFilters = (areFiltersPushed || isLookup(scan)) && fitParserLimits(conjuncts);
    List<Expression> unpushed = new ArrayList<>();
    List<Expression> pushed = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (!Predicates.usesOnly(conjunct, partitionColumns)
          || ExpressionProperties.getFailureMode(conjunct) != FailureMode.NEVER) {
        (mayPushFilters && isAlwaysPushed(conjunct, guarantees) ? pushed : unpushed).add(conjunct);
      }
    }
    usedColumns.addAll(PlanExpressions.collectColumns(unpushed));
    boolean returnsHiddenRows = hasHiddenRows || !unpushed.isEmpty();
    columns.forEach(
        (column, stored) -> {
          FailingRows failingRows = guarantees.getFailingRows(stored);
          boolean canFail =
              switch (failingRows) {
                case NONE -> false;
                case RETURNED ->
                    returnsHiddenRows
                        && usedColumns.contains(column)
                        && pushed.stream()
                            .noneMatch(conjunct -> equatesWithValue(conjunct, column));
                case ANY -> returnsHiddenRows || !pushed.isEmpty();
              };
          if (failingRows == FailingRows.RETURNED) {
            requiredFilters.addAll(pushed);
          }
          if (canFail) {
            hazards.add("a value of " + table + "." + stored.name());
            fallibleColumns.add(column);
          } else if (failingRows == FailingRows.RETURNED
              && !pushed.stream().allMatch(Predicates::isPlainComparison)) {
            filteringBackends.add(table.backend());
          }
        });
  }

  private static boolean fitParserLimits(List<Expression> conjuncts) {
    List<Expression> nodes = conjuncts;
    int nodeCount = 0;
    for (int depth = 0; depth < MAXIMUM_FILTER_DEPTH && !nodes.isEmpty(); depth++) {
      nodeCount += nodes.size();
      if (nodeCount > MAXIMUM_FILTER_NODE_COUNT) {
        return false;
      }
      nodes = nodes.stream().flatMap(node -> Expressions.getChildren(node).stream()).toList();
    }
    return nodes.isEmpty();
  }

  private static boolean isAlwaysPushed(Expression node, ReadGuarantees guarantees) {
    boolean isNodePushed =
        switch (node) {
          case Literal _, Parameter _, And _, Or _, Not _, IsNull _, Comparison _ -> true;
          case ArrayComparison(var operator, var isAll, var _, var array) ->
              operator == (isAll ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL)
                  && Constants.isValue(array)
                  && guarantees.isAlwaysPushed(node);
          case ColumnReference _, Call _ -> guarantees.isAlwaysPushed(node);
          case Cast _, Case _, Coalesce _, Constructor _ -> false;
        };
    return isNodePushed
        && Expressions.getChildren(node).stream()
            .allMatch(child -> isAlwaysPushed(child, guarantees));
  }

  /** A stored value that equals one of Shunter's can be decoded. */
  private static boolean equatesWithValue(Expression conjunct, Column column) {
    boolean isEquality =
        (conjunct instanceof Comparison comparison
                && comparison.operator() == ComparisonOperator.EQUAL)
            || (conjunct instanceof ArrayComparison list && !list.isAll());
    List<Expression> operands = Expressions.getChildren(conjunct);
    return isEquality
        && operands.contains(new ColumnReference(column))
        && operands.stream().anyMatch(Constants::isValue);
  }
}
