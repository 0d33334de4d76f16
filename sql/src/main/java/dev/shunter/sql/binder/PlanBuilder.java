package dev.shunter.sql.binder;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import dev.shunter.sql.algebra.ConditionSimplifier;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.LazyEvaluation;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.binder.Pending.MarkSubquery;
import dev.shunter.sql.binder.Pending.OrderItem;
import dev.shunter.sql.binder.Pending.ScalarSubquery;
import dev.shunter.sql.binder.Pending.SetReturningCall;
import dev.shunter.sql.binder.Pending.SharedValue;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Builds the plan of one block from the bottom up, adding the nodes that its expressions wait for.
 */
final class PlanBuilder {
  private final BindingContext context;
  private final QueryBlock block;
  private final List<Assignment> unprojected = new ArrayList<>();
  private final Map<Expression, Column> computedValues = new HashMap<>();
  private final Set<Column> available = new HashSet<>();
  private final Set<Column> attached = new HashSet<>();
  private final Set<Column> invisibleColumns = new HashSet<>();
  private PlanNode plan;
  private UnaryOperator<Expression> translator = UnaryOperator.identity();

  PlanBuilder(BindingContext context, QueryBlock block, PlanNode input) {
    this.context = context;
    this.block = block;
    plan = input;
    available.addAll(input.columns());
  }

  PlanNode getPlan() {
    plan = Nodes.addColumns(plan, unprojected);
    unprojected.clear();
    return plan;
  }

  /** Replaces the plan by {@code newPlan}, which was built over {@link #getPlan}. */
  void setPlan(PlanNode newPlan) {
    plan = newPlan;
    available.clear();
    available.addAll(newPlan.columns());
    computedValues.values().retainAll(available);
  }

  /** Applies {@code newTranslator} to all later expressions, to restate them over grouped rows. */
  void setTranslator(UnaryOperator<Expression> newTranslator) {
    translator = newTranslator;
  }

  /**
   * Adds the nodes that {@code expression} needs, and returns it in terms of the plan's columns.
   */
  Expression prepareValue(Expression expression) {
    return prepareValue(expression, () -> Literal.TRUE);
  }

  /**
   * Adds the nodes of those parts of a join's {@code condition} that neither are nor use one of
   * {@code otherColumns}, the columns of the join's other input.
   */
  void prepareJoinCondition(Expression condition, List<Column> otherColumns) {
    invisibleColumns.addAll(otherColumns);
    Occurrences occurrences = new Occurrences(this::isUnavailable);
    for (Column column : occurrences.addExpression(condition, () -> Literal.TRUE)) {
      if (!invisibleColumns.contains(column)
          && Collections.disjoint(
              block.expandSubqueries(Set.of(column), new HashMap<>()), invisibleColumns)) {
        attachColumn(column, occurrences);
      }
    }
  }

  /** Prepares an expression that is evaluated only for the rows that satisfy {@code guard}. */
  private Expression prepareValue(Expression expression, Supplier<Expression> guard) {
    Expression translated = translator.apply(expression);
    Occurrences occurrences = new Occurrences(this::isUnavailable);
    occurrences
        .addExpression(translated, guard)
        .forEach(column -> attachColumn(column, occurrences));
    return translated;
  }

  private boolean isUnavailable(Expression expression) {
    return hasPending(expression) || Predicates.usesAny(expression, invisibleColumns);
  }

  /** Returns a column of the plan with the value of {@code expression}. */
  Column computeColumn(Expression expression) {
    Expression value = prepareValue(expression);
    if (value instanceof ColumnReference(var column) && available.contains(column)) {
      return column;
    }
    Column column = ExpressionProperties.isVolatile(value) ? null : computedValues.get(value);
    if (column == null) {
      column = context.getFactory().createColumn(describeValue(value), value.type());
      addAssignment(column, value);
      computedValues.put(value, column);
    }
    return column;
  }

  List<Column> computeColumns(List<Expression> expressions) {
    return expressions.stream().map(this::computeColumn).toList();
  }

  @Nullable Column computeOptionalColumn(@Nullable Expression expression) {
    return expression == null ? null : computeColumn(expression);
  }

