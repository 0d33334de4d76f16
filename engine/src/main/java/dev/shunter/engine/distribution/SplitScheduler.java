package dev.shunter.engine.distribution;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchSource;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assigns the splits of one statement to members. A split of a failed or late member also runs
 * elsewhere, and only its first result counts. The local member alone can finish all of them.
 */
final class SplitScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(SplitScheduler.class);

  /** A split is late after this multiple of the time that the last finished one took. */
  private static final int LATENESS_FACTOR = 2;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Runs one split on a member, and returns its complete result. */
  interface SplitRunner {
    BatchSource runSplit(String member, int splitIndex, CancellationToken cancellation);
  }

  private record Run(
      int splitIndex, String member, long startNanos, CancellationToken cancellation) {}

  private final List<String> members;
  private final String localMember;
  private final SplitRunner runner;
  private final Set<Integer> unfinishedSplits = new TreeSet<>();
  private final List<Run> runs = new ArrayList<>();
  private final Queue<BatchSource> results = new ArrayDeque<>();
  private long lastDurationNanos = Long.MAX_VALUE / LATENESS_FACTOR;
  private @Nullable RuntimeException failure;

  /** Takes {@code members} in the same order on every node, so that each keeps its own footers. */
  SplitScheduler(int splitCount, List<String> members, String localMember, SplitRunner runner) {
    this.members = members;
    this.localMember = localMember;
    this.runner = runner;
    IntStream.range(0, splitCount).forEach(unfinishedSplits::add);
  }

  /** Passes the rows of every split to {@code sink}, or throws the local member's failure. */
  void runSplits(BatchSink sink, CancellationToken cancellation) {
    cancellation.addListener(this::recordFailure);
    ExecutorService workers = Executors.newVirtualThreadPerTaskExecutor();
    try {
      // The local member starts first, so that some split finishes and tells which are late.
      Run firstRun = takeRun(localMember);
      for (String member : members) {
        workers.execute(() -> runWorker(member.equals(localMember) ? firstRun : takeRun(member)));
      }
      while (takeResult() instanceof BatchSource result) {
        try (result) {
          result.readBatches().forEachRemaining(sink::accept);
        }
      }
    } finally {
      stopRuns(_ -> true);
      workers.close();
      results.forEach(BatchSource::close);
    }
  }

  private void runWorker(@Nullable Run firstRun) {
    for (Run run = firstRun; run != null; run = takeRun(run.member())) {
      try {
        recordResult(run, runner.runSplit(run.member(), run.splitIndex(), run.cancellation()));
      } catch (RuntimeException | Error e) {
        if (!run.cancellation().isCancelled()) {
          // A peer only leaves the statement. If the rows cause its error, they do so here too.
          if (run.member().equals(localMember)) {
            recordFailure(
                e instanceof RuntimeException cause ? cause : new IllegalStateException(e));
          }
          LOGGER.debug("A split failed on member {}", run.member(), e);
          return;
        }
      } finally {
        removeRun(run);
      }
    }
  }

  private synchronized @Nullable Run takeRun(String member) {
    while (failure == null && !unfinishedSplits.isEmpty()) {
      if (results.size() < members.size() && selectSplit(member) instanceof Integer splitIndex) {
        runs.add(new Run(splitIndex, member, System.nanoTime(), new CancellationToken()));
        return runs.getLast();
      }
      awaitChange();
    }
    return null;
  }

  /** Prefers the member's own share of the unstarted splits, then any of them, then a late one. */
  private @Nullable Integer selectSplit(String member) {
    TreeSet<Integer> unstarted = new TreeSet<>(unfinishedSplits);
    runs.forEach(run -> unstarted.remove(run.splitIndex()));
    if (!unstarted.isEmpty()) {
      return unstarted.stream()
          .filter(index -> members.get(index % members.size()).equals(member))
          .findFirst()
          .orElse(unstarted.last());
    }
    long nowNanos = System.nanoTime();
    Set<Integer> late = new TreeSet<>(unfinishedSplits);
    runs.stream()
        .filter(run -> nowNanos - run.startNanos() < LATENESS_FACTOR * lastDurationNanos)
        .forEach(run -> late.remove(run.splitIndex()));
    return late.stream().findFirst().orElse(null);
  }

  private synchronized @Nullable BatchSource takeResult() {
    while (failure == null && results.isEmpty() && !unfinishedSplits.isEmpty()) {
      awaitChange();
    }
    if (failure != null) {
      throw failure;
    }
    return results.poll();
  }

  private synchronized void recordResult(Run run, BatchSource result) {
    if (unfinishedSplits.contains(run.splitIndex())) {
      lastDurationNanos = System.nanoTime() - run.startNanos();
      LOGGER.debug("Split {} finished on member {}", run.splitIndex(), run.member());
      results.add(result);
      runs.remove(run);
      stopRuns(index -> index == run.splitIndex());
    } else {
      result.close();
    }
  }

  private synchronized void stopRuns(Predicate<Integer> isUnneeded) {
    unfinishedSplits.removeIf(isUnneeded);
    for (Run run : runs) {
      if (isUnneeded.test(run.splitIndex())) {
        run.cancellation()
            .cancel(new SqlException(SqlState.QUERY_CANCELED, "the split is no longer needed"));
      }
    }
    notifyAll();
  }

  private synchronized void removeRun(Run run) {
    runs.remove(run);
    notifyAll();
  }

  private synchronized void recordFailure(RuntimeException cause) {
    failure = Objects.requireNonNullElse(failure, cause);
    notifyAll();
  }

  private synchronized void awaitChange() {
    try {
      TimeUnit.NANOSECONDS.timedWait(this, POLL_INTERVAL.toNanos());
    } catch (InterruptedException e) {
      recordFailure(
          new SqlException(SqlState.QUERY_CANCELED, "the wait for a split was interrupted", e));
    }
  }
}
