package dev.shunter.executor.join;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.hash.PartitionedBuffer;
import dev.shunter.executor.hash.TaskRunner;
import dev.shunter.executor.memory.BatchBuffer;
import dev.shunter.executor.memory.Reservation;
import dev.shunter.executor.runtime.CompiledNode;
import dev.shunter.executor.runtime.Dispatcher;
import dev.shunter.executor.runtime.Scope;
import dev.shunter.executor.runtime.StopFlag;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a join. Both inputs are buffered as they arrive, and neither ever waits for the
 * other. When one is complete and the other has proved to be at least as large, the complete one
 * becomes the table and the rest of the other streams through it.
 */
final class HashJoin implements AutoCloseable {
  private static final int INDEX_TASK_UNIT_COUNT = 16;

  private static final class Input {
    private final PartitionedBuffer buffer;
    private final StopFlag stopFlag;
    private volatile boolean isComplete;
    private volatile boolean isTooLarge;

    Input(PartitionedBuffer buffer, StopFlag stopFlag) {
      this.buffer = buffer;
      this.stopFlag = stopFlag;
    }
  }

  private final JoinDefinition definition;
  private final Scope scope;
  private final BatchSink sink;
  private final SpilledJoin spilledJoin;
  private final Input left;
  private final Input right;
  private final Reservation tableReservation;
  private final ReentrantLock buildLock = new ReentrantLock();
  private volatile @Nullable JoinTable table;

  HashJoin(JoinDefinition definition, Scope scope, BatchSink sink) {
    this.definition = definition;
    this.scope = scope;
    this.sink = sink;
    spilledJoin = new SpilledJoin(definition, definition.conditionKeys(), scope, sink, null);
    long bufferLimit = scope.getResources().getMemoryLimit() / 4;
    left = new Input(spilledJoin.createBuffer(Side.LEFT, 0, bufferLimit), scope.createChildFlag());
    right =
        new Input(spilledJoin.createBuffer(Side.RIGHT, 0, bufferLimit), scope.createChildFlag());
    tableReservation = scope.getResources().createReservation();
  }

  /** Runs one input to its end. The two inputs may run concurrently. */
  void consumeInput(Side side, CompiledNode node) {
    Input input = getInput(side);
    node.runUntilStopped(scope, input.stopFlag, batch -> addBatch(side, batch));
    if (input.stopFlag.isStopped()) {
      return;
    }
    if (table == null && input.buffer.getRowCount() == 0 && definition.isEmptyWithout(side)) {
      scope.run().stopSubtree(getInput(side.getOpposite()).stopFlag);
      return;
    }
    input.isComplete = true;
  }

  /** Emits the remaining output, after both inputs have ended. */
  void finishJoin() {
    if (left.stopFlag.isStopped() || right.stopFlag.isStopped()) {
      return;
    }
    Side buildSide =
        definition.chooseBuildSide(left.buffer.getRowCount(), right.buffer.getRowCount());
    JoinTable finalTable = findOrBuildTable(buildSide, Long.MAX_VALUE);
    if (finalTable == null) {
      spilledJoin.joinPartitions(left.buffer, right.buffer, 0);
      return;
    }
    PartitionedBuffer probe = getInput(finalTable.getSide().getOpposite()).buffer;
    if (probe.getRowCount() > 0) {
      BatchSink probeSink = batch -> finalTable.joinBatch(scope, batch, sink);
      Dispatcher.dispatchTasks(scope, false, tasks -> submitRows(tasks, probe, probeSink));
    }
    finalTable.emitRemainingRows(sink);
  }

  @Override
  public void close() {
    left.buffer.close();
    right.buffer.close();
    tableReservation.close();
  }

  private void addBatch(Side side, Batch batch) {
    PartitionedBuffer buffer = getInput(side).buffer;
    JoinTable currentTable = table;
    if (currentTable == null) {
      currentTable = findOrBuildTable(side.getOpposite(), buffer.getRowCount() + batch.rowCount());
    }
    if (currentTable == null) {
      buffer.addBatch(batch);
    } else {
      currentTable.joinBatch(scope, batch, sink);
    }
  }

  private @Nullable JoinTable findOrBuildTable(Side side, long probeRowCount) {
    Input build = getInput(side);
    // Up to this size a table is too cheap to wait for a smaller input.
    int smallRowCount = scope.run().getTaskOptions().unitRowCount();
    if (!build.isComplete
        || build.isTooLarge
        || !definition.canBuildFrom(side)
        || build.buffer.getRowCount() > Math.max(probeRowCount, smallRowCount)) {
      return table;
    }
    if (!buildLock.tryLock()) {
      WorkMeter.getCurrent().runBlocking(buildLock::lock);
    }
    try {
      return table != null || build.isTooLarge ? table : buildTable(side);
    } finally {
      buildLock.unlock();
    }
  }

  private @Nullable JoinTable buildTable(Side side) {
    Input build = getInput(side);
    PartitionedBuffer rows = build.buffer;
    build.isTooLarge =
        rows.isSpilled()
            || !tableReservation.tryGrow(
                definition.estimateTableByteCount(rows.getRowCount(), rows.getByteCount()));
    if (!build.isTooLarge) {
      table =
          new JoinTable(
              definition, side, rows.getMemoryBatches(), scope.context(), this::runIndexTasks);
      rows.close();
    }
    return table;
  }

  private void runIndexTasks(int rowCount, TaskRunner.RangeTask task) {
    int taskRowCount = INDEX_TASK_UNIT_COUNT * scope.run().getTaskOptions().unitRowCount();
    if (rowCount <= taskRowCount) {
      task.processRows(0, rowCount);
      return;
    }
    Dispatcher.runOnWorkers(
        scope,
        Math.ceilDiv(rowCount, taskRowCount),
        index -> {
          int start = index * taskRowCount;
          task.processRows(start, start + Math.min(taskRowCount, rowCount - start));
        });
  }

  private Input getInput(Side side) {
    return side == Side.LEFT ? left : right;
  }

  private static void submitRows(Dispatcher dispatcher, PartitionedBuffer rows, BatchSink sink) {
    if (rows.isSpilled()) {
      for (BatchBuffer partition : rows.finishPartitions()) {
        dispatcher.submitBuffer(partition, sink);
      }
    } else {
      rows.getMemoryBatches().forEach(batch -> dispatcher.submitBatch(batch, sink));
    }
  }
}
