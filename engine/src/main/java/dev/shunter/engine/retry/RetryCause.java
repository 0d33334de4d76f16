package dev.shunter.engine.retry;

import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;

/** Why a run did not answer its query, although another may. */
public sealed interface RetryCause {
  /**
   * A table, an inferred column or a view with hidden rows has changed since the analysis.
   *
   * @param error what the client gets if the query is not repeated
   */
  record ChangedDefinition(SqlException error) implements RetryCause {}

  /** A view or a backend's primary changed during the run. A statement reports it at most once. */
  record ChangedView() implements RetryCause {}

  /** The query has a further form, lazier or with shared scans, that may avoid the run's error. */
  record UntriedForm() implements RetryCause {}

  /** A driver's timeout expired while this process was paused. */
  record ProcessPause() implements RetryCause {}

  /** A model that was published during the run forbids its plan. */
  record NewerModel() implements RetryCause {}

  /** Copies lacked rows or, if {@code isCovered}, the local plan exceeded its limits. */
  record AbandonedLocalPlan(boolean isCovered) implements RetryCause {}

  /** {@code attemptNanos} is the duration of all runs of the attempt so far. */
  record LostSnapshot(SnapshotChangedException error, long attemptNanos) implements RetryCause {}

  /** The run has read copies that are damaged, or whose rows differ from its snapshot. */
  record OutdatedCopy() implements RetryCause {}

  /** {@code backend} cannot evaluate a fragment, and will get a smaller one. */
  record RejectedPushdown(String backend) implements RetryCause {}

  /** An operator may have caused the run's error, and the next plan will avoid it. */
  record FailedOperator() implements RetryCause {}

  /** A fragment had far more or fewer rows than the plan expects. */
  record WrongEstimate() implements RetryCause {}

  /** The run has timed out, or was a fallback and has failed, so its sequence has a next step. */
  record ReplacedStep() implements RetryCause {}
}
