package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanCopier;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Replaces joins by cheaper kinds: an outer join whose padded rows are rejected by an inner join,
 * one whose matched rows are rejected by an anti join, and a SINGLE join on a key by a left join.
 */
final class JoinSimplifier {
  private JoinSimplifier() {}

  static PlanNode simplifyJoins(PlanNode plan) {
    return simplify(plan, List.of());
  }

  /**
   * Simplifies {@code node}, whose rows are discarded later unless they satisfy {@code conjuncts}.
   */
  private static PlanNode simplify(PlanNode node, List<Expression> conjuncts) {
    return switch (node) {
      case Filter(var input, var predicate) ->
          new Filter(
              simplify(input, Nodes.concatenate(conjuncts, Expressions.splitConjuncts(predicate))),
              predicate);
      case Project _, Sort _, Expand _ ->
          Plans.mapChildren(node, child -> simplify(child, conjuncts));
      case Aggregate aggregate -> {
        List<Expression> onKeys =
            conjuncts.stream().filter(each -> Predicates.usesOnly(each, aggregate.keys())).toList();
        yield Plans.mapChildren(node, child -> simplify(child, onKeys));
      }
      case Join join -> simplifyJoin(join, conjuncts);
      default -> Plans.mapChildren(node, JoinSimplifier::simplifyJoins);
    };
  }

  private static PlanNode simplifyJoin(Join join, List<Expression> conjuncts) {
    JoinKind kind = join.kind();
    if (kind == JoinKind.SINGLE
        && PlanProperties.matchesAtMostOnce(join.right(), join.condition())) {
      kind = JoinKind.LEFT;
    }
    if (kind == JoinKind.FULL && rejectsPadding(conjuncts, join.left())) {
      kind = JoinKind.LEFT;
    } else if (kind == JoinKind.FULL && rejectsPadding(conjuncts, join.right())) {
      Join swapped = new Join(JoinKind.LEFT, join.right(), join.left(), join.condition());
      return Plans.selectColumns(simplifyJoin(swapped, conjuncts), join.columns());
    }
    if (kind == JoinKind.LEFT && rejectsPadding(conjuncts, join.right())) {
      kind = JoinKind.INNER;
    }
    Expression condition = tightenEqualities(join);
    List<Expression> own = Expressions.splitConjuncts(condition);
    List<Expression> all = Nodes.concatenate(conjuncts, own);
    PlanNode left =
        switch (kind) {
          case INNER, SEMI -> simplify(join.left(), all);
          case LEFT, ANTI, SINGLE, MARK -> simplify(join.left(), conjuncts);
          case FULL -> simplifyJoins(join.left());
        };
    PlanNode right =
        simplify(
            join.right(), kind == JoinKind.INNER ? all : kind == JoinKind.FULL ? List.of() : own);
    return new Join(kind, left, right, condition, join.mark());
  }

  private static boolean rejectsPadding(List<Expression> conjuncts, PlanNode input) {
    Set<Column> columns = Set.copyOf(input.columns());
    return conjuncts.stream().anyMatch(conjunct -> Predicates.rejectsNulls(conjunct, columns));
  }

  /** Turns IS NOT DISTINCT FROM into an equality where one operand is never NULL. */
  private static Expression tightenEqualities(Join join) {
    List<Expression> conjuncts = Expressions.splitConjuncts(join.condition());
    if (conjuncts.stream()
        .noneMatch(
            each ->
                each instanceof Comparison comparison
                    && comparison.operator() == ComparisonOperator.NOT_DISTINCT)) {
      return join.condition();
    }
    Set<Column> nonNull = PlanProperties.findNonNullColumns(join.left());
    nonNull.addAll(PlanProperties.findNonNullColumns(join.right()));
    return Expressions.combineConjuncts(
        conjuncts.stream()
            .map(
                conjunct ->
                    conjunct instanceof Comparison(var operator, var left, var right)
                            && operator == ComparisonOperator.NOT_DISTINCT
                            && (Predicates.isNeverNull(left, nonNull)
                                || Predicates.isNeverNull(right, nonNull))
                        ? new Comparison(ComparisonOperator.EQUAL, left, right)
                        : conjunct)
            .toList());
  }

  /**
   * Turns each {@code LEFT JOIN ... WHERE key IS NULL}, with the filter on the join, into an anti
   * join.
   */
  static PlanNode createAntiJoins(PlanNode plan, PlanFactory factory) {
    PlanNode node = Plans.mapChildren(plan, child -> createAntiJoins(child, factory));
    if (!(node instanceof Filter(Join join, var predicate)) || join.kind() != JoinKind.LEFT) {
      return node;
    }
    List<Column> rightColumns = join.right().columns();
    Set<Column> witnesses = new HashSet<>(PlanProperties.findNullRejectedColumns(join.condition()));
    witnesses.addAll(PlanProperties.findNonNullColumns(join.right()));
    witnesses.retainAll(Set.copyOf(rightColumns));
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    List<Expression> remaining =
        conjuncts.stream()
            .filter(
                each ->
                    !(each instanceof IsNull(ColumnReference(var column))
                        && witnesses.contains(column)))
            .toList();
    if (remaining.size() == conjuncts.size()
        || !remaining.stream().allMatch(ExpressionProperties::isSafe)) {
      return node;
    }
    PlanNode right = PlanCopier.copyPlan(join.right(), factory);
    Expression condition =
        Expressions.replaceColumns(
            join.condition(), Nodes.pairColumns(rightColumns, right.columns()));
    List<Assignment> padding =
        rightColumns.stream()
            .map(column -> new Assignment(column, new Literal(null, column.type())))
            .toList();
    return Nodes.addFilter(
        Nodes.addColumns(new Join(JoinKind.ANTI, join.left(), right, condition), padding),
        remaining);
  }
}
