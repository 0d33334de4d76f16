package dev.shunter.server.monitoring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.planner.Policy;
import dev.shunter.server.query.report.QueryLog;
import dev.shunter.server.query.report.QueryRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** The histories of the most frequent templates, collected off the path of queries. */
public final class LearningHistory {
  private static final int TEMPLATE_LIMIT = 500;

  private final QueryLog log;
  private final Cache<String, TemplateHistory> templates =
      Caffeine.newBuilder().maximumSize(TEMPLATE_LIMIT).executor(Runnable::run).build();

  private long lastQueryId;

  LearningHistory(QueryLog log) {
    this.log = log;
  }

  /** Adds the queries since the last call; curves get the successful ones of the learned policy. */
  synchronized void collectQueries() {
    for (QueryRecord query : log.createRecords(log.listEntriesAfter(lastQueryId))) {
      lastQueryId = query.queryId();
      if (query.observationId() != null
          && query.errorCode() == null
          && query.policy().equals(Policy.LEARNED.toString())) {
        templates.get(query.templateId(), _ -> new TemplateHistory(query)).addRun(query);
      }
    }
  }

  /** Returns the most time-consuming templates whose id is {@code search} or whose text has it. */
  public List<TemplateHistory.Summary> searchTemplates(String search, int limit) {
    return templates.asMap().values().stream()
        .map(TemplateHistory::summarize)
        .filter(
            template ->
                template.templateId().equals(search)
                    || template
                        .text()
                        .toLowerCase(Locale.ROOT)
                        .contains(search.toLowerCase(Locale.ROOT)))
        .sorted(Comparator.comparingDouble(TemplateHistory.Summary::totalMs).reversed())
        .limit(limit)
        .toList();
  }
}
