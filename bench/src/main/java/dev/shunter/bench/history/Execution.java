package dev.shunter.bench.history;

import org.jspecify.annotations.Nullable;

/**
 * A row of {@code shunter.queries} under the learned policy.
 *
 * @param endNanos a {@link System#nanoTime} value of this JVM
 * @param observationId null unless the run answered a client
 * @param errorCode null if the run completed
 */
public record Execution(
    long endNanos,
    String planner,
    @Nullable String observationId,
    String classId,
    String planId,
    String placement,
    String reason,
    boolean isExploration,
    double elapsedMillis,
    @Nullable String errorCode,
    Breakdown breakdown) {
  /**
   * The columns that the assertions of P3 need.
   *
   * @param queueMillis the time outside planning, execution and replication
   */
  public record Breakdown(
      String incumbentPlanId,
      double executionMillis,
      double queueMillis,
      double discardedMillis,
      double lowerBoundMillis,
      double rivalMillis) {}

  public long getStartNanos() {
    return endNanos - (long) (elapsedMillis * 1e6);
  }
}
