package dev.shunter.sql.algebra;

import dev.shunter.core.datetime.Intervals;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.parameter.Constants;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the operators that reject ordinary values, apart from the errors of their expressions. */
public final class FallibleOperators {
  private FallibleOperators() {}

  public static boolean canOperatorFail(PlanNode node) {
    return switch (node) {
      case Join join ->
          join.kind() == JoinKind.SINGLE
              && !PlanProperties.matchesAtMostOnce(join.right(), join.condition());
      case Apply apply -> apply.kind() == JoinKind.SINGLE;
      case Limit limit ->
          Constants.hasColumns(limit.count()) || Constants.hasColumns(limit.offset());
      case Expand expand ->
          expand.generators().stream().anyMatch(FallibleOperators::canGeneratorFail);
      case Aggregate(var input, var _, var calls) ->
          calls.stream()
              .anyMatch(call -> canCallFail(call.function().getName(), call.arguments(), input));
      case Window window ->
          window.calls().stream()
              .anyMatch(call -> canCallFail(call.name(), call.arguments(), window.input()));
      default -> false;
    };
  }

  private static boolean canCallFail(String name, List<Column> arguments, PlanNode input) {
    return switch (name) {
      case "json_object_agg", "jsonb_object_agg" -> true;
      case "percentile_cont", "percentile_disc" ->
          !(findConstant(arguments.getFirst(), input) instanceof Double fraction
              && fraction >= 0
              && fraction <= 1);
      case "ntile", "nth_value" ->
          !(findConstant(arguments.getLast(), input) instanceof Number count
              && count.longValue() > 0);
      default -> false;
    };
  }

  /** Returns the literal value that {@code input} assigns to {@code column}, or null. */
  private static @Nullable Object findConstant(Column column, PlanNode input) {
    return input instanceof Project project
            && Nodes.getDefinitions(project).get(column) instanceof Literal literal
        ? literal.value()
        : null;
  }

  private static boolean canGeneratorFail(Generator generator) {
    List<Expression> arguments = generator.arguments();
    return switch (generator.function().getName()) {
      case "unnest", "generate_subscripts", "string_to_table" -> false;
      case "regexp_matches", "regexp_split_to_table" ->
          !arguments.stream().skip(1).allMatch(Literal.class::isInstance);
      // A numeric bound can be NaN or infinite.
      case "generate_series" ->
          arguments.getFirst().type().kind() == TypeKind.NUMERIC
              || (arguments.size() > 2 && !isValidStep(arguments.getLast()));
      default -> true;
    };
  }

  private static boolean isValidStep(Expression step) {
    return switch (step) {
      case Literal(Interval interval, var _) ->
          Intervals.isFinite(interval) && Intervals.compare(interval, Intervals.ZERO) != 0;
      case Literal(Number number, var _) -> number.longValue() != 0;
      default -> false;
    };
  }
}
