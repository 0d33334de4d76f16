package dev.shunter.executor.aggregate;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.executor.batch.Batches;
import dev.shunter.executor.hash.KeyIndex;
import dev.shunter.executor.memory.Reservation;
import java.util.ArrayList;
import java.util.List;

/**
 * Some groups of an aggregation. It accepts new groups until it is frozen, by its row limit or for
 * lack of memory; from then on it looks keys up without a lock. Thread-safe.
 */
final class GroupTable {
  private final KeyIndex index;
  private final List<CallState> calls = new ArrayList<>();
  private final List<Batch> keyBatches = new ArrayList<>(1);
  private final Reservation reservation;
  private long remainingRowCount;
  private long keyByteCount;
  private long reservedByteCount;
  private volatile boolean isFrozen;

  /** Creates a table that freezes once it has seen {@code rowLimit} rows. */
  GroupTable(
      AggregationDefinition definition,
      EvaluationContext context,
      Reservation reservation,
      long rowLimit) {
    this.reservation = reservation;
    remainingRowCount = rowLimit;
    index = new KeyIndex(definition.keyTypes(), 8);
    for (CallDefinition call : definition.calls()) {
      calls.add(new CallState(call, context, reservation));
    }
  }

  CallState getCall(int callIndex) {
    return calls.get(callIndex);
  }

  /**
   * Returns each row's group id, or {@link KeyIndex#ABSENT} if its group will never be here.
   *
   * @param ensuresProgress whether an empty table accepts the rows even if the query should spill
   */
  int[] assignGroups(Batch keys, boolean ensuresProgress) {
    if (!isFrozen) {
      synchronized (this) {
        if (!isFrozen) {
          if (ensuresProgress && index.getSize() == 0) {
            reservedByteCount = index.estimateByteCount(keys.rowCount());
            reservation.grow(reservedByteCount, "the first groups of an aggregation");
            return addGroups(keys);
          }
          if (remainingRowCount > 0 && tryReserve(keys.rowCount())) {
            return addGroups(keys);
          }
          isFrozen = true;
        }
      }
    }
    return index.findKeys(keys);
  }

  int getGroupCount() {
    return index.getSize();
  }

  /** Emits the keys and results of all groups, in order of first occurrence. */
  void emitGroups(BatchSink sink) {
    calls.forEach(CallState::mergeSpares);
    int batchIndex = 0;
    int start = 0;
    while (batchIndex < keyBatches.size()) {
      int firstBatchIndex = batchIndex;
      int end = start;
      while (batchIndex < keyBatches.size() && end - start < Batch.TARGET_ROW_COUNT) {
        end += keyBatches.get(batchIndex++).rowCount();
      }
      emitResults(
          Batches.concatenate(keyBatches.subList(firstBatchIndex, batchIndex)), start, sink);
      start = end;
    }
  }

  private void emitResults(Batch keys, int firstGroupId, BatchSink sink) {
    int[] emittedCount = {0};
    BatchWriter writer =
        new BatchWriter(
            calls.stream().map(CallState::getOutputType).toList(),
            results -> {
              int start = emittedCount[0];
              emittedCount[0] += results.rowCount();
              sink.accept(
                  Batches.appendColumns(
                      Batches.sliceRows(keys, start, emittedCount[0]), results.columns()));
            });
    for (int row = 0; row < keys.rowCount(); row++) {
      long byteCount = 0;
      for (int column = 0; column < calls.size(); column++) {
        calls.get(column).appendResult(firstGroupId + row, writer.getColumn(column));
        byteCount += writer.getColumn(column).getBoxedByteCount();
        WorkMeter.requireTemporaryBytes(byteCount);
      }
      writer.endRow();
    }
    writer.finish();
  }

  private boolean tryReserve(int addedKeyCount) {
    long byteCount = index.estimateByteCount(addedKeyCount) + keyByteCount;
    if (!reservation.tryGrow(Math.max(0, byteCount - reservedByteCount))) {
      return false;
    }
    reservedByteCount = Math.max(byteCount, reservedByteCount);
    return true;
  }

  private int[] addGroups(Batch keys) {
    remainingRowCount -= keys.rowCount();
    int oldGroupCount = index.getSize();
    int[] groupIds = index.addKeys(keys);
    if (index.getSize() > oldGroupCount) {
      int[] rows = index.findFirstRows(groupIds, oldGroupCount);
      Batch newKeys = Batches.retainRows(keys, rows, rows.length);
      keyBatches.add(newKeys);
      keyByteCount += newKeys.estimateByteCount();
      for (CallState call : calls) {
        call.ensureGroupCount(index.getSize());
      }
    }
    return groupIds;
  }
}
