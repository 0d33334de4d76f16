package dev.shunter.planner.estimation;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.Plans;
import dev.shunter.model.Hashes;
import dev.shunter.model.WorkFeature;
import dev.shunter.planner.estimation.SelectivityEstimator.Restriction;
import dev.shunter.planner.estimation.Work.Amount;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts operators into the work features of the cost model. One instance counts one site. */
public final class WorkCounter {
  private static final double NESTED_LOOP_WEIGHT = 0.2;
  private static final double CENTRAL_OPERATOR_WEIGHT = 0.5;
  private static final double CENTRAL_LOOKUP_WEIGHT = 4;
  private static final double HASH_LOOKUP_WEIGHT = 0.5;
  private static final double TOP_ROWS_WEIGHT = 0.3;

  /**
   * The rows of an index that does not follow the storage order each lie on a page of their own.
   */
  private static final double SCATTERED_ROW_WEIGHT = 2.5;

  /** An engine without PostgreSQL's numerics has to analyze a long formula for each division. */
  private static final double DIVISION_OPERATOR_WEIGHT = 8;

  /** An engine prefers a scan to an index that selects more of a table than this. */
  private static final double LARGEST_INDEXED_SHARE = 0.15;

  /** A column store reads at least this many rows to find one key. */
  private static final Quantity BLOCK_ROW_COUNT = Quantity.createConstant(8192);

  private static final Quantity FIRST_COUNT = Quantity.createConstant(1000);

  private final RowEstimator estimator;
  private final List<Amount> amounts = new ArrayList<>();
  private final List<ScanAccess> scans = new ArrayList<>();
  private long accessShape;
  private int operatorCount;
  private int divisionCount;
  private int indexJoinCount;
  private boolean hasKeys;
  private boolean searchesIndex;

  public WorkCounter(RowEstimator estimator) {
    this.estimator = estimator;
  }

  public List<Amount> getAmounts() {
    return amounts;
  }

  /** Counts a whole statement, whose result has {@code returnedRows}. */
  public Work countStatement(
      String backend, PlanNode fragment, List<Quantity> keyCounts, Quantity returnedRows) {
    add(WorkFeature.STATEMENT, Quantity.ONE, 1);
    for (Quantity keyCount : keyCounts) {
      add(WorkFeature.INPUT, Quantity.ONE, 1);
      add(WorkFeature.SENT_KEY, keyCount, 1);
    }
    int columnCount = fragment.columns().size();
    add(WorkFeature.RETURNED_VALUE, returnedRows, columnCount + 1);
    hasKeys = !keyCounts.isEmpty();
    countSubtree(fragment, Map.of(), Quantity.ONE);
    if (searchesIndex) {
      keyCounts.forEach(this::addSearchedKeys);
    }
    add(
        WorkFeature.OPERATOR,
        Quantity.ONE,
        operatorCount + DIVISION_OPERATOR_WEIGHT * divisionCount);
    long shape = Hashes.combine(estimator.estimateRows(fragment).shape(), accessShape, columnCount);
    return new Work(backend, amounts, scans, shape, accessShape, 1);
  }

  /** Counts one operator in Shunter, without its inputs. */
  public void countCentralOperator(PlanNode node) {
    add(WorkFeature.OPERATOR, Quantity.ONE, CENTRAL_OPERATOR_WEIGHT);
    if (node instanceof Join join && (join.mark() != null || isSearchable(join.condition()))) {
      Quantity left = getRows(join.left());
      Quantity right = getRows(join.right());
      Quantity built = Quantity.getMinimum(left, right);
      Quantity probed = Quantity.getMaximum(left, right);
      add(WorkFeature.JOINED_ROW, built, 1);
      add(WorkFeature.JOIN_SCANNED_ROW, probed, CENTRAL_LOOKUP_WEIGHT);
      add(WorkFeature.JOIN_SCANNED_ROW, getRows(join), CENTRAL_LOOKUP_WEIGHT);
    } else {
      countOperator(node);
    }
  }

  /**
   * Tests whether Shunter's join has an index for {@code condition}, instead of testing all pairs.
   */
  private static boolean isSearchable(Expression condition) {
    return switch (condition) {
      case Comparison(var operator, var left, var right) ->
          operator != ComparisonOperator.NOT_EQUAL
              && operator != ComparisonOperator.DISTINCT
              && Constants.hasColumns(left)
              && Constants.hasColumns(right);
      case Expression.And(var operands) -> operands.stream().anyMatch(WorkCounter::isSearchable);
      case Expression.Or(var arms) -> arms.stream().allMatch(WorkCounter::isSearchable);
      default -> false;
    };
  }

