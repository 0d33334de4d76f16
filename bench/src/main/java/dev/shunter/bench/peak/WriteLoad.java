package dev.shunter.bench.peak;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.bench.load.QueryRecord;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.write.Commit;
import dev.shunter.sandbox.write.WriteStream;
import dev.shunter.sandbox.write.Writers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The writers of a run, and the ledger queries that read their rows through the target. */
public final class WriteLoad implements AutoCloseable {
  private static final int CONNECTION_COUNT = 12;

  /** How many acknowledged commits a ledger query covers, so that its cost stays constant. */
  private static final int READ_COMMIT_COUNT = 3;

  private final Map<WriteStream, List<Commit>> commits = new ConcurrentHashMap<>();
  private final Map<Query, FreshnessCheck.LedgerRead> reads = new ConcurrentHashMap<>();
  private final Writers writers;
  private final CompletableFuture<List<QueryRecord>> records;
  private volatile boolean isClosed;
  private int queryCount;

  /** Starts writing, and reading each ledger once per second if {@code readsLedgers}. */
  public WriteLoad(BenchEnvironment environment, Target target, boolean readsLedgers) {
    writers =
        new Writers(
            environment.getSandbox(),
            environment.getDataset(),
            target.writeSessions(),
            commit -> getCommits(commit.stream()).add(commit));
    records =
        readsLedgers
            ? CompletableFuture.supplyAsync(
                () -> readLedgers(target), Thread.ofPlatform().daemon()::start)
            : CompletableFuture.completedFuture(List.of());
  }

  /** Returns the longest time from a commit's scheduled time to its end, during {@code load}. */
  double computeWriteLagMillis(List<QueryRecord> load) {
    return load.isEmpty()
        ? Double.NaN
        : writers.getStreams().stream()
            .flatMap(stream -> List.copyOf(getCommits(stream)).stream())
            .filter(
                commit ->
                    commit.endNanos() >= load.getFirst().scheduledNanos()
                        && commit.startNanos() <= load.getLast().scheduledNanos())
            .mapToDouble(commit -> (commit.endNanos() - commit.scheduledNanos()) / 1e6)
            .max()
            .orElse(Double.NaN);
  }

  /** Returns the ledger queries. Call after {@link #close}. */
  List<QueryRecord> getLedgerRecords() {
    return records.join();
  }

  /** Checks the answered ledger queries of each stream whose commits all succeeded. */
  LedgerCheck checkLedgers() {
    List<String> violations = new ArrayList<>();
    List<String> writerFailures = new ArrayList<>();
    List<String> unreadLedgers = new ArrayList<>();
    int checkedCount = 0;
    for (WriteStream stream : writers.getStreams()) {
      Optional<String> writeFailure =
          getCommits(stream).stream().map(Commit::failure).filter(Objects::nonNull).findFirst();
      List<QueryRecord> sent =
          getLedgerRecords().stream().filter(record -> getRead(record).stream() == stream).toList();
      List<QueryRecord> answered = sent.stream().filter(record -> record.error() == null).toList();
      if (writeFailure.isPresent()) {
        writerFailures.add(stream.getTableName() + ": " + writeFailure.get());
      } else if (answered.isEmpty() && !sent.isEmpty()) {
        unreadLedgers.add(stream.getTableName());
      } else {
        checkedCount += answered.size();
        answered.stream()
            .map(
                record -> FreshnessCheck.findViolation(getRead(record), record, getCommits(stream)))
            .filter(Objects::nonNull)
            .forEach(violations::add);
      }
    }
    return new LedgerCheck(checkedCount, violations, writerFailures, unreadLedgers);
  }

  @Override
  public void close() {
    isClosed = true;
    try (writers) {
      records.join();
    }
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

  private Query createNextQuery() {
    WriteStream stream = writers.getStreams().get(queryCount++ % writers.getStreams().size());
    int firstCommitIndex =
        stream.getUpdatedColumn() == null
            ? Math.max(0, getCommits(stream).size() - READ_COMMIT_COUNT)
            : 0;
    Query query = FreshnessCheck.createQuery(stream, writers.getFirstKey(stream, firstCommitIndex));
    reads.put(query, new FreshnessCheck.LedgerRead(stream, firstCommitIndex));
    return query;
  }

  private FreshnessCheck.LedgerRead getRead(QueryRecord record) {
    return requireNonNull(reads.get(record.query()));
  }

  private List<Commit> getCommits(WriteStream stream) {
    return commits.computeIfAbsent(stream, _ -> Collections.synchronizedList(new ArrayList<>()));
  }
}
