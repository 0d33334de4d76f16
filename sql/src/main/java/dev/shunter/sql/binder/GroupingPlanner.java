package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.SortKey;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.binder.GroupingSets.Mask;
import dev.shunter.sql.binder.Pending.AggregateUse;
import dev.shunter.sql.binder.Pending.GroupingMask;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Plans GROUP BY and the aggregates of one block, and restates later expressions over the groups.
 */
final class GroupingPlanner {
  private final BindingContext context;
  private final Scope scope;
  private final ExpressionMatcher matcher;
  private final boolean hasSeveralSets;
  private final Map<Column, Field> inputFields = new HashMap<>();
  private final List<Expression> keys = new ArrayList<>();
  private final List<Column> keyOutputs = new ArrayList<>();
  private final List<BitSet> sets = new ArrayList<>();

  GroupingPlanner(BindingContext context, Scope scope, boolean hasSeveralSets) {
    this.hasSeveralSets = hasSeveralSets;
    this.context = context;
    this.scope = scope;
    matcher = new ExpressionMatcher(context, scope);
    scope.source().getAllFields().forEach(field -> inputFields.putIfAbsent(field.column(), field));
  }

  /** Adds a grouping set; with {@code isDistinct}, only if it is new. */
  void addSet(List<Expression> expressions, boolean isDistinct) {
    BitSet set = new BitSet();
    expressions.forEach(
        expression -> set.set(addKey(RoundingCasts.removeOuterCasts(expression, context))));
    if (!isDistinct || !sets.contains(set)) {
      sets.add(set);
    }
  }

  boolean isGrouped() {
    return !sets.isEmpty()
        || !scope.block().getPending(AggregateUse.class).isEmpty()
        || !scope.block().getPending(GroupingMask.class).isEmpty();
  }

  /** Adds the aggregation; {@code inputOrder} is the order that a sorted subquery gave the rows. */
  void addAggregation(PlanBuilder builder, List<SortKey> inputOrder) {
    if (sets.isEmpty()) {
      sets.add(new BitSet());
    }
    List<Mask> masks =
        scope.block().getPending(GroupingMask.class).stream()
            .map(
                entry ->
                    new Mask(
                        entry.column(),
                        entry.pending().arguments().stream().map(this::requireKey).toList()))
            .toList();
    addDependentKeys();
    builder.attachGenerators(keys);
    List<Column> keyColumns = builder.computeColumns(keys);
    List<AggregateCall> calls =
        scope.block().getPending(AggregateUse.class).stream()
            .map(entry -> createCall(entry.column(), entry.pending(), builder, inputOrder))
            .toList();
    Aggregate finest = new Aggregate(builder.getPlan(), keyColumns, calls);
    boolean isPlain = sets.size() == 1 && masks.isEmpty();
    keyOutputs.addAll(isPlain ? keyColumns : context.getFactory().copyColumns(keyColumns));
    Map<Column, List<Expression>> directArguments = translateDirectArguments();
    builder.setPlan(
        isPlain
            ? new Aggregate(finest.input(), Nodes.removeDuplicates(keyColumns), calls)
            : new GroupingSets(
                    context.getFactory(),
                    finest,
                    masks,
                    keyOutputs,
                    hasSeveralSets ? directArguments : Map.of())
                .lowerSets(sets));
    builder.setTranslator(this::translate);
  }

  /**
   * Returns the direct arguments of each ordered-set aggregate in terms of the keys' outputs, which
   * also checks that they are the same for all rows of a group.
   */
  private Map<Column, List<Expression>> translateDirectArguments() {
    Map<Column, List<Expression>> argumentsByOutput = new HashMap<>();
    for (Pending.Entry<AggregateUse> entry : scope.block().getPending(AggregateUse.class)) {
      AggregateUse use = entry.pending();
      if (context.getFactory().getFunctions().isOrderedSetAggregate(use.function().getName())) {
        List<Expression> arguments =
            use.arguments().subList(0, use.arguments().size() - 1).stream()
                .map(this::translate)
                .toList();
        if (hasSeveralSets && arguments.stream().anyMatch(this::hasCorrelatedSubquery)) {
          throw SqlException.createUnsupported(
              "a correlated subquery as a direct argument of an aggregate over grouping sets");
        }
        argumentsByOutput.put(entry.column(), arguments);
      }
    }
    return argumentsByOutput;
  }

  private boolean hasCorrelatedSubquery(Expression translated) {
    return scope
        .block()
        .expandSubqueries(Expressions.collectColumns(translated), new HashMap<>())
        .stream()
        .anyMatch(inputFields::containsKey);
  }

