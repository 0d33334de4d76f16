package dev.shunter.planner.estimation;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.model.Hashes;
import dev.shunter.planner.estimation.RowEstimate.KeyFilter;
import dev.shunter.planner.estimation.SelectivityEstimator.Restriction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates the row counts of the logical and physical nodes of one query. Not thread-safe. */
public final class RowEstimator {
  private static final double UNKNOWN_DEVIATION = 2;
  private static final double CORRELATION_DEVIATION = 1;

  /**
   * The keys of a bind join: how many there are, and the expression that yields them.
   *
   * @param count null for the upper bound of a range, whose lower bound counts the range's values
   */
  private record Keys(@Nullable Quantity count, Expression source) {}

  /** {@code count} keys that lie within {@code rangeShare} of their column's range. */
  record KeySpread(Quantity count, Quantity rangeShare) {}

  private final EstimationContext estimation;
  private final ColumnEstimator columns;
  private final SelectivityEstimator selectivities;
  private final Map<PlanNode, RowEstimate> estimates = new IdentityHashMap<>(256);
  private final Map<Expression, List<Restriction>> restrictions = new IdentityHashMap<>();
  private final Map<Integer, PlanNode> definitions = new HashMap<>();
  private final Map<Integer, Quantity> keySelectivities = new HashMap<>();
  private final Map<Integer, Keys> keysByParameter = new HashMap<>();

  /** Creates an estimator that knows the columns and table filters of {@code logicalPlan}. */
  public RowEstimator(EstimationContext estimation, PlanNode logicalPlan) {
    this.estimation = estimation;
    columns = new ColumnEstimator(estimation);
    selectivities = new SelectivityEstimator(estimation, columns);
    estimateRows(logicalPlan);
  }

  public ColumnEstimator getColumns() {
    return columns;
  }

  /** Sets the estimate of a node, which a sent table or a planner's reference must be given. */
  public void assignEstimate(PlanNode node, RowEstimate estimate) {
    estimates.put(node, estimate);
  }

  /** Sets the known selectivity of a filter that has a single restriction. */
  public void assignSelectivity(Filter filter, double selectivity) {
    estimateRows(filter.input());
    Restriction estimated = listPlainRestrictions(filter.predicate()).getFirst();
    restrictions.put(
        filter.predicate(),
        List.of(
            new Restriction(
                estimated.operand(), Quantity.createConstant(selectivity), estimated.shape())));
  }

  public void addKeys(int parameterIndex, @Nullable Quantity count, Expression source) {
    keysByParameter.put(parameterIndex, new Keys(count, source));
  }

  /** Sets the selectivity of a key filter whose parameters were added without a count. */
  public void assignKeySelectivity(Expression conjunct, Quantity selectivity) {
    keySelectivities.put(findKeyParameter(conjunct), selectivity);
  }

  /** Returns the first parameter of a bind join's filter, or -1 for any other conjunct. */
  public int findKeyParameter(Expression conjunct) {
    int parameterIndex =
        switch (conjunct) {
          case ArrayComparison(_, _, _, Parameter(int index, _)) -> index;
          case Comparison(_, _, Parameter(int index, _)) -> index;
          case Expression.Or(var arms) ->
              findKeyParameter(
                  Expressions.splitConjuncts(arms.getFirst()).stream()
                      .findFirst()
                      .orElse(Literal.TRUE));
          default -> -1;
        };
    return keysByParameter.containsKey(parameterIndex) ? parameterIndex : -1;
  }

  public RowEstimate estimateRows(PlanNode node) {
    RowEstimate estimate = estimates.get(node);
    if (estimate == null) {
      estimate = computeEstimate(node);
      estimates.put(node, estimate);
    }
    return estimate;
  }

  public Quantity getRowLimit(Expression count) {
    return Quantity.createValueDependent(estimation, new ValueProfile.RowLimit(count));
  }

