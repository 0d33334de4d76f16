package dev.shunter.engine.execution;

import org.jspecify.annotations.Nullable;

/**
 * The runs of a query that another run has replaced, after a timeout, a new plan or a retry.
 *
 * @param wallNanos their total duration, waits included
 */
public record DiscardedRuns(long wallNanos, RunTrace.@Nullable Run longestRun) {
  public static final DiscardedRuns NONE = new DiscardedRuns(0, null);

  public DiscardedRuns addRun(RunTrace.Run run) {
    return addRuns(new DiscardedRuns(run.wallNanos(), run));
  }

  public DiscardedRuns addRuns(DiscardedRuns other) {
    return new DiscardedRuns(
        wallNanos + other.wallNanos,
        other.getLongestNanos() > getLongestNanos() ? other.longestRun : longestRun);
  }

  private long getLongestNanos() {
    return longestRun == null ? 0 : longestRun.wallNanos();
  }
}
