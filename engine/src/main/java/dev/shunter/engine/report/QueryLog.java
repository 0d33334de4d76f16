package dev.shunter.engine.report;

import com.google.common.collect.Lists;
import dev.shunter.core.concurrent.QueryTimes;
import dev.shunter.core.concurrent.QueryTimes.Activity;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Texts;
import dev.shunter.engine.execution.DiscardedRuns;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.execution.RunTrace;
import dev.shunter.executor.local.LocalStatistics;
import dev.shunter.planner.Decision;
import dev.shunter.planner.search.PhysicalPlan;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** This node's most recent executions, and its totals per backend. Thread-safe. */
public final class QueryLog {
  private static final int CAPACITY = 1 << 14;
  private static final long BYTE_LIMIT = Runtime.getRuntime().maxMemory() / 20;
  private static final int ENTRY_BYTE_COUNT = 700;
  private static final int FRAGMENT_BYTE_COUNT = 150;
  private static final int MAXIMUM_TEXT_LENGTH = 2048;
  private static final double NANOS_PER_MILLI = 1e6;

  /** How a query ended. */
  public record Completion(
      String reason,
      long modelVersion,
      @Nullable String observationId,
      TimeBreakdown times,
      long rowCount,
      @Nullable SqlState error,
      DiscardedRuns discardedRuns,
      IncumbentTimes incumbent) {}

  /** What a run shows about its class's incumbent; {@link QueryRecord} describes the values. */
  public record IncumbentTimes(
      long planId, long discardedNanos, long lowerBoundNanos, long rivalNanos) {}

  /** Holds no results, so its size is bounded by the text and the plan. */
  public record Entry(
      long queryId,
      long finishTime,
      String user,
      String accountId,
      boolean isPlanVisible,
      String text,
      String policy,
      long templateId,
      long classKey,
      double bestKnownNanos,
      RunTrace.Run run,
      int runCount,
      RunTrace.Usage usage,
      Completion completion,
      ParameterValues parameters,
      long byteCount) {}

  private record UserBackend(String user, String backend) {}

  private final String nodeName;
  private final QueryIds ids;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Map<String, RunTrace.Usage> totals = new ConcurrentHashMap<>();

  private final Map<UserBackend, RunTrace.Usage> userTotals = new ConcurrentHashMap<>();
  private final RetainedPlans plans = new RetainedPlans();
  private long entryByteCount;

  public QueryLog(String nodeName, QueryIds ids) {
    this.nodeName = nodeName;
    this.ids = ids;
  }

  public QueryIds getIds() {
    return ids;
  }

  public static String truncateText(String text) {
    return text.length() > MAXIMUM_TEXT_LENGTH ? Texts.getPrefix(text, MAXIMUM_TEXT_LENGTH) : text;
  }

  public static String formatId(long id) {
    return HexFormat.of().toHexDigits(id);
  }

  public Entry addQuery(
      QueryRequest request, Decision decision, RunTrace trace, Completion completion) {
    RunTrace.Usage usage = new RunTrace.Usage(0, 0, 0);
    for (RunTrace.Usage each : trace.getUsages().values()) {
      usage = usage.add(each);
    }
    ParameterValues parameters =
        new ParameterValues(request.template().getPlan(), request.context().parameters());
    String policy = request.policy().toString();
    String text = truncateText(request.text());
    RunTrace.Run run = trace.getLastRun();
    long byteCount =
        ENTRY_BYTE_COUNT + Texts.estimateTextByteCount(text) + parameters.estimateByteCount();
    for (RunTrace.Run retained : listRetainedRuns(run, completion)) {
      byteCount +=
          (long) FRAGMENT_BYTE_COUNT * retained.fragments().size()
              + (long) Long.BYTES * retained.counts().length
              + (retained.local() instanceof LocalStatistics local ? local.estimateByteCount() : 0);
      plans.addReference(retained.plan().getRoot());
    }
    plans.addReference(parameters.getPlan());
    synchronized (entries) {
      Entry entry =
          new Entry(
              ids.createId(),
              System.currentTimeMillis(),
              request.user(),
              request.session().getAccountId(),
              request.isPlanVisible(),
              text,
              policy,
              decision.subject().templateId(),
              decision.subject().classKey(),
              decision.bestKnownNanos(),
              run,
              trace.getRunCount(),
              usage,
              completion,
              parameters,
              byteCount);
      entries.addLast(entry);
      entryByteCount += byteCount;
      while (entries.size() > CAPACITY
          || (entries.size() > 1 && entryByteCount + plans.getByteCount() > BYTE_LIMIT)) {
        Entry oldest = entries.removeFirst();
        entryByteCount -= oldest.byteCount();
        for (RunTrace.Run retained : listRetainedRuns(oldest.run(), oldest.completion())) {
          plans.removeReference(retained.plan().getRoot());
        }
        plans.removeReference(oldest.parameters().getPlan());
      }
      return entry;
    }
  }

