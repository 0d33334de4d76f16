package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Constructor;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.CommonTables;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.OrderedPlan;
import dev.shunter.sql.algebra.PlanCopier;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * General decorrelation: evaluates the right input of a join once for the whole domain, that is the
 * distinct values of the correlated columns, by joining the domain in where they are first used.
 */
final class DomainJoin {
  /** A plan evaluated for the whole domain; {@code keys} tell which value each row belongs to. */
  private record Pushed(PlanNode plan, List<Column> keys) {}

  private final List<Column> correlation;
  private final PlanNode domain;
  private final PlanFactory factory;

  /** The indexes of the keys in each common table that is evaluated for the whole domain. */
  private final Map<Integer, List<Integer>> keyIndexesByRelation = new HashMap<>();

  private DomainJoin(List<Column> correlation, PlanNode domain, PlanFactory factory) {
    this.correlation = correlation;
    this.domain = domain;
    this.factory = factory;
  }

  /**
   * Returns a plan with at least the columns of {@code join}, or null if this method fails.
   *
   * @param mayCopy decides whether the domain comes from a second evaluation of a repeatable input,
   *     which a backend can join, instead of from the shared left input
   */
  static @Nullable PlanNode rewriteJoin(
      Join join, List<Column> correlation, PlanFactory factory, Predicate<PlanNode> mayCopy) {
    // Neither equality nor a record's text tells rows with different field names apart.
    if (!correlation.stream().allMatch(column -> Types.isOrderable(column.type()))
        || correlation.stream().anyMatch(column -> column.type().containsMixedFieldNames())
        || !canPush(join.right(), correlation, Set.of())) {
      return null;
    }
    // The domain keeps equal values with different texts apart.
    List<Assignment> spellings =
        correlation.stream()
            .filter(column -> Types.hasSeveralSpellings(column.type()))
            .map(
                column ->
                    new Assignment(
                        factory.createColumn("spelling", Type.TEXT),
                        new Cast(
                            new Constructor(
                                List.of(new ColumnReference(column)),
                                Type.createRecord(List.of(column.type()), List.of())),
                            Type.TEXT)))
            .toList();
    List<Column> keys =
        Nodes.concatenate(correlation, spellings.stream().map(Assignment::column).toList());
    PlanNode left = Nodes.addColumns(join.left(), spellings);
    return joinDomain(
        new Join(join.kind(), left, join.right(), join.condition(), join.mark()),
        keys,
        factory,
        mayCopy);
  }

  private static PlanNode joinDomain(
      Join join, List<Column> correlation, PlanFactory factory, Predicate<PlanNode> mayCopy) {
    PlanNode source = findDomainSource(join.left(), correlation);
    if (PlanProperties.isRepeatable(source) && mayCopy.test(source)) {
      return new DomainJoin(correlation, new Aggregate(source, correlation, List.of()), factory)
          .joinTo(join.left(), join);
    }
    return CommonTables.shareRelation(
        join.left(),
        factory,
        left ->
            new DomainJoin(correlation, new Aggregate(left, correlation, List.of()), factory)
                .joinTo(left, join));
  }

  private static boolean canPush(
      PlanNode node, List<Column> correlation, Set<Integer> relationIds) {
    if (!isCorrelated(node, correlation, relationIds)) {
      return true;
    }
    return switch (node) {
      case Recursion _, Apply _ -> false;
      case With(var id, var definition, var body)
          when isCorrelated(definition, correlation, relationIds) ->
          canPush(definition, correlation, relationIds)
              && canPush(
                  body, correlation, Set.copyOf(Nodes.concatenate(relationIds, List.of(id))));
      default ->
          Plans.getChildren(node).stream()
              .allMatch(child -> canPush(child, correlation, relationIds));
    };
  }

  /** {@code relationIds} are those of the common tables whose definitions are correlated. */
  private static boolean isCorrelated(
      PlanNode node, List<Column> correlation, Set<Integer> relationIds) {
    return PlanExpressions.isCorrelated(node, correlation)
        || (!relationIds.isEmpty() && CommonTables.containsReference(node, relationIds::contains));
  }

  private boolean isCorrelated(PlanNode node) {
    return isCorrelated(node, correlation, keyIndexesByRelation.keySet());
  }

  /**
   * Skips the operators at the top of {@code left} that do not change the set of correlated values.
   */
  private static PlanNode findDomainSource(PlanNode left, List<Column> correlation) {
    boolean keepsValues =
        left instanceof Project
            || left instanceof Sort
            || left instanceof Window
            || (left instanceof Join join
                && (Nodes.preservesLeft(join.kind()) || PlanProperties.keepsLeftRowsOnce(join)));
    return keepsValues && Plans.getChildren(left).getFirst().columns().containsAll(correlation)
        ? findDomainSource(Plans.getChildren(left).getFirst(), correlation)
        : left;
  }

  private PlanNode joinTo(PlanNode left, Join join) {
    if (join.right() instanceof Aggregate aggregate && aggregate.keys().isEmpty()) {
      return joinAggregate(left, correlation, aggregate);
    }
    Pushed right = push(join.right());
    return new Join(
        join.kind(),
        left,
        right.plan(),
        addKeyMatch(correlation, right.keys(), join.condition()),
        join.mark());
  }

  private PlanNode joinAggregate(PlanNode left, List<Column> leftKeys, Aggregate aggregate) {
    Pushed input = push(aggregate.input());
    Aggregate grouped = new Aggregate(input.plan(), input.keys(), aggregate.calls());
    return PerGroupOperators.joinGroups(
        left, grouped, Predicates.matchColumns(leftKeys, input.keys()), factory);
  }

