package dev.shunter.server.monitoring;

import dev.shunter.server.query.QueryEngine;
import dev.shunter.server.query.report.PlanDescription;
import dev.shunter.server.query.report.QueryRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The slowest queries of the last minutes, with their plans. Under load, the engine's own log
 * covers only seconds, which is too short for someone who looks at the console after an alert.
 */
public final class SlowQueries {
  /** A query and the plan with which it ran. */
  public record Entry(QueryRecord query, PlanDescription plan) {}

  private static final int ENTRY_LIMIT = 25;
  private static final Duration RETENTION = Duration.ofMinutes(15);
  private static final Comparator<QueryRecord> SLOWEST_FIRST =
      Comparator.comparingDouble(QueryRecord::elapsedMs).reversed();

  private final QueryEngine engine;
  private volatile List<Entry> entries = List.of();

  SlowQueries(QueryEngine engine) {
    this.engine = engine;
  }

  /** Adds newly finished queries. Must not be called concurrently. */
  void addQueries(List<QueryRecord> queries) {
    Instant oldestTime = Instant.now().minus(RETENTION);
    List<Entry> next = new ArrayList<>(entries);
    next.removeIf(entry -> entry.query().finishedAt().isBefore(oldestTime));
    for (QueryRecord query : queries.stream().sorted(SLOWEST_FIRST).limit(ENTRY_LIMIT).toList()) {
      if (next.size() == ENTRY_LIMIT && query.elapsedMs() <= next.getLast().query().elapsedMs()) {
        break;
      }
      PlanDescription plan = engine.describeQuery(query.queryId());
      if (plan != null) {
        next.add(new Entry(query, plan));
        next.sort(Comparator.comparing(Entry::query, SLOWEST_FIRST));
        next.subList(Math.min(next.size(), ENTRY_LIMIT), next.size()).clear();
      }
    }
    entries = List.copyOf(next);
  }

  /** Returns the entries, slowest first. */
  public List<Entry> getEntries() {
    return entries;
  }
}
