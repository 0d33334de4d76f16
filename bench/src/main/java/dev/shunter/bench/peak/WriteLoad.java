package dev.shunter.bench.peak;

import dev.shunter.bench.answer.WriteHistory;
import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.Template;
import dev.shunter.sandbox.write.Commit;
import dev.shunter.sandbox.write.WriteStream;
import dev.shunter.sandbox.write.Writers;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The writers of a run, and the ledger queries that read their newest rows through the target. */
final class WriteLoad implements AutoCloseable {
  private static final int CONNECTION_COUNT = 12;

  /** How many acknowledged commits a ledger query covers, so that its cost stays constant. */
  private static final int READ_COMMIT_COUNT = 3;

  private final Queue<Commit> commits = new ConcurrentLinkedQueue<>();
  private final Map<String, Integer> commitCounts = new ConcurrentHashMap<>();
  private final Writers writers;
  private final CompletableFuture<List<QueryRecord>> records;
  private volatile boolean isClosed;
  private int queryCount;

  /**
   * Starts writing, also to the rows of {@code hotKeys}, and reading each ledger once per second if
   * {@code readsLedgers}.
   */
  WriteLoad(
      BenchEnvironment environment,
      Target target,
      Map<String, List<Long>> hotKeys,
      boolean readsLedgers) {
    writers =
        environment.registerResource(
            new Writers(
                target.writerStateFile(),
                environment.getDataset(),
                environment.getSandbox().getAddedDatasets(),
                hotKeys,
                target.writeSessions(),
                commit -> {
                  commits.add(commit);
                  commitCounts.merge(commit.label(), 1, Integer::sum);
                }));
    if (writers.hasEarlierChanges()) {
      System.out.println(
          "The sandbox has changes of earlier writers. Answers that show them count as wrong.");
    }
    records =
        readsLedgers
            ? CompletableFuture.supplyAsync(
                () -> readLedgers(target), Thread.ofPlatform().daemon()::start)
            : CompletableFuture.completedFuture(List.of());
  }

  /** Returns the seconds of its schedule that the stream with {@code label} has committed. */
  long getCommittedSeconds(String label) {
    return writers
        .getSchedulePosition(
            WriteStream.valueOf(label.toUpperCase(Locale.ROOT)),
            commitCounts.getOrDefault(label, 0))
        .toSeconds();
  }

  /** Returns the longest time from a commit's scheduled time to its end, during {@code load}. */
  double computeWriteLagMillis(List<QueryRecord> load) {
    return streamCommitsDuring(load)
        .mapToDouble(commit -> (commit.endNanos() - commit.scheduledNanos()) / 1e6)
        .max()
        .orElse(Double.NaN);
  }

  /** Returns the commits per second of all writers during {@code load}. */
  double computeCommitRate(List<QueryRecord> load) {
    return load.isEmpty()
        ? Double.NaN
        : streamCommitsDuring(load).count()
            * 1e9
            / (load.getLast().scheduledNanos() - load.getFirst().scheduledNanos());
  }

  void printCommitTimes() {
    commits.stream()
        .collect(
            Collectors.groupingBy(
                Commit::label,
                TreeMap::new,
                Collectors.summarizingLong(commit -> commit.endNanos() - commit.startNanos())))
        .forEach(
            (label, nanos) ->
                System.out.printf(
                    "Commits of %s: %d, of %.1f ms on average%n",
                    label, nanos.getCount(), nanos.getAverage() / 1e6));
  }

  /** Returns the ledger queries. Call after {@link #close}. */
  List<QueryRecord> getLedgerRecords() {
    return records.join();
  }

  /** Returns all commits. Call after {@link #close}. */
  WriteHistory createHistory() {
    return new WriteHistory(commits);
  }

  @Override
  public void close() {
    isClosed = true;
    try (writers) {
      records.join();
    }
  }

  private Stream<Commit> streamCommitsDuring(List<QueryRecord> load) {
    return commits.stream()
        .filter(
            commit ->
                !load.isEmpty()
                    && commit.endNanos() >= load.getFirst().scheduledNanos()
                    && commit.startNanos() <= load.getLast().scheduledNanos());
  }

  private List<QueryRecord> readLedgers(Target target) {
    try (var driver =
        new LoadDriver(target.endpoints(), CONNECTION_COUNT, LoadDriver.DEFAULT_TIMEOUT, 1)) {
      return driver.runLoad(
          this::createNextQuery,
          _ -> isClosed ? 0 : writers.getStreams().size(),
          Duration.ofDays(365),
          LoadDriver.Listener.NONE);
    }
  }

  /** Selects a stream's updated value, or counts the rows of its latest commits in each table. */
  private Query createNextQuery() {
    WriteStream stream = writers.getStreams().get(queryCount++ % writers.getStreams().size());
    int firstCommitIndex =
        stream.getUpdatedColumn() == null
            ? Math.max(0, commitCounts.getOrDefault(stream.getLabel(), 0) - READ_COMMIT_COUNT)
            : 0;
    String firstKey = Template.formatLiteral(writers.getFirstKey(stream, firstCommitIndex));
    return Query.createAdHoc(
        "ledger_" + stream.getLabel(),
        stream.getUpdatedColumn() != null
            ? "SELECT %s FROM %s WHERE %s = %s"
                .formatted(
                    stream.getUpdatedColumn(),
                    stream.getTableName(),
                    stream.getKeyColumn(),
                    firstKey)
            : stream.getRowsPerKey().keySet().stream()
                .map(
                    table ->
                        "SELECT '%1$s', count(*) FROM %1$s WHERE %2$s >= %3$s"
                            .formatted(table, stream.getKeyColumn(), firstKey))
                .collect(Collectors.joining(" UNION ALL ")));
  }
}
