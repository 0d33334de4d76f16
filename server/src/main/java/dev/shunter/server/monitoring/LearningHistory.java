package dev.shunter.server.monitoring;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.engine.report.QueryRecord;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.TableStatistics;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Policy;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** The histories of the most frequent templates, collected off the path of queries. */
public final class LearningHistory {
  /** The latest plan change of a template. */
  public record TemplateChange(String templateId, String text, TemplateHistory.PlanChange change) {}

  private static final int TEMPLATE_LIMIT = 500;

  private final QueryLog log;
  private final Cache<String, TemplateHistory> templates =
      Caffeine.newBuilder().maximumSize(TEMPLATE_LIMIT).executor(Runnable::run).build();

  private long lastQueryId;

  LearningHistory(QueryLog log) {
    this.log = log;
  }

  /**
   * Adds the queries since the last call; curves get the answers and timeouts of the learned
   * policy.
   */
  synchronized void collectQueries(Supplier<Model> currentModel) {
    List<QueryLog.Entry> entries = log.listEntriesAfter(lastQueryId);
    List<QueryRecord> queries = log.createRecords(entries);
    Model model = currentModel.get();
    Map<PhysicalPlan, Long> epochTimes = new IdentityHashMap<>();
    for (int index = 0; index < queries.size(); index++) {
      QueryRecord query = queries.get(index);
      lastQueryId = query.queryId();
      if (!query.isExploration()
          && (query.errorCode() == null
              || query.errorCode().equals(SqlState.QUERY_CANCELED.getCode()))
          && query.policy().equals(Policy.LEARNED.toString())) {
        long epochTime =
            epochTimes.computeIfAbsent(
                entries.get(index).run().plan(), plan -> findEpochTime(plan.getRoot(), model));
        templates.get(query.templateId(), _ -> new TemplateHistory(query)).addRun(query, epochTime);
      }
    }
  }

  /** Returns the start of the latest epoch of the tables below {@code node}, or 0. */
  private static long findEpochTime(PlanNode node, Model model) {
    if (node instanceof PlanNode.Scan scan) {
      TableStatistics table = model.tables().find(Hashes.hashText(scan.table().getQualifiedName()));
      return table == null ? 0 : table.epochTime();
    }
    long time =
        node instanceof PlanNode.Remote remote ? findEpochTime(remote.fragment(), model) : 0;
    for (PlanNode child : Plans.getChildren(node)) {
      time = Math.max(time, findEpochTime(child, model));
    }
    return time;
  }

  /** Returns those of {@code templateIds} that this node has run. */
  public List<TemplateHistory.Summary> listTemplates(List<String> templateIds) {
    return templates.getAllPresent(templateIds).values().stream()
        .map(TemplateHistory::summarize)
        .toList();
  }

  /** Lists the {@code limit} templates whose plans have changed last, newest first. */
  public List<TemplateChange> listLatestChanges(int limit) {
    return templates.asMap().values().stream()
        .map(TemplateHistory::summarize)
        .filter(template -> !template.changes().isEmpty())
        .map(
            template ->
                new TemplateChange(
                    template.templateId(), template.text(), template.changes().getFirst()))
        .sorted(
            Comparator.comparing((TemplateChange template) -> template.change.time()).reversed())
        .limit(limit)
        .toList();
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
