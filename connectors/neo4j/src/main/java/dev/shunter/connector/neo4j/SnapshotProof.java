package dev.shunter.connector.neo4j;

import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.RepeatTimeBudget;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.SpareConnections;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Repeats reads until the latest result of each is proven for one and the same committed state.
 * Used by one thread at a time; see journal/neo4j-snapshots.md.
 */
final class SnapshotProof {
  /** Less work does not repay another thread and connection. */
  private static final int ROUND_TRIP_COUNT_PER_CONNECTION = 4;

  /** Neo4j stops reading a connection with 100 queued messages, which could block both sides. */
  private static final int MAXIMUM_PIPELINE_LENGTH = 16;

  private static final int EXPECTED_CONNECTION_COUNT = 4;

  /** A read of 150 ms does the work of several hundred trivial statements. */
  private static final int SERVER_DELAY_FACTOR = 200;

  /** Repeats outside the queue run beside each other, and take longer than a read's fastest run. */
  private static final int CONTENTION_FACTOR = 4;

  /** The repeats that do not wait for the {@link RepeatQueue} if they are likely to succeed. */
  private static final int IMMEDIATE_REPEAT_COUNT = 2;

  /** A restarted server is slow, but the backlog of repeats drains once it is warm. */
  private static final long WARM_UP_LIMIT_NANOS = Duration.ofSeconds(20).toNanos();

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
  private final SmallScans smallScans;
  private @Nullable RepeatQueue queue;

  /** The expected durations of the repeats so far. */
  private long repeatNanos;

  SnapshotProof(StatementRunner runner, SessionOptions options) {
    this.runner = runner;
    this.options = options;
    smallScans = runner.getBackend().getSmallScans();
    budget = new RepeatBudget(runner.getBackend().getName());
  }

  /**
   * Returns a state that proves all of {@code reads}, except for long, delivered ones whose tables
   * are known to have changed, since the query must run those again in any case.
   */
  State proveReads(List<StatementRead> reads) {
    reads.forEach(read -> read.proveAbortedResult(runner));
    if (findCommonState(reads) instanceof State state) {
      return state;
    }
    options.repeatBudget().startCharge();
    try {
      return repeatUntilProven(reads);
    } catch (SnapshotChangedException failure) {
      if (!failure.isRetryable()
          && reads.stream().anyMatch(StatementRead::hasSlowOperators)
          && runner
              .getBackend()
              .getTableSizes()
              .areSmall(reads.stream().flatMap(read -> read.getStatement().tables().stream()))) {
        throw createRejection(failure.getBackend());
      }
      throw failure;
    } finally {
      options.repeatBudget().stopCharge();
      leaveQueue();
    }
  }

  static PushdownRejectedException createRejection(String backendName) {
    return new PushdownRejectedException(
        backendName, "only scans of these tables fit between two commits");
  }

  private static @Nullable State findCommonState(List<StatementRead> reads) {
    Set<String> bookmarks = new HashSet<>(reads.getFirst().getProvenBookmarks());
    reads.forEach(read -> bookmarks.retainAll(read.getProvenBookmarks()));
    return bookmarks.isEmpty() ? null : new State(bookmarks.iterator().next(), null);
  }

  private State repeatUntilProven(List<StatementRead> reads) {

    for (int repeatCount = 0; ; repeatCount++) {
      rejectSlowOperators(reads);
      if (isLatencyBound(reads) || needsRemainingTime(sumDurations(reads))) {
        leaveQueue();
      } else if (!allowsImmediateRepeat(reads, repeatCount)) {
        waitForQueue(reads);
        if (findCommonState(reads) instanceof State state) {
          return state;
        }
        if (ownsScanQueue() && !options.repeatBudget().isExhausted()) {
          LockSupport.parkNanos(smallScans.drawBackoffNanos());
          runner.waitForImminentCommit(smallScans.estimateRepeatNanos());
        }
      }
      State state = readState(reads);
      long startNanos = System.nanoTime();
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
      boolean isProven = pendingReads.stream().allMatch(state::proves);
      if (ownsScanQueue()) {
        smallScans.recordRepeat(System.nanoTime() - startNanos, isProven);
      }
      if (isProven) {
        if (queue != null) {
          queue.shareResults(pendingReads, startNanos);
        }
        return state;
      }
    }
  }