  List<SortKey> computeSortKeys(List<OrderItem> items) {
    return items.stream()
        .map(
            item ->
                new SortKey(computeColumn(item.value()), item.isDescending(), item.isNullsFirst()))
        .toList();
  }

  /** Filters the plan: first by the plain conjuncts, then by those with subqueries, in order. */
  void addFilter(Expression condition) {
    List<Expression> conjuncts = ConditionSimplifier.splitCondition(translator.apply(condition));
    setPlan(
        Nodes.addFilter(
            getPlan(), conjuncts.stream().filter(conjunct -> !hasPending(conjunct)).toList()));
    List<Expression> remaining = conjuncts.stream().filter(this::hasPending).toList();
    Occurrences occurrences = new Occurrences(this::isUnavailable);
    List<Set<Column>> columnSets =
        remaining.stream()
            .map(each -> occurrences.addExpression(each, () -> Literal.TRUE))
            .toList();
    for (int index = 0; index < remaining.size(); index++) {
      Expression conjunct = remaining.get(index);
      if (!attachFilteringJoin(conjunct)) {
        columnSets.get(index).forEach(column -> attachColumn(column, occurrences));
        setPlan(Nodes.addFilter(getPlan(), List.of(conjunct)));
      }
    }
  }

  /** Adds all set-returning calls of the block. */
  void attachGenerators() {
    attachByLevel(
        block.getPending(SetReturningCall.class).stream()
            .map(entry -> entry.pending().generator())
            .toList());
  }

  /** Adds the set-returning calls that {@code expressions} use. */
  void attachGenerators(List<Expression> expressions) {
    Set<Generator> generators = new LinkedHashSet<>();
    collectGenerators(expressions, generators);
    attachByLevel(generators);
  }

  /** Adds the nodes of those parts of {@code expression} that need no set-returning call. */
  void attachSubqueriesBeforeGenerators(Expression expression) {
    if (!usesGenerators(expression)) {
      prepareValue(expression);
    } else if (expression instanceof ColumnReference(var column)
        && findUnattached(column) instanceof SetReturningCall(var generator)) {
      generator.arguments().forEach(this::attachSubqueriesBeforeGenerators);
    } else {
      Expressions.getChildren(expression).forEach(this::attachSubqueriesBeforeGenerators);
    }
  }

  private boolean usesGenerators(Expression expression) {
    Set<Generator> generators = new HashSet<>();
    collectGenerators(List.of(expression), generators);
    return !generators.isEmpty();
  }

  private void collectGenerators(List<Expression> expressions, Set<Generator> generators) {
    Set<Column> columns = PlanExpressions.collectColumns(expressions);
    for (Column column : block.expandSubqueries(columns, new HashMap<>())) {
      if (findUnattached(column) instanceof SetReturningCall(var generator)
          && generators.add(generator)) {
        collectGenerators(generator.arguments(), generators);
      }
    }
  }

  /**
   * Adds first all the calls that use no other one, in step, then those that use these, and so on.
   */
  private void attachByLevel(Collection<Generator> generators) {
    for (List<Generator> ready = findReadyGenerators(generators);
        !ready.isEmpty();
        ready = findReadyGenerators(generators)) {
      attachInStep(ready);
    }
  }

  private List<Generator> findReadyGenerators(Collection<Generator> generators) {
    List<Generator> waiting =
        generators.stream()
            .filter(generator -> !attached.containsAll(generator.outputs()))
            .distinct()
            .toList();
    List<Column> outputs =
        waiting.stream().flatMap(generator -> generator.outputs().stream()).toList();
    return waiting.stream()
        .filter(
            generator ->
                Collections.disjoint(
                    PlanExpressions.collectColumns(generator.arguments()), outputs))
        .toList();
  }

  private void attachInStep(List<Generator> generators) {
    List<Generator> prepared =
        generators.stream()
            .map(generator -> PlanExpressions.mapArguments(generator, this::prepareValue))
            .toList();
    prepared.forEach(generator -> attached.addAll(generator.outputs()));
    setPlan(new Expand(getPlan(), prepared, null, false));
  }

