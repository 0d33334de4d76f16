package dev.shunter.executor.aggregate;

import dev.shunter.core.function.AggregateFunction.Accumulator;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.VectorBuilder;
import dev.shunter.executor.memory.Reservation;

/** The accumulator of one call in one table, with its own lock so that calls run in parallel. */
final class CallState {
  private final CallDefinition call;
  private final Accumulator accumulator;
  private final Reservation reservation;
  private long reservedByteCount;

  CallState(CallDefinition call, EvaluationContext context, Reservation reservation) {
    this.call = call;
    this.reservation = reservation;
    accumulator = call.function().createAccumulator(context);
  }

  synchronized void ensureGroupCount(int groupCount) {
    accumulator.ensureGroupCount(groupCount);
    reserveState();
  }

  /** Accumulates rows whose first columns are the call's arguments. */
  synchronized void addRows(int[] groupIds, Batch inputs) {
    accumulator.addRows(
        groupIds, inputs.columns().subList(0, call.argumentCount()), inputs.rowCount());
    reserveState();
  }

  private void reserveState() {
    long byteCount = accumulator.estimateByteCount();
    if (byteCount > reservedByteCount) {
      reservation.grow(byteCount - reservedByteCount, "the state of an aggregate function");
      reservedByteCount = byteCount;
    }
  }

  /** Appends the result of a group, after all threads have added their rows. */
  void appendResult(int groupId, VectorBuilder output) {
    accumulator.appendResult(groupId, output);
  }

  Type getOutputType() {
    return call.outputType();
  }
}
