package dev.shunter.executor;

import java.util.List;

/**
 * The work of one fragment, summed over its statements.
 *
 * @param statementCount 0 if the fragment was not reached, had no keys or was reused
 * @param connectionCount the most connections that one statement was granted, at least 1
 * @param keyCounts the distinct keys of each key set; also set if they exceeded the input cap
 * @param sentRowCount the rows of all sent tables; also set if they exceeded the input cap
 * @param rowCount a lower bound unless {@code isComplete}
 * @param byteCount the estimated heap size of the returned rows
 * @param backendNanos the time in the connector, without slot waits and downstream operators
 * @param workNanos as {@code backendNanos}, with a shared statement's time divided among its
 *     members
 * @param isComplete whether the fragment was reached and all its rows were returned
 * @param isReused whether the rows came from segments, or an earlier run of the same execution
 * @param isPending whether the fragment was reached and has not returned all its rows
 * @param runningNanos the age of the executing statement, which {@code backendNanos} does not
 *     include yet; 0 if none executes
 * @param hitCount the executions that segments served instead of a statement
 * @param barrierNanos for how long the run waited for the barriers of the backend of those hits
 */
public record FragmentStatistics(
    int fragmentId,
    int statementCount,
    int connectionCount,
    List<Long> keyCounts,
    long sentRowCount,
    long rowCount,
    long byteCount,
    long backendNanos,
    long workNanos,
    long slotWaitNanos,
    boolean isComplete,
    boolean isReused,
    boolean isPending,
    long runningNanos,
    int hitCount,
    long barrierNanos) {}
