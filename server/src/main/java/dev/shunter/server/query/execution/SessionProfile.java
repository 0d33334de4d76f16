package dev.shunter.server.query.execution;

import dev.shunter.model.Model;
import dev.shunter.planner.Policy;
import org.jspecify.annotations.Nullable;

/** What the query engine remembers between one session's queries. Used by one query at a time. */
public final class SessionProfile {
  private static final double BULK_LOG_RATIO = Math.log(3);

  /** One report does not change the kind of a pooled connection that mostly runs look-ups. */
  private static final int AVERAGED_QUERY_COUNT = 8;

  /** A new session starts as if it had run one typical query. */
  private int queryCount = 1;

  private double meanLogRatio;
  private long lastElapsedNanos;
  private long lastEndNanos;
  private @Nullable Model frozenModel;

  /**
   * Records a query, and tests whether it is a bulk query: one that is not small, in a session
   * whose queries are large on average. Measured times would make every session look so under
   * overload.
   *
   * @param relativeLogCost the logarithm of its expected cost over that of the node's typical query
   */
  public boolean addQuery(double relativeLogCost) {
    queryCount = Math.min(AVERAGED_QUERY_COUNT, queryCount + 1);
    meanLogRatio += (relativeLogCost - meanLogRatio) / queryCount;
    return relativeLogCost > 0 && meanLogRatio > BULK_LOG_RATIO;
  }

  public void recordCompletion(long elapsedNanos, long endNanos) {
    lastElapsedNanos = elapsedNanos;
    lastEndNanos = endNanos;
  }

  /** Tests whether a query follows the last so closely that it probably waited in the client. */
  public boolean isBackToBack(long nowNanos) {
    return nowNanos - lastEndNanos < lastElapsedNanos / 2;
  }

  /** Returns the model to plan with: under {@code frozen}, that of the first such query. */
  public Model selectModel(Policy policy, Model currentModel) {
    if (policy.kind() != Policy.Kind.FROZEN) {
      frozenModel = null;
      return currentModel;
    }
    if (frozenModel == null) {
      frozenModel = currentModel;
    }
    return frozenModel;
  }
}
