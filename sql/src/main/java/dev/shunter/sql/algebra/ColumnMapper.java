package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Correlation;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.plan.WindowCall;
import dev.shunter.core.plan.WindowCall.Bound;
import dev.shunter.core.plan.WindowCall.Frame;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Replaces the columns that a node names directly, as keys and arguments. */
public final class ColumnMapper {
  private final UnaryOperator<Column> inputMapper;
  private final UnaryOperator<Column> outputMapper;

  /** Creates a mapper for the columns that a node reads, and for the outputs of its calls. */
  public ColumnMapper(UnaryOperator<Column> inputMapper, UnaryOperator<Column> outputMapper) {
    this.inputMapper = inputMapper;
    this.outputMapper = outputMapper;
  }

  /** Returns the input columns that {@code node} names outside of expressions. */
  public static List<Column> getInputColumns(PlanNode node) {
    List<Column> columns = new ArrayList<>();
    UnaryOperator<Column> collector =
        column -> {
          columns.add(column);
          return column;
        };
    new ColumnMapper(collector, UnaryOperator.identity()).mapNode(node);
    return columns;
  }

  /** Replaces each of {@code columns} in {@code keys} by the replacement at the same index. */
  public static List<SortKey> renameSortKeys(
      List<SortKey> keys, List<Column> columns, List<Column> replacements) {
    return new ColumnMapper(
            column -> replacements.get(columns.indexOf(column)), UnaryOperator.identity())
        .mapOrdering(keys);
  }

  /** Rebuilds {@code node}; keys that become the same column are merged. */
  public PlanNode mapNode(PlanNode node) {
    return switch (node) {
      case Aggregate(var input, var keys, var calls) ->
          new Aggregate(input, mapKeys(keys), calls.stream().map(this::mapCall).toList());
      case Window(var input, var keys, var ordering, var calls) ->
          new Window(
              input,
              mapKeys(keys),
              mapOrdering(ordering),
              calls.stream().map(this::mapCall).toList());
      case Sort(var input, var keys) -> new Sort(input, mapOrdering(keys));
      case Limit(var input, var count, var offset, var tieKeys) ->
          new Limit(input, count, offset, mapKeys(tieKeys));
      case Apply(var kind, var left, var right, var correlation, var mark) ->
          new Apply(
              kind,
              left,
              right,
              correlation.stream()
                  .map(
                      each ->
                          new Correlation(inputMapper.apply(each.column()), each.parameterIndex()))
                  .toList(),
              mark);
      default -> node;
    };
  }

  public List<SortKey> mapOrdering(List<SortKey> keys) {
    Set<Column> seen = new HashSet<>();
    return keys.stream()
        .map(
            key ->
                new SortKey(
                    inputMapper.apply(key.column()), key.isDescending(), key.isNullsFirst()))
        .filter(key -> seen.add(key.column()))
        .toList();
  }

  private AggregateCall mapCall(AggregateCall call) {
    return new AggregateCall(
        outputMapper.apply(call.output()),
        call.function(),
        call.arguments().stream().map(inputMapper).toList(),
        call.isDistinct(),
        mapOptional(call.filter()),
        mapOrdering(call.ordering()));
  }

  private WindowCall mapCall(WindowCall call) {
    Frame frame = call.frame();
    return new WindowCall(
        outputMapper.apply(call.output()),
        call.name(),
        call.aggregate(),
        call.arguments().stream().map(inputMapper).toList(),
        mapOptional(call.filter()),
        new Frame(frame.unit(), mapBound(frame.start()), mapBound(frame.end()), frame.exclusion()));
  }

  private Bound mapBound(Bound bound) {
    return new Bound(bound.kind(), mapOptional(bound.value()));
  }

  private List<Column> mapKeys(List<Column> keys) {
    return keys.stream().map(inputMapper).distinct().toList();
  }

  private @Nullable Column mapOptional(@Nullable Column column) {
    return column == null ? null : inputMapper.apply(column);
  }
}
