package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.createError;
import static dev.shunter.sql.lexer.SqlErrors.createSyntaxError;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.plan.WindowCall.Bound;
import dev.shunter.core.plan.WindowCall.Frame;
import dev.shunter.core.type.Type;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.OrderedPlan;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.binder.Pending.FrameEnd;
import dev.shunter.sql.binder.Pending.WindowUse;
import dev.shunter.sql.parameter.Constants;
import dev.shunter.sql.syntax.Query;
import dev.shunter.sql.syntax.Query.RowLimit;
import dev.shunter.sql.syntax.SortItem;
import dev.shunter.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds one SELECT over its bound FROM clause: first all expressions, then the plan in SQL's order.
 */
final class SelectBinder {
  private final BindingContext context;
  private final QueryBlock block;
  private final TermBinder terms;
  private final SelectList entries;
  private final OrderedPlan input;
  private final PlanBuilder builder;
  private final Query.Select select;
  private final Map<Integer, Column> entryColumns = new HashMap<>();

  SelectBinder(BindingContext context, Scope scope, Query.Select select) {
    this.context = context;
    this.select = select;
    block = scope.block();
    terms = new TermBinder(context, scope);
    entries = new SelectList(terms, select.items());
    input = OrderedPlan.exposeOrder(scope.source().plan(), context.getFactory());
    builder = new PlanBuilder(context, block, input.plan());
  }

  BoundQuery bindSelect(List<SortItem> ordering, RowLimit limit) {
    Expression where =
        select.where() == null
            ? Literal.TRUE
            : terms.bindCondition(Clause.WHERE, select.where(), "WHERE");
    Expression having =
        select.having() == null
            ? Literal.TRUE
            : terms.bindCondition(Clause.HAVING, select.having(), "HAVING");
    GroupingPlanner grouping = bindGrouping();
    List<Term> distinctOn = select.distinctOn();
    if (distinctOn != null) {
      block.startMatchingLiterals();
    }
    List<Integer> sortEntries =
        ordering.stream().map(item -> entries.resolveSortKey(item.term(), "ORDER BY")).toList();
    List<Integer> distinctEntries =
        distinctOn == null ? List.of() : resolveDistinctEntries(distinctOn, ordering, sortEntries);

    builder.addFilter(where);
    boolean isAggregated = grouping.isGrouped() || select.having() != null;
    if (isAggregated) {
      grouping.addAggregation(builder, input.keys());
      builder.addFilter(having);
    }
    addWindows(isAggregated ? List.of() : input.keys());
    if (context.hasSettingChange()) {
      computeSettingChanges();
    }
    if (ordering.isEmpty() && distinctOn == null && !isAggregated) {
      restoreInputOrder();
    }
    // As in PostgreSQL, set-returning calls that are no sort keys expand the rows that DISTINCT ON
    // keeps.
    if (ordering.isEmpty()
        || Nodes.concatenate(sortEntries, distinctEntries).stream()
            .map(entries::getValue)
            .anyMatch(terms::hasGenerators)
        || distinctOn == null) {
      builder.attachGenerators();
    }
    List<SortKey> sortKeys =
        IntStream.range(0, ordering.size())
            .mapToObj(
                index ->
                    new SortKey(
                        computeEntry(sortEntries.get(index)),
                        ordering.get(index).isDescending(),
                        ordering.get(index).isNullsFirst()))
            .toList();
    if (distinctOn != null) {
      addDistinct(
          distinctEntries.stream().map(this::computeEntry).distinct().toList(),
          distinctOn.isEmpty(),
          sortKeys);
    }
    builder.attachGenerators();
    List<Expression> outputs =
        IntStream.range(0, entries.getNames().size()).mapToObj(this::prepareEntry).toList();
    if (!sortKeys.isEmpty()) {
      builder.setPlan(new Sort(builder.getPlan(), sortKeys));
    }
    addLimit(limit, sortKeys);
    entries.getNames().forEach(context::recordAlias);
    return new BoundQuery(builder.getPlan(), entries.getNames(), outputs);
  }

  /**
   * Unordered windows and the joins of subqueries must not disturb the order of a sorted FROM item.
   * Set-returning calls preserve it, and are added later.
   */
  private void restoreInputOrder() {
    if (input.keys().isEmpty() || !block.hasOnlyOrderPreservingParts()) {
      return;
    }
    for (int index = 0; index < entries.getNames().size(); index++) {
      builder.attachSubqueriesBeforeGenerators(entries.getValue(index));
    }
    builder.setPlan(new Sort(builder.getPlan(), input.keys()));
  }

