package dev.shunter.connector.neo4j;

import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SpareConnections;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats reads until the latest result of each is proven for one and the same committed state.
 * Used by one thread at a time; see journal/neo4j-snapshots.md.
 */
final class SnapshotProof {
  /** Less work does not repay another thread and connection. */
  private static final long MINIMUM_NANOS_PER_CONNECTION = Duration.ofMillis(2).toNanos();

  private static final int EXPECTED_CONNECTION_COUNT = 4;
  private static final int QUEUEING_FACTOR = 10;

  /**
   * A committed state.
   *
   * @param versions of that state, if they were needed
   */
  record State(String bookmark, @Nullable TableVersions versions) {
    boolean proves(StatementRead read) {
      return read.getProvenBookmarks().contains(bookmark);
    }
  }

  private final StatementRunner runner;
  private final SessionOptions options;
  private final RepeatBudget budget;

  SnapshotProof(StatementRunner runner, SessionOptions options) {
    this.runner = runner;
    this.options = options;
    budget = new RepeatBudget(runner.getBackend().getName());
  }

  /**
   * Returns a state that proves all of {@code reads}, except for long, delivered ones whose tables
   * are known to have changed, since the query must run those again in any case.
   */
  State proveReads(List<StatementRead> reads) {
    reads.forEach(read -> read.proveAbortedResult(runner));
    Set<String> commonBookmarks = new HashSet<>(reads.getFirst().getProvenBookmarks());
    reads.forEach(read -> commonBookmarks.retainAll(read.getProvenBookmarks()));
    if (!commonBookmarks.isEmpty()) {
      return new State(commonBookmarks.iterator().next(), null);
    }
    while (true) {
      State state = readState(reads);
      List<StatementRead> pendingReads =
          reads.stream()
              .filter(read -> needsRepeat(read, state))
              // Only the reads without versions need an interval without commits.
              .sorted(
                  Comparator.comparing(StatementRead::isVersioned)
                      .thenComparingLong(read -> -read.getDurationNanos()))
              .toList();
      if (!pendingReads.isEmpty()) {
        repeatReads(pendingReads, state);
      }
      if (pendingReads.stream().allMatch(state::proves)) {
        return state;
      }
    }
  }

  /**
   * Uses {@code ownCount} connections of the session, and borrows up to {@code desiredCount} in
   * all.
   */
  void runConcurrently(
      List<StatementRead> reads,
      int desiredCount,
      int ownCount,
      boolean isShort,
      Consumer<StatementRead> action) {
    if (desiredCount == 1) {
      reads.forEach(action);
      return;
    }
    SpareConnections lender =
        isShort ? options.spareConnections()::borrowWithPriority : options.spareConnections();
    lender.borrowConnections(
        desiredCount - ownCount,
        borrowedCount ->
            ParallelTasks.runTasks(
                reads.size(),
                ownCount + borrowedCount,
                () -> {},
                index -> action.accept(reads.get(index))));
  }

  static long sumDurations(List<StatementRead> reads) {
    return reads.stream().mapToLong(StatementRead::getDurationNanos).sum();
  }

  private State readState(List<StatementRead> reads) {
    if (reads.stream().noneMatch(StatementRead::isVersioned)) {
      return new State(runner.chooseBookmark(sumDurations(reads)), null);
    }
    TableVersions versions = TableVersions.readVersions(runner, null);
    reads.forEach(read -> read.extendProof(versions));
    return new State(versions.getBookmark(), versions);
  }

  private static boolean needsRepeat(StatementRead read, State state) {
    boolean isCertainToDiffer =
        state.versions != null && read.isDelivered() && read.isOutdated(state.versions);
    return !state.proves(read)
        && (!isCertainToDiffer || RepeatBudget.isShort(read.getDurationNanos()));
  }

  /** Stops at the first read that overlaps a commit. */
  private void repeatReads(List<StatementRead> reads, State state) {
    long totalNanos = sumDurations(reads);
    long longestNanos = reads.stream().mapToLong(StatementRead::getDurationNanos).max().orElse(0);
    int desiredCount =
        Math.clamp(
            Math.round((double) totalNanos / Math.max(longestNanos, MINIMUM_NANOS_PER_CONNECTION)),
            1,
            reads.size());
    long expectedNanos = totalNanos / Math.min(desiredCount, EXPECTED_CONNECTION_COUNT);
    boolean isShort = RepeatBudget.isShort(expectedNanos) || isDominatedByQueueing(expectedNanos);
    if (isShort) {
      budget.admitShortRepeat();
    } else {
      budget.admitLongRepeat(expectedNanos, () -> isUnchanged(reads, state));
    }
    AtomicBoolean hasFailed = new AtomicBoolean();
    runConcurrently(
        reads,
        desiredCount,
        Math.min(desiredCount, options.connectionCount()),
        isShort,
        read -> {
          if (!hasFailed.get()) {
            read.runStatement(runner, state.bookmark, state.versions, null);
            hasFailed.compareAndSet(false, !state.proves(read));
          }
        });
  }

  /** Tests whether a trivial statement takes a similar time, as on a server that is warming up. */
  private boolean isDominatedByQueueing(long durationNanos) {
    long startNanos = System.nanoTime();
    runner.readBookmark();
    return durationNanos < QUEUEING_FACTOR * (System.nanoTime() - startNanos);
  }

  private boolean isUnchanged(List<StatementRead> reads, State state) {
    TableVersions earlier = state.versions;
    if (earlier == null || !reads.stream().allMatch(StatementRead::isVersioned)) {
      return runner.readBookmark().equals(state.bookmark);
    }
    TableVersions versions = TableVersions.readVersions(runner, null);
    return reads.stream()
        .allMatch(read -> versions.isUnchanged(earlier, read.getStatement().tables()));
  }
}
