package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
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
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.ConditionSimplifier;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves conjuncts down to the scans and into join conditions.
 *
 * <p>A conjunct that can fail stays where it is, with one exception: if such an equality is all
 * that connects two relations, holding it back would cause a cross product. Then it becomes a join
 * key as in PostgreSQL, and the conjuncts that may guard it are evaluated below the join.
 */
final class FilterPushdown {
  /** A larger conjunct stays above a projection, since substitution can double its size. */
  private static final int MAXIMUM_SUBSTITUTED_NODES = 2_000;

  private FilterPushdown() {}

  static PlanNode pushFilters(PlanNode plan) {
    return push(plan, List.of());
  }

  /** Returns {@code node} filtered by {@code conjuncts}, which use only its columns. */
  private static PlanNode push(PlanNode node, List<Expression> conjuncts) {
    return switch (node) {
      case Filter filter -> pushIntoFilter(filter, conjuncts);
      case Join join ->
          join.kind() == JoinKind.INNER
              ? pushIntoInnerJoin(join, conjuncts)
              : pushIntoOtherJoin(join, conjuncts);
      case Project project -> pushIntoProject(project, conjuncts);
      case Aggregate aggregate when !aggregate.keys().isEmpty() ->
          pushOnKeys(node, conjuncts, aggregate.keys());
      case Window window -> pushOnKeys(node, conjuncts, window.partitionKeys());
      case Sort sort -> pushOnColumns(node, conjuncts, sort.columns());
      case Limit limit -> {
        List<Expression> remaining = new ArrayList<>(conjuncts);
        List<Expression> pushed =
            extract(remaining, each -> ViewBarriers.admitsFilter(limit, each));
        // Comparisons that a barrier does not admit still guard the other conjuncts.
        List<Expression> first =
            extract(remaining, each -> ViewBarriers.isLeakproofAbove(limit, each));
        yield Nodes.addFilter(
            Plans.mapChildren(limit, input -> push(input, pushed)),
            Nodes.concatenate(first, remaining));
      }
      case Expand expand -> pushOnColumns(node, conjuncts, expand.input().columns());
      case Union(var inputs, var columns) -> {
        List<Expression> remaining = new ArrayList<>(conjuncts);
        List<Expression> pushed = extract(remaining, ExpressionProperties::isSafe);
        List<PlanNode> filtered =
            inputs.stream()
                .map(
                    input ->
                        push(
                            input, substitute(pushed, Nodes.pairColumns(columns, input.columns()))))
                .toList();
        yield Nodes.addFilter(new Union(filtered, columns), remaining);
      }
      case With(var id, var definition, var body) -> {
        With with = CommonFilters.moveToDefinition(new With(id, definition, push(body, conjuncts)));
        yield new With(id, pushFilters(with.definition()), with.body());
      }
      case Apply(var kind, var left, var right, var correlation, var mark) -> {
        List<Expression> remaining = new ArrayList<>(conjuncts);
        PlanNode filtered = push(left, extractSafe(remaining, left.columns()));
        List<Expression> toRight =
            kind == JoinKind.INNER ? extractSafe(remaining, right.columns()) : List.of();
        yield Nodes.addFilter(
            new Apply(kind, filtered, push(right, toRight), correlation, mark), remaining);
      }
      default -> Nodes.addFilter(Plans.mapChildren(node, FilterPushdown::pushFilters), conjuncts);
    };
  }

  private static PlanNode pushIntoFilter(Filter filter, List<Expression> conjuncts) {
    PlanNode input = filter.input();
    Set<Column> columns = Set.copyOf(input.columns());
    List<Expression> held =
        Nodes.concatenate(ConditionSimplifier.splitCondition(filter.predicate()), conjuncts);
    boolean movesUnsafe = needsUnsafeJoinKey(input, held);
    List<Expression> pushed =
        extract(
            held,
            each ->
                Predicates.usesOnly(each, columns)
                    && (movesUnsafe
                        ? !ExpressionProperties.isVolatile(each)
                        : ExpressionProperties.isSafe(each)));
    return Nodes.addFilter(push(input, pushed), held);
  }