  /**
   * Calls {@code action} with the number of connections that it may use: {@code ownCount} of the
   * session, and borrowed ones up to {@code desiredCount} in all.
   */
  void borrowConnections(int desiredCount, int ownCount, boolean isShort, IntConsumer action) {
    if (desiredCount == ownCount) {
      action.accept(ownCount);
      return;
    }
    SpareConnections lender =
        isShort ? options.spareConnections()::borrowWithPriority : options.spareConnections();
    lender.borrowConnections(desiredCount - ownCount, count -> action.accept(ownCount + count));
  }

  static long sumDurations(List<StatementRead> reads) {
    return reads.stream().mapToLong(StatementRead::getDurationNanos).sum();
  }

  /** Replaces a small scan that is unlikely to fit between two commits by concurrent parts. */
  private void rejectSlowOperators(List<StatementRead> reads) {
    if (!smallScans.hasBacklog()) {
      return;
    }
    for (StatementRead read : reads) {
      if (read.isSmallScan()
          && read.isRejectable()
          && smallScans.areFasterThan(read.getDurationNanos())
          && !runner.getBackend().getBookmarks().fitsBetweenCommits(read.getDurationNanos())) {
        throw createRejection(runner.getBackend().getName());
      }
    }
  }

  private boolean ownsScanQueue() {
    return smallScans.getQueue().equals(queue);
  }

  private boolean allowsImmediateRepeat(List<StatementRead> reads, int repeatCount) {
    if (reads.stream().anyMatch(StatementRead::isSmallScan) && smallScans.hasBacklog()) {
      return false;
    }
    long durationNanos = sumDurations(reads);
    // The first run may have included a compilation or a wait in the server.
    return (repeatCount == 0 && RepeatBudget.isShort(durationNanos))
        || (repeatCount < IMMEDIATE_REPEAT_COUNT
            && runner.getBackend().getBookmarks().fitsBetweenCommits(durationNanos));
  }

  /** Such reads cost the server little, and one queue could not pass them at their rate. */
  private boolean isLatencyBound(List<StatementRead> reads) {
    return sumDurations(reads) < 2 * runner.getBackend().getTrivialLatency().getMedianNanos();
  }

  private void waitForQueue(List<StatementRead> reads) {
    long durationNanos = sumDurations(reads);
    Object queryKey = options.repeatBudget().getQueryKey();
    RepeatQueue nextQueue =
        reads.stream().anyMatch(StatementRead::isSmallScan)
            ? smallScans.getQueue()
            : runner.getBackend().getRepeatQueue(durationNanos);
    if (!nextQueue.equals(queue)) {
      leaveQueue();
      // The backlog of a restarted server is no overload, and the time budget bounds its wait.
      if (nextQueue.isFullFor(queryKey) && !runner.getBackend().isWarmingUp()) {
        throw new BackendOverloadedException(
            runner.getBackend().getName(),
            "too many reads are waiting for an interval without commits");
      }
    }
    queue = nextQueue;
    if (!nextQueue.enqueue(queryKey, reads, repeatNanos)) {
      options
          .spareConnections()
          .lendOwnConnections(() -> nextQueue.waitForOwnership(() -> checkWait(durationNanos)));
      if (needsRemainingTime(durationNanos)) {
        leaveQueue();
      }
    }
  }

  private void leaveQueue() {
    if (queue != null) {
      queue.release();
      queue = null;
    }
  }

  /** Returns the query's budget, with the limit that the state of the server allows. */
  private RepeatTimeBudget updateTimeBudget() {
    RepeatTimeBudget time = options.repeatBudget();
    if (runner.getBackend().isWarmingUp()) {
      time.raiseLimit(WARM_UP_LIMIT_NANOS);
    }
    if (haveWritersPaused()) {
      // A wait beyond the limit must not use up the guaranteed repeats.
      time.raiseLimit(time.getSpentNanos());
    }
    return time;
  }

  /** Tests whether a further wait would leave too little time for the guaranteed repeats. */
  private boolean needsRemainingTime(long durationNanos) {
    RepeatTimeBudget time = updateTimeBudget();
    long slowNanos = Math.min(CONTENTION_FACTOR * durationNanos, RepeatTimeBudget.SHORT_READ_NANOS);
    long reservedNanos =
        RepeatBudget.isShort(durationNanos) ? time.getGuaranteedRepeatCount() * slowNanos : 0;
    return hasGuaranteedRepeat(durationNanos)
        && time.getRemainingNanos() <= reservedNanos
        && !haveWritersPaused();
  }

