package dev.shunter.model;

/**
 * The measurements of one plan in one query class.
 *
 * @param placement the planner's encoding, from which any node rebuilds the plan
 * @param runCount the completed runs; while it is 0, both means are lower bounds
 * @param logCost the recent mean logarithm of the plan's cost in nanoseconds, without the load
 * @param logElapsed the recent mean logarithm of its latency, with the load
 * @param formerLogCost its lowest baseline as the incumbent; infinite if it never was
 * @param comparison its test against the incumbent since the last drift
 * @param idleMillis for how long the class has been in use since the plan last ran
 * @param retestMillis a rejected plan runs again once {@code idleMillis} times its expected saving
 *     reaches this
 */
public record PlanRecord(
    long planId,
    byte[] placement,
    long runCount,
    float logCost,
    float logElapsed,
    float formerLogCost,
    PlanComparison comparison,
    long idleMillis,
    long retestMillis,
    long updateTime) {}