  private static PlanNode pushIntoProject(Project project, List<Expression> conjuncts) {
    Map<Column, Expression> definitions = Nodes.getDefinitions(project);
    Set<Column> inputColumns = Set.copyOf(project.input().columns());
    List<Expression> remaining = new ArrayList<>(conjuncts);
    List<Expression> pushed =
        extract(
            remaining,
            conjunct -> {
              Expression below = Expressions.replaceColumns(conjunct, definitions);
              return Predicates.countNodes(below, MAXIMUM_SUBSTITUTED_NODES)
                      <= MAXIMUM_SUBSTITUTED_NODES
                  ? ExpressionProperties.isSafe(below) && Predicates.usesOnly(below, inputColumns)
                  : below.equals(conjunct) && ExpressionProperties.isSafe(below);
            });
    return Nodes.addFilter(
        new Project(push(project.input(), substitute(pushed, definitions)), project.assignments()),
        remaining);
  }

  /**
   * Moves the query's own conditions below a grouping where PostgreSQL does, which is everywhere
   * except for a comparison of a key by another type's equality.
   */
  private static PlanNode pushOnKeys(PlanNode node, List<Expression> conjuncts, List<Column> keys) {
    List<Expression> movable = new ArrayList<>(conjuncts);
    List<Expression> held =
        extract(
            movable, each -> Expressions.containsMatch(each, FilterPushdown::comparesCitextAsText));
    return Nodes.addFilter(pushOnColumns(node, movable, keys), held);
  }

  private static boolean comparesCitextAsText(Expression node) {
    boolean isComparison =
        node instanceof Expression.ArrayComparison
            || (node instanceof Expression.Comparison comparison
                && comparison.operator() != ComparisonOperator.DISTINCT
                && comparison.operator() != ComparisonOperator.NOT_DISTINCT);
    return isComparison
        && Expressions.getChildren(node).stream()
            .anyMatch(
                operand ->
                    operand instanceof Expression.Cast(Expression.ColumnReference(var column), _)
                        && column.type().kind() == TypeKind.CITEXT);
  }

  private static PlanNode pushOnColumns(
      PlanNode node, List<Expression> conjuncts, List<Column> columns) {
    List<Expression> remaining = new ArrayList<>(conjuncts);
    List<Expression> pushed = extractSafe(remaining, columns);
    return Nodes.addFilter(Plans.mapChildren(node, input -> push(input, pushed)), remaining);
  }

  private static PlanNode pushIntoInnerJoin(Join join, List<Expression> conjuncts) {
    List<Expression> condition =
        Nodes.concatenate(ConditionSimplifier.splitCondition(join.condition()), conjuncts);
    ImpliedFilters implied = collectImplied(join, condition);
    List<Expression> constants =
        extract(
            condition, each -> !Constants.hasColumns(each) && ExpressionProperties.isSafe(each));
    List<Expression> toLeft = selectForInput(join.left(), condition, implied, _ -> true);
    List<Expression> toRight = selectForInput(join.right(), condition, implied, _ -> true);
    return new Join(
        JoinKind.INNER,
        push(join.left(), Nodes.concatenate(constants, toLeft)),
        push(join.right(), Nodes.concatenate(constants, toRight)),
        Predicates.combineSafeFirst(condition));
  }

  private static PlanNode pushIntoOtherJoin(Join join, List<Expression> conjuncts) {
    if (join.kind() == JoinKind.FULL) {
      return Nodes.addFilter(Plans.mapChildren(join, FilterPushdown::pushFilters), conjuncts);
    }
    Set<Column> leftColumns = Set.copyOf(join.left().columns());
    List<Expression> above = new ArrayList<>(conjuncts);
    List<Expression> toLeft = extract(above, each -> Predicates.usesOnly(each, leftColumns));
    toLeft.addAll(ImpliedFilters.projectDisjunctions(above, join.left()));
    List<Expression> condition =
        new ArrayList<>(ConditionSimplifier.splitCondition(join.condition()));
    ImpliedFilters implied = collectImplied(join, Nodes.concatenate(condition, toLeft));
    boolean hasUnsafeKey =
        PlanExpressions.getOwn(join).stream()
            .flatMap(expression -> Expressions.splitConjuncts(expression).stream())
            .anyMatch(
                each ->
                    Predicates.isJoinEquality(each)
                        && Predicates.usesAny(each, leftColumns)
                        && !ExpressionProperties.isSafe(each));
    List<Expression> toRight =
        selectForInput(
            join.right(),
            condition,
            implied,
            each -> hasUnsafeKey || ExpressionProperties.isSafe(each));
    if (join.kind() == JoinKind.SEMI) {
      toLeft.addAll(selectForInput(join.left(), condition, implied, ExpressionProperties::isSafe));
    }
    PlanNode pushed =
        new Join(
            join.kind(),
            push(join.left(), toLeft),
            push(join.right(), toRight),
            Predicates.combineSafeFirst(condition),
            join.mark());
    return Nodes.addFilter(pushed, above);
  }

