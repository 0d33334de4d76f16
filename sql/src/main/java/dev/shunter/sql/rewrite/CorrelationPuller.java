package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.OrderedPlan;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decorrelates by pulling the correlated conjuncts of a join's right input up into its condition.
 * Equalities pass aggregates, windows and limits by becoming their keys. The operators that they
 * pass then see the rows of all keys, so none of these operators may be able to fail.
 */
final class CorrelationPuller {
  /** An uncorrelated plan, and the conjuncts that select the rows of the original from it. */
  private record Pulled(PlanNode plan, List<Expression> conjuncts) {}

  private final List<Column> correlation;
  private final PlanFactory factory;

  CorrelationPuller(List<Column> correlation, PlanFactory factory) {
    this.correlation = correlation;
    this.factory = factory;
  }

  /** Returns a plan with at least the columns of {@code join}, or null if this method fails. */
  @Nullable PlanNode rewriteJoin(Join join) {
    if (join.right() instanceof Aggregate aggregate && aggregate.keys().isEmpty()) {
      // The decorrelator has made this join an inner join without a condition.
      Pulled rows = pull(aggregate.input());
      if (joinNearestValue(join.left(), aggregate, rows) instanceof PlanNode nearest) {
        return nearest;
      }
      Pulled groups =
          pullThroughGroups(rows, (input, keys) -> new Aggregate(input, keys, aggregate.calls()));
      return groups == null
          ? null
          : PerGroupOperators.joinGroups(
              join.left(), (Aggregate) groups.plan(), groups.conjuncts(), factory);
    }
    Pulled right = pull(join.right());
    if (right == null) {
      return null;
    }
    Expression condition =
        Predicates.combineSafeFirst(
            Nodes.concatenate(right.conjuncts(), Expressions.splitConjuncts(join.condition())));
    return new Join(join.kind(), join.left(), right.plan(), condition, join.mark());
  }

  private @Nullable Pulled pull(PlanNode node) {
    if (!isCorrelated(node)) {
      return new Pulled(node, List.of());
    }
    if (node instanceof Filter(var input, var predicate)) {
      return addConjuncts(pull(input), predicate);
    }
    if (node instanceof Join join && join.kind() == JoinKind.INNER) {
      return pullThroughInnerJoin(join);
    }
    if (!PlanExpressions.getOwn(node).stream().allMatch(this::canStay)) {
      return null;
    }
    return switch (node) {
      case Sort sort -> pull(sort.input());
      case Project project ->
          pullThrough(
              project.input(), (input, columns) -> Nodes.widenProject(project, input, columns));
      case Expand expand ->
          pullThrough(expand.input(), (input, _) -> Plans.mapChildren(node, _ -> input));
      case With(var id, var definition, var body) when !isCorrelated(definition) ->
          pullThrough(body, (input, _) -> new With(id, definition, input));
      case Join(var kind, var left, var right, var condition, var mark)
          when kind != JoinKind.FULL && kind != JoinKind.SINGLE && !isCorrelated(right) ->
          pullThrough(left, (input, _) -> new Join(kind, input, right, condition, mark));
      case Aggregate aggregate when !aggregate.keys().isEmpty() ->
          pullThroughGroups(
              pull(aggregate.input()),
              (input, keys) -> PerGroupOperators.addGroupKeys(node, input, keys));
      case Window window ->
          pullThroughGroups(
              pull(window.input()),
              (input, keys) -> PerGroupOperators.addGroupKeys(node, input, keys));
      case Limit limit -> {
        OrderedPlan ordered = OrderedPlan.exposeOrder(limit.input(), factory);
        Pulled rows = pull(ordered.plan());
        if (!ordered.keys().isEmpty()
            && limit.tieKeys().isEmpty()
            && Constants.isNullLiteral(limit.offset())
            && Constants.isValue(limit.count())
            && pullNearestRows(rows, ordered.keys(), limit.count()) instanceof Pulled nearest) {
          yield nearest;
        }
        yield pullThroughGroups(
            rows,
            (input, keys) ->
                PerGroupOperators.limitGroups(limit, input, keys, ordered.keys(), factory));
      }
      default -> null;
    };
  }

  private @Nullable Pulled pullNearestRows(
      @Nullable Pulled pulled, List<SortKey> ordering, Expression count) {
    NearestRows nearest =
        pulled == null
            ? null
            : NearestRows.tryCreate(pulled.plan(), pulled.conjuncts(), ordering, count, factory);
    return nearest == null ? null : new Pulled(nearest.plan(), nearest.conjuncts());
  }