  boolean hasPending(Expression expression) {
    return Expressions.containsMatch(
        expression,
        node -> node instanceof ColumnReference(var column) && findUnattached(column) != null);
  }

  private @Nullable Pending findUnattached(Column column) {
    return attached.contains(column) || available.contains(column)
        ? null
        : block.findPending(column);
  }

  /** Turns a conjunct that is EXISTS, ANY or a negation of them into a semi or anti join. */
  private boolean attachFilteringJoin(Expression conjunct) {
    boolean isNegated = conjunct instanceof Not;
    if (!((conjunct instanceof Not(var operand) ? operand : conjunct)
            instanceof ColumnReference(var column))
        || !(findUnattached(column) instanceof MarkSubquery(var subquery, var written))) {
      return false;
    }
    Expression test = prepareTest(written, subquery.columns(), () -> Literal.TRUE);
    PlanNode right = prepareSubquery(subquery, () -> Literal.TRUE);
    if (isNegated && !isTwoValued(test, right)) {
      return false;
    }
    setPlan(new Join(isNegated ? JoinKind.ANTI : JoinKind.SEMI, getPlan(), right, test));
    return true;
  }

  /** Tests whether {@code test} is never NULL, so that NOT IN is an anti join. */
  private boolean isTwoValued(Expression test, PlanNode right) {
    Set<Column> nonNull = PlanProperties.findNonNullColumns(getPlan());
    nonNull.addAll(PlanProperties.findNonNullColumns(right));
    return Expressions.splitConjuncts(test).stream()
        .allMatch(
            each ->
                each instanceof Comparison(_, var first, var second)
                    && Predicates.isNeverNull(first, nonNull)
                    && Predicates.isNeverNull(second, nonNull));
  }

  private void attachColumn(Column column, Occurrences occurrences) {
    Pending pending = findUnattached(column);
    List<Column> outputs =
        pending instanceof ScalarSubquery(var subquery) ? subquery.columns() : List.of(column);
    Supplier<Expression> guard = () -> occurrences.computeGuard(outputs);
    switch (pending) {
      case ScalarSubquery(var subquery) -> {
        PlanNode right = prepareSubquery(subquery, guard);
        // A subquery in an arm that a row does not reach must not raise 21000 for that row.
        Expression condition =
            PlanProperties.isUnique(right, Set.of())
                ? Literal.TRUE
                : context.getFactory().repeatExpression(guard.get());
        attachJoin(new Join(JoinKind.SINGLE, getPlan(), right, condition), guard);
        attached.addAll(outputs);
      }
      case MarkSubquery(var subquery, var test) -> {
        Mark mark = new Mark(column, prepareTest(test, subquery.columns(), guard));
        PlanNode right = prepareSubquery(subquery, guard);
        attachJoin(new Join(JoinKind.MARK, getPlan(), right, Literal.TRUE, mark), guard);
        attached.add(column);
      }
      case SharedValue(var value) -> {
        addAssignment(column, addGuard(prepareValue(value, guard), guard));
        attached.add(column);
      }
      case SetReturningCall(var generator) -> attachInStep(List.of(generator));
      case null, default -> {}
    }
  }

  /**
   * Prepares the left operands of {@code test}, that is its parts without {@code subqueryColumns}.
   * The join evaluates them for every row, so those that can fail get the guard.
   */
  private Expression prepareTest(
      Expression test, List<Column> subqueryColumns, Supplier<Expression> guard) {
    if (Predicates.usesAny(test, subqueryColumns)) {
      return Expressions.mapChildren(test, part -> prepareTest(part, subqueryColumns, guard));
    }
    Expression operand = prepareValue(test, guard);
    return (Constants.hasColumns(operand)
            && ExpressionProperties.getFailureMode(operand) != FailureMode.NEVER)
        ? addGuard(operand, guard)
        : operand;
  }

  private Expression addGuard(Expression value, Supplier<Expression> guard) {
    return Predicates.createGuarded(context.getFactory().repeatExpression(guard.get()), value);
  }

