package dev.shunter.engine.activity;

import dev.shunter.configuration.ServerConfiguration;
import dev.shunter.core.concurrent.PeriodicTask;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.engine.QueryEngine;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.engine.report.PlanDescriber;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.engine.report.QueryRecord;
import dev.shunter.engine.report.RunTimes;
import dev.shunter.engine.report.UsageRow;
import dev.shunter.peers.RowList;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The running, recent and archived statements of this node. Thread-safe. */
public final class NodeQueries implements AutoCloseable {
  /** Names one statement, so that a late request cannot cancel its session's next one. */
  record CancelRequest(int processId, Instant startTime) {}

  private final String nodeName;
  private final QueryEngine engine;
  private final long slowQueryNanos;
  private final QueryArchive archive;
  private final Map<Integer, ActiveStatement> activeStatements = new ConcurrentHashMap<>();
  private final PeriodicTask writer = new PeriodicTask("query-history");

  public NodeQueries(ServerConfiguration configuration, QueryEngine engine) {
    this.engine = engine;
    nodeName = configuration.node().name();
    slowQueryNanos = TimeUnit.NANOSECONDS.convert(configuration.log().slowQueryDuration());
    archive =
        new QueryArchive(
            configuration.node().dataDirectory().resolve("query-history"),
            configuration.log().historyRetention());
    writer.start(Duration.ofSeconds(1), archive::flushEntries);
    writer.start(Duration.ofMinutes(1), archive::deleteExpiredFiles);
  }

  List<UsageRow> listUsage() {
    return engine.getLog().listUsage();
  }

  public void addActiveStatement(ActiveStatement statement) {
    activeStatements.put(statement.processId(), statement);
  }

  public void removeActiveStatement(int processId) {
    activeStatements.remove(processId);
  }

  /** Lists the active statements that are queries, whose cancellation leaves nothing behind. */
  public List<ActiveStatement> listActiveQueries() {
    return activeStatements.values().stream().filter(ActiveStatement::isQuery).toList();
  }

  /** Archives a statement if it was slow or failed; {@code entry} is null if no plan ran. */
  public void archiveStatement(
      String userName,
      String accountId,
      String text,
      long elapsedNanos,
      long rowCount,
      @Nullable SqlException error,
      QueryLog.@Nullable Entry entry) {
    if (error == null && elapsedNanos < slowQueryNanos) {
      return;
    }
    FinishedQuery summary =
        new FinishedQuery(
            entry == null ? engine.getLog().getIds().createId() : entry.queryId(),
            nodeName,
            Instant.now(),
            userName,
            QueryLog.truncateText(text),
            elapsedNanos / 1e6,
            rowCount,
            error == null ? null : error.getState().getCode(),
            error == null ? null : QueryLog.truncateText(String.valueOf(error.getMessage())),
            accountId);
    archive.addEntry(
        summary,
        () -> entry == null ? new QueryDetail(summary) : describeEntry(entry, _ -> summary));
  }

  /** Returns how many slow or failed statements the archive had no room for. */
  public long getDroppedCount() {
    return archive.getDroppedCount();
  }

  List<RunningQuery> listRunning(QueryFilter filter) {
    return activeStatements.values().stream()
        .filter(statement -> filter.matchesQuery(statement.userName(), statement.text()))
        .sorted(Comparator.comparing(ActiveStatement::startTime))
        .limit(filter.limit())
        .map(statement -> statement.describeProgress(nodeName))
        .toList();
  }

  /** Returns the executions and experiments in memory, newest first. */
  public List<QueryRecord> listRecent(QueryFilter filter) {
    RowList<QueryRecord> rows = new RowList<>(QueryRecord.class);
    iterateRecent(filter).forEach(rows::addRow);
    return rows.getRows();
  }

  /** As {@link #listRecent}, but creates each record on demand. */
  Iterable<QueryRecord> iterateRecent(QueryFilter filter) {
    QueryLog log = engine.getLog();
    return log.createRecords(
        log.listEntriesAfter(0).reversed().stream()
            .filter(
                entry ->
                    filter.matchesQuery(
                        entry.user(),
                        entry.text(),
                        entry.completion().error() instanceof SqlState state
                            ? state.getCode()
                            : null,
                        null))
            .limit(filter.limit())
            .toList());
  }

  Iterable<FinishedQuery> listArchived(QueryFilter filter) {
    return archive.searchEntries(filter);
  }

  Optional<QueryDetail> findQuery(long queryId) {
    Optional<QueryDetail> recent =
        engine
            .getLog()
            .findEntry(queryId)
            .map(entry -> describeEntry(entry, FinishedQuery::createFromRecord));
    // Only the archive has error messages.
    return recent
        .filter(detail -> detail.summary().errorCode() == null)
        .or(() -> archive.findEntry(queryId))
        .or(() -> recent);
  }

  /** Returns the cancelled statement, if it ran here. */
  List<RunningQuery> cancelStatement(CancelRequest request) {
    ActiveStatement statement = activeStatements.get(request.processId());
    if (statement == null || !statement.startTime().equals(request.startTime())) {
      return List.of();
    }
    statement
        .cancellation()
        .cancel(
            new SqlException(
                SqlState.QUERY_CANCELED, "canceling statement due to administrator request"));
    return List.of(statement.describeProgress(nodeName));
  }

  @Override
  public void close() {
    archive.close();
    writer.close();
  }

  private QueryDetail describeEntry(
      QueryLog.Entry entry, Function<QueryRecord, FinishedQuery> summarizer) {
    QueryRecord query = engine.getLog().createRecords(List.of(entry)).getFirst();
    return new QueryDetail(
        summarizer.apply(query),
        query,
        engine.describePlan(entry),
        entry.parameters().formatValues(),
        RunTimes.createFromEntry(entry),
        entry.completion().discardedRuns().longestRun() instanceof RunTrace.Run discarded
            ? new PlanDescriber(discarded).describePlan("discarded", List.of(), null)
            : null);
  }
}
