package dev.shunter.executor;

import dev.shunter.segments.read.CopyReads;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accumulates the {@link FragmentStatistics} of one fragment in one run. Thread-safe. */
final class FragmentCounters {
  private final int fragmentId;
  private final Long[] keyCounts;
  private int statementCount;
  private int connectionCount = 1;
  private long sentRowCount;
  private long rowCount;
  private long byteCount;
  private long backendNanos;
  private long workNanos;
  private long slotWaitNanos;
  private int executionCount;
  private int completionCount;
  private boolean isReused;
  private int hitCount;
  private @Nullable CopyReads copyReads;
  private boolean isStatementRunning;
  private long statementStartNanos;

  FragmentCounters(int fragmentId, int keySetCount) {
    this.fragmentId = fragmentId;
    keyCounts = new Long[keySetCount];
    Arrays.fill(keyCounts, 0L);
  }

  /** Records the start of an execution, and returns the keys and table rows of all so far. */
  synchronized long recordStart(List<List<?>> keyLists, long tableRowCount, boolean reusesResult) {
    executionCount++;
    isReused = reusesResult;
    sentRowCount += tableRowCount;
    long inputCount = sentRowCount;
    for (int index = 0; index < keyCounts.length; index++) {
      keyCounts[index] += keyLists.get(index).size();
      inputCount += keyCounts[index];
    }
    return inputCount;
  }

  /** Records an execution on segments. */
  synchronized void recordHit(CopyReads reads) {
    hitCount++;
    copyReads = reads;
  }

  synchronized long getBackendNanos() {
    return backendNanos;
  }

  synchronized long getSlotWaitNanos() {
    return slotWaitNanos;
  }

  synchronized void recordCompletion() {
    completionCount++;
  }

  /** Returns the rows so far. */
  synchronized long addRows(long addedRowCount, long addedByteCount) {
    byteCount += addedByteCount;
    rowCount += addedRowCount;
    return rowCount;
  }

  synchronized void setStatementRunning(boolean isRunning) {
    isStatementRunning = isRunning;
    statementStartNanos = System.nanoTime();
  }

  synchronized void addStatement(long nanos, int memberCount, int grantedConnectionCount) {
    connectionCount = Math.max(connectionCount, grantedConnectionCount);
    isStatementRunning = false;
    workNanos += nanos / memberCount;
    statementCount++;
    backendNanos += nanos;
  }

  synchronized void addSlotWait(long nanos) {
    slotWaitNanos += nanos;
  }

  synchronized FragmentStatistics toStatistics() {
    return new FragmentStatistics(
        fragmentId,
        statementCount,
        connectionCount,
        List.of(keyCounts),
        sentRowCount,
        rowCount,
        byteCount,
        backendNanos,
        workNanos,
        slotWaitNanos,
        executionCount > 0 && completionCount == executionCount,
        isReused,
        completionCount < executionCount,
        isStatementRunning ? System.nanoTime() - statementStartNanos : 0,
        hitCount,
        copyReads == null ? 0 : copyReads.getWaitNanos());
  }
}