  /**
   * Computes entries in their order, up to the last whose subquery changes a setting or reads a
   * changed one.
   */
  private void computeSettingChanges() {
    Predicate<PlanNode> reads = SettingChanges::readsChangedSetting;
    Predicate<PlanNode> isOrdered = reads.or(SettingChanges::changesSetting);
    int endIndex = entries.getNames().size();
    while (endIndex > 0 && !hasSubquery(entries.getValue(endIndex - 1), isOrdered)) {
      endIndex--;
    }
    for (int index = 0; index < endIndex; index++) {
      Expression value = entries.getValue(index);
      if (hasSubquery(value, reads)
          && Expressions.containsMatch(
              value,
              node -> ExpressionProperties.isSettingChange(node) && !hasSubquery(node, reads))) {
        throw SqlException.createUnsupported(
            "set_config in one expression with a subquery that reads a setting");
      }
      boolean hasRead =
          Expressions.containsMatch(
              value,
              node ->
                  node instanceof Expression.Call call && SettingChanges.isRead(call.function()));
      if (hasRead && hasSubquery(value, SettingChanges::changesSetting)) {
        throw SqlException.createUnsupported(
            "reading a setting in one expression with a subquery that calls set_config");
      }
      if ((hasRead || hasSubquery(value, isOrdered) || ExpressionProperties.isVolatile(value))
          && !terms.hasGenerators(value)) {
        computeEntry(index);
      }
    }
  }

  private boolean hasSubquery(Expression value, Predicate<PlanNode> condition) {
    Map<Column, Pending> parts = new HashMap<>();
    block.expandSubqueries(Expressions.collectColumns(value), parts);
    return parts.values().stream()
        .anyMatch(
            part ->
                switch (part) {
                  case Pending.ScalarSubquery(var plan) -> condition.test(plan);
                  case Pending.MarkSubquery(var plan, _) -> condition.test(plan);
                  default -> false;
                });
  }

  private GroupingPlanner bindGrouping() {
    Query.GroupBy groupBy = select.groupBy();
    GroupingPlanner grouping =
        new GroupingPlanner(context, terms.scope, groupBy != null && groupBy.sets().size() > 1);
    if (groupBy != null) {
      Map<Term, Expression> keys = new IdentityHashMap<>();
      for (List<Term> set : groupBy.sets()) {
        grouping.addSet(
            set.stream()
                .map(
                    term ->
                        keys.computeIfAbsent(
                            term, _ -> entries.resolveGroupKey(term, groupBy.sets().size() > 1)))
                .toList(),
            groupBy.isDistinct());
      }
    }
    return grouping;
  }

