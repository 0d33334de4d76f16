package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanCopier;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Restates joins with a condition {@code a OR b} on different tables as the UNION ALL of the joins
 * with {@code a}, and those with {@code b AND a IS NOT TRUE}. Each branch can then start at its
 * filtered table, and send keys to the others.
 */
final class DisjunctionExpander {
  /** What all rows of one tree of joins satisfy. */
  private final List<Expression> conjuncts = new ArrayList<>();

  /** The columns of each input of that tree. */
  private final List<List<Column>> relations = new ArrayList<>();

  private DisjunctionExpander() {}

  /** Expands at most one disjunction of each tree of joins. */
  static PlanNode expandDisjunctions(PlanNode node, PlanFactory factory, CopyBudget budget) {
    if (!(node instanceof Filter || (node instanceof Join join && join.kind() != JoinKind.FULL))) {
      return Plans.mapChildren(node, child -> expandDisjunctions(child, factory, budget));
    }
    DisjunctionExpander tree = new DisjunctionExpander();
    tree.collectInputs(node);
    for (Expression conjunct : tree.conjuncts) {
      if (conjunct instanceof Or disjunction && Predicates.usesOnly(conjunct, node.columns())) {
        List<Expression> arms = tree.groupArms(disjunction);
        if (arms.size() > 1
            && PlanProperties.canCopyAndFilter(node)
            && budget.tryReserve(node, arms.size())) {
          return createUnion(node, disjunction, arms, factory);
        }
      }
    }
    return mapTree(
        node, UnaryOperator.identity(), input -> expandDisjunctions(input, factory, budget));
  }

  private void collectInputs(PlanNode tree) {
    var _ =
        mapTree(
            tree,
            node -> {
              if (isFiltering(node)) {
                PlanExpressions.getOwn(node)
                    .forEach(each -> conjuncts.addAll(Expressions.splitConjuncts(each)));
              } else if (node instanceof Join join && join.mark() instanceof Mark mark) {
                relations.add(List.of(mark.column()));
              }
              return node;
            },
            input -> {
              relations.add(input.columns());
              return input;
            });
  }

  /** Maps, from the bottom, the filters and joins whose rows are never padded, and their inputs. */
  private static PlanNode mapTree(
      PlanNode node, UnaryOperator<PlanNode> nodeMapper, UnaryOperator<PlanNode> inputMapper) {
    if (isFiltering(node)) {
      return nodeMapper.apply(
          Plans.mapChildren(node, child -> mapTree(child, nodeMapper, inputMapper)));
    }
    return node instanceof Join(var kind, var left, var right, var condition, var mark)
            && kind != JoinKind.FULL
        ? nodeMapper.apply(
            new Join(
                kind,
                mapTree(left, nodeMapper, inputMapper),
                inputMapper.apply(right),
                condition,
                mark))
        : inputMapper.apply(node);
  }

  private static boolean isFiltering(PlanNode node) {
    return node instanceof Filter || (node instanceof Join join && join.kind() == JoinKind.INNER);
  }

  /** Merges the arms that filter the same relations. Returns none if an arm filters no relation. */
  private List<Expression> groupArms(Or disjunction) {
    Map<List<List<Column>>, List<Expression>> groups = new LinkedHashMap<>();
    for (Expression arm : disjunction.operands()) {
      List<Expression> parts =
          Expressions.splitConjuncts(arm).stream().filter(Constants::hasColumns).toList();
      List<List<Column>> filtered =
          relations.stream()
              .filter(
                  columns -> parts.stream().anyMatch(part -> Predicates.usesOnly(part, columns)))
              .toList();
      if (filtered.isEmpty()) {
        return List.of();
      }
      groups.computeIfAbsent(filtered, _ -> new ArrayList<>()).add(arm);
    }
    return groups.values().stream().map(Predicates::combineDisjuncts).toList();
  }

  private static PlanNode createUnion(
      PlanNode tree, Or disjunction, List<Expression> arms, PlanFactory factory) {
    List<PlanNode> branches = new ArrayList<>();
    List<Expression> exclusions = new ArrayList<>();
    for (Expression arm : arms) {
      List<Expression> required = Expressions.splitConjuncts(arm);
      PlanNode joins =
          mapTree(
              tree,
              node ->
                  isFiltering(node)
                      ? removeConjunct(node, disjunction)
                      : resolveMark(node, required),
              UnaryOperator.identity());
      PlanNode branch = Nodes.addFilter(joins, Nodes.concatenate(required, exclusions));
      branches.add(PlanCopier.copyPlan(branch, factory));
      exclusions.add(Predicates.createIsNotTrue(arm));
    }
    return new Union(branches, tree.columns());
  }

  private static PlanNode removeConjunct(PlanNode node, Expression conjunct) {
    return PlanExpressions.mapOwn(
        node,
        condition ->
            Expressions.combineConjuncts(
                Expressions.splitConjuncts(condition).stream()
                    .filter(each -> !each.equals(conjunct))
                    .toList()));
  }

  /** Turns a subquery whose result {@code required} fixes into a semi or anti join. */
  private static PlanNode resolveMark(PlanNode node, List<Expression> required) {
    if (!(node instanceof Join join && join.mark() instanceof Mark(var column, var test))) {
      return node;
    }
    boolean isRequired = required.contains(new ColumnReference(column));
    if (!isRequired
        && !(test.equals(Literal.TRUE)
            && required.contains(new Not(new ColumnReference(column))))) {
      return node;
    }
    return Nodes.addColumns(
        new Join(
            isRequired ? JoinKind.SEMI : JoinKind.ANTI,
            join.left(),
            join.right(),
            Predicates.conjoin(join.condition(), test)),
        List.of(new Assignment(column, new Literal(isRequired, Type.BOOLEAN))));
  }
}
