package dev.shunter.connector.neo4j;

import static dev.shunter.core.connector.RepeatTimeBudget.SHORT_READ_NANOS;

import dev.shunter.connector.neo4j.schema.GraphTable;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.TypeKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Decides how the statements that read all rows of small tables run beside writers. With less
 * pushed they run as concurrent parts, and as bare scans they are equal, so that one proven repeat
 * serves all waiting queries; see journal/bugs/HIST7-neo4j-reads-wait-beside-writes.md.
 * Thread-safe.
 */
final class SmallScans {
  /** The time in which concurrent parts read the tables of {@link TableSizes#areSmall}. */
  private static final long SCAN_NANOS = Duration.ofMillis(20).toNanos();

  /** The longest backoff, in multiples of the duration of the failed repeat. */
  private static final int BACKOFF_FACTOR = 3;

  private static final Set<TypeKind> FIXED_WIDTH_KINDS =
      EnumSet.of(
          TypeKind.BOOLEAN,
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.DOUBLE,
          TypeKind.NUMERIC,
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ,
          TypeKind.INTERVAL,
          TypeKind.UUID);

  private final TableSizes tableSizes;
  private final BookmarkCache bookmarks;
  private final RepeatQueue queue = new RepeatQueue();

  /** The duration of the latest repeat in {@link #queue} if it overlapped a commit, else 0. */
  private volatile long failedRepeatNanos;

  SmallScans(TableSizes tableSizes, BookmarkCache bookmarks) {
    this.tableSizes = tableSizes;
    this.bookmarks = bookmarks;
  }

  RepeatQueue getQueue() {
    return queue;
  }

  /**
   * Tests whether {@code fragment} reads all rows of a table that has several parts, and bare scans
   * of it and of its session's {@code plannedFragments} would be a short read.
   */
  boolean isSmallScan(Neo4jFragment fragment, List<PlanNode> plannedFragments) {
    if (!fragment.isFullScan()) {
      return false;
    }
    List<PlanNode.Scan> ownScans = listScans(List.of(fragment.plan()));
    List<PlanNode.Scan> scans =
        Stream.concat(ownScans.stream(), listScans(plannedFragments).stream()).toList();
    return ownScans.stream().anyMatch(this::hasParts)
        && tableSizes.areSmall(scans.stream().map(SmallScans::getDeclaration))
        && scans.stream().noneMatch(scan -> getDeclaration(scan).isVersioned())
        && scans.stream().filter(this::hasParts).allMatch(SmallScans::hasFixedWidth);
  }

  /** Tests whether a further repeat would have to wait for another session's. */
  boolean hasBacklog() {
    return queue.isContended() && bookmarks.hasRecentCommit();
  }

  /** Tests whether scans fit between commits, and take at most half of {@code durationNanos}. */
  boolean areFasterThan(long durationNanos) {
    return durationNanos > 2 * SCAN_NANOS && bookmarks.fitsBetweenCommits(SCAN_NANOS);
  }

  void recordRepeat(long durationNanos, boolean isProven) {
    failedRepeatNanos = isProven ? 0 : Math.min(durationNanos, SHORT_READ_NANOS);
  }

  /**
   * Returns the delay of the next repeat. Parts that are too slow for the intervals between commits
   * lack processors, which the repeats of all planners take from each other.
   */
  long drawBackoffNanos() {
    long nanos = failedRepeatNanos;
    return nanos == 0 || bookmarks.fitsBetweenCommits(nanos)
        ? 0
        : ThreadLocalRandom.current().nextLong(BACKOFF_FACTOR * nanos);
  }

  /** Returns the expected duration of the next repeat. */
  long estimateRepeatNanos() {
    return Math.max(failedRepeatNanos, SCAN_NANOS);
  }

  private boolean hasParts(PlanNode.Scan scan) {
    return tableSizes.choosePartCount(List.of(getDeclaration(scan))) > 1;
  }

  private static boolean hasFixedWidth(PlanNode.Scan scan) {
    return scan.columns().stream()
        .allMatch(column -> FIXED_WIDTH_KINDS.contains(column.type().kind()));
  }

  private static TableDeclaration getDeclaration(PlanNode.Scan scan) {
    return GraphTable.getDeclaration(scan.table());
  }

  private static List<PlanNode.Scan> listScans(List<PlanNode> fragments) {
    List<PlanNode.Scan> scans = new ArrayList<>();
    for (PlanNode fragment : fragments) {
      Plans.visitAll(
          fragment,
          node -> {
            if (node instanceof PlanNode.Scan scan) {
              scans.add(scan);
            }
          });
    }
    return scans;
  }
}