  /** Each read gets one repeat, since its first run may have been long only for a compilation. */
  private boolean hasGuaranteedRepeat(long durationNanos) {
    return repeatNanos == 0
        || (RepeatBudget.isShort(durationNanos)
            && options.repeatBudget().getGuaranteedRepeatCount() > 0);
  }

  /** Returns whether reads of {@code durationNanos} continue to wait, or throws to end them. */
  private boolean checkWait(long durationNanos) {
    runner.throwIfCancelled();
    if (System.nanoTime() - options.deadlineNanos() > 0) {
      throw StatementRunner.createTimeout();
    }
    checkRepeatTime(durationNanos);
    return !needsRemainingTime(durationNanos);
  }

  /** {@code durationNanos} is the fastest run, which alone does not make a read short. */
  private void checkRepeatTime(long durationNanos) {
    if (updateTimeBudget().isExhausted()
        && (!hasGuaranteedRepeat(durationNanos) || budget.areRepeatsLong())
        && !haveWritersPaused()) {
      throw RepeatBudget.createFailure(runner.getBackend().getName());
    }
  }

  /** While writers pause, a read succeeds in its turn, so the time limit does not apply. */
  private boolean haveWritersPaused() {
    return runner.getBackend().getBookmarks().haveWritersPaused();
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

  private void repeatReads(List<StatementRead> reads, State state) {
    long totalNanos = sumDurations(reads);
    long longestNanos = reads.stream().mapToLong(StatementRead::getDurationNanos).max().orElse(0);

    long nanosPerConnection =
        Math.max(
            longestNanos,
            ROUND_TRIP_COUNT_PER_CONNECTION
                * runner.getBackend().getTrivialLatency().getMedianNanos());
    int desiredCount =
        Math.clamp(Math.round((double) totalNanos / nanosPerConnection), 1, reads.size());
    long expectedNanos = totalNanos / Math.min(desiredCount, EXPECTED_CONNECTION_COUNT);
    boolean isDelayed =
        expectedNanos
            < SERVER_DELAY_FACTOR * runner.getBackend().getTrivialLatency().getDelayNanos();
    boolean isShort = isDelayed || RepeatBudget.isShort(expectedNanos);
    Runnable repeat =
        () -> {
          long startNanos = System.nanoTime();
          borrowConnections(
              desiredCount,
              Math.min(desiredCount, options.connectionCount()),
              isShort,
              connectionCount -> runPipelines(reads, state, connectionCount));
          budget.recordRepeat(System.nanoTime() - startNanos);
        };
    checkRepeatTime(expectedNanos);
    repeatNanos += totalNanos;
    if (isShort) {
      // Only the time bounds the repeats of reads that are slow because the server is.
      if (!isDelayed || isLatencyBound(reads)) {
        budget.admitShortRepeat();
      }
      long startNanos = System.nanoTime();
      try {
        repeat.run();
      } finally {
        if (RepeatBudget.isShort(expectedNanos)) {
          options.repeatBudget().recordShortRepeat(System.nanoTime() - startNanos);
        }
      }
      return;
    }
    budget.admitLongRepeat(expectedNanos, () -> isUnchanged(reads, state));
    // Long repeats are bounded by their number, since one of them can exceed the whole time.
    options.repeatBudget().stopCharge();
    try {
      repeat.run();
    } finally {
      options.repeatBudget().startCharge();
    }
  }

  /** Starts no further pipeline after one has overlapped a commit. */
  private void runPipelines(List<StatementRead> reads, State state, int connectionCount) {

    List<List<StatementRead>> readsByConnection =
        Stream.<List<StatementRead>>generate(ArrayList::new).limit(connectionCount).toList();
    for (StatementRead read : reads) {
      Collections.min(readsByConnection, Comparator.comparingLong(SnapshotProof::sumDurations))
          .add(read);
    }
    AtomicBoolean hasFailed = new AtomicBoolean();
    ParallelTasks.runTasks(
        connectionCount,
        connectionCount,
        () -> hasFailed.set(true),
        index ->
            readsByConnection.get(index).stream()
                .gather(Gatherers.windowFixed(MAXIMUM_PIPELINE_LENGTH))
                .takeWhile(_ -> !hasFailed.get())
                .forEach(
                    pipeline -> {
                      StatementRead.repeatStatements(pipeline, runner, state);
                      hasFailed.compareAndSet(false, !pipeline.stream().allMatch(state::proves));
                    }));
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
