package dev.shunter.engine.execution;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.scheduler.queue.QueryAdmission;
import dev.shunter.segments.read.ReadIndexes;

/** Creates the limits of an attempt that answers no client. */
public final class ExperimentLimits {
  private ExperimentLimits() {}

  public static Attempt.Limits createLimits(
      long deadlineNanos, CancellationToken cancellation, long rowCap) {
    return new Attempt.Limits(
        deadlineNanos,
        cancellation,
        rowCap,
        Attempt.Kind.EXPERIMENT,
        "",
        new QueryAdmission(0),
        new ReadIndexes(),
        new QueryTimes());
  }
}
