package dev.shunter.bench.slowdown;

import dev.shunter.bench.workload.Query;

/** Gives the time of one plan for one query's parameters, without load. */
@FunctionalInterface
public interface PlanTimer {
  /** Returns about {@code timeoutMillis} for a slower plan, and NaN for one that cannot be run. */
  double measureMillis(Query query, String planId, double timeoutMillis);
}
