package dev.shunter.engine.retry;

import dev.shunter.core.error.SqlException;
import dev.shunter.engine.retry.RetryCause.AbandonedLocalPlan;
import dev.shunter.engine.retry.RetryCause.ChangedDefinition;
import dev.shunter.engine.retry.RetryCause.ChangedView;
import dev.shunter.engine.retry.RetryCause.FailedOperator;
import dev.shunter.engine.retry.RetryCause.LostSnapshot;
import dev.shunter.engine.retry.RetryCause.NewerModel;
import dev.shunter.engine.retry.RetryCause.OutdatedCopy;
import dev.shunter.engine.retry.RetryCause.ProcessPause;
import dev.shunter.engine.retry.RetryCause.RejectedPushdown;
import dev.shunter.engine.retry.RetryCause.ReplacedStep;
import dev.shunter.engine.retry.RetryCause.UntriedForm;
import dev.shunter.engine.retry.RetryCause.WrongEstimate;
import java.util.List;

/**
 * Decides whether a query runs again, and from which step. Only the causes that writers can repeat
 * without end have a budget. The others add a restriction, or end with the statement's deadline.
 */
public final class RetryPolicy {
  /** An inferred schema can widen once for each value that does not fit it. */
  private static final int MAXIMUM_DEFINITION_RETRY_COUNT = 3;

  private static final int MAXIMUM_SNAPSHOT_RETRY_COUNT = 8;

  /** What follows a cause. */
  public sealed interface Action {}

  /** The step from which the query continues. */
  public enum Retry implements Action {
    /** Binds the query's current form, for a new attempt. */
    REANALYZE,
    /** Chooses another plan for the same request, for a new attempt. */
    REPLAN,
    /** Continues the attempt, which keeps its measurements and restrictions. */
    RERUN
  }

  /** The attempt or the statement ends with {@code error}. */
  public record Fail(SqlException error) implements Action {}

  private RetryPolicy() {}

  /**
   * Returns the action for {@code cause}.
   *
   * @param history the earlier causes: the attempt's for a {@link Retry#RERUN}, otherwise the
   *     statement's
   */
  public static Action decideRetry(RetryCause cause, List<RetryCause> history) {
    return switch (cause) {
      case ChangedDefinition(var error) ->
          allowsChangedDefinition(history) ? Retry.REANALYZE : new Fail(error);
      case ChangedView _, UntriedForm _, ProcessPause _, NewerModel _ -> Retry.REANALYZE;
      case AbandonedLocalPlan _ -> Retry.REPLAN;
      case LostSnapshot(var error, long attemptNanos) ->
          error.isPreemption()
                  || (error.isRetryable()
                      && countConflicts(history) < computeSnapshotRetryLimit(attemptNanos))
              ? Retry.RERUN
              : new Fail(error);
      case OutdatedCopy _, RejectedPushdown _, FailedOperator _, WrongEstimate _, ReplacedStep _ ->
          Retry.RERUN;
    };
  }

  /** Tests whether a search for a {@link ChangedDefinition} could still lead to a retry. */
  public static boolean allowsChangedDefinition(List<RetryCause> history) {
    return history.stream().filter(ChangedDefinition.class::isInstance).count()
        < MAXIMUM_DEFINITION_RETRY_COUNT;
  }

  /** Counts the snapshots that were lost to writers. */
  public static long countConflicts(List<RetryCause> history) {
    return history.stream()
        .filter(cause -> cause instanceof LostSnapshot lost && !lost.error().isPreemption())
        .count();
  }

  /**
   * Each second of work halves the limit, down to two retries, of which one can change the plan.
   */
  private static int computeSnapshotRetryLimit(long attemptNanos) {
    return Math.max(
        2, (int) Math.ceil(MAXIMUM_SNAPSHOT_RETRY_COUNT / Math.pow(2, attemptNanos / 1e9)));
  }
}