  private static AggregateCall createCall(
      Column output, AggregateUse use, PlanBuilder builder, List<SortKey> inputOrder) {
    List<Column> arguments = builder.computeColumns(use.arguments());
    Column filter = builder.computeOptionalColumn(use.filter());
    AggregateCall call =
        new AggregateCall(
            output,
            use.function(),
            arguments,
            use.isDistinct(),
            filter,
            builder.computeSortKeys(use.ordering()));
    if (!call.ordering().isEmpty() || !PlanProperties.isOrderSensitive(call)) {
      return call;
    }
    // PostgreSQL implements DISTINCT by sorting, and queries rely on the order that results.
    List<SortKey> implicitOrder =
        use.isDistinct()
            ? arguments.stream().map(argument -> new SortKey(argument, false, false)).toList()
            : inputOrder;
    return new AggregateCall(
        output, use.function(), arguments, use.isDistinct(), filter, implicitOrder);
  }

  /** Adds the used columns of each table whose primary key is in every grouping set. */
  private void addDependentKeys() {
    BitSet common = (BitSet) sets.getFirst().clone();
    sets.forEach(common::and);
    List<Expression> commonKeys = common.stream().mapToObj(keys::get).toList();
    for (RangeVariable variable : scope.source().variables()) {
      if (variable.plan() instanceof Scan scan
          && !scan.table().primaryKey().isEmpty()
          && scan.table().primaryKey().stream()
              .allMatch(
                  index -> commonKeys.contains(new ColumnReference(scan.columns().get(index))))) {
        for (Column column : scan.columns()) {
          Expression reference = new ColumnReference(column);
          if (scope.block().getColumnsUsedAfterGrouping().contains(column)
              && !keys.contains(reference)) {
            int index = addKey(reference);
            sets.forEach(set -> set.set(index));
          }
        }
      }
    }
  }

  private int addKey(Expression expression) {
    int index = findKey(expression);
    if (index >= 0) {
      return index;
    }
    keys.add(expression);
    return keys.size() - 1;
  }

  private int findKey(Expression expression) {
    List<Integer> candidates =
        IntStream.range(0, keys.size())
            .filter(
                each ->
                    !hasSeveralSets
                        || context.getOrigin(keys.get(each)) == context.getOrigin(expression))
            .boxed()
            .toList();
    int index =
        candidates.stream()
            .filter(each -> keys.get(each).equals(expression))
            .findFirst()
            .orElse(-1);
    // A constant key differs from that constant only where a set omits it, and makes it NULL.
    if (index >= 0
        || keys.isEmpty()
        || (expression instanceof ColumnReference && !matcher.hasPlaceholder(expression))
        || !(hasSeveralSets || Constants.hasColumns(expression))) {
      return index;
    }
    for (int candidate : candidates) {
      if (matcher.areEquivalent(keys.get(candidate), expression)) {
        return candidate;
      }
    }
    return -1;
  }

  private int requireKey(Expression argument) {
    int index = findKey(RoundingCasts.removeOuterCasts(argument, context));
    if (index < 0) {
      throw createError(
          SqlState.GROUPING_ERROR,
          context.getOffset(argument),
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    return index;
  }

  /** A computed key without columns of this block stands only for its own select-list entry. */
  @SuppressWarnings("ReferenceEquality")
  private Expression translate(Expression expression) {
    Expression operand = RoundingCasts.removeOuterCasts(expression, context);
    if (operand != expression) {
      return RoundingCasts.addCast(translate(operand), context);
    }
    int index = findKey(expression);
    if (index >= 0
        && (!hasSeveralSets
            || keys.get(index) == expression
            || (expression instanceof ColumnReference && !matcher.hasPlaceholder(expression))
            || scope.block().readsColumns(expression, scope.source()))) {
      return new ColumnReference(keyOutputs.get(index));
    }
    Field field =
        expression instanceof ColumnReference(var column) ? inputFields.get(column) : null;
    if (field != null
        && context.findMergedValue(field.column()) instanceof Expression merged
        && inputFields.keySet().containsAll(Expressions.collectColumns(merged))) {
      Expression translated = translate(merged);
      for (Column keyOutput : Expressions.collectColumns(translated)) {
        context.getFactory().getTypeDependencies().addSources(keyOutput, List.of(field.column()));
      }
      return translated;
    }
    if (field != null) {
      throw createError(
          SqlState.GROUPING_ERROR,
          context.getOffset(expression),
          "column "
              + quote(field.getQualifiedName())
              + " must appear in the GROUP BY clause or be used in an aggregate function");
    }
    return Expressions.mapChildren(expression, this::translate);
  }
}
