package dev.shunter.server.console;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import dev.shunter.server.NodeServices;
import dev.shunter.server.ProductVersion;
import dev.shunter.server.monitoring.NodeMetrics;
import dev.shunter.server.monitoring.NodeViews;
import dev.shunter.server.monitoring.NodeViews.BackendRow;
import dev.shunter.server.monitoring.NodeViews.BudgetRow;
import dev.shunter.server.monitoring.SlowQueries;
import dev.shunter.server.monitoring.TemplateHistory;
import dev.shunter.server.monitoring.TrafficHistory;
import dev.shunter.server.query.report.DriftEvent;
import dev.shunter.server.query.report.PlanDescription;
import dev.shunter.server.query.report.PlanRow;
import dev.shunter.server.query.report.QueryRecord;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The JSON resources that the console's pages read. */
final class ConsoleApi {
  private record Overview(
      String nodeName,
      String productVersion,
      boolean isReady,
      long modelVersion,
      int connectionCount,
      @Nullable String reloadError,
      List<TrafficHistory.Sample> traffic,
      List<BackendRow> backends,
      List<BudgetRow> budgets,
      List<DriftEvent> driftEvents) {}

  private record QueryLists(List<QueryRecord> slowest, List<QueryRecord> latest) {}

  private record TemplateDetail(TemplateHistory.Summary template, List<PlanRow> plans) {}

  private static final int LIST_LENGTH = 25;
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .registerModule(
              new SimpleModule().addSerializer(Instant.class, ToStringSerializer.instance));

  private final NodeServices services;
  private final NodeMetrics metrics;

  ConsoleApi(NodeServices services, NodeMetrics metrics) {
    this.services = services;
    this.metrics = metrics;
  }

  /** Returns the resource at {@code path}, which is relative to {@code /api/}, or null. */
  @Nullable Response findResource(String path) throws JsonProcessingException {
    Object resource =
        switch (path) {
          case "overview" -> createOverview();
          case "nodes" -> NodeViews.listNodes(services);
          case "costs" -> services.engine().listCosts();
          case "queries" -> listQueries();
          case String _ when path.matches("queries/[0-9]{1,18}") ->
              findQuery(Long.parseLong(path.substring("queries/".length())));
          case "templates" -> metrics.getLearning().listTemplates(2 * LIST_LENGTH);
          case String _ when path.startsWith("templates/") ->
              findTemplate(path.substring("templates/".length()));
          default -> null;
        };
    return resource == null
        ? null
        : new Response(200, "application/json", JSON.writeValueAsString(resource));
  }

  private Overview createOverview() {
    return new Overview(
        services.nodeName(),
        ProductVersion.VERSION,
        services.cluster().isReady(),
        services.cluster().getCurrentModel().version(),
        metrics.getSessionCount(),
        services.configuration().getReloadError(),
        metrics.getTraffic().getSamples(),
        NodeViews.listBackends(services),
        NodeViews.listBudgets(services),
        services.engine().listDriftEvents().stream()
            .sorted(Comparator.comparing(DriftEvent::detectedAt).reversed())
            .limit(LIST_LENGTH)
            .toList());
  }

  private QueryLists listQueries() {
    return new QueryLists(
        metrics.getLearning().listSlowQueries().stream().map(SlowQueries.Entry::query).toList(),
        services.engine().listQueries().reversed().stream().limit(LIST_LENGTH).toList());
  }

  private @Nullable TemplateDetail findTemplate(String templateId) {
    TemplateHistory.Summary template = metrics.getLearning().findTemplate(templateId);
    if (template == null) {
      return null;
    }
    return new TemplateDetail(
        template,
        services.engine().listPlans().stream()
            .filter(plan -> plan.templateId().equals(templateId))
            .sorted(Comparator.comparing(PlanRow::classId).thenComparingDouble(PlanRow::elapsedMs))
            .toList());
  }

  private SlowQueries.@Nullable Entry findQuery(long queryId) {
    PlanDescription plan = services.engine().describeQuery(queryId);
    Stream<SlowQueries.Entry> candidates =
        plan == null
            ? metrics.getLearning().listSlowQueries().stream()
            : services.engine().listQueriesAfter(queryId - 1).stream()
                .map(query -> new SlowQueries.Entry(query, plan));
    return candidates.filter(entry -> entry.query().queryId() == queryId).findFirst().orElse(null);
  }
}