  private static ImpliedFilters collectImplied(Join join, List<Expression> conjuncts) {
    return new ImpliedFilters(
        Stream.of(
                conjuncts,
                ImpliedFilters.collectFacts(join.left()),
                ImpliedFilters.collectFacts(join.right()))
            .flatMap(List::stream)
            .toList());
  }

  /**
   * Removes from {@code condition} the conjuncts on {@code input}; returns them and the implied
   * ones.
   */
  private static List<Expression> selectForInput(
      PlanNode input,
      List<Expression> condition,
      ImpliedFilters implied,
      Predicate<Expression> isMovable) {
    List<Column> columns = input.columns();
    Set<Column> columnSet = Set.copyOf(columns);
    List<Expression> selected =
        extract(
            condition,
            each ->
                Predicates.usesOnly(each, columnSet)
                    && isMovable.test(each)
                    && !ExpressionProperties.isVolatile(each));
    selected.addAll(implied.propagateConstants(columns));
    selected.addAll(ImpliedFilters.projectDisjunctions(condition, input));
    return Nodes.removeDuplicates(selected);
  }

  /**
   * Tests whether only an equality that can fail connects two relations of the joins at {@code
   * input}.
   */
  private static boolean needsUnsafeJoinKey(PlanNode input, List<Expression> conjuncts) {
    List<Expression> unsafeKeys =
        conjuncts.stream()
            .filter(each -> Predicates.isJoinEquality(each) && !ExpressionProperties.isSafe(each))
            .toList();
    if (unsafeKeys.isEmpty()) {
      return false;
    }
    EquivalenceClasses<Column> connected = new EquivalenceClasses<>();
    connectByEqualities(conjuncts, connected);
    connectRelations(input, connected);
    return unsafeKeys.stream()
        .map(key -> List.copyOf(Expressions.collectColumns(key)))
        .anyMatch(
            columns ->
                columns.stream()
                    .anyMatch(column -> !connected.areEquivalent(column, columns.getFirst())));
  }

  private static void connectRelations(PlanNode node, EquivalenceClasses<Column> connected) {
    if (node instanceof Join || node instanceof Filter) {
      PlanExpressions.getOwn(node)
          .forEach(each -> connectByEqualities(Expressions.splitConjuncts(each), connected));
      Plans.getChildren(node).forEach(child -> connectRelations(child, connected));
    } else {
      connectColumns(node.columns(), connected);
    }
  }

  private static void connectByEqualities(
      List<Expression> conjuncts, EquivalenceClasses<Column> connected) {
    for (Expression conjunct : conjuncts) {
      if (Predicates.isJoinEquality(conjunct) && ExpressionProperties.isSafe(conjunct)) {
        connectColumns(List.copyOf(Expressions.collectColumns(conjunct)), connected);
      }
    }
  }

  private static void connectColumns(List<Column> columns, EquivalenceClasses<Column> connected) {
    columns.forEach(column -> connected.merge(columns.getFirst(), column));
  }

  private static List<Expression> substitute(
      List<Expression> conjuncts, Map<Column, Expression> values) {
    return ConditionSimplifier.splitCondition(
        Expressions.replaceColumns(Expressions.combineConjuncts(conjuncts), values));
  }

  private static List<Expression> extractSafe(List<Expression> conjuncts, List<Column> columns) {
    return extract(
        conjuncts, each -> Predicates.usesOnly(each, columns) && ExpressionProperties.isSafe(each));
  }

  /**
   * Removes the elements that satisfy {@code condition}, and returns them in a new mutable list.
   */
  private static List<Expression> extract(
      List<Expression> conjuncts, Predicate<Expression> condition) {
    List<Expression> extracted = new ArrayList<>();
    conjuncts.removeIf(conjunct -> condition.test(conjunct) && extracted.add(conjunct));
    return extracted;
  }
}
