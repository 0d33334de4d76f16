package dev.shunter.executor.aggregate;

import dev.shunter.core.expression.Column;
import dev.shunter.core.function.AggregateFunction.Accumulator;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.aggregate.PercentileAccumulator;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.Type;
import dev.shunter.executor.batch.Columns;
import dev.shunter.executor.sort.RowOrdering;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate call, resolved to its input's layout.
 *
 * @param inputIndexes the arguments, followed by the other columns of the call's ORDER BY
 * @param filterIndex the FILTER column, or {@link #NO_FILTER}
 * @param deferredTypes the layout of the rows that are deduplicated or sorted before they are
 *     accumulated: the columns of {@code inputIndexes} and the group's address
 * @param deduplication groups those rows by all their columns, for DISTINCT
 * @param ordering sorts those rows
 */
record CallDefinition(
    Function<EvaluationContext, Accumulator> accumulatorFactory,
    Type outputType,
    int argumentCount,
    int[] inputIndexes,
    int filterIndex,
    List<Type> deferredTypes,
    @Nullable AggregationDefinition deduplication,
    @Nullable RowOrdering ordering) {
  static final int NO_FILTER = -1;

  static CallDefinition compile(AggregateCall call, List<Column> layout) {
    boolean usesSelection =
        call.ordering().size() == 1
            && !call.ordering().getFirst().isDescending()
            && call.arguments().indexOf(call.ordering().getFirst().column()) == 1
            && PercentileAccumulator.supportsCall(
                call.function(), call.arguments().getLast().type());
    List<SortKey> sortKeys = new ArrayList<>(usesSelection ? List.of() : call.ordering());
    if (call.isDistinct() && AggregateOperator.isOrderSensitive(call.function())) {
      // PostgreSQL deduplicates by sorting, and its users rely on that order.
      sortKeys.addAll(RowOrdering.createAscendingKeys(call.arguments()));
    }
    List<Column> inputs = new ArrayList<>(call.arguments());
    for (SortKey key : sortKeys) {
      if (!inputs.contains(key.column())) {
        inputs.add(key.column());
      }
    }
    List<Type> deferredTypes = new ArrayList<>(Columns.getTypes(inputs));
    deferredTypes.add(Type.BIGINT);
    int[] allIndexes = IntStream.range(0, deferredTypes.size()).toArray();
    Column filter = call.filter();
    return new CallDefinition(
        usesSelection
            ? _ -> new PercentileAccumulator(call.function(), call.arguments().getLast().type())
            : call.function()::createAccumulator,
        call.output().type(),
        call.arguments().size(),
        Columns.findIndexes(inputs, layout),
        filter == null ? NO_FILTER : Columns.findIndex(filter, layout),
        deferredTypes,
        call.isDistinct()
            ? new AggregationDefinition(allIndexes, deferredTypes, List.of(), false)
            : null,
        sortKeys.isEmpty() ? null : RowOrdering.create(sortKeys, inputs));
  }

  boolean isDeferred() {
    return deduplication != null || ordering != null;
  }
}
