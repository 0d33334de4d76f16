package dev.shunter.connector.postgresql;

import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Divides a filtered scan with a long list of integer keys among several statements. */
final class KeyListSplit {
  private static final int MINIMUM_PART_KEY_COUNT = 2000;

  private KeyListSplit() {}

  /**
   * Returns arguments whose results together are that of {@code arguments}.
   *
   * @param plan filters, projections and a partial aggregate above one scan
   */
  static List<FragmentArguments> splitKeys(
      PlanNode plan, FragmentArguments arguments, int splitCount) {
    List<Expression> conjuncts = new ArrayList<>();
    List<Integer> parameterUses = new ArrayList<>();
    collectExpressions(plan, conjuncts, parameterUses);
    for (Expression conjunct : conjuncts) {
      // Any other use of the parameter would need the whole list.
      if (conjunct instanceof ArrayComparison(var operator, boolean isAll, _, Parameter parameter)
          && operator == ComparisonOperator.EQUAL
          && !isAll
          && Collections.frequency(parameterUses, parameter.index()) == 1
          && arguments.context().parameters().get(parameter.index()) instanceof List<?> keys
          && keys.size() >= 2 * MINIMUM_PART_KEY_COUNT
          && keys.stream().allMatch(Long.class::isInstance)) {
        return keys.stream()
            .mapToLong(Long.class::cast)
            .sorted()
            .distinct()
            .boxed()
            .gather(
                Gatherers.windowFixed(
                    Math.max(MINIMUM_PART_KEY_COUNT, Math.ceilDiv(keys.size(), splitCount))))
            .map(part -> replaceParameter(arguments, parameter.index(), part))
            .toList();
      }
    }
    return List.of(arguments);
  }

  private static void collectExpressions(
      PlanNode node, List<Expression> conjuncts, List<Integer> parameterUses) {
    List<Expression> expressions = new ArrayList<>();
    if (node instanceof PlanNode.Filter(var input, var predicate)) {
      collectExpressions(input, conjuncts, parameterUses);
      conjuncts.addAll(Expressions.splitConjuncts(predicate));
      expressions.add(predicate);
    } else if (node instanceof PlanNode.Aggregate aggregate) {
      collectExpressions(aggregate.input(), conjuncts, parameterUses);
    } else if (node instanceof PlanNode.Project project) {
      collectExpressions(project.input(), conjuncts, parameterUses);
      project.assignments().forEach(assignment -> expressions.add(assignment.expression()));
    }
    for (Expression expression : expressions) {
      Expressions.visitAll(
          expression,
          part -> {
            if (part instanceof Parameter parameter) {
              parameterUses.add(parameter.index());
            }
          });
    }
  }

  private static FragmentArguments replaceParameter(
      FragmentArguments arguments, int index, List<Long> keys) {
    List<@Nullable Object> parameters = new ArrayList<>(arguments.context().parameters());
    parameters.set(index, keys);
    return new FragmentArguments(
        arguments.context().withParameters(parameters), arguments.tables(), 1);
  }
}