  private boolean needsGuard(PlanNode subquery) {
    Laziness laziness = context.getFactory().getLaziness();
    return PlanExpressions.getAll(subquery).stream()
        .anyMatch(each -> laziness.needsGuard(each) || ExpressionProperties.isVolatile(each));
  }

  private void attachJoin(Join join, Supplier<Expression> guard) {
    boolean readsChangedSetting =
        context.hasSettingChange() && SettingChanges.readsChangedSetting(join.right());
    if (readsChangedSetting && SettingChanges.changesSettingPerRow(join.left())) {
      throw SqlException.createUnsupported(
          "reading a setting in a subquery while set_config runs for each of several rows");
    }
    // A deferred subquery starts after its left input. A volatile one is repeated for each row.
    boolean followsChange =
        readsChangedSetting
            && (PlanProperties.hasExactlyOneRow(join.left())
                || (join.left() instanceof PlanNode.Reference reference
                    && context.isOneRowRelation(reference.relationId()))
                || (join.left() instanceof PlanNode.Project
                    && SettingChanges.changesSetting(join.left())));
    boolean isDeferred =
        (followsChange || context.getFactory().getLaziness() != Laziness.NONE)
            && PlanExpressions.collectFreeColumns(join.right()).isEmpty()
            && needsGuard(join.right());
    setPlan(
        isDeferred ? LazyEvaluation.deferSubquery(join, guard.get(), context.getFactory()) : join);
  }

  /**
   * Restates the outer references of a subquery over the plan's columns. If the subquery can fail,
   * they are NULL for the rows that do not reach it, as with {@code CASE WHEN x <> 0 THEN (SELECT
   * sum(y / x) ...)}. The same holds if it has a correlated recursion, so that those rows share one
   * run.
   */
  private PlanNode prepareSubquery(PlanNode subquery, Supplier<Expression> guard) {
    boolean canFail = needsGuard(subquery);
    boolean skipsRecursions = !canFail && hasCorrelatedRecursion(subquery);
    Expression condition = canFail || skipsRecursions ? guard.get() : Literal.TRUE;
    Map<Column, Expression> replacements = new HashMap<>();
    for (Column column : PlanExpressions.collectFreeColumns(subquery)) {
      Expression reference = new ColumnReference(column);
      Expression value = addGuard(prepareValue(reference, guard), () -> condition);
      if (!value.equals(reference)) {
        replacements.put(column, value);
      }
    }
    PlanNode restated = PlanExpressions.replaceAll(subquery, replacements);
    return skipsRecursions && !condition.equals(Literal.TRUE)
        ? filterRecursions(restated, guard)
        : restated;
  }

  private static boolean hasCorrelatedRecursion(PlanNode node) {
    return node instanceof PlanNode.Recursion
        ? !PlanExpressions.collectFreeColumns(node).isEmpty()
        : Plans.getChildren(node).stream().anyMatch(PlanBuilder::hasCorrelatedRecursion);
  }

  /** Starts each correlated recursion with no rows unless {@code guard} holds. */
  private PlanNode filterRecursions(PlanNode plan, Supplier<Expression> guard) {
    PlanNode node = Plans.mapChildren(plan, child -> filterRecursions(child, guard));
    return node
                instanceof
                PlanNode.Recursion(int id, var initial, var step, var isDistinct, var columns)
            && hasCorrelatedRecursion(node)
        ? new PlanNode.Recursion(
            id,
            new PlanNode.Filter(initial, addGuard(Literal.TRUE, guard)),
            step,
            isDistinct,
            columns)
        : node;
  }

  private void addAssignment(Column column, Expression value) {
    if (Predicates.usesAny(value, unprojected.stream().map(Assignment::column).toList())) {
      getPlan();
    }
    unprojected.add(new Assignment(column, value));
    available.add(column);
  }

  private static String describeValue(Expression value) {
    return switch (value) {
      case ColumnReference(var column) -> column.name();
      case Expression.Cast cast -> describeValue(cast.operand());
      case Expression.Call call when Character.isLetter(call.function().getName().charAt(0)) ->
          call.function().getName();
      default -> "value";
    };
  }
}
