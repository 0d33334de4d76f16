package dev.shunter.server.monitoring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.planner.Policy;
import dev.shunter.server.query.QueryEngine;
import dev.shunter.server.query.report.QueryRecord;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The histories of the most frequent templates, and the slowest queries, collected off the path of
 * queries.
 */
public final class LearningHistory {
  private static final int TEMPLATE_LIMIT = 500;

  private final QueryEngine engine;
  private final Cache<String, TemplateHistory> templates =
      Caffeine.newBuilder().maximumSize(TEMPLATE_LIMIT).executor(Runnable::run).build();
  private final SlowQueries slowQueries;
  private long lastQueryId;

  LearningHistory(QueryEngine engine) {
    this.engine = engine;
    slowQueries = new SlowQueries(engine);
  }

  /** Adds the queries since the last call; curves get the successful ones of the learned policy. */
  synchronized void collectQueries() {
    List<QueryRecord> queries = engine.listQueriesAfter(lastQueryId);
    slowQueries.addQueries(queries);
    for (QueryRecord query : queries) {
      lastQueryId = query.queryId();
      if (query.observationId() != null
          && query.errorCode() == null
          && query.policy().equals(Policy.LEARNED.toString())) {
        templates.get(query.templateId(), _ -> new TemplateHistory(query)).addRun(query);
      }
    }
  }

  public List<SlowQueries.Entry> listSlowQueries() {
    return slowQueries.getEntries();
  }

  /** Returns the {@code limit} templates that took the most time. */
  public List<TemplateHistory.Summary> listTemplates(int limit) {
    return templates.asMap().values().stream()
        .map(TemplateHistory::summarize)
        .sorted(Comparator.comparingDouble(TemplateHistory.Summary::totalMs).reversed())
        .limit(limit)
        .toList();
  }

  public TemplateHistory.@Nullable Summary findTemplate(String templateId) {
    TemplateHistory history = templates.getIfPresent(templateId);
    return history == null ? null : history.summarize();
  }
}