  private void countOperator(PlanNode node) {
    switch (node) {
      case Join join -> {
        Quantity pairs = getRows(join.left()).multiply(getRows(join.right()));
        add(WorkFeature.JOINED_ROW, getRows(join.left()), 1);
        add(WorkFeature.JOINED_ROW, getRows(join.right()), 1);
        add(WorkFeature.JOINED_ROW, getRows(join), 1);
        add(WorkFeature.JOINED_ROW, pairs, join.mark() == null ? NESTED_LOOP_WEIGHT : 0);
      }
      case Limit(Sort sort, _, _, _) -> {
        // A top-N compares most rows only with its last one, instead of sorting them.
        add(WorkFeature.SORTED_ROW, getRows(node), 1);
        add(WorkFeature.SORTED_ROW, getRows(sort), TOP_ROWS_WEIGHT);
      }
      case Aggregate aggregate -> countAggregate(aggregate);
      case Project project -> countProjection(project, getRows(project));
      case Sort sort -> add(WorkFeature.SORTED_ROW, getRows(sort.input()), 1);
      case Window window -> add(WorkFeature.SORTED_ROW, getRows(window.input()), 2);
      case Filter filter -> {
        add(WorkFeature.SCANNED_ROW, getRows(filter.input()), 0.5);
        countExpression(filter.predicate(), getRows(filter.input()));
      }
      case SentTable table -> {
        add(WorkFeature.SENT_VALUE, getRows(table), table.columns().size() + 1);
        add(WorkFeature.INPUT, Quantity.ONE, 1);
        accessShape++;
      }
      default -> {}
    }
  }

  /**
   * Counts a subtree of a fragment.
   *
   * @param lookupCounts how many values a join above could look up in each column
   * @param readShare the share of the rows that is read before a limit above is reached
   */
  private void countSubtree(PlanNode node, Map<Column, Quantity> lookupCounts, Quantity readShare) {
    if (!(node instanceof Project || node instanceof Limit)) {
      operatorCount++;
    }
    switch (node) {
      case Scan scan -> countScan(scan, Expression.Literal.TRUE, lookupCounts, readShare);
      case Filter(Scan scan, Expression predicate) -> {
        countExpression(predicate, countScan(scan, predicate, lookupCounts, readShare));
      }
      case Filter filter -> {
        countExpression(filter.predicate(), getRows(filter.input()).multiply(readShare));
        countSubtree(filter.input(), lookupCounts, readShare);
      }
      case Project project -> {
        countProjection(project, getRows(project).multiply(readShare));
        countSubtree(project.input(), lookupCounts, readShare);
      }
      case Limit(Sort sort, _, _, _)
          when isIndexOrder(sort.input(), sort.keys().getFirst().column()) ->
          countOrderedRead(node, sort.input());
      case Limit(Sort(Filter(Scan scan, var predicate), var keys), _, _, _)
          when keys.size() == 1
              && findOrderedRowCount(node, scan, predicate, keys.getFirst().column())
                  instanceof Quantity rows -> {
        operatorCount++;
        accessShape += estimator.estimateRows(node).shape();
        addIndexedRows(rows, 1);
      }
      case Aggregate(var input, var keys, var calls)
          when keys.isEmpty()
              && !calls.isEmpty()
              && calls.stream()
                  .allMatch(
                      call ->
                          Nodes.isExtremum(call)
                              && isIndexOrder(input, call.arguments().getFirst())) ->
          countOrderedRead(node, input);
      case Limit(Sort sort, _, _, _) -> {
        operatorCount++;
        countOperator(node);
        countSubtree(sort.input(), Map.of(), Quantity.ONE);
      }
      case Limit limit ->
          countSubtree(limit.input(), Map.of(), getRows(limit).divide(getRows(limit.input())));
      case Join join -> countJoin(join, lookupCounts);
      case PlanNode.Apply apply -> countApply(apply);
      default -> {
        countOperator(node);
        Plans.getChildren(node).forEach(child -> countSubtree(child, Map.of(), Quantity.ONE));
      }
    }
  }

