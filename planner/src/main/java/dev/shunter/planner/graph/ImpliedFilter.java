package dev.shunter.planner.graph;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A filter on one relation that inequalities or disjunctions with an earlier result imply.
 *
 * @param condition ANDs and ORs of comparisons, each with the relation's operand on the left and
 *     the result's on the right
 */
public record ImpliedFilter(int relationIndex, Expression condition) {
  private static final int MAXIMUM_ARM_COUNT = 8;

  /** The types that have {@code min} and {@code max}. */
  private static final Set<TypeKind> BOUNDED_KINDS =
      EnumSet.of(
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE,
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ,
          TypeKind.TEXT,
          TypeKind.INET);

  /**
   * Lists the filters that the joined {@code sourceSet} implies for relations of {@code groupSet}.
   */
  public static List<ImpliedFilter> listFilters(JoinGraph graph, long sourceSet, long groupSet) {
    List<ImpliedFilter> filters = new ArrayList<>();
    for (Expression condition : graph.listRequiredConditions(sourceSet, groupSet)) {
      for (Expression conjunct : Expressions.splitConjuncts(condition)) {
        for (int index : RelationSets.listMembers(groupSet & graph.getRelationSet(conjunct))) {
          Expression implied =
              weakenCondition(
                  conjunct,
                  comparison -> {
                    long rightSet = graph.getRelationSet(comparison.right());
                    return graph.getRelationSet(comparison.left()) == 1L << index
                        && graph.isRestrictable(comparison.left(), groupSet)
                        && rightSet != 0
                        && RelationSets.isSubset(rightSet, sourceSet)
                        && isTransferable(comparison);
                  });
          if (implied != null) {
            Expressions.splitConjuncts(implied)
                .forEach(each -> filters.add(new ImpliedFilter(index, each)));
          }
        }
      }
    }
    return filters;
  }

  public boolean isEquality() {
    return condition instanceof Comparison comparison
        && comparison.operator() == ComparisonOperator.EQUAL;
  }

  /** Tests whether the result's operands read only {@code sourceColumns}. */
  public boolean canBindFrom(List<Column> sourceColumns) {
    return readsOnly(condition, sourceColumns);
  }

  private static boolean readsOnly(Expression condition, List<Column> sourceColumns) {
    return condition instanceof Comparison comparison
        ? Predicates.usesOnly(comparison.right(), sourceColumns)
        : Expressions.getChildren(condition).stream()
            .allMatch(operand -> readsOnly(operand, sourceColumns));
  }

  /**
   * Returns a consequence of {@code condition} whose comparisons all pass {@code isUsable}, or
   * null.
   */
  private static @Nullable Expression weakenCondition(
      Expression condition, Predicate<Comparison> isUsable) {
    if (condition instanceof Comparison comparison) {
      Comparison mirrored =
          new Comparison(
              comparison.operator().swapOperands(), comparison.right(), comparison.left());
      return Stream.of(comparison, mirrored)
          .filter(isUsable)
          .findFirst()
          .map(KeyConversion::boundOperand)
          .orElse(null);
    }
    if (!(condition instanceof And || condition instanceof Or)) {
      return null;
    }
    List<Expression> operands = Expressions.getChildren(condition);
    List<Expression> parts =
        operands.stream()
            .map(operand -> weakenCondition(operand, isUsable))
            .filter(Objects::nonNull)
            .toList();
    if (condition instanceof And) {
      return parts.isEmpty() ? null : Expressions.combineConjuncts(parts);
    }
    return parts.size() == operands.size() && parts.size() <= MAXIMUM_ARM_COUNT
        ? new Or(parts)
        : null;
  }

  private static boolean isTransferable(Comparison comparison) {
    TypeKind kind = comparison.right().type().kind();
    return ExpressionProperties.isSafe(comparison.right())
        && switch (comparison.operator()) {
          case EQUAL -> !KeyLink.UNSUITABLE_KINDS.contains(kind);
          case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> BOUNDED_KINDS.contains(kind);
          default -> false;
        };
  }
}
