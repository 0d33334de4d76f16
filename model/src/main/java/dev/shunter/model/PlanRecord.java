package dev.shunter.model;

/**
 * The measurements of one plan in one query class.
 *
 * @param placement the planner's encoding, from which any node rebuilds the plan
 * @param runCount the completed runs; while it is 0, both means are lower bounds
 * @param logCost the recent mean logarithm of the plan's cost in nanoseconds, without the load
 * @param logElapsed the recent mean logarithm of its latency, with the load
 * @param formerLogCost its lowest baseline as the incumbent; infinite if it never was
 * @param rivalLogElapsed the incumbent's lowest {@code logElapsed} at any pair of {@code
 *     comparison}
 * @param comparison its test against the incumbent
 * @param idleMillis for how long the class has been in use since the plan last ran
 * @param retestMillis a rejected plan runs again once {@code idleMillis} times its expected saving
 *     reaches this; 0 if it {@linkplain #isStale is stale}
 */
public record PlanRecord(
    long planId,
    byte[] placement,
    long runCount,
    float logCost,
    float logElapsed,
    float formerLogCost,
    float rivalLogElapsed,
    PlanComparison comparison,
    long idleMillis,
    long retestMillis,
    long updateTime) {
  /**
   * Tests whether the plan has had no pair with the incumbent since that one's speed last changed.
   */
  public boolean isStale() {
    return retestMillis == 0;
  }
}
