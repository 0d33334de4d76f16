package dev.shunter.executor.join;

import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.hash.PartitionedBuffer;
import dev.shunter.executor.hash.PartitionedBuffer.Partitioning;
import dev.shunter.executor.memory.BatchBuffer;
import dev.shunter.executor.memory.Reservation;
import dev.shunter.executor.runtime.Dispatcher;
import dev.shunter.executor.runtime.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins inputs of which neither fits in memory, partition by partition. A partition that is still
 * too large is partitioned again; one that hashing cannot split is joined in blocks, with one pass
 * over the other input per block.
 *
 * @param partitionKeys the condition's keys, or else some of a mark's test keys
 * @param nullTestRows if set, every partition is also joined with these right rows, which have a
 *     NULL in a test key
 */
record SpilledJoin(
    JoinDefinition definition,
    JoinKeys partitionKeys,
    Scope scope,
    BatchSink sink,
    @Nullable BatchBuffer nullTestRows) {
  private static final int MAXIMUM_DEPTH = 4;

  PartitionedBuffer createBuffer(Side side, int depth, long memoryLimit) {
    return new PartitionedBuffer(
        scope.getResources(),
        new Partitioning(
            batch -> partitionKeys.evaluateKeys(side, batch, scope.context()),
            partitionKeys.types(),
            depth),
        memoryLimit);
  }

  /** Joins two buffers that were created with {@code depth}. */
  void joinPartitions(PartitionedBuffer left, PartitionedBuffer right, int depth) {
    List<BatchBuffer> leftPartitions = left.finishPartitions();
    List<BatchBuffer> rightPartitions = right.finishPartitions();
    long memoryLimit = scope.getResources().getMemoryLimit();
    long largestByteCount = 1;
    long largestSmallByteCount = 0;
    for (int index = 0; index < PartitionedBuffer.PARTITION_COUNT; index++) {
      long byteCount =
          estimateByteCount(
              selectBuildInput(leftPartitions.get(index), rightPartitions.get(index)));
      largestByteCount = Math.max(largestByteCount, byteCount);
      if (byteCount <= memoryLimit / 4 / scope.run().getWorkerCount()) {
        largestSmallByteCount = Math.max(largestSmallByteCount, byteCount);
      }
    }
    long fittingCount = memoryLimit * 3 / 4 / largestByteCount;
    int concurrency =
        partitionKeys.isEmpty() ? 1 : (int) Math.min(fittingCount, scope.run().getWorkerCount());
    long totalRowCount = left.getRowCount() + right.getRowCount();
    try (Reservation slots = scope.getResources().createReservation()) {
      // The operators above fill the memory with this join's rows, so it reserves its own first.
      long slotByteCount =
          slots.tryGrow(largestSmallByteCount * Math.max(1, concurrency))
              ? largestSmallByteCount
              : 0;
      // With one partition at a time, the workers share its probe batches instead.
      Dispatcher.dispatchTasks(
          scope,
          concurrency > 1 ? concurrency : 0,
          dispatcher -> {
            for (int index = 0; index < PartitionedBuffer.PARTITION_COUNT; index++) {
              BatchBuffer leftRows = leftPartitions.get(index);
              BatchBuffer rightRows = rightPartitions.get(index);
              long rowCount = leftRows.getRowCount() + rightRows.getRowCount();
              boolean canSplit = depth < MAXIMUM_DEPTH && rowCount < totalRowCount;
              dispatcher.submitTask(
                  rowCount,
                  () -> joinPartition(leftRows, rightRows, depth, canSplit, slotByteCount));
            }
          });
    }
  }

  /** A table of up to {@code slotByteCount} needs no reservation of its own. */
  private void joinPartition(
      BatchBuffer left, BatchBuffer right, int depth, boolean canSplit, long slotByteCount) {
    try (left;
        right;
        Reservation reservation = scope.getResources().createReservation()) {
      if (left.getRowCount() == 0
          ? definition.isEmptyWithout(Side.LEFT)
          : right.getRowCount() == 0 && definition.isEmptyWithout(Side.RIGHT)) {
        return;
      }
      BatchBuffer build = selectBuildInput(left, right);
      long byteCount = estimateByteCount(build);
      boolean isReserved = byteCount <= slotByteCount || reservation.tryGrow(byteCount);
      boolean needsTestKeys =
          !isReserved
              && nullTestRows == null
              && definition.conditionKeys().isEmpty()
              && !definition.testKeys().isEmpty()
              && right.getRowCount() > 0;
      if (needsTestKeys && partitionKeys.isEmpty()) {
        splitByTestKeys(left, right, reservation);
      } else if (needsTestKeys && !canSplit) {
        splitByNullableKeys(left, right, reservation);
      } else if (!isReserved && canSplit && build.getBatchCount() > 1) {
        splitPartition(left, right, depth + 1);
      } else if (build.equals(left)) {
        joinInBlocks(Side.LEFT, left, right, reservation, isReserved);
      } else {
        boolean hasNullTests = nullTestRows != null && nullTestRows.getRowCount() > 0;
        if (nullTestRows != null) {
          nullTestRows.forEach(right::addBatch);
        }
        if (hasNullTests) {
          reservation.close();
        }
        joinInBlocks(Side.RIGHT, right, left, reservation, isReserved && !hasNullTests);
      }
    }
  }

  /** Partitions the inputs of an uncorrelated IN, by the keys without NULLs if there are any. */
  private void splitByTestKeys(BatchBuffer left, BatchBuffer right, Reservation reservation) {
    List<JoinKeys.Key> keys = new ArrayList<>(definition.testKeys().keys());
    if (keys.size() > 1) {
      removeKeysWithNulls(keys, Side.LEFT, left);
      removeKeysWithNulls(keys, Side.RIGHT, right);
      if (!keys.isEmpty()) {
        new SpilledJoin(definition, new JoinKeys(keys), scope, sink, null)
            .splitPartition(left, right, 0);
        return;
      }
    }
    splitByNullableKeys(left, right, reservation);
  }

  private void removeKeysWithNulls(List<JoinKeys.Key> keys, Side side, BatchBuffer input) {
    Dispatcher.replayBuffer(
        scope,
        true,
        input,
        batch ->
            keys.removeIf(
                key -> {
                  JoinKeys single = new JoinKeys(List.of(key));
                  return single.findNullRows(single.evaluateKeys(side, batch, scope.context()))
                      != null;
                }));
  }

  /** A row with a NULL key must meet the whole other input. */
  private void splitByNullableKeys(BatchBuffer left, BatchBuffer right, Reservation reservation) {
    // With one key and no condition, any one partner makes the test of such a pair unknown.
    boolean isOnePartnerEnough = definition.isPlainMembership();
    try (BatchBuffer leftNulls = new BatchBuffer(scope.getResources(), 0);
        BatchBuffer rightNulls = new BatchBuffer(scope.getResources(), 0)) {
      SpilledJoin keyed =
          new SpilledJoin(definition, definition.testKeys(), scope, sink, rightNulls);
      try (PartitionedBuffer leftParts = keyed.createBuffer(Side.LEFT, 0, 0);
          PartitionedBuffer rightParts = keyed.createBuffer(Side.RIGHT, 0, 0)) {
        separateNullKeys(Side.LEFT, left, leftParts, leftNulls::addBatch);
        separateNullKeys(
            Side.RIGHT,
            right,
            rightParts,
            batch -> {
              if (!isOnePartnerEnough || rightNulls.getRowCount() == 0) {
                rightNulls.addBatch(batch);
              }
            });
        if (leftNulls.getRowCount() > 0 && isOnePartnerEnough) {
          JoinTable table =
              new JoinTable(definition, Side.RIGHT, List.of(right.readBatch(0)), scope.context());
          Dispatcher.replayBuffer(
              scope, false, leftNulls, batch -> table.joinBatch(scope, batch, sink));
        } else if (leftNulls.getRowCount() > 0) {
          joinInBlocks(Side.RIGHT, right, leftNulls, reservation, false);
        }
        left.close();
        right.close();
        keyed.joinPartitions(leftParts, rightParts, 0);
      }
    }
  }

  private void separateNullKeys(
      Side side, BatchBuffer input, PartitionedBuffer others, BatchSink nullSink) {
    JoinKeys keys = definition.testKeys();
    Dispatcher.replayBuffer(
        scope,
        false,
        input,
        batch -> {
          boolean[] isNull = keys.findNullRows(keys.evaluateKeys(side, batch, scope.context()));
          if (isNull == null) {
            others.addBatch(batch);
            return;
          }
          int[] nullRows = IntStream.range(0, isNull.length).filter(row -> isNull[row]).toArray();
          int[] otherRows = IntStream.range(0, isNull.length).filter(row -> !isNull[row]).toArray();
          nullSink.accept(Batches.retainRows(batch, nullRows, nullRows.length));
          if (otherRows.length > 0) {
            others.addBatch(Batches.retainRows(batch, otherRows, otherRows.length));
          }
        });
  }

  private void splitPartition(BatchBuffer left, BatchBuffer right, int depth) {
    try (PartitionedBuffer leftParts = createBuffer(Side.LEFT, depth, 0);
        PartitionedBuffer rightParts = createBuffer(Side.RIGHT, depth, 0)) {
      Dispatcher.replayBuffer(scope, false, left, leftParts::addBatch);
      left.close();
      Dispatcher.replayBuffer(scope, false, right, rightParts::addBatch);
      right.close();
      joinPartitions(leftParts, rightParts, depth);
    }
  }

  private void joinInBlocks(
      Side side,
      BatchBuffer build,
      BatchBuffer probe,
      Reservation reservation,
      boolean isReserved) {
    byte[][] probeStates = new byte[probe.getBatchCount()][];
    try (Reservation stateReservation = scope.getResources().createReservation()) {
      if (definition.output().needsStates(side.getOpposite())) {
        stateReservation.grow(probe.getRowCount(), "the match flags of a join");
      }
      int nextIndex = 0;
      do {
        List<Batch> block = new ArrayList<>();
        boolean hasMemory = true;
        while (hasMemory && nextIndex < build.getBatchCount()) {
          Batch batch = build.readBatch(nextIndex++);
          block.add(batch);
          hasMemory =
              isReserved
                  || reservation.tryGrow(
                      estimateByteCount(batch.rowCount(), batch.estimateByteCount()));
        }
        JoinTable table = new JoinTable(definition, side, block, scope.context());
        block.clear();
        probeBlock(table, probe, probeStates, nextIndex == build.getBatchCount());
        table.emitRemainingRows(sink);
        reservation.close();
      } while (nextIndex < build.getBatchCount());
    }
  }

  private void probeBlock(JoinTable table, BatchBuffer probe, byte[][] states, boolean isLast) {
    Side probeSide = table.getSide().getOpposite();
    Dispatcher.dispatchTasks(
        scope,
        false,
        dispatcher -> {
          for (int index = 0; index < states.length; index++) {
            int batchIndex = index;
            scope.checkRunning();
            dispatcher.submitTask(
                probe.getBatchRowCount(index),
                () -> {
                  Batch batch = probe.readBatch(batchIndex);
                  if (states[batchIndex] == null) {
                    states[batchIndex] =
                        definition.output().createStates(probeSide, batch.rowCount());
                  }
                  table.probeBatch(scope, batch, states[batchIndex], sink);
                  if (isLast) {
                    definition.output().emitByState(probeSide, batch, states[batchIndex], sink);
                  }
                });
          }
        });
  }

  private BatchBuffer selectBuildInput(BatchBuffer left, BatchBuffer right) {
    Side side = definition.chooseBuildSide(left.getRowCount(), right.getRowCount());
    return side == Side.LEFT ? left : right;
  }

  private long estimateByteCount(BatchBuffer build) {
    return estimateByteCount(build.getRowCount(), build.getByteCount());
  }

  private long estimateByteCount(long rowCount, long byteCount) {
    return byteCount + definition.estimateTableByteCount(rowCount, byteCount);
  }
}