  /** Lists an entry's last run, and its longest discarded one if it has any. */
  public static List<RunTrace.Run> listRetainedRuns(RunTrace.Run lastRun, Completion completion) {
    return completion.discardedRuns().longestRun() instanceof RunTrace.Run discarded
        ? List.of(lastRun, discarded)
        : List.of(lastRun);
  }

  public void addExperiment(
      QueryRequest request,
      Decision decision,
      RunTrace trace,
      long version,
      boolean isComplete,
      long rivalNanos) {
    SqlState error = isComplete ? null : SqlState.QUERY_CANCELED;
    addQuery(
        request,
        decision,
        trace,
        new Completion(
            "experiment",
            version,
            null,
            new TimeBreakdown(
                List.of(new QueryTimes.Part(Activity.EXECUTION, null, trace.getElapsedNanos()))),
            0,
            error,
            trace.getDiscardedRuns(),
            new IncumbentTimes(decision.plan().getPlanId(), 0, 0, rivalNanos)));
  }

  public void addUsage(String user, RunTrace trace) {
    trace
        .getUsages()
        .forEach(
            (backend, usage) -> {
              totals.merge(backend, usage, RunTrace.Usage::add);
              userTotals.merge(new UserBackend(user, backend), usage, RunTrace.Usage::add);
            });
  }

  public List<UsageRow> listUsage() {
    List<UsageRow> rows = new ArrayList<>();
    userTotals.forEach(
        (key, usage) ->
            rows.add(
                new UsageRow(
                    key.user(),
                    key.backend(),
                    nodeName,
                    usage.statementCount(),
                    usage.transferredRows(),
                    usage.busyNanos() / NANOS_PER_MILLI)));
    return rows;
  }

  public Map<String, RunTrace.Usage> getTotals() {
    return totals;
  }

  public Optional<Entry> findEntry(long queryId) {
    return listEntriesAfter(queryId - 1).stream()
        .findFirst()
        .filter(entry -> entry.queryId() == queryId);
  }

  /** Returns the entries, oldest first. */
  public List<Entry> listEntriesAfter(long lastSeenId) {
    List<Entry> copy;
    synchronized (entries) {
      copy = new ArrayList<>(entries);
    }
    copy.removeIf(entry -> entry.queryId() <= lastSeenId);
    return copy;
  }

  /** Returns a view that creates each record when it is read. Only one thread may use it. */
  public List<QueryRecord> createRecords(List<Entry> selectedEntries) {
    Map<PhysicalPlan, String> placements = new IdentityHashMap<>();
    return Lists.transform(
        selectedEntries,
        entry ->
            createRecord(
                entry,
                placements.computeIfAbsent(entry.run().plan(), PlanDescriber::summarizePlacement)));
  }

  private QueryRecord createRecord(Entry entry, String placement) {
    Completion completion = entry.completion();
    PhysicalPlan plan = entry.run().plan();
    return new QueryRecord(
        entry.queryId(),
        Instant.ofEpochMilli(entry.finishTime()),
        entry.user(),
        entry.text(),
        completion.observationId(),
        formatId(entry.templateId()),
        formatId(entry.classKey()),
        formatId(plan.getPlanId()),
        placement,
        entry.policy(),
        completion.reason(),
        completion.modelVersion(),
        completion.reason().equals("experiment"),
        completion.times().getElapsedMillis(),
        completion.times().getPlanningMillis(),
        completion.times().getExecutionMillis(),
        completion.times().getDurabilityMillis(),
        entry.run().getPredictedNanos() / NANOS_PER_MILLI,
        Double.isNaN(entry.bestKnownNanos()) ? null : entry.bestKnownNanos() / NANOS_PER_MILLI,
        completion.rowCount(),
        entry.usage().statementCount(),
        entry.usage().transferredRows(),
        Math.max(0, entry.runCount() - 1),
        completion.error() == null ? null : completion.error().getCode(),
        nodeName,
        formatId(completion.incumbent().planId()),
        completion.incumbent().discardedNanos() / NANOS_PER_MILLI,
        completion.incumbent().lowerBoundNanos() / NANOS_PER_MILLI,
        completion.incumbent().rivalNanos() / NANOS_PER_MILLI,
        completion.times().toJson().toString(),
        entry.isPlanVisible(),
        entry.accountId());
  }
}
