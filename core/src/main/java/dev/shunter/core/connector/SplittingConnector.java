package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.plan.PreparedFragment;

/**
 * A connector whose backend has no compute, and whose scans any planner can read in disjoint parts,
 * the splits. It passes the fragments that it cannot translate to its distributor.
 */
public interface SplittingConnector extends Connector {
  void setDistributor(FragmentDistributor distributor);

  /** Tests, without I/O, whether {@code table} is large enough for several splits. */
  boolean canSplit(Table table);

  /**
   * Prepares a fragment whose only column holds, as bytea, the splits of {@code scan} in the
   * session's snapshot. There are about {@code desiredCount}, or fewer if they would be small.
   */
  PreparedFragment prepareSplitListing(PreparedFragment scan, int desiredCount);

  /** Restricts {@code scan} to a split that this or another planner has listed. */
  PreparedFragment prepareSplit(PreparedFragment scan, byte[] split);
}
