package dev.shunter.planner.search;

import dev.shunter.model.SiteTraffic;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.List;

/**
 * The predicted times of a plan's statements in one backend, which all need the same snapshot.
 *
 * @param startNanos when the first of them starts
 * @param endNanos when the last of them ends
 */
record SessionStatements(int count, double startNanos, double endNanos, double sumNanos) {
  static final SessionStatements NONE = new SessionStatements(0, Double.POSITIVE_INFINITY, 0, 0);

  /** A query fails after about this many runs. */
  private static final double MAXIMUM_RUN_COUNT = 9;

  /** Collects the statements of the steps that lead to {@code state}. */
  static SessionStatements collect(SearchState state, String backend) {
    SessionStatements statements = NONE;
    for (SearchState visited = state; visited != null; visited = visited.parent()) {
      statements = statements.addAll(visited.annotations(), backend);
    }
    return statements;
  }

  SessionStatements addAll(List<? extends PlanAnnotation> annotations, String backend) {
    SessionStatements statements = this;
    for (PlanAnnotation annotation : annotations) {
      if (annotation instanceof Statement statement
          && statement.remote().backend().equals(backend)) {
        statements = statements.add(statement);
      }
    }
    return statements;
  }

  SessionStatements add(Statement statement) {
    return new SessionStatements(
        count + 1,
        Math.min(startNanos, statement.startNanos()),
        Math.max(endNanos, statement.startNanos() + statement.nanos()),
        sumNanos + statement.nanos());
  }

  /**
   * A connector repeats a single statement itself, so that statement's time includes its retries.
   */
  double getSnapshotNanos() {
    return count > 1 ? endNanos - startNanos : 0;
  }

  double estimateRetryCount(SiteTraffic traffic) {
    return Math.min(MAXIMUM_RUN_COUNT, 1 / traffic.getSnapshotSurvival(getSnapshotNanos())) - 1;
  }
}
