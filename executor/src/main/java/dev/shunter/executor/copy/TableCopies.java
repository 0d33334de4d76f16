package dev.shunter.executor.copy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.RangeCopies;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.vector.Batch;
import dev.shunter.scheduler.queue.SiteQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This node's copies of one backend's small tables. An execution reads copies only if the backend
 * has confirmed their versions, in one snapshot, after the execution began. Thread-safe; see
 * journal/table-copies.md.
 */
public final class TableCopies {
  private static final int MAXIMUM_GROUP_COUNT = 1024;

  /** Frees memory, and has no part in validity. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final Connector connector;
  private final CopySessions sessions;
  private final Cache<Table, TableCopy> copies =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterAccess(IDLE_TIMEOUT)
          .maximumWeight(0)
          .<Table, TableCopy>weigher(
              (_, copy) ->
                  Math.clamp(TableCopy.estimateByteCount(copy.getRows()), 1, Integer.MAX_VALUE))
          .build();
  private final Cache<Set<Table>, CopyGroup> groups =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAXIMUM_GROUP_COUNT).build();
  private final LongAdder readCount = new LongAdder();
  private volatile long byteLimit;

  public TableCopies(Connector connector, SiteQueue queue) {
    this.connector = connector;
    sessions = new CopySessions(connector, queue);
  }

  /** Sets the memory of all copies together. It is initially 0, which allows none. */
  public void setByteLimit(long newByteLimit) {
    byteLimit = newByteLimit;
    copies.policy().eviction().orElseThrow().setMaximum(newByteLimit);
    if (connector.findRangeCopies() instanceof RangeCopies ranges) {
      ranges.setByteLimit(newByteLimit);
    }
  }

  public long getByteCount() {
    return copies.policy().eviction().orElseThrow().weightedSize().orElseThrow()
        + (connector.findRangeCopies() instanceof RangeCopies ranges ? ranges.getByteCount() : 0);
  }

  /** Returns how many executions have read copies instead of the backend. */
  public long getReadCount() {
    return readCount.sum();
  }

  /** Drops all copies, since versions can recur in a backend that is restored from a backup. */
  public void discardCopies() {
    copies.invalidateAll();
    if (connector.findRangeCopies() instanceof RangeCopies ranges) {
      ranges.discardCopies();
    }
  }

  /**
   * Returns null unless copies could serve all of {@code fragments}, which must be all that the
   * execution has in this backend.
   *
   * @param startNanos a {@link System#nanoTime} that is not before the start of the query
   */
  public @Nullable CopyRead createRead(
      List<LocalFragment> fragments,
      boolean isMultiStatement,
      Predicate<Table> copyFilter,
      long startNanos) {
    if (byteLimit > 0 && connector.findRangeCopies() instanceof RangeCopies ranges) {
      return createRangeRead(ranges, fragments, isMultiStatement, copyFilter, startNanos);
    }
    if (byteLimit == 0 || !sessions.canBeAwaited()) {
      return null;
    }
    Set<Table> tables = new HashSet<>();
    List<Scan> scans = new ArrayList<>();
    for (LocalFragment fragment : fragments) {
      for (Scan scan : fragment.getScans()) {
        scans.add(scan);
        if (tables.add(scan.table())
            && !(connector.hasTableVersions(scan.table()) && copyFilter.test(scan.table()))) {
          return null;
        }
      }
    }
    return tables.isEmpty()
        ? null
        : new TableCopyRead(
            groups.get(
                tables, _ -> new CopyGroup(List.copyOf(tables), copies, sessions, () -> byteLimit)),
            fragments,
            scans,
            startNanos,
            readCount);
  }

  /** A later statement's keys could miss the copies, and it could not join their snapshot. */
  private @Nullable CopyRead createRangeRead(
      RangeCopies ranges,
      List<LocalFragment> fragments,
      boolean isMultiStatement,
      Predicate<Table> copyFilter,
      long startNanos) {
    LocalFragment fragment = fragments.getFirst();
    if (isMultiStatement || !fragment.getScans().stream().map(Scan::table).allMatch(copyFilter)) {
      return null;
    }
    return context -> {
      Map<Scan, List<Batch>> rows = ranges.readScans(fragment.getPlan(), context, startNanos);
      if (rows == null) {
        return null;
      }
      readCount.increment();
      return (scan, _) -> Objects.requireNonNull(rows.get(scan));
    };
  }
}