  /**
   * Tests whether an index holds exactly the rows of {@code input} consecutively, ordered by {@code
   * key}.
   */
  private boolean isIndexOrder(PlanNode input, Column key) {
    if (!(input instanceof Filter(Scan scan, var predicate))) {
      return input instanceof Scan bare
          && PlanProperties.listIndexPrefixes(bare, key).contains(Set.<Column>of());
    }
    Set<Column> fixedColumns = new HashSet<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (!(conjunct instanceof Comparison(var operator, ColumnReference(var column), var value))
          || Constants.hasColumns(value)
          || (operator != ComparisonOperator.EQUAL && !column.equals(key))) {
        return false;
      }
      fixedColumns.add(column);
    }
    fixedColumns.remove(key);
    return PlanProperties.listIndexPrefixes(scan, key).contains(fixedColumns);
  }

  /**
   * Returns the rows that an index on {@code key} yields until {@code limit} is full, or null if
   * there is no such index or another access path reads fewer.
   */
  private @Nullable Quantity findOrderedRowCount(
      PlanNode limit, Scan scan, Expression predicate, Column key) {
    Set<Column> fixedColumns = new HashSet<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (conjunct instanceof Comparison(var operator, ColumnReference(var column), var value)
          && operator == ComparisonOperator.EQUAL
          && !Constants.hasColumns(value)) {
        fixedColumns.add(column);
      }
    }
    Set<Column> prefix =
        PlanProperties.listIndexPrefixes(scan, key).stream()
            .filter(fixedColumns::containsAll)
            .max(Comparator.comparingInt(Set::size))
            .orElse(null);
    if (prefix == null) {
      return null;
    }
    List<Restriction> restrictions = estimator.listRestrictions(predicate);
    Quantity rows = getRows(limit);
    for (Restriction restriction : restrictions) {
      if (!(restriction.operand() instanceof ColumnReference(var column)
          && (column.equals(key) || prefix.contains(column)))) {
        rows = rows.divide(restriction.selectivity());
      }
    }
    Quantity share = AccessPath.choose(estimator.getColumns(), scan.table(), restrictions).share();
    return rows.getLogValue() < getRows(scan).multiply(share).getLogValue() ? rows : null;
  }

  private void countOrderedRead(PlanNode node, PlanNode input) {
    operatorCount++;
    accessShape += estimator.estimateRows(input).shape();
    addIndexedRows(getRows(node), 1);
  }

  private void countApply(PlanNode.Apply apply) {
    countSubtree(apply.left(), Map.of(), Quantity.ONE);
    int firstIndex = amounts.size();
    add(WorkFeature.SEARCHED_KEY, Quantity.ONE, 1);
    countSubtree(apply.right(), Map.of(), Quantity.ONE);
    amounts
        .subList(firstIndex, amounts.size())
        .replaceAll(
            each ->
                new Amount(
                    each.feature(), each.rows().multiply(getRows(apply.left())), each.weight()));
  }

  private void countJoin(Join join, Map<Column, Quantity> lookupCounts) {
    boolean canSwap = join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI;
    boolean isRightOuter =
        canSwap && getRows(join.right()).getLogValue() < getRows(join.left()).getLogValue();
    PlanNode outer = isRightOuter ? join.right() : join.left();
    PlanNode inner = isRightOuter ? join.left() : join.right();
    Map<Column, Quantity> innerLookupCounts = new HashMap<>(lookupCounts);
    List<Comparison> equalities = listEqualities(join);
    for (Comparison equality : equalities) {
      for (Column column : Expressions.collectColumns(equality)) {
        innerLookupCounts.put(column, getRows(outer));
      }
    }
    if (equalities.isEmpty()) {
      countOperator(join);
    } else {
      add(WorkFeature.JOINED_ROW, getRows(outer), 1);
      add(WorkFeature.JOINED_ROW, getRows(join), 1);
      if (equalities.size() < Expressions.splitConjuncts(join.condition()).size()) {
        // An engine tests the other conjuncts on every pair that satisfies the equalities.
        Join pairs =
            new Join(
                JoinKind.INNER,
                outer,
                inner,
                Expressions.combineConjuncts(List.copyOf(equalities)));
        add(WorkFeature.JOINED_ROW, getRows(pairs), NESTED_LOOP_WEIGHT);
      }
    }
    countSubtree(outer, lookupCounts, Quantity.ONE);
    int earlierIndexJoinCount = indexJoinCount;
    countSubtree(inner, innerLookupCounts, Quantity.ONE);
    if (indexJoinCount == earlierIndexJoinCount && !equalities.isEmpty()) {
      add(WorkFeature.JOINED_ROW, getRows(inner), HASH_LOOKUP_WEIGHT);
    }
  }

  /** Returns the rows that the scan reads. */
  private Quantity countScan(
      Scan scan, Expression predicate, Map<Column, Quantity> lookupCounts, Quantity readShare) {
    ColumnEstimator columns = estimator.getColumns();
    Quantity size = getRows(scan);
    List<Restriction> restrictions = estimator.listRestrictions(predicate);
    AccessPath access = AccessPath.choose(columns, scan.table(), restrictions);
    Quantity share = access.share();
    boolean isScattered = access.isScattered();
    accessShape += access.shape();
    if (estimator.findKeySpread(predicate) instanceof RowEstimator.KeySpread keys) {
      Quantity unkeyedShare =
          AccessPath.choose(columns, scan.table(), estimator.listPlainRestrictions(predicate))
              .share();
      if (share.getLogValue() < unkeyedShare.getLogValue()) {
        Quantity blockRows =
            getSmaller(
                size.multiply(getSmaller(unkeyedShare, keys.rangeShare())),
                keys.count().multiply(BLOCK_ROW_COUNT));
        add(WorkFeature.JOIN_SCANNED_ROW, blockRows.multiply(readShare), 1);
      }
    }
    Quantity lookupShare = Quantity.ONE;
    Quantity searchCount = size;
    for (Column column : scan.columns()) {
      Quantity lookupCount = lookupCounts.get(column);
      ColumnReference reference = new ColumnReference(column);
      ColumnOrigin origin = lookupCount == null ? null : columns.findOrigin(reference);
      if (lookupCount != null && origin != null && origin.isIndexed()) {
        searchCount = getSmaller(searchCount, lookupCount);
        lookupShare =
            getSmaller(
                lookupShare, lookupCount.divide(columns.getUnfilteredDistinctCount(reference)));
      }
    }
    Quantity rows = size.multiply(share).multiply(readShare);
    if (lookupShare.getLogValue() < share.getLogValue() - 2) {
      indexJoinCount++;
      add(WorkFeature.SENT_KEY, searchCount, 1);
      addIndexedRows(size.multiply(lookupShare), 1);
      add(WorkFeature.JOIN_SCANNED_ROW, rows, 1);
      return size.multiply(lookupShare);
    }
    scans.add(new ScanAccess(scan, access.selectivities(), share, rows));
    if (share.getValue() < LARGEST_INDEXED_SHARE) {
      searchesIndex = true;
      addIndexedRows(rows, isScattered ? SCATTERED_ROW_WEIGHT : 1);
    } else {
      // Only a range in storage order lets the engine skip the other rows.
      rows = isScattered || hasKeys ? size.multiply(readShare) : rows;
      add(WorkFeature.SCANNED_ROW, rows, 1);
    }
    return rows;
  }

  private void countProjection(Project project, Quantity rows) {
    project.assignments().forEach(each -> countExpression(each.expression(), rows));
  }

  /** Counts the functions of an expression that is evaluated on {@code rows}. */
  public void countExpression(Expression expression, Quantity rows) {
    double weight = ExpressionCosts.computeWeight(expression);
    if (weight > 0) {
      add(WorkFeature.SCANNED_ROW, rows, weight);
      divisionCount += ExpressionCosts.countDivisions(expression);
    }
  }

  private void countAggregate(Aggregate aggregate) {
    Quantity rows = getRows(aggregate.input());
    Quantity groups = getRows(aggregate);
    double width = 0.5 + 0.25 * (aggregate.keys().size() + aggregate.calls().size());
    add(WorkFeature.AGGREGATED_ROW, rows, width);
    add(WorkFeature.GROUP, groups, width);
    for (AggregateCall call : aggregate.calls()) {
      if (!call.ordering().isEmpty()) {
        add(WorkFeature.SORTED_ROW, rows, 1);
      } else if (ExpressionCosts.isExactAverage(call)) {
        add(WorkFeature.SCANNED_ROW, groups, ExpressionCosts.DIVISION_WEIGHT);
        divisionCount++;
      }
    }
  }

  private void addSearchedKeys(Quantity keyCount) {
    add(WorkFeature.SEARCHED_KEY, Quantity.getMinimum(keyCount, FIRST_COUNT), 1);
  }

  private void addIndexedRows(Quantity rows, double weight) {
    add(WorkFeature.INDEXED_ROW, rows, weight);
    add(WorkFeature.FIRST_INDEXED_ROW, Quantity.getMinimum(rows, FIRST_COUNT), 1);
  }

  private static Quantity getSmaller(Quantity first, Quantity second) {
    return second.getLogValue() < first.getLogValue() ? second : first;
  }

  private static List<Comparison> listEqualities(Join join) {
    List<Comparison> equalities = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      if (conjunct instanceof Comparison comparison
          && (comparison.operator() == ComparisonOperator.EQUAL
              || comparison.operator() == ComparisonOperator.NOT_DISTINCT)) {
        equalities.add(comparison);
      }
    }
    return equalities;
  }

  private Quantity getRows(PlanNode node) {
    return estimator.estimateRows(node).getRows();
  }

  private void add(WorkFeature feature, Quantity rows, double weight) {
    amounts.add(new Amount(feature, rows, weight));
  }
}
