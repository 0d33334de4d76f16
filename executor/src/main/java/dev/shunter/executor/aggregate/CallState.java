package dev.shunter.executor.aggregate;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.function.AggregateFunction.Accumulator;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.VectorBuilder;
import dev.shunter.executor.memory.Reservation;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The accumulator of one call in one table. While it is locked, other threads add their rows to
 * spare accumulators, if the call can merge those at the end. Thread-safe.
 */
final class CallState {
  private final CallDefinition call;
  private final EvaluationContext context;
  private final Accumulator accumulator;
  private final ReentrantLock lock = new ReentrantLock();
  private final ConcurrentLinkedQueue<Accumulator> spares = new ConcurrentLinkedQueue<>();
  private final Reservation reservation;
  private volatile int groupCount;

  CallState(CallDefinition call, EvaluationContext context, Reservation reservation) {
    this.call = call;
    this.context = context;
    this.reservation = reservation;
    accumulator = call.accumulatorFactory().apply(context);
  }

  void ensureGroupCount(int count) {
    groupCount = count;
    lock.lock();
    try {
      updateAccumulator(accumulator, _ -> {});
    } finally {
      lock.unlock();
    }
  }

  /**
   * Accumulates rows whose first columns are the call's arguments.
   *
   * @param isContended whether all threads add most of their rows to this table
   */
  void addRows(int[] groupIds, Batch inputs, boolean isContended) {
    Consumer<Accumulator> update =
        target ->
            target.addRows(
                groupIds, inputs.columns().subList(0, call.argumentCount()), inputs.rowCount());
    if (isContended && lock.isLocked() && takeSpare() instanceof Accumulator spare) {
      updateAccumulator(spare, update);
      spares.add(spare);
      return;
    }
    lock.lock();
    try {
      updateAccumulator(accumulator, update);
    } finally {
      lock.unlock();
    }
  }

  /** Must follow the last rows, and precede the first result. */
  void mergeSpares() {
    for (Accumulator spare; (spare = spares.poll()) != null; ) {
      WorkMeter.chargeLoop(groupCount);
      spare.ensureGroupCount(groupCount);
      for (int groupId = 0; groupId < groupCount; groupId++) {
        accumulator.mergeGroup(groupId, spare, groupId);
      }
    }
  }

  private @Nullable Accumulator takeSpare() {
    Accumulator spare = spares.poll();
    if (spare != null || !accumulator.isMergeable()) {
      return spare;
    }
    spare = call.accumulatorFactory().apply(context);
    spare.ensureGroupCount(groupCount);
    return reservation.tryGrow(spare.estimateByteCount()) ? spare : null;
  }

  private void updateAccumulator(Accumulator target, Consumer<Accumulator> update) {
    long initialByteCount = target.estimateByteCount();
    target.ensureGroupCount(groupCount);
    update.accept(target);
    long addedByteCount = target.estimateByteCount() - initialByteCount;
    if (addedByteCount > 0) {
      reservation.grow(addedByteCount, "the state of an aggregate function");
    } else if (addedByteCount < 0) {
      reservation.shrink(-addedByteCount);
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