  /** Returns the entries that DISTINCT compares, after checking them against ORDER BY. */
  private List<Integer> resolveDistinctEntries(
      List<Term> distinctOn, List<SortItem> ordering, List<Integer> sortEntries) {
    List<Integer> distinctEntries =
        distinctOn.isEmpty()
            ? IntStream.range(0, entries.getNames().size()).boxed().toList()
            : distinctOn.stream().map(term -> entries.resolveSortKey(term, "DISTINCT ON")).toList();
    distinctEntries.forEach(index -> entries.requireOrderable(index, "equality"));
    for (int index = 0; index < sortEntries.size(); index++) {
      if (distinctEntries.contains(sortEntries.get(index))) {
        continue;
      }
      if (distinctOn.isEmpty()) {
        throw createError(
            SqlState.INVALID_COLUMN_REFERENCE,
            ordering.get(index).term().offset(),
            "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
      if (!sortEntries.subList(0, index).containsAll(distinctEntries)) {
        throw createError(
            SqlState.INVALID_COLUMN_REFERENCE,
            distinctOn.getFirst().offset(),
            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
    }
    return distinctEntries;
  }

  private Column computeEntry(int index) {
    return entryColumns.computeIfAbsent(index, _ -> builder.computeColumn(entries.getValue(index)));
  }

  private Expression prepareEntry(int index) {
    Column column = entryColumns.get(index);
    return column == null
        ? builder.prepareValue(entries.getValue(index))
        : new ColumnReference(column);
  }

  /** Adds one node for each distinct partitioning and ordering. */
  private void addWindows(List<SortKey> inputOrder) {
    record Keys(List<Column> partitioning, List<SortKey> ordering) {}
    builder.attachGenerators(
        block.getPending(WindowUse.class).stream()
            .flatMap(entry -> entry.pending().keys().getValues().stream())
            .toList());
    Map<Keys, List<WindowCall>> windows = new LinkedHashMap<>();
    for (Pending.Entry<WindowUse> entry : block.getPending(WindowUse.class)) {
      WindowUse use = entry.pending();
      List<Column> partitioning = builder.computeColumns(use.keys().partitioning());
      List<SortKey> ordering = builder.computeSortKeys(use.keys().ordering());
      Frame frame =
          new Frame(
              use.frame().unit(),
              createBound(use.frame().start()),
              createBound(use.frame().end()),
              use.frame().exclusion());
      WindowOrder order = new WindowOrder(ordering, frame).breakTies(use.name(), inputOrder);
      windows
          .computeIfAbsent(new Keys(partitioning, order.keys()), _ -> new ArrayList<>())
          .add(
              new WindowCall(
                  entry.column(),
                  use.name(),
                  use.aggregate(),
                  builder.computeColumns(use.arguments()),
                  builder.computeOptionalColumn(use.filter()),
                  order.frame()));
    }
    windows.forEach(
        (keys, calls) ->
            builder.setPlan(
                new Window(builder.getPlan(), keys.partitioning(), keys.ordering(), calls)));
  }

  private Bound createBound(FrameEnd end) {
    return new Bound(end.kind(), builder.computeOptionalColumn(end.value()));
  }

  private void addDistinct(List<Column> keys, boolean isWholeRow, List<SortKey> sortKeys) {
    if (isWholeRow) {
      builder.setPlan(new Aggregate(builder.getPlan(), keys, List.of()));
      return;
    }
    WindowCall rowNumber = context.getFactory().createNumbering("row_number");
    boolean inheritsOrder =
        builder.getPlan().columns().containsAll(Nodes.getKeyColumns(input.keys()));
    Set<Column> seenColumns = new HashSet<>(keys);
    List<SortKey> ordering =
        (inheritsOrder ? Nodes.concatenate(sortKeys, input.keys()) : sortKeys)
            .stream().filter(key -> seenColumns.add(key.column())).toList();
    Expression isFirst =
        new Comparison(
            ComparisonOperator.EQUAL,
            new ColumnReference(rowNumber.output()),
            Constants.createBigint(1));
    builder.setPlan(
        new Filter(new Window(builder.getPlan(), keys, ordering, List.of(rowNumber)), isFirst));
  }

  private void addLimit(RowLimit limit, List<SortKey> sortKeys) {
    if (limit.isWithTies() && sortKeys.isEmpty()) {
      throw createSyntaxError(-1, "WITH TIES cannot be specified without ORDER BY clause");
    }
    Expression count = bindRowCount(limit.count(), "LIMIT");
    Expression offset = bindRowCount(limit.offset(), "OFFSET");
    if (Constants.isNullLiteral(count) && Constants.isNullLiteral(offset)) {
      return;
    }
    PlanNode limited =
        new Limit(
            builder.getPlan(),
            count,
            offset,
            limit.isWithTies() ? Nodes.getKeyColumns(sortKeys) : List.of());
    if (builder.hasPending(count) || builder.hasPending(offset)) {
      // The limit becomes correlated with the one row that its subqueries yield.
      PlanBuilder rowCounts = new PlanBuilder(context, block, Nodes.ONE_ROW);
      rowCounts.prepareValue(count);
      rowCounts.prepareValue(offset);
      limited = new Join(JoinKind.INNER, rowCounts.getPlan(), limited, Literal.TRUE);
      limited = sortKeys.isEmpty() ? limited : new Sort(limited, sortKeys);
    }
    builder.setPlan(limited);
  }

  private Expression bindRowCount(@Nullable Term term, String clause) {
    if (term == null) {
      return new Literal(null, Type.BIGINT);
    }
    Expression count =
        terms.coercer.coerceArgument(
            terms.bindInClause(Clause.LIMIT, term), Type.BIGINT, clause, term.offset());

    if (Predicates.usesAny(count, input.plan().columns())) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          term.offset(),
          "argument of " + clause + " must not contain variables");
    }
    return count;
  }
}
