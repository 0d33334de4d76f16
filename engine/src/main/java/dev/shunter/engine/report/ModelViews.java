package dev.shunter.engine.report;

import dev.shunter.engine.execution.RunTrace;
import dev.shunter.model.BoundedTable;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.ModelEntry;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.SiteTraffic;
import dev.shunter.model.WorkFeature;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/** Presents a model as the rows of the system views. */
public final class ModelViews {
  private interface DriftVisitor<E> {
    void visitDrift(long key, E entry, Instant time);
  }

  /** Measurements of other units leave a unit at least this uncertain. */
  private static final double UNMEASURED_LOG_DEVIATION = 0.99 * SiteCosts.UNMEASURED_LOG_DEVIATION;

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
                Math.exp(site.logLoad()),
                site.logDeviations()[feature.ordinal()] < UNMEASURED_LOG_DEVIATION));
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
                  Math.exp(model.getLogLoad(backend)),
                  SiteTraffic.find(model, backend).getPrice()));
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

  /** Returns the events that {@code model} has and {@code earlierModel} lacks, newest first. */
  public static List<DriftEvent> listDriftEvents(Model model, Model earlierModel) {
    List<DriftEvent> events = new ArrayList<>();
    visitDrifts(
        model,
        earlierModel,
        Model::tables,
        table -> table.epoch() > 1 ? table.epochTime() : 0,
        (_, table, time) ->
            events.add(
                new DriftEvent(
                    time,
                    "table",
                    table.name(),
                    "the row count changed to " + table.epochRowCount())));
    visitDrifts(
        model,
        earlierModel,
        Model::sites,
        SiteCosts::driftTime,
        (_, site, time) ->
            events.add(
                new DriftEvent(time, "backend", site.name(), "a statement changed its speed")));
    visitDrifts(
        model,
        earlierModel,
        Model::histories,
        PlanHistory::driftTime,
        (classKey, _, time) ->
            events.add(
                new DriftEvent(
                    time,
                    "class",
                    QueryLog.formatId(classKey),
                    "the cost of the best-known plan rose")));
    events.sort(Comparator.comparing(DriftEvent::detectedAt).reversed());
    return events;
  }

  private static <E extends ModelEntry> void visitDrifts(
      Model model,
      Model earlierModel,
      Function<Model, BoundedTable<E>> getTable,
      ToLongFunction<E> getDriftTime,
      DriftVisitor<E> visitor) {
    getTable
        .apply(model)
        .forEach(
            (key, entry) -> {
              long time = getDriftTime.applyAsLong(entry);
              if (time != 0) {
                E earlier = getTable.apply(earlierModel).find(key);
                if (earlier == null || getDriftTime.applyAsLong(earlier) != time) {
                  visitor.visitDrift(key, entry, toInstant(model, time));
                }
              }
            });
  }

  /** Model time stays ahead after a wall clock has been ahead, which a date must not show. */
  private static Instant toInstant(Model model, long modelTime) {
    return Instant.ofEpochMilli(modelTime - Math.max(0, model.time() - System.currentTimeMillis()));
  }
}
