package dev.shunter.server.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.shunter.catalog.backend.BackendStatus;
import dev.shunter.configuration.ProductVersion;
import dev.shunter.engine.activity.ClusterQueries;
import dev.shunter.engine.activity.FinishedQuery;
import dev.shunter.engine.activity.QueryFilter;
import dev.shunter.engine.activity.RunningQuery;
import dev.shunter.engine.report.PlanRow;
import dev.shunter.engine.report.QueryRecord;
import dev.shunter.peers.ClusterCall;
import dev.shunter.peers.Json;
import dev.shunter.pgcatalog.node.CopyRow;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.pgcatalog.node.NodeViews;
import dev.shunter.pgcatalog.node.NodeViews.BackendRow;
import dev.shunter.pgcatalog.node.NodeViews.BudgetRow;
import dev.shunter.server.monitoring.DriftHistory;
import dev.shunter.server.monitoring.LearningHistory;
import dev.shunter.server.monitoring.NodeMetrics;
import dev.shunter.server.monitoring.TemplateHistory;
import dev.shunter.server.monitoring.TrafficHistory;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The JSON resources that the console's pages read. */
final class ConsoleApi {
  /** What every page shows, from this node alone. */
  private record Status(
      String nodeName,
      String productVersion,
      boolean isReady,
      @Nullable String reloadError,
      List<String> backendNames) {}

  private record NodeLoad(
      String node,
      int connectionCount,
      List<TrafficHistory.Sample> traffic,
      List<BackendRow> backends) {}

  /** {@code tableRowCount} is null until the table is probed. */
  private record CopyCoverage(CopyRow copy, @Nullable Long tableRowCount) {}

  private record Overview(
      long modelVersion,
      List<NodeLoad> loads,
      List<TrafficHistory.Sample> traffic,
      List<BudgetRow> budgets,
      List<DriftHistory.Entry> drift,
      List<LearningHistory.TemplateChange> planChanges,
      List<CopyCoverage> copies) {}

  private record QueryLists(
      int limit,
      double slowQueryMs,
      List<RunningQuery> running,
      List<FinishedQuery> archived,
      List<QueryRecord> latest) {}

  private record NodeTemplate(String node, TemplateHistory.Summary template) {}

  private record TemplateList(int limit, List<NodeTemplate> histories) {}

  private record TemplateDetail(List<NodeTemplate> histories, List<PlanRow> plans) {}

  private static final int LIST_LENGTH = 50;

  /** A member that cannot read this model format does not answer {@link #templatesById}. */
  private static final int TEMPLATES_BY_ID_FORMAT = 4;

  private final NodeServices services;
  private final NodeMetrics metrics;
  private final ClusterCall<String, NodeLoad> loads;
  private final ClusterCall<String, NodeTemplate> templates;
  private final ClusterCall<String[], NodeTemplate> templatesById;

  ConsoleApi(NodeServices services, NodeMetrics metrics) {
    this.services = services;
    this.metrics = metrics;
    String nodeName = services.nodeName();
    loads =
        new ClusterCall<>(
            services.cluster(),
            nodeName,
            "console.load.1",
            String.class,
            NodeLoad[].class,
            _ ->
                List.of(
                    new NodeLoad(
                        nodeName,
                        metrics.getSessionCount(),
                        metrics.getTraffic().getSamples(),
                        NodeViews.listBackends(services))));
    templates =
        new ClusterCall<>(
            services.cluster(),
            nodeName,
            "console.templates.1",
            String.class,
            NodeTemplate[].class,
            search ->
                metrics.getLearning().searchTemplates(search, LIST_LENGTH).stream()
                    .map(template -> new NodeTemplate(nodeName, template))
                    .toList());
    templatesById =
        new ClusterCall<>(
            services.cluster(),
            nodeName,
            "console.templates-by-id.1",
            String[].class,
            NodeTemplate[].class,
            ids ->
                metrics.getLearning().listTemplates(List.of(ids)).stream()
                    .map(template -> new NodeTemplate(nodeName, template))
                    .toList());
  }

  /** Returns the resource at {@code path}, which is relative to {@code /api/}, or null. */
  @Nullable Response findResource(
      String path, Map<String, String> parameters, Consumer<String> warningListener) {
    String text = parameters.getOrDefault("text", "").strip();
    Object resource =
        switch (path) {
          case "status" ->
              new Status(
                  services.nodeName(),
                  ProductVersion.VERSION,
                  services.cluster().isReady(),
                  services.configuration().getReloadError(),
                  services.backends().listStatuses().stream().map(BackendStatus::name).toList());
          case "overview" -> createOverview(warningListener);
          case "nodes" -> NodeViews.listNodes(services);
          case "costs" -> services.engine().listCosts();
          case "queries" ->
              listQueries(
                  new QueryFilter(
                      Strings.emptyToNull(parameters.getOrDefault("user", "").strip()),
                      text,
                      LIST_LENGTH),
                  warningListener);
          case String _
              when path.startsWith("queries/")
                  && Longs.tryParse(path.substring("queries/".length())) instanceof Long queryId ->
              services.queries().findQuery(queryId, warningListener).orElse(null);
          case "templates" -> listTemplates(text, warningListener);
          case String _ when path.matches("templates/[0-9a-f]{16}") ->
              findTemplate(path.substring("templates/".length()), warningListener);
          default -> null;
        };
    return resource == null
        ? null
        : new Response(200, "application/json", new String(Json.encodeValue(resource), UTF_8));
  }

