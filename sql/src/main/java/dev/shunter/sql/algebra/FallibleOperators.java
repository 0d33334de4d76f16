package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.type.Types;
import dev.shunter.sql.parameter.Constants;
import java.util.List;
import java.util.Set;

/** Finds the operators that reject ordinary values, apart from the errors of their expressions. */
final class FallibleOperators {

  /** The aggregates and window functions that reject a key, a fraction or a count. */
  private static final Set<String> FALLIBLE_CALLS =
      Set.of(
          "json_object_agg",
          "jsonb_object_agg",
          "percentile_cont",
          "percentile_disc",
          "ntile",
          "nth_value");

  private FallibleOperators() {}

  static boolean canOperatorFail(PlanNode node) {
    return switch (node) {
      case Join join ->
          join.kind() == JoinKind.SINGLE
              && !PlanProperties.matchesAtMostOnce(join.right(), join.condition());
      case Apply apply -> apply.kind() == JoinKind.SINGLE;
      case Limit limit ->
          Constants.hasColumns(limit.count()) || Constants.hasColumns(limit.offset());
      case Expand expand ->
          expand.generators().stream().anyMatch(FallibleOperators::canGeneratorFail);
      case Aggregate aggregate ->
          aggregate.calls().stream()
              .anyMatch(call -> FALLIBLE_CALLS.contains(call.function().getName()));
      case Window window ->
          window.calls().stream().anyMatch(call -> FALLIBLE_CALLS.contains(call.name()));
      default -> false;
    };
  }

  private static boolean canGeneratorFail(Generator generator) {
    List<Expression> arguments = generator.arguments();
    return switch (generator.function().getName()) {
      case "unnest", "generate_subscripts", "string_to_table" -> false;
      // A step can be zero, and a numeric bound NaN or infinite.
      case "generate_series" ->
          arguments.size() > 2 || !Types.isInteger(arguments.getFirst().type());
      default -> true;
    };
  }
}
