package dev.shunter.planner.fallback;

import dev.shunter.model.Hashes;
import dev.shunter.planner.search.BackendOperator;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.scheduler.fallback.RecentTimeouts;
import java.util.List;
import java.util.OptionalLong;

/**
 * One node's {@link RecentTimeouts}, by statement shape, by main operator and by fallback.
 * Thread-safe.
 */
public final class StatementTimeouts {
  private final RecentTimeouts timeouts = new RecentTimeouts();

  /** The fallbacks that could not read one snapshot, by their statements. */
  private final RecentTimeouts conflicts = new RecentTimeouts();

  void recordCompletion(Statement statement, long nowNanos) {
    listKeys(statement).forEach(key -> timeouts.recordCompletion(key, nowNanos));
  }

  void recordTimeout(Statement statement, long runStartNanos, long nowNanos) {
    listKeys(statement).forEach(key -> timeouts.recordTimeout(key, runStartNanos, nowNanos));
  }

  int countTimeouts(Statement statement, long nowNanos) {
    // One timeout implicates only its own statement, not all others with its operator.
    return Math.max(
        timeouts.countTimeouts(listKeys(statement).getFirst(), nowNanos),
        countOperatorTimeouts(statement, nowNanos) - 1);
  }

  long measureStall(Statement statement, long startNanos) {
    return listKeys(statement).stream()
        .mapToLong(key -> timeouts.measureStall(key, startNanos))
        .max()
        .orElseThrow();
  }

  /**
   * Tests whether {@code statement} has a main operator that has completed nothing since {@code
   * startNanos}.
   */
  boolean isOperatorUnconfirmed(Statement statement, long startNanos) {
    List<Long> keys = listKeys(statement);
    return keys.size() > 1 && !timeouts.hasCompletedSince(keys.getLast(), startNanos);
  }

  int countOperatorTimeouts(Statement statement, long nowNanos) {
    List<Long> keys = listKeys(statement);
    return keys.size() == 1 ? 0 : timeouts.countTimeouts(keys.getLast(), nowNanos);
  }

  OptionalLong tryStartRetry(Statement statement, Object owner, long nowNanos) {
    // Without an operator, the statement may only have waited behind stalled fallbacks.
    List<Long> keys = listKeys(statement);
    return keys.size() == 1
        ? OptionalLong.empty()
        : timeouts.tryStartRetry(keys.getLast(), owner, nowNanos);
  }

  void finishRetry(Statement statement, Object owner) {
    timeouts.finishRetry(listKeys(statement).getLast(), owner);
  }

  void recordFallback(PhysicalPlan plan, boolean hasCompleted, long runStartNanos, long nowNanos) {
    if (hasCompleted) {
      timeouts.recordCompletion(plan.getCentralWork().shape(), nowNanos);
      conflicts.recordCompletion(hashStatements(plan), nowNanos);
    } else {
      timeouts.recordTimeout(plan.getCentralWork().shape(), runStartNanos, nowNanos);
    }
  }

  boolean hasFallbackCompletedSince(PhysicalPlan plan, long startNanos) {
    return timeouts.hasCompletedSince(plan.getCentralWork().shape(), startNanos);
  }

  boolean hasTimedOutOperator(PhysicalPlan plan, long nowNanos) {
    return plan.getStatements().stream()
        .anyMatch(each -> countOperatorTimeouts(each, nowNanos) > 0);
  }

  boolean hasFallbackFailed(PhysicalPlan plan, long nowNanos) {
    return timeouts.countTimeouts(plan.getCentralWork().shape(), nowNanos) > 0;
  }

  void recordConflict(PhysicalPlan fallback, long startNanos, long nowNanos) {
    conflicts.recordTimeout(hashStatements(fallback), startNanos, nowNanos);
  }

  boolean hasConflict(PhysicalPlan fallback, long nowNanos) {
    return conflicts.countTimeouts(hashStatements(fallback), nowNanos) > 0;
  }

  private static long hashStatements(PhysicalPlan plan) {
    return plan.getStatements().stream()
        .mapToLong(statement -> listKeys(statement).getFirst())
        .reduce(0, Hashes::combine);
  }

  private static List<Long> listKeys(Statement statement) {
    long backendHash = Hashes.hashText(statement.remote().backend());
    long shapeKey = Hashes.combine(backendHash, statement.work().shape());
    List<BackendOperator> operators = BackendOperator.listOperators(statement.remote());
    return operators.isEmpty()
        ? List.of(shapeKey)
        : List.of(
            shapeKey, Hashes.combine(backendHash, operators.getFirst().kind().name().hashCode()));
  }
}
