package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Case;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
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
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.parameter.Constants;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The list of the operators that cannot fail on any row, apart from their expressions. Whatever it
 * omits counts as able to fail, so an omission costs speed and not secrecy.
 */
public final class TotalOperators {
  /** Plain characters and classes, each with an optional repetition, which are always valid. */
  private static final Pattern SIMPLE_REGEX =
      Pattern.compile("(?:(?:[\\w ,;:/-]|\\\\[sdw|.])[*+]?)++");

  private TotalOperators() {}

  public static boolean isTotal(PlanNode node) {
    return findFalliblePart(node) == null;
  }

  /** Describes the first part of {@code node} that is not on the list, or returns null. */
  public static @Nullable String findFalliblePart(PlanNode node) {
    Stream<String> parts =
        switch (node) {
          case Scan _,
              Values _,
              Filter _,
              Project _,
              Sort _,
              Union _,
              With _,
              Reference _,
              Recursion _,
              PlanNode.BatchLoop _ ->
              Stream.empty();
          case Join join ->
              describeUnless(
                  join.kind() != JoinKind.SINGLE
                      || PlanProperties.matchesAtMostOnce(join.right(), join.condition()),
                  "a scalar subquery without a key");
          case Apply apply ->
              describeUnless(
                  apply.kind() != JoinKind.SINGLE
                      || PlanProperties.isUnique(apply.right(), Set.of()),
                  "a scalar subquery without a key");
          case Limit limit ->
              describeUnless(
                  isRowCount(limit.count()) && isRowCount(limit.offset()), "a computed limit");
          case Expand expand ->
              expand.generators().stream()
                  .filter(generator -> !isTotalGenerator(generator))
                  .map(generator -> generator.function().getName());
          case Aggregate(var input, var _, var calls) ->
              calls.stream()
                  .filter(call -> !isTotalCall(call.function().getName(), call.arguments(), input))
                  .map(call -> call.function().getName());
          case Window(var input, var _, var _, var calls) ->
              calls.stream().filter(call -> !isTotalWindowCall(call, input)).map(WindowCall::name);
          case Remote _, SentTable _ -> Stream.of("a fragment");
        };
    return parts.findFirst().orElse(null);
  }

  private static Stream<String> describeUnless(boolean isTotal, String description) {
    return isTotal ? Stream.empty() : Stream.of(description);
  }

  private static boolean isRowCount(Expression value) {
    return switch (value) {
      case Literal(Long count, var _) -> count >= 0;
      case Case choice ->
          isRowCount(choice.otherwise())
              && choice.results().stream().allMatch(TotalOperators::isRowCount);
      default -> Constants.isNullLiteral(value);
    };
  }

  private static boolean isTotalWindowCall(WindowCall call, PlanNode input) {
    WindowCall.Frame frame = call.frame();
    return isTotalCall(call.name(), call.arguments(), input)
        && Stream.of(frame.start(), frame.end())
            .allMatch(
                bound ->
                    !(bound.value() instanceof Column offset)
                        || (findDefinition(offset, input) instanceof Literal(Long count, var _)
                            && count >= 0));
  }

  private static boolean isTotalCall(String name, List<Column> arguments, PlanNode input) {
    return switch (name) {
      case "count",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "every",
          "bit_and",
          "bit_or",
          "any_value" ->
          true;
      case "row_number", "rank", "dense_rank", "percent_rank", "cume_dist" -> true;
      case "lag", "lead", "first_value", "last_value" -> true;
      case "sum", "avg" -> NumberBounds.isBounded(findDefinition(arguments.getFirst(), input));
      case "percentile_cont", "percentile_disc" ->
          findDefinition(arguments.getFirst(), input) instanceof Literal(Double fraction, var _)
              && fraction >= 0
              && fraction <= 1
              && arguments.getLast().type().kind() != TypeKind.INTERVAL;
      case "ntile", "nth_value" ->
          findDefinition(arguments.getLast(), input) instanceof Literal(Long count, var _)
              && count > 0;
      default -> false;
    };
  }

  /** Returns the value that {@code input} assigns to {@code column}, or else the column itself. */
  private static Expression findDefinition(Column column, PlanNode input) {
    return input instanceof Project project
            && Nodes.getDefinitions(project).get(column) instanceof Expression definition
        ? definition
        : new ColumnReference(column);
  }

  private static boolean isTotalGenerator(Generator generator) {
    List<Expression> arguments = generator.arguments();
    return switch (generator.function().getName()) {
      case "unnest", "generate_subscripts", "string_to_table" -> true;
      case "regexp_matches", "regexp_split_to_table" ->
          arguments.size() == 2
              && arguments.getLast() instanceof Literal(String pattern, var _)
              && SIMPLE_REGEX.matcher(pattern).matches();
      case "generate_series" ->
          Types.isInteger(arguments.getFirst().type())
              && (arguments.size() == 2
                  || (arguments.getLast() instanceof Literal(Long step, var _) && step != 0));
      default -> false;
    };
  }
}
