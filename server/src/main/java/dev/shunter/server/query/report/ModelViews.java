package dev.shunter.server.query.report;

import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.WorkFeature;
import dev.shunter.server.query.execution.RunTrace;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Presents a model as the rows of the system views. */
public final class ModelViews {
  private ModelViews() {}

  /** {@code placements} is keyed by the combined hash of template id and plan id. */
  public static List<PlanRow> listPlans(Model model, Map<Long, String> placements) {
    List<PlanRow> rows = new ArrayList<>();
    model
        .histories()
        .forEach(
            (classKey, history) -> {
              for (PlanRecord plan : history.plans()) {
                int pairCount = plan.comparison().pairCount();
                rows.add(
                    new PlanRow(
                        QueryLog.formatId(history.templateId()),
                        QueryLog.formatId(classKey),
                        QueryLog.formatId(plan.planId()),
                        placements.get(Hashes.combine(history.templateId(), plan.planId())),
                        plan.planId() == history.getBestPlan().planId(),
                        plan.runCount(),
                        Math.exp(plan.logElapsed()) / 1e6,
                        Math.exp(plan.logCost()) / 1e6,
                        pairCount,
                        pairCount == 0 ? null : Math.exp(plan.comparison().pairedMean()),
                        history.changeCount(),
                        toInstant(model, plan.updateTime())));
              }
            });
    return rows;
  }

  public static List<CostRow> listCosts(Model model) {
    List<CostRow> rows = new ArrayList<>();
    for (SiteCosts site : model.sites().toMap().values()) {
      for (WorkFeature feature : WorkFeature.values()) {
        rows.add(
            new CostRow(
                site.name(),
                feature.name().toLowerCase(Locale.ROOT),
                site.unitNanos()[feature.ordinal()] / 1e3,
                Math.exp(site.logDeviations()[feature.ordinal()]),
                Math.exp(site.logLoad())));
      }
    }
    return rows;
  }

  public static List<BackendUsage> listUsage(Model model, Map<String, RunTrace.Usage> totals) {
    List<BackendUsage> rows = new ArrayList<>();
    totals.forEach(
        (backend, usage) -> {
          rows.add(
              new BackendUsage(
                  backend,
                  usage.statementCount(),
                  usage.transferredRows(),
                  usage.busyNanos() / 1e6,
                  Math.exp(model.getLogLoad(backend))));
        });
    return rows;
  }

  public static List<TableRow> listTables(Model model) {
    return model.tables().toMap().values().stream()
        .map(
            table ->
                new TableRow(
                    table.name(),
                    table.rowCount(),
                    table.epoch(),
                    toInstant(model, table.updateTime())))
        .toList();
  }

  /** Returns the events, newest first. */
  public static List<DriftEvent> listDriftEvents(Model model) {
    List<DriftEvent> events = new ArrayList<>();
    model
        .tables()
        .forEach(
            (_, table) ->
                addEvent(
                    model,
                    events,
                    table.epoch() > 1 ? table.epochTime() : 0,
                    "table",
                    table.name(),
                    "the row count changed to " + table.epochRowCount()));
    model
        .sites()
        .forEach(
            (_, site) ->
                addEvent(
                    model,
                    events,
                    site.driftTime(),
                    "backend",
                    site.name(),
                    "a statement changed its speed"));
    model
        .histories()
        .forEach(
            (classKey, history) ->
                addEvent(
                    model,
                    events,
                    history.driftTime(),
                    "class",
                    QueryLog.formatId(classKey),
                    "the best-known plan became slower"));
    events.sort(Comparator.comparing(DriftEvent::detectedAt).reversed());
    return events;
  }

  private static void addEvent(
      Model model,
      List<DriftEvent> events,
      long time,
      String kind,
      String subject,
      String description) {
    if (time != 0) {
      events.add(new DriftEvent(toInstant(model, time), kind, subject, description));
    }
  }

  /** Model time stays ahead after a wall clock has been ahead, which a date must not show. */
  private static Instant toInstant(Model model, long modelTime) {
    return Instant.ofEpochMilli(modelTime - Math.max(0, model.time() - System.currentTimeMillis()));
  }
}
