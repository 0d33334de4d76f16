package dev.shunter.segments.table;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.Vector;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** The least and greatest value that a column has in a backend. */
record KeyBounds(long minimum, long maximum) {
  /**
   * Reads the bounds within {@code region}. Without bounds of its own, that reads every value of
   * the column, and so fails if one does not fit the column's type.
   *
   * @return null if there is no value
   */
  static @Nullable KeyBounds readBounds(
      TableCopy copy, Region region, long deadlineNanos, CancellationToken cancellation) {
    PlanNode.Scan scan = Plans.createScan(copy.getKeyedTable(), List.of(region.columnIndex()));
    Column column = scan.columns().getFirst();
    PlanNode input =
        region.low() == Long.MIN_VALUE && region.high() == Long.MAX_VALUE
            ? scan
            : new PlanNode.Filter(scan, LoadFragments.createCondition(column, region));
    PlanNode aggregate =
        new PlanNode.Aggregate(
            input, List.of(), List.of(createCall("min", column, 1), createCall("max", column, 2)));
    LongSummaryStatistics values = new LongSummaryStatistics();
    BatchSink sink = batch -> addValues(batch, values);
    long timeoutNanos = deadlineNanos - System.nanoTime();
    try {
      var _ =
          new LoadStatement(copy, aggregate, timeoutNanos, deadlineNanos, cancellation)
              .runStatement(copy.backend.getConnector()::openSession, sink, _ -> true);
    } catch (PushdownRejectedException _) {
      // An engine without snapshots cannot aggregate rows that are being written.
      var _ =
          new LoadStatement(copy, input, timeoutNanos, deadlineNanos, cancellation)
              .runStatement(
                  options -> copy.backend.getCopySource().openLoadSession(options, copy.getTable()),
                  sink,
                  _ -> true);
    }
    return values.getCount() == 0 ? null : new KeyBounds(values.getMin(), values.getMax());
  }

  static void addValues(Batch batch, LongSummaryStatistics values) {
    synchronized (values) {
      for (Vector vector : batch.columns()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          if (vector.getValue(row) instanceof Long value) {
            values.accept(value);
          }
        }
      }
    }
  }

  private static AggregateCall createCall(String name, Column argument, int idOffset) {
    var resolved =
        BuiltInFunctions.getRegistry()
            .resolveAggregate(name, List.of(argument.type().withoutModifiers()));
    return new AggregateCall(
        new Column(argument.id() + idOffset, name, resolved.resultType()),
        resolved.function(),
        List.of(argument),
        false,
        null,
        List.of());
  }
}
