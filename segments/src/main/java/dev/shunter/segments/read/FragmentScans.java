package dev.shunter.segments.read;

import dev.shunter.core.connector.UnloadedDuration;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The scans of a fragment, and what its executions have shown about them. Thread-safe. */
public final class FragmentScans {
  private static final int WAIT_COUNT_PER_CONFLICT = 32;
  private static final int MAXIMUM_WAIT_COUNT = 256;

  /** Local work up to this estimate is not compared with the statement's duration. */
  private static final long UNCOMPARED_NANOS = Duration.ofMillis(100).toNanos();

  /** The same for a fragment that a backend may answer from the end of an index. */
  private static final long UNCOMPARED_SHORTCUT_NANOS = Duration.ofMillis(3).toNanos();

  private final FragmentLeaves leaves;
  private final List<@Nullable FilteredScan> scans = new ArrayList<>();
  private final UnloadedDuration statementDuration = new UnloadedDuration();

  /** By the binary logarithm of the estimated local work. */
  private final Map<Integer, UnloadedDuration> largeStatementDurations = new ConcurrentHashMap<>(0);

  private final AtomicInteger remainingWaitCount = new AtomicInteger();
  private boolean mayHaveShortcut;
  private volatile boolean wasHit;

  public FragmentScans(PlanNode fragment) {
    leaves = new FragmentLeaves(fragment);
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
    Plans.visitAll(
        fragment,
        node ->
            mayHaveShortcut |=
                node instanceof PlanNode.Limit
                    || node instanceof PlanNode.Apply
                    || (node instanceof PlanNode.Aggregate aggregate
                        && aggregate.keys().isEmpty()));
  }

  /**
   * Tests whether {@code node} is a sent table, or a scan with the filter directly above it. The
   * leaves of a fragment are numbered in the order in which {@link Plans#mapChildren} reaches them.
   */
  public static boolean isLeaf(PlanNode node) {
    return FragmentLeaves.isLeaf(node);
  }

  /** Tests whether segments served the latest execution. */
  public boolean wasHit() {
    return wasHit;
  }

  void recordOutcome(boolean isHit) {
    if (wasHit != isHit) {
      wasHit = isHit;
    }
  }

  FragmentLeaves getLeaves() {
    return leaves;
  }

  /** Returns an entry for each leaf, which is null for a sent table. */
  List<@Nullable FilteredScan> getScans() {
    return scans;
  }

  /** Returns the duration of those statements that would take about {@code localNanos} here. */
  UnloadedDuration getStatementDuration(long localNanos) {
    return isCompared(localNanos)
        ? largeStatementDurations.computeIfAbsent(
            Long.numberOfLeadingZeros(localNanos), _ -> new UnloadedDuration())
        : statementDuration;
  }

  /** Tests whether the statement is much faster than {@code localNanos}, or has to be measured. */
  boolean prefersStatement(long localNanos) {
    return isCompared(localNanos) && 2 * getStatementDuration(localNanos).getNanos() < localNanos;
  }

  /** Records that rows changed between a read and its barrier, so that the query ran again. */
  void recordConflict() {
    remainingWaitCount.updateAndGet(
        count -> Math.min(MAXIMUM_WAIT_COUNT, count + WAIT_COUNT_PER_CONFLICT));
  }

  /** Tests whether this execution should wait for its barrier before it reads. */
  boolean takeBarrierWait() {
    return remainingWaitCount.get() > 0 && remainingWaitCount.getAndDecrement() > 0;
  }

  private boolean isCompared(long localNanos) {
    return localNanos > (mayHaveShortcut ? UNCOMPARED_SHORTCUT_NANOS : UNCOMPARED_NANOS);
  }
}
