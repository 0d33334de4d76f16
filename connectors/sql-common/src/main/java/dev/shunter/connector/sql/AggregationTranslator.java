package dev.shunter.connector.sql;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.SelectBlock.OrderKey;
import dev.shunter.connector.sql.SelectBlock.Stage;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.plan.WindowCall.Bound;
import dev.shunter.core.plan.WindowCall.Frame;
import dev.shunter.core.plan.WindowCall.Unit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Applies grouped aggregates and window functions to a block. */
final class AggregationTranslator {
  private static final Set<String> FUNCTIONS_WITHOUT_FRAME =
      Set.of(
          "row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile", "lag", "lead");

  private AggregationTranslator() {}

  static SelectBlock applyAggregate(SqlDialect dialect, SelectBlock block, Aggregate aggregate) {
    ExpressionTranslator input = block.getTranslator();
    Map<Column, SqlExpression> columns = new LinkedHashMap<>();
    for (Column key : aggregate.keys()) {
      columns.put(key, dialect.prepareGroupKey(input.getColumn(key)));
    }
    block.groupKeys =
        columns.values().stream().map(SqlExpression::getStoredText).distinct().toList();
    for (AggregateCall call : aggregate.calls()) {
      Aggregation aggregation =
          new Aggregation(
              call.function().getName(),
              input.getColumns(call.arguments()),
              call.isDistinct(),
              call.filter() == null ? null : input.getColumn(call.filter()),
              SelectBlock.formatOrdering(dialect, translateOrdering(block, call.ordering())),
              !call.ordering().isEmpty() && call.ordering().getFirst().isDescending(),
              "",
              call.output().type());
      columns.put(call.output(), dialect.translateAggregation(aggregation));
    }
    block.columns = columns;
    block.ordering = List.of();
    block.stage = Stage.GROUPED;
    if (aggregate.keys().isEmpty()) {
      requireSupport(!columns.isEmpty(), "an aggregate without keys and calls");
      block.globalAggregates = List.copyOf(columns.values());
    }
    return block;
  }

  static SelectBlock applyWindow(SqlDialect dialect, SelectBlock block, Window window) {
    ExpressionTranslator input = block.getTranslator();
    List<String> partitionKeys =
        input.getColumns(window.partitionKeys()).stream()
            .filter(key -> key.constant() == null)
            .map(key -> dialect.prepareGroupKey(key).getStoredText())
            .toList();
    List<OrderKey> ordering = translateOrdering(block, window.ordering());
    String specification =
        (partitionKeys.isEmpty() ? "" : "PARTITION BY " + String.join(", ", partitionKeys))
            + (ordering.isEmpty()
                ? ""
                : " ORDER BY " + SelectBlock.formatOrdering(dialect, ordering));
    for (WindowCall call : window.calls()) {
      requireSupport(call.frame().unit() != Unit.GROUPS || !ordering.isEmpty(), "unordered GROUPS");
      String frame =
          FUNCTIONS_WITHOUT_FRAME.contains(call.name()) ? "" : formatFrame(call.frame(), input);
      Aggregation aggregation =
          new Aggregation(
              call.name(),
              input.getColumns(call.arguments()),
              false,
              call.filter() == null ? null : input.getColumn(call.filter()),
              "",
              false,
              " OVER (" + (specification + frame).strip() + ")",
              call.output().type());
      block.columns.put(call.output(), dialect.translateAggregation(aggregation));
    }
    block.ordering = List.of();
    block.stage = Stage.WINDOWED;
    return block;
  }

  /** Omits constant keys, which do not affect the order and which SQL may read as positions. */
  static List<OrderKey> translateOrdering(SelectBlock block, List<SortKey> keys) {
    return keys.stream()
        .map(
            key ->
                new OrderKey(
                    block.getTranslator().getColumn(key.column()),
                    key.isDescending(),
                    key.isNullsFirst()))
        .filter(key -> key.value().constant() == null)
        .toList();
  }

  private static String formatFrame(Frame frame, ExpressionTranslator input) {
    input.dialect().checkFrame(frame);
    String exclusion =
        frame.exclusion() == WindowCall.Exclusion.NO_OTHERS
            ? ""
            : " EXCLUDE " + frame.exclusion().name().replace('_', ' ');
    return " %s BETWEEN %s AND %s%s"
        .formatted(
            frame.unit(),
            formatBound(frame.start(), frame.unit(), input),
            formatBound(frame.end(), frame.unit(), input),
            exclusion);
  }

  private static String formatBound(Bound bound, Unit unit, ExpressionTranslator input) {
    String keywords = bound.kind().name().replace('_', ' ');
    if (bound.value() == null) {
      return keywords;
    }
    requireSupport(unit != Unit.RANGE, "a RANGE frame with an offset");
    return input.dialect().formatRowCount(input.getColumn(bound.value())) + " " + keywords;
  }
}