  /** Joins {@code max(x) WHERE x <= outer}, or its mirror image, as the x of the nearest row. */
  private @Nullable PlanNode joinNearestValue(
      PlanNode left, Aggregate aggregate, @Nullable Pulled rows) {
    if (aggregate.calls().size() != 1 || !Nodes.isExtremum(aggregate.calls().getFirst())) {
      return null;
    }
    AggregateCall call = aggregate.calls().getFirst();
    Column value = call.arguments().getFirst();
    boolean isMaximum = call.function().getName().equals("max");
    Pulled nearest =
        pullNearestRows(
            rows, List.of(new SortKey(value, isMaximum, isMaximum)), Constants.createBigint(1));
    return nearest == null
        ? null
        : Nodes.addColumns(
            new Join(
                JoinKind.LEFT,
                left,
                nearest.plan(),
                Predicates.combineSafeFirst(nearest.conjuncts())),
            List.of(
                new Assignment(
                    call.output(),
                    PlanFactory.convertType(new ColumnReference(value), call.output().type()))));
  }

  private @Nullable Pulled pullThroughInnerJoin(Join join) {
    Pulled left = pull(join.left());
    Pulled right = pull(join.right());
    if (left == null || right == null) {
      return null;
    }
    PlanNode product = new Join(JoinKind.INNER, left.plan(), right.plan(), Expression.Literal.TRUE);
    return addConjuncts(
        new Pulled(product, Nodes.concatenate(left.conjuncts(), right.conjuncts())),
        join.condition());
  }

  private @Nullable Pulled addConjuncts(@Nullable Pulled input, Expression condition) {
    if (input == null) {
      return null;
    }
    List<Expression> staying = new ArrayList<>();
    List<Expression> pulled = new ArrayList<>(input.conjuncts());
    Expressions.splitConjuncts(condition)
        .forEach(conjunct -> (canStay(conjunct) ? staying : pulled).add(conjunct));
    return new Pulled(Nodes.addFilter(input.plan(), staying), pulled);
  }

  /**
   * Rebuilds a node over its pulled input; the builder gets the columns that the conjuncts need.
   */
  private @Nullable Pulled pullThrough(
      PlanNode input, BiFunction<PlanNode, Set<Column>, PlanNode> builder) {
    Pulled pulled = pull(input);
    if (pulled == null) {
      return null;
    }
    Set<Column> columns = PlanExpressions.collectColumns(pulled.conjuncts());
    columns.retainAll(pulled.plan().columns());
    return new Pulled(builder.apply(pulled.plan(), columns), pulled.conjuncts());
  }

  /**
   * Rebuilds a node per group, if the pulled conjuncts select one whole group for each outer row.
   */
  private @Nullable Pulled pullThroughGroups(
      @Nullable Pulled pulled, BiFunction<PlanNode, List<Column>, PlanNode> builder) {
    if (pulled == null || !pulled.conjuncts().stream().allMatch(ExpressionProperties::isSafe)) {
      return null;
    }
    List<Column> innerColumns = pulled.plan().columns();
    List<Column> keys = new ArrayList<>();
    List<Assignment> computedKeys = new ArrayList<>();
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : pulled.conjuncts()) {
      Comparison equality = Predicates.orientEquality(conjunct, innerColumns);
      if (equality != null && !Predicates.usesAny(equality.left(), correlation)) {
        if (equality.left() instanceof ColumnReference(var column)) {
          keys.add(column);
        } else {
          keys.add(factory.createColumn("key", equality.left().type()));
          computedKeys.add(new Assignment(keys.getLast(), equality.left()));
        }
        conjuncts.add(
            new Comparison(
                equality.operator(), equality.right(), new ColumnReference(keys.getLast())));
      } else if (Predicates.usesAny(conjunct, innerColumns)) {
        return null;
      } else {
        conjuncts.add(conjunct);
      }
    }
    PlanNode groups =
        builder.apply(Nodes.addColumns(pulled.plan(), computedKeys), Nodes.removeDuplicates(keys));
    return factory.getLaziness().includes(Laziness.OVERFLOWS) && canAggregateOverflow(groups)
        ? null
        : new Pulled(groups, conjuncts);
  }

  private static boolean canAggregateOverflow(PlanNode node) {
    return switch (node) {
      case Aggregate aggregate ->
          aggregate.calls().stream()
              .anyMatch(call -> canSumOverflow(call.output()) && !Nodes.isExtremum(call));
      case Window window -> window.calls().stream().anyMatch(call -> canSumOverflow(call.output()));
      default -> false;
    };
  }

  private static boolean canSumOverflow(Column output) {
    return Types.isFloat(output.type())
        || output.type().kind() == TypeKind.INTERVAL
        || output.type().kind() == TypeKind.MONEY;
  }

  private boolean canStay(Expression expression) {
    return !Predicates.usesAny(expression, correlation) && ExpressionProperties.isSafe(expression);
  }

  private boolean isCorrelated(PlanNode plan) {
    return PlanExpressions.isCorrelated(plan, correlation);
  }
}
