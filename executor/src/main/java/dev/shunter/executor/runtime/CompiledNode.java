package dev.shunter.executor.runtime;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.expression.Column;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * An operator in its position in a plan. Running it counts its rows, drops empty batches, and
 * checks for cancellation at every batch.
 *
 * @param nodeIndex the index of its counters in a run
 * @param fragmentMask the fragments that it needs, also through shared relations, with one bit per
 *     fragment index modulo 64; a collision only changes what runs concurrently
 */
public record CompiledNode(
    Operator operator, List<Column> columns, int nodeIndex, long fragmentMask) {
  public void run(Scope scope, BatchSink sink) {
    scope.checkRunning();
    NodeCounters counters = scope.run().getNodeCounters();
    counters.recordStart(nodeIndex);
    BatchSink countingSink =
        batch -> {
          if (batch.rowCount() > 0) {
            counters.addRows(nodeIndex, batch.rowCount());
            WorkMeter.chargeLoop(batch.rowCount() * (1L + columns.size()));
            scope.checkRunning();
            StackGuard.runNested(scope.run(), () -> sink.accept(batch));
          }
        };
    StackGuard.runNested(scope.run(), () -> operator.produceRows(scope, countingSink));
    counters.recordCompletion(nodeIndex);
  }

  /**
   * Evaluates a separately compiled plan whose only fragment yields {@code sourceRows}.
   *
   * @param nodeCount the number of that plan's counters
   */
  public List<Batch> evaluateOver(List<Batch> sourceRows, Scope scope, int nodeCount) {
    List<Batch> output = Collections.synchronizedList(new ArrayList<>());
    runOver((_, _, sink) -> sourceRows.forEach(sink::accept), scope, nodeCount, output::add);
    return output;
  }

  /** Runs a separately compiled plan whose fragments come from {@code leaves}. */
  public void runOver(LeafSource leaves, Scope scope, int nodeCount, BatchSink sink) {
    RunContext nestedRun =
        RunContext.createOverLeaves(scope.run().getAccount(), leaves, new NodeCounters(nodeCount));
    run(new Scope(nestedRun, scope.context(), scope.stopFlag(), null), sink);
  }

  /** Runs until the end or until {@code flag}, a child of the scope's flag, is stopped. */
  public void runUntilStopped(Scope scope, StopFlag flag, BatchSink sink) {
    if (flag.isStopped()) {
      return;
    }
    try {
      run(scope.withStopFlag(flag), sink);
    } catch (StopSignal signal) {
      if (!signal.isFrom(flag)) {
        throw signal;
      }
    }
  }
}
