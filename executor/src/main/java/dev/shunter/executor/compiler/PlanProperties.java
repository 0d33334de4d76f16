package dev.shunter.executor.compiler;

import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.BatchLoop;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Remote;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.SentTable;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Static facts about plans that decide how they are compiled. */
public final class PlanProperties {
  private PlanProperties() {}

  /** Returns {@code node} and its descendants, those inside fragments included. */
  static Stream<PlanNode> streamNodes(PlanNode node) {
    Stream.Builder<PlanNode> nodes = Stream.builder();
    Plans.visitAll(
        node,
        descendant -> {
          nodes.add(descendant);
          if (descendant instanceof Remote remote) {
            Plans.visitAll(remote.fragment(), nodes);
          }
        });
    return nodes.build();
  }

  /** Returns the expressions of all of {@link #streamNodes}. */
  private static Stream<Expression> streamExpressions(PlanNode node) {
    return streamNodes(node).flatMap(PlanProperties::streamOwnExpressions);
  }

  /** Returns the parameters that {@code node} and its descendants use. */
  public static SortedSet<Integer> collectParameterIndexes(PlanNode node) {
    SortedSet<Integer> indexes = new TreeSet<>();
    streamExpressions(node)
        .forEach(
            expression ->
                Expressions.visitAll(
                    expression,
                    operand -> {
                      if (operand instanceof Parameter parameter) {
                        indexes.add(parameter.index());
                      }
                    }));
    return indexes;
  }

  /** Tests whether no expression depends on the session or the time. */
  public static boolean isImmutable(PlanNode node) {
    return streamExpressions(node)
        .allMatch(value -> ExpressionProperties.getVolatility(value) == Volatility.IMMUTABLE);
  }

  public static boolean isVolatile(PlanNode node) {
    return streamExpressions(node)
            .anyMatch(value -> ExpressionProperties.getVolatility(value) == Volatility.VOLATILE)
        || streamNodes(node).anyMatch(each -> NativeQuery.findQuery(each) != null);
  }

  /** Tests whether an expression of {@code node} itself calls {@code set_config}. */
  static boolean changesSetting(PlanNode node) {
    return streamOwnExpressions(node)
        .anyMatch(value -> Expressions.containsMatch(value, ExpressionProperties::isSettingChange));
  }

  /** Tests whether storing the result of {@code node} is cheaper than computing it again. */
  static boolean isExpensive(PlanNode node) {
    return streamNodes(node)
        .anyMatch(
            descendant ->
                switch (descendant) {
                  case Remote _,
                      Join _,
                      Apply _,
                      Aggregate _,
                      Window _,
                      Sort _,
                      Recursion _,
                      BatchLoop _ ->
                      true;
                  default -> false;
                });
  }

  /** Tests whether {@code node} is stored anyway, or has no generator that a limit must end. */
  static boolean canStore(PlanNode node) {
    return isExpensive(node) || streamNodes(node).noneMatch(Expand.class::isInstance);
  }

  /** Counts the references to a relation; one that is in a loop counts as two. */
  static int countReads(PlanNode node, int relationId) {
    return switch (node) {
      case Reference reference -> reference.relationId() == relationId ? 1 : 0;
      case Apply apply -> countLoopReads(apply.left(), apply.right(), relationId);
      case Recursion recursion -> countLoopReads(recursion.initial(), recursion.step(), relationId);
      case BatchLoop loop ->
          countReads(loop.driver(), relationId) + countReads(loop.body(), relationId) > 0 ? 2 : 0;
      default ->
          Plans.getChildren(node).stream().mapToInt(child -> countReads(child, relationId)).sum();
    };
  }

  /** Tests whether the rows of {@code node} may have an order that users notice and expect. */
  static boolean mayHaveOrder(PlanNode node) {
    return switch (node) {
      case Scan _, SentTable _, Join _, Aggregate _, BatchLoop _ -> false;
      case Remote remote -> mayHaveOrder(remote.fragment());
      case Filter filter -> mayHaveOrder(filter.input());
      case Project project -> mayHaveOrder(project.input());
      case Limit limit -> mayHaveOrder(limit.input());
      case With with -> mayHaveOrder(with.body());
      case Values _, Sort _, Window _, Union _, Expand _, Apply _, Reference _, Recursion _ -> true;
    };
  }

  private static int countLoopReads(PlanNode once, PlanNode repeated, int relationId) {
    return countReads(once, relationId) + (countReads(repeated, relationId) > 0 ? 2 : 0);
  }

  private static Stream<Expression> streamOwnExpressions(PlanNode node) {
    return switch (node) {
      case Values values -> values.rows().stream().flatMap(List::stream);
      case Filter filter -> Stream.of(filter.predicate());
      case Project project -> project.assignments().stream().map(Assignment::expression);
      case Join join ->
          Stream.concat(
              Stream.of(join.condition()), Stream.ofNullable(join.mark()).map(Mark::test));
      case Apply apply -> Stream.ofNullable(apply.mark()).map(Mark::test);
      case Limit limit -> Stream.of(limit.count(), limit.offset());
      case BatchLoop loop -> Stream.of(loop.batching().count(), loop.batching().offset());
      case Expand expand -> expand.generators().stream().flatMap(call -> call.arguments().stream());
      case Scan _,
          SentTable _,
          Aggregate _,
          Window _,
          Sort _,
          Union _,
          With _,
          Reference _,
          Recursion _,
          Remote _ ->
          Stream.empty();
    };
  }
}
