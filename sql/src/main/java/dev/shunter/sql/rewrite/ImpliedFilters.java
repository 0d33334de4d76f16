package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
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
import dev.shunter.sql.algebra.ConditionSimplifier;
import dev.shunter.sql.algebra.InexactKeys;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Derives filters for one input of a join from conjuncts that hold for the joined rows. */
final class ImpliedFilters {
  private static final Set<ComparisonOperator> UNSELECTIVE_OPERATORS =
      Set.of(ComparisonOperator.NOT_EQUAL, ComparisonOperator.DISTINCT);

  private final Set<Expression> known;
  private final EquivalenceClasses<Column> equalColumns = new EquivalenceClasses<>();

  ImpliedFilters(Collection<Expression> conjuncts) {
    known = new LinkedHashSet<>(conjuncts);
    for (Expression conjunct : known) {
      if (conjunct
              instanceof
              Comparison(var operator, ColumnReference(var left), ColumnReference(var right))
          && (operator == ComparisonOperator.EQUAL
              || operator == ComparisonOperator.NOT_DISTINCT)) {
        equalColumns.merge(left, right);
      }
    }
  }

  /** Returns new conjuncts that carry comparisons with constants over to equal {@code columns}. */
  List<Expression> propagateConstants(List<Column> columns) {
    Set<Expression> derived = new LinkedHashSet<>();
    for (Expression conjunct : known) {
      Column restricted = findRestrictedColumn(conjunct);
      if (restricted != null) {
        for (Column column : columns) {
          if (equalColumns.areEquivalent(restricted, column)) {
            derived.add(
                Expressions.replaceColumns(
                    conjunct, Map.of(restricted, new ColumnReference(column))));
          }
        }
      }
    }
    derived.removeAll(known);
    return List.copyOf(derived);
  }

  private static @Nullable Column findRestrictedColumn(Expression conjunct) {
    return switch (conjunct) {
      case Comparison(var operator, ColumnReference(var column), var value)
          when Constants.isValue(value) && !UNSELECTIVE_OPERATORS.contains(operator) ->
          column;
      case ArrayComparison(_, var isAll, ColumnReference(var column), var array)
          when Constants.isValue(array) && !isAll ->
          column;
      default -> null;
    };
  }

  /** Returns what the ORs among {@code conjuncts} require of {@code input} in every arm. */
  static List<Expression> projectDisjunctions(List<Expression> conjuncts, PlanNode input) {
    List<Expression> implied = projectDisjunctions(conjuncts, Set.copyOf(input.columns()));
    if (!implied.isEmpty()) {
      implied.removeIf(new InexactKeys(input)::areDistinguishedBy);
    }
    return implied;
  }

  private static List<Expression> projectDisjunctions(
      List<Expression> conjuncts, Set<Column> columns) {
    List<Expression> implied = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Or(var arms) && !Predicates.usesOnly(conjunct, columns)) {
        List<Expression> projectedArms = new ArrayList<>();
        for (Expression arm : arms) {
          List<Expression> parts = Expressions.splitConjuncts(arm);
          List<Expression> local =
              parts.stream()
                  .filter(
                      part ->
                          Predicates.usesOnly(part, columns) && ExpressionProperties.isSafe(part))
                  .toList();
          projectedArms.add(
              Expressions.combineConjuncts(
                  Nodes.concatenate(local, projectDisjunctions(parts, columns))));
        }
        implied.addAll(ConditionSimplifier.splitCondition(new Or(projectedArms)));
      }
    }
    return implied;
  }

  /** Returns conjuncts that every row of {@code plan} satisfies, some on columns it has dropped. */
  static List<Expression> collectFacts(PlanNode plan) {
    List<Expression> facts = new ArrayList<>();
    addFacts(plan, facts::add);
    return facts;
  }

  private static void addFacts(PlanNode plan, Consumer<Expression> facts) {
    switch (plan) {
      case Filter(var input, var predicate) -> {
        addLocalConjuncts(predicate, input.columns(), facts);
        addFacts(input, facts);
      }
      case Join join when join.kind() != JoinKind.FULL -> {
        addFacts(join.left(), facts);
        if (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI) {
          addLocalConjuncts(
              join.condition(),
              Nodes.concatenate(join.left().columns(), join.right().columns()),
              facts);
          addFacts(join.right(), facts);
        }
      }
      case Project _, Aggregate _, Window _, Sort _, Limit _, Expand _, With _ ->
          addFacts(Plans.getChildren(plan).getLast(), facts);
      default -> {}
    }
  }

  /** A conjunct with free columns is no fact: an aggregate above it has a row even if it fails. */
  private static void addLocalConjuncts(
      Expression condition, List<Column> columns, Consumer<Expression> facts) {
    Expressions.splitConjuncts(condition).stream()
        .filter(conjunct -> Predicates.usesOnly(conjunct, columns))
        .forEach(facts);
  }
}
