package dev.shunter.engine.execution;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.scheduler.queue.QueryAdmission;
import dev.shunter.segments.read.ReadIndexes;

/**
 * What all runs of one statement or experiment share.
 *
 * @param isExperiment whether the plan is fixed. It queues and shares statements as a query does
 * @param rowCap the most rows that one statement of an experiment may move
 * @param user whose share of the queues it takes; experiments share the empty name
 */
public record RunLimits(
    long deadlineNanos,
    CancellationToken cancellation,
    boolean isExperiment,
    long rowCap,
    String user,
    QueryAdmission admission,
    ReadIndexes readIndexes,
    QueryTimes times) {

  public static RunLimits createForQuery(
      QueryRequest request, QueryAdmission admission, ReadIndexes readIndexes, QueryTimes times) {
    return new RunLimits(
        request.deadlineNanos(),
        request.cancellation(),
        false,
        0,
        request.user(),
        admission,
        readIndexes,
        times);
  }

  /** Creates the limits of an attempt that answers no client. */
  public static RunLimits createForExperiment(
      long deadlineNanos, CancellationToken cancellation, long rowCap) {
    return new RunLimits(
        deadlineNanos,
        cancellation,
        true,
        rowCap,
        "",
        new QueryAdmission(0),
        new ReadIndexes(),
        new QueryTimes());
  }

  /** Returns the limits of a further attempt, which may use {@code newReadIndexes}. */
  public RunLimits withDeadline(long newDeadlineNanos, ReadIndexes newReadIndexes) {
    return new RunLimits(
        newDeadlineNanos,
        cancellation,
        isExperiment,
        rowCap,
        user,
        admission,
        newReadIndexes,
        times);
  }
}