  /** Returns the restrictions of a predicate; bind keys count as a restriction of their column. */
  List<Restriction> listRestrictions(Expression predicate) {
    List<Restriction> all = new ArrayList<>(listPlainRestrictions(predicate));
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      Restriction keyed = findKeyRestriction(conjunct);
      if (keyed != null) {
        all.add(keyed);
      }
    }
    return all;
  }

  /** Returns the spread of the first list of bind keys in {@code predicate}, or null. */
  @Nullable KeySpread findKeySpread(Expression predicate) {
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (conjunct instanceof ArrayComparison
          && keysByParameter.get(findKeyParameter(conjunct))
              instanceof Keys(Quantity count, var source)
          && count != null) {
        return new KeySpread(
            count,
            columns.hasNarrowRange(source)
                ? columns
                    .getDistinctCount(source)
                    .divide(columns.getUnfilteredDistinctCount(source))
                : Quantity.ONE);
      }
    }
    return null;
  }

  List<Restriction> listPlainRestrictions(Expression predicate) {
    return restrictions.computeIfAbsent(
        predicate,
        _ ->
            selectivities.analyzeConjuncts(
                Expressions.splitConjuncts(predicate).stream()
                    .filter(conjunct -> findKeyParameter(conjunct) < 0)
                    .toList()));
  }

  private @Nullable Restriction findKeyRestriction(Expression conjunct) {
    int parameterIndex = findKeyParameter(conjunct);
    Quantity assigned = keySelectivities.get(parameterIndex);
    if (assigned != null) {
      return new Restriction(
          findSearchedOperand(conjunct),
          Quantity.getMinimum(assigned, Quantity.ONE),
          columns.getShape(conjunct));
    }
    Keys keys = keysByParameter.get(parameterIndex);
    if (keys == null || keys.count() == null) {
      return null;
    }
    Expression target = Expressions.getChildren(conjunct).getFirst();
    Restriction equality = selectivities.estimateEquality(keys.source(), target);
    Quantity selectivity =
        Quantity.getMinimum(keys.count().multiply(equality.selectivity()), Quantity.ONE);
    return new Restriction(target, selectivity, columns.getShape(conjunct));
  }

  /**
   * Returns an operand of a key filter if an index could serve it, which for a disjunction takes
   * one per arm, or the same operand in all.
   */
  private @Nullable Expression findSearchedOperand(Expression filter) {
    if (!(filter instanceof Expression.Or(var arms))) {
      return Expressions.getChildren(filter).getFirst();
    }
    List<Expression> operands =
        arms.stream()
            .map(
                arm ->
                    Expressions.getChildren(Expressions.splitConjuncts(arm).getFirst()).getFirst())
            .distinct()
            .toList();
    return operands.size() == 1
            || operands.stream()
                .map(columns::findOrigin)
                .allMatch(origin -> origin != null && origin.isIndexed())
        ? operands.getFirst()
        : null;
  }

  private RowEstimate computeEstimate(PlanNode node) {
    return switch (node) {
      case Scan scan -> {
        columns.addScan(scan);
        yield new RowEstimate(
            columns.getTableSize(scan.table()), List.of(), columns.getTableShape(scan.table()));
      }
      case Values values ->
          new RowEstimate(
              Quantity.createConstant(Math.max(1, values.rows().size())),
              List.of(),
              hashKind(node));
      case Filter filter -> estimateFilter(filter);
      case Project project -> {
        RowEstimate input = estimateRows(project.input());
        project
            .assignments()
            .forEach(each -> columns.addComputed(each.column(), each.expression()));
        yield input;
      }
      case Join join -> estimateJoin(join);
      case Aggregate aggregate -> estimateAggregate(aggregate);
      case Limit limit -> {
        RowEstimate input = estimateRows(limit.input());
        Quantity rows = Quantity.getMinimum(input.getRows(), getRowLimit(limit.count()));
        yield deriveEstimate(node, input.withRows(rows.freezeFactors()));
      }
      case Sort sort -> deriveEstimate(node, estimateRows(sort.input()));
      case Window window -> {
        RowEstimate input = estimateRows(window.input());
        columns.addWindow(window, input.unkeyedRows());
        yield deriveEstimate(node, input);
      }
      case Expand expand -> scaleByUnknown(node, estimateRows(expand.input()), 20);
      case Apply apply -> {
        estimateRows(apply.right());
        yield scaleByUnknown(node, estimateRows(apply.left()), 1);
      }
      case Union union -> estimateUnion(union);
      case With with -> {
        definitions.put(with.relationId(), with.definition());
        estimateRows(with.definition());
        yield estimateRows(with.body());
      }
      case Recursion recursion -> {
        definitions.put(recursion.relationId(), recursion.initial());
        RowEstimate initial = estimateRows(recursion.initial());
        estimateRows(recursion.step());
        aliasColumns(recursion.columns(), recursion.initial().columns());
        yield scaleByUnknown(node, initial, 100);
      }
      case Reference reference -> estimateReference(reference);
      case PlanNode.BatchLoop loop -> estimateRows(loop.body());
      case Remote remote -> estimateRows(remote.fragment());
      case SentTable _ -> throw new IllegalStateException("a sent table has no assigned estimate");
    };
  }

  private RowEstimate estimateFilter(Filter filter) {
    RowEstimate input = estimateRows(filter.input());
    List<Restriction> plain = listPlainRestrictions(filter.predicate());
    Quantity rows = input.unkeyedRows();
    long shape = input.shape();
    Quantity clusteredShare = null;
    for (Restriction restriction : plain) {
      Quantity selectivity = restriction.selectivity();
      // Filters on columns that rise together, such as a day and its month, select the same rows.
      if (filter.input() instanceof Scan
          && restriction.operand() instanceof ColumnReference(Column column)
          && columns.isClustered(column)) {
        clusteredShare =
            clusteredShare == null ? selectivity : Quantity.getMinimum(clusteredShare, selectivity);
      } else {
        rows = rows.multiply(selectivity);
      }
      shape += restriction.shape();
    }
    rows = clusteredShare == null ? rows : rows.multiply(clusteredShare);
    if (plain.size() > 1) {
      rows = rows.multiply(Quantity.createFactor(estimation, shape, CORRELATION_DEVIATION));
    }
    if (filter.input() instanceof Scan scan) {
      for (Restriction restriction : plain) {
        if (restriction.operand() instanceof ColumnReference(Column column)) {
          columns.restrictColumn(scan, column, restriction.selectivity().freezeFactors());
        }
      }
      for (Column column : scan.columns()) {
        columns.setFilterShape(column, plain.isEmpty() ? 0 : shape);
      }
    }
    List<KeyFilter> keyFilters = input.keyFilters();
    for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
      Restriction keyed = findKeyRestriction(conjunct);
      if (keyed != null) {
        KeyFilter keyFilter = new KeyFilter(findKeyParameter(conjunct), keyed.selectivity());
        keyFilters = mergeKeyFilters(keyFilters, List.of(keyFilter));
        shape += keyed.shape();
      }
    }
    return new RowEstimate(rows, keyFilters, shape);
  }

  private RowEstimate estimateJoin(Join join) {
    RowEstimate left = estimateRows(join.left());
    RowEstimate right = estimateRows(join.right());
    Quantity leftRows = left.unkeyedRows();
    Quantity matches = leftRows.multiply(right.unkeyedRows());
    long shape = left.shape() + right.shape();
    for (Restriction restriction : listPlainRestrictions(join.condition())) {
      matches = matches.multiply(restriction.selectivity());
      shape += restriction.shape();
    }
    if (join.kind() == JoinKind.INNER) {
      return new RowEstimate(
          matches, mergeKeyFilters(left.keyFilters(), right.keyFilters()), shape);
    }
    shape += Hashes.combine(right.shape(), join.kind().ordinal());
    Quantity rows =
        switch (join.kind()) {
          case INNER, LEFT, FULL -> Quantity.getMaximum(leftRows, matches);
          case SEMI -> Quantity.getMinimum(leftRows, matches);
          case ANTI -> leftRows.multiply(Quantity.createConstant(0.5));
          case SINGLE, MARK -> leftRows;
        };
    return new RowEstimate(
        rows.freezeFactors().multiply(Quantity.createFactor(estimation, shape, 1)),
        left.keyFilters(),
        shape);
  }

  private RowEstimate estimateAggregate(Aggregate aggregate) {
    RowEstimate input = estimateRows(aggregate.input());
    long shape = Hashes.combine(input.shape(), hashKind(aggregate));
    if (aggregate.keys().isEmpty()) {
      return new RowEstimate(Quantity.ONE, List.of(), shape);
    }
    List<Quantity> distinctCounts = new ArrayList<>();
    for (Column key : aggregate.keys()) {
      distinctCounts.add(columns.getDistinctCount(new ColumnReference(key)));
      shape += columns.getShape(new ColumnReference(key));
    }
    // Keys often depend on one another, so each further key counts less.
    distinctCounts.sort(Comparator.comparingDouble(Quantity::getLogValue).reversed());
    Quantity groups = Quantity.ONE;
    for (int index = 0; index < distinctCounts.size(); index++) {
      groups = groups.multiplyByPower(distinctCounts.get(index), 1.0 / (index + 1));
    }
    Quantity rows =
        Quantity.getMinimum(input.unkeyedRows(), groups)
            .freezeFactors()
            .multiply(Quantity.createFactor(estimation, shape, UNKNOWN_DEVIATION));
    RowEstimate grouped = new RowEstimate(rows, input.keyFilters(), shape);
    // Keys on a column that is no longer in the output thin the groups instead of removing them.
    Quantity keyedGroups = Quantity.getMinimum(input.getRows(), rows).freezeFactors();
    return grouped.getRows().getValue() < 1 && keyedGroups.getValue() > 1
        ? grouped.withRows(keyedGroups)
        : grouped;
  }

  private RowEstimate estimateUnion(Union union) {
    double rowCount = 0;
    double unkeyedRowCount = 0;
    long shape = hashKind(union);
    List<KeyFilter> keyFilters = List.of();
    for (PlanNode input : union.inputs()) {
      RowEstimate estimate = estimateRows(input);
      rowCount += estimate.getRows().getValue();
      unkeyedRowCount += estimate.unkeyedRows().getValue();
      shape = Hashes.combine(shape, estimate.shape());
      keyFilters = mergeKeyFilters(keyFilters, estimate.keyFilters());
      aliasColumns(union.columns(), input.columns());
    }
    if (!keyFilters.isEmpty()) {
      Quantity selectivity = Quantity.createConstant(rowCount / unkeyedRowCount);
      keyFilters = List.of(new KeyFilter(keyFilters.getFirst().parameterIndex(), selectivity));
    }
    return new RowEstimate(
        Quantity.createConstant(Math.max(unkeyedRowCount, 1e-3)), keyFilters, shape);
  }

  private RowEstimate estimateReference(Reference reference) {
    PlanNode definition = definitions.get(reference.relationId());
    if (definition == null) {
      throw new IllegalStateException("relation " + reference.relationId() + " is not defined");
    }
    aliasColumns(
        reference.columns(),
        reference.columnIndexes().stream().map(definition.columns()::get).toList());
    return estimateRows(definition);
  }

  private void aliasColumns(List<Column> aliases, List<Column> sources) {
    for (int index = 0; index < aliases.size(); index++) {
      columns.addComputed(aliases.get(index), new ColumnReference(sources.get(index)));
    }
  }

  private RowEstimate scaleByUnknown(PlanNode node, RowEstimate input, double prior) {
    long shape = Hashes.combine(input.shape(), hashKind(node));
    Quantity rows =
        input
            .unkeyedRows()
            .freezeFactors()
            .multiply(Quantity.createConstant(prior))
            .multiply(Quantity.createFactor(estimation, shape, UNKNOWN_DEVIATION));
    return new RowEstimate(rows, input.keyFilters(), shape);
  }

  private static RowEstimate deriveEstimate(PlanNode node, RowEstimate input) {
    return new RowEstimate(
        input.unkeyedRows(), input.keyFilters(), Hashes.combine(input.shape(), hashKind(node)));
  }

  /** One key set on two joined tables restricts the join's result once. */
  private static List<KeyFilter> mergeKeyFilters(List<KeyFilter> first, List<KeyFilter> second) {
    if (second.isEmpty()) {
      return first;
    }
    List<KeyFilter> merged = new ArrayList<>(first);
    for (KeyFilter filter : second) {
      if (first.stream().noneMatch(known -> known.parameterIndex() == filter.parameterIndex())) {
        merged.add(filter);
      }
    }
    return merged;
  }

  private static long hashKind(PlanNode node) {
    return Hashes.hashText(node.getClass().getSimpleName());
  }
}
