package dev.shunter.sql.binder;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.SortKey;
import dev.shunter.sql.Laziness;
import dev.shunter.sql.algebra.ConditionSimplifier;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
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
    Expression translated = translator.apply(expression);
    attachPending(translated, () -> Literal.TRUE);
    return translated;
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
    for (Expression conjunct : conjuncts.stream().filter(this::hasPending).toList()) {
      if (!attachFilteringJoin(conjunct)) {
        attachPending(conjunct, () -> Literal.TRUE);
        setPlan(Nodes.addFilter(getPlan(), List.of(conjunct)));
      }
    }
  }

  /** Adds the set-returning calls: first all those that use no other one, in step, and so on. */
  void attachGenerators() {
    for (List<Generator> ready = findReadyGenerators();
        !ready.isEmpty();
        ready = findReadyGenerators()) {
      attachInStep(ready);
    }
  }

  private List<Generator> findReadyGenerators() {
    List<Generator> waiting =
        block.getPending(SetReturningCall.class).stream()
            .filter(entry -> !attached.contains(entry.column()))
            .map(entry -> entry.pending().generator())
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
    Expression test = prepareValue(written);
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

  /**
   * Attaches what {@code expression} waits for; {@code guard} gives the condition for reaching it.
   */
  private void attachPending(Expression expression, Supplier<Expression> guard) {
    switch (expression) {
      case ColumnReference(var column) -> attachColumn(column, guard);
      case Case searched -> {
        for (int index = 0; index < searched.conditions().size(); index++) {
          Expression condition = searched.conditions().get(index);
          Supplier<Expression> reached =
              narrowGuard(
                  guard, searched.conditions().subList(0, index), Predicates::createIsNotTrue);
          attachPending(condition, reached);
          attachPending(
              searched.results().get(index),
              narrowGuard(reached, List.of(condition), UnaryOperator.identity()));
        }
        attachPending(
            searched.otherwise(),
            narrowGuard(guard, searched.conditions(), Predicates::createIsNotTrue));
      }
      case Coalesce coalesce -> attachInOrder(coalesce.operands(), guard, IsNull::new);
      case Or or -> attachInOrder(or.operands(), guard, Predicates::createIsNotTrue);
      case And and ->
          attachInOrder(
              and.operands(),
              guard,
              operand -> Predicates.createIsNotTrue(Predicates.negate(operand)));
      default -> Expressions.getChildren(expression).forEach(child -> attachPending(child, guard));
    }
  }

  private void attachInOrder(
      List<Expression> operands,
      Supplier<Expression> guard,
      UnaryOperator<Expression> continuation) {
    for (int index = 0; index < operands.size(); index++) {
      attachPending(
          operands.get(index), narrowGuard(guard, operands.subList(0, index), continuation));
    }
  }

  private static Supplier<Expression> narrowGuard(
      Supplier<Expression> guard, List<Expression> earlier, UnaryOperator<Expression> test) {
    return () ->
        Predicates.conjoin(
            guard.get(),
            Expressions.combineConjuncts(
                earlier.stream()
                    .filter(each -> !ExpressionProperties.isVolatile(each))
                    .map(test)
                    .toList()));
  }

  private void attachColumn(Column column, Supplier<Expression> guard) {
    switch (findUnattached(column)) {
      case ScalarSubquery(var subquery) -> {
        PlanNode right = prepareSubquery(subquery, guard);
        // A subquery in an arm that a row does not reach must not raise 21000 for that row.
        Expression condition =
            PlanProperties.isUnique(right, Set.of())
                ? Literal.TRUE
                : context.getFactory().repeatExpression(guard.get());
        attached.addAll(right.columns());
        attachJoin(new Join(JoinKind.SINGLE, getPlan(), right, condition), guard);
      }
      case MarkSubquery(var subquery, var test) -> {
        Mark mark = new Mark(column, prepareValue(test));
        PlanNode right = prepareSubquery(subquery, guard);
        attached.add(column);
        attachJoin(new Join(JoinKind.MARK, getPlan(), right, Literal.TRUE, mark), guard);
      }
      case SharedValue(var value) -> {
        addAssignment(column, prepareValue(value));
        attached.add(column);
      }
      case SetReturningCall(var generator) -> attachInStep(List.of(generator));
      case null, default -> {}
    }
  }

  private void attachJoin(Join join, Supplier<Expression> guard) {
    boolean isDeferred =
        context.getFactory().getLaziness() != Laziness.NONE
            && PlanExpressions.collectFreeColumns(join.right()).isEmpty()
            && !PlanExpressions.getAll(join.right()).stream()
                .allMatch(ExpressionProperties::isSafe);
    setPlan(
        isDeferred ? LazyEvaluation.deferSubquery(join, guard.get(), context.getFactory()) : join);
  }

  /**
   * Restates the outer references of a subquery over the plan's columns. If the subquery can fail,
   * they are NULL for the rows that do not reach it, as with {@code CASE WHEN x <> 0 THEN (SELECT
   * sum(y / x) ...)}.
   */
  private PlanNode prepareSubquery(PlanNode subquery, Supplier<Expression> guard) {
    Expression condition =
        PlanExpressions.getAll(subquery).stream().allMatch(ExpressionProperties::isSafe)
            ? Literal.TRUE
            : guard.get();
    Map<Column, Expression> replacements = new HashMap<>();
    for (Column column : PlanExpressions.collectFreeColumns(subquery)) {
      Expression reference = new ColumnReference(column);
      Expression value =
          Predicates.createGuarded(
              context.getFactory().repeatExpression(condition), prepareValue(reference));
      if (!value.equals(reference)) {
        replacements.put(column, value);
      }
    }
    return PlanExpressions.replaceAll(subquery, replacements);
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
