package dev.shunter.planner.race;

import dev.shunter.planner.search.BackendOperator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Admits one incumbent at a time to an operator that stalls, to find out whether it still does.
 * Thread-safe.
 */
public final class StallRetests {
  /** Keeps the retests of all planners together from occupying a backend's workers. */
  private static final long INTERVAL_AFTER_FAILURE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Set<BackendOperator> runningOperators = new HashSet<>();
  private final Map<BackendOperator, Long> failureNanos = new HashMap<>();

  /** If it returns true, the caller must call {@link #finishRetest}. */
  synchronized boolean tryStartRetest(BackendOperator operator, long nowNanos) {
    Long lastFailureNanos = failureNanos.get(operator);
    return (lastFailureNanos == null || nowNanos - lastFailureNanos > INTERVAL_AFTER_FAILURE_NANOS)
        && runningOperators.add(operator);
  }

  synchronized void finishRetest(BackendOperator operator, boolean hasCompleted, long nowNanos) {
    runningOperators.remove(operator);
    if (!hasCompleted) {
      failureNanos.put(operator, nowNanos);
    }
  }
}
