package dev.shunter.core.connector;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import org.jspecify.annotations.Nullable;

/** Runs the operators above a {@link SplittingConnector}'s scan on all planners. */
public interface FragmentDistributor {
  /** A fragment whose execution the connector's session delegates. */
  interface DistributedFragment extends PreparedFragment {
    /** As {@link BackendSession#executeFragment}; ends when the arguments' context is cancelled. */
    void executeIn(
        BackendSession session, FragmentArguments arguments, long deadlineNanos, BatchSink sink);
  }

  /** As {@link Connector#prepareFragment}. */
  @Nullable DistributedFragment prepareFragment(PlanNode fragment, SplittingConnector connector);
}
