package dev.shunter.segments.read;

import dev.shunter.core.connector.UnloadedDuration;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The scans of a fragment, and what its executions have shown about them. Thread-safe. */
public final class FragmentScans {
  private static final int PREDICTIVE_HIT_COUNT = 3;

  private final FragmentLeaves leaves;
  private final boolean isLimitedScan;
  private final List<@Nullable FilteredScan> scans = new ArrayList<>();
  private final UnloadedDuration statementDuration = new UnloadedDuration();
  private final AtomicLong recentStatementNanos = new AtomicLong();
  private final AtomicInteger hitStreak = new AtomicInteger();

  public FragmentScans(PlanNode fragment) {
    leaves = new FragmentLeaves(fragment);
    isLimitedScan = leaves.getLeaves().size() == 1 && hasLimit(fragment);
    for (PlanNode leaf : leaves.getLeaves()) {
      scans.add(
          switch (leaf) {
            case PlanNode.Scan scan -> new FilteredScan(scan, null, Set.of());
            case PlanNode.Filter filter ->
                new FilteredScan(
                    (PlanNode.Scan) filter.input(), filter, leaves.getCorrelatedIndexes());
            default -> null;
          });
    }
  }

  /**
   * Tests whether {@code node} is a sent table, or a scan with the filter directly above it. The
   * leaves of a fragment are numbered in the order in which {@link Plans#mapChildren} reaches them.
   */
  public static boolean isLeaf(PlanNode node) {
    return FragmentLeaves.isLeaf(node);
  }

  /** Tests whether segments have served the last few executions. */
  public boolean expectsHit() {
    return hitStreak.get() >= PREDICTIVE_HIT_COUNT;
  }

  void recordOutcome(boolean isHit) {
    if (!isHit) {
      hitStreak.set(0);
    } else if (!expectsHit()) {
      hitStreak.incrementAndGet();
    }
  }

  /** Tests whether the fragment has one leaf, and may end before that has read all its chunks. */
  boolean isLimitedScan() {
    return isLimitedScan;
  }

  private static boolean hasLimit(PlanNode node) {
    return node instanceof PlanNode.Limit
        || Plans.getChildren(node).stream().anyMatch(FragmentScans::hasLimit);
  }

  FragmentLeaves getLeaves() {
    return leaves;
  }

  /** Returns an entry for each leaf, which is null for a sent table. */
  List<@Nullable FilteredScan> getScans() {
    return scans;
  }

  UnloadedDuration getStatementDuration() {
    return statementDuration;
  }

  /** Returns the duration of the latest statements under their load; 0 before the first. */
  long getRecentStatementNanos() {
    return recentStatementNanos.get();
  }

  void recordStatement(long nanos) {
    statementDuration.addSample(nanos);
    recentStatementNanos.updateAndGet(recent -> recent == 0 ? nanos : (3 * recent + nanos) / 4);
  }
}