  Response cancelStatement(Map<String, String> parameters, Consumer<String> warningListener) {
    int processId;
    Instant startTime;
    try {
      processId = Integer.parseInt(parameters.getOrDefault("pid", ""));
      startTime = Instant.parse(parameters.getOrDefault("startedAt", ""));
    } catch (NumberFormatException | DateTimeParseException _) {
      return Response.createText(400, "pid must be an integer, and startedAt an ISO 8601 time.");
    }
    List<String> warnings = new ArrayList<>();
    if (services
        .queries()
        .cancelStatement(processId, startTime, warningListener.andThen(warnings::add))) {
      return Response.createText(200, "Cancelled.");
    }
    return warnings.isEmpty()
        ? Response.createText(404, "No planner is running that query.")
        : Response.createText(
            503, "The query may still be running: " + String.join("; ", warnings) + ".");
  }

  private Overview createOverview(Consumer<String> warningListener) {
    List<NodeLoad> nodeLoads = loads.gatherRows("", warningListener);
    return new Overview(
        services.cluster().getCurrentModel().version(),
        nodeLoads,
        TrafficHistory.mergeSamples(nodeLoads.stream().map(NodeLoad::traffic).toList()),
        NodeViews.listBudgets(services),
        metrics.getDrift().listEntries(),
        metrics.getLearning().listLatestChanges(LIST_LENGTH),
        listLargestCopies());
  }

  private List<CopyCoverage> listLargestCopies() {
    Map<String, Long> rowCounts = new HashMap<>();
    services
        .engine()
        .listTableStatistics()
        .forEach(table -> rowCounts.put(table.tableName(), table.rowCount()));
    return CopyRow.listRows(services).stream()
        .sorted(Comparator.comparingLong(CopyRow::bytes).reversed())
        .limit(LIST_LENGTH)
        .map(copy -> new CopyCoverage(copy, rowCounts.get(copy.tableName())))
        .toList();
  }

  /** A template among the first of one planner also gets its runs on the other planners. */
  private TemplateList listTemplates(String text, Consumer<String> warningListener) {
    List<NodeTemplate> matches = templates.gatherRows(text, warningListener);
    if (services.cluster().getWriteFormat() < TEMPLATES_BY_ID_FORMAT) {
      warningListener.accept(
          "until every planner runs this release, a template's figures can lack some planners");
      return new TemplateList(LIST_LENGTH, matches);
    }
    String[] ids =
        matches.stream()
            .map(match -> match.template().templateId())
            .distinct()
            .toArray(String[]::new);
    Map<List<String>, NodeTemplate> histories = new LinkedHashMap<>();
    for (NodeTemplate history :
        Iterables.concat(matches, templatesById.gatherRows(ids, warningListener))) {
      histories.put(List.of(history.node(), history.template().templateId()), history);
    }
    return new TemplateList(LIST_LENGTH, List.copyOf(histories.values()));
  }

  private QueryLists listQueries(QueryFilter filter, Consumer<String> warningListener) {
    ClusterQueries queries = services.queries();
    return new QueryLists(
        LIST_LENGTH,
        (double) services.configuration().getConfiguration().log().slowQueryDuration().toMillis(),
        queries.listRunning(filter, warningListener).stream().limit(LIST_LENGTH).toList(),
        queries.listArchived(filter, warningListener).reversed().stream()
            .limit(LIST_LENGTH)
            .toList(),
        queries.listRecent(filter, warningListener).reversed().stream()
            .limit(LIST_LENGTH)
            .toList());
  }

  private @Nullable TemplateDetail findTemplate(
      String templateId, Consumer<String> warningListener) {
    List<NodeTemplate> histories =
        templates.gatherRows(templateId, warningListener).stream()
            .filter(history -> history.template().templateId().equals(templateId))
            .toList();
    if (histories.isEmpty()) {
      return null;
    }
    return new TemplateDetail(
        histories,
        services.engine().listPlans().stream()
            .filter(plan -> plan.templateId().equals(templateId))
            .sorted(Comparator.comparing(PlanRow::classId).thenComparingDouble(PlanRow::elapsedMs))
            .toList());
  }
}
