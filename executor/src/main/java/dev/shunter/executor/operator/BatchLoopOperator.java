package dev.shunter.executor.operator;

import dev.shunter.core.plan.PlanNode.Batching;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.memory.BatchBuffer;
import dev.shunter.executor.runtime.CompiledNode;
import dev.shunter.executor.runtime.Operator;
import dev.shunter.executor.runtime.Scope;
import dev.shunter.executor.runtime.SharedRelation;
import dev.shunter.executor.sort.RowOrdering;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a body on growing batches of its driver's first rows, until it has produced enough rows. */
public final class BatchLoopOperator implements Operator {
  /** Every backend accepts this limit, and no input reaches it. */
  private static final long MAXIMUM_FETCH_COUNT = Long.MAX_VALUE / 8;

  /** The rows that are fetched, over those that the observed output rate calls for. */
  private static final double FETCH_MARGIN = 1.5;

  private static final double MINIMUM_GROWTH = 2;
  private static final double MAXIMUM_GROWTH = 16;

  private final Batching batching;
  private final int relationKey;
  private final CompiledNode driver;
  private final CompiledNode body;
  private final RowLimit limit;
  private final RowOrdering ordering;

  public BatchLoopOperator(
      Batching batching, int relationKey, CompiledNode driver, CompiledNode body) {
    this.batching = batching;
    this.relationKey = relationKey;
    this.driver = driver;
    this.body = body;
    limit = new RowLimit(batching.count(), batching.offset());
    ordering = RowOrdering.create(batching.ordering(), driver.columns());
  }

  @Override
  public void produceRows(Scope scope, BatchSink sink) {
    long neededCount = limit.computeEnd(scope.context());
    long fetchCount = limitFetchCount(batching.computeFirstFetchCount((double) neededCount));
    long emittedCount = 0;
    try (DriverCursor cursor = new DriverCursor(scope, ordering, batching.needsAllTies())) {
      while (true) {
        try (BatchBuffer fetchedRows = scope.getResources().createBuffer();
            BatchBuffer heldRows = scope.getResources().createBuffer()) {
          driver.run(
              scope.withParameters(new int[] {batching.parameterIndex()}, List.of(fetchCount)),
              fetchedRows::addBatch);
          boolean isExhausted = fetchedRows.getRowCount() < fetchCount;
          AtomicLong outputCount = new AtomicLong(emittedCount);
          BatchBuffer batchRows = scope.getResources().createBuffer();
          try (SharedRelation batch = new SharedRelation(relationKey, scope, batchRows)) {
            cursor.selectNewRows(fetchedRows, isExhausted, batchRows::addBatch);
            body.run(
                scope.withRelation(batch),
                rows -> {
                  // A limit above would stop the body, whose counts would then train nothing.
                  boolean isExcess =
                      outputCount.getAndAdd(rows.rowCount()) - Batch.TARGET_ROW_COUNT > neededCount;
                  if (isExcess) {
                    sink.accept(rows);
                  } else {
                    heldRows.addBatch(rows);
                  }
                });
          }
          boolean isLast = isExhausted || outputCount.get() >= neededCount;
          if (isLast || batching.isResumable()) {
            heldRows.forEach(sink::accept);
            emittedCount = outputCount.get();
          } else {
            cursor.resetPosition();
          }
          if (isLast) {
            return;
          }
          double growth = FETCH_MARGIN * neededCount / outputCount.get();
          fetchCount =
              limitFetchCount(fetchCount * Math.clamp(growth, MINIMUM_GROWTH, MAXIMUM_GROWTH));
        }
      }
    }
  }

  private static long limitFetchCount(double count) {
    return Math.clamp((long) count, 1, MAXIMUM_FETCH_COUNT);
  }
}