  private Pushed push(PlanNode node) {
    if (!isCorrelated(node)) {
      Pushed copy = copyDomain();
      return new Pushed(new Join(JoinKind.INNER, copy.plan(), node, Literal.TRUE), copy.keys());
    }
    return switch (node) {
      case Sort sort -> push(sort.input());
      case Project project ->
          pushThrough(
              project.input(),
              (input, keys) -> Nodes.widenProject((Project) bindKeys(node, keys), input, keys));
      case Aggregate aggregate when aggregate.keys().isEmpty() -> {
        Pushed copy = copyDomain();
        yield new Pushed(joinAggregate(copy.plan(), copy.keys(), aggregate), copy.keys());
      }
      case Aggregate _, Window _ ->
          pushThrough(
              Plans.getChildren(node).getFirst(),
              (input, keys) -> PerGroupOperators.addGroupKeys(node, input, keys));
      case Limit limit -> {
        OrderedPlan ordered = OrderedPlan.exposeOrder(limit.input(), factory);
        yield pushThrough(
            ordered.plan(),
            (input, keys) ->
                PerGroupOperators.limitGroups(
                    (Limit) bindKeys(node, keys), input, keys, ordered.keys(), factory));
      }
      case With(var id, var definition, var body) -> {
        PlanNode relation =
            isCorrelated(definition) ? pushIntoDefinition(id, definition) : definition;
        yield pushThrough(body, (input, _) -> new With(id, relation, input));
      }
      case Reference(var id, var columns, var indexes) -> {
        List<Column> keys = factory.copyColumns(correlation);
        List<Integer> keyIndexes = Objects.requireNonNull(keyIndexesByRelation.get(id));
        yield new Pushed(
            new Reference(
                id, Nodes.concatenate(columns, keys), Nodes.concatenate(indexes, keyIndexes)),
            keys);
      }
      case Join join -> pushIntoJoin(join);
      case Union union -> pushIntoUnion(union);
      case Values(var columns, var rows) ->
          pushIntoUnion(
              new Union(
                  rows.stream()
                      .map(
                          row ->
                              Nodes.createProject(Nodes.ONE_ROW, factory.copyColumns(columns), row))
                      .toList(),
                  columns));
      default ->
          pushThrough(
              Plans.getChildren(node).getFirst(),
              (input, keys) -> Plans.mapChildren(bindKeys(node, keys), _ -> input));
    };
  }

  private Pushed pushThrough(PlanNode input, BiFunction<PlanNode, List<Column>, PlanNode> builder) {
    Pushed pushed = push(input);
    return new Pushed(builder.apply(pushed.plan(), pushed.keys()), pushed.keys());
  }

  private PlanNode pushIntoDefinition(int relationId, PlanNode definition) {
    Pushed pushed = push(definition);
    List<Column> columns = Nodes.concatenate(definition.columns(), pushed.keys());
    keyIndexesByRelation.put(relationId, pushed.keys().stream().map(columns::indexOf).toList());
    return Plans.selectColumns(pushed.plan(), columns);
  }

  private Pushed pushIntoJoin(Join join) {
    JoinKind kind = join.kind();
    if (kind != JoinKind.FULL && !isCorrelated(join.right())) {
      return pushThrough(
          join.left(),
          (left, keys) ->
              bindKeys(new Join(kind, left, join.right(), join.condition(), join.mark()), keys));
    }
    if (kind == JoinKind.INNER && !isCorrelated(join.left())) {
      return pushThrough(
          join.right(),
          (right, keys) -> bindKeys(new Join(kind, join.left(), right, join.condition()), keys));
    }
    Pushed left = push(join.left());
    Pushed right = push(join.right());
    Expression condition = addKeyMatch(left.keys(), right.keys(), join.condition());
    PlanNode joined =
        bindKeys(new Join(kind, left.plan(), right.plan(), condition, join.mark()), left.keys());
    if (kind != JoinKind.FULL) {
      return new Pushed(joined, left.keys());
    }
    List<Column> keys = factory.copyColumns(correlation);
    List<Assignment> assignments = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      List<Expression> candidates =
          Nodes.createReferences(List.of(left.keys().get(index), right.keys().get(index)));
      assignments.add(
          new Assignment(keys.get(index), new Coalesce(candidates, keys.get(index).type())));
    }
    return new Pushed(Nodes.addColumns(joined, assignments), keys);
  }

  private Pushed pushIntoUnion(Union union) {
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      Pushed pushed = push(input);
      inputs.add(
          Plans.selectColumns(pushed.plan(), Nodes.concatenate(input.columns(), pushed.keys())));
    }
    List<Column> keys = factory.copyColumns(correlation);
    return new Pushed(new Union(inputs, Nodes.concatenate(union.columns(), keys)), keys);
  }

  private Pushed copyDomain() {
    PlanNode copy = PlanCopier.copyPlan(domain, factory);
    return new Pushed(copy, copy.columns());
  }

  /**
   * Makes the own expressions of {@code node} use {@code keys} instead of the correlated columns.
   */
  private PlanNode bindKeys(PlanNode node, List<Column> keys) {
    return PlanExpressions.replaceOwn(node, Nodes.pairColumns(correlation, keys));
  }

  private static Expression addKeyMatch(
      List<Column> leftKeys, List<Column> rightKeys, Expression condition) {
    return Predicates.conjoin(
        Expressions.combineConjuncts(Predicates.matchColumns(leftKeys, rightKeys)), condition);
  }
}
