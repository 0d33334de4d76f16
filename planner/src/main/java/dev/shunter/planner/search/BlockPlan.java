package dev.shunter.planner.search;

import dev.shunter.core.plan.PlanNode;
import java.util.List;

/** A completely placed block, with the predictions of {@link SearchState}. */
public record BlockPlan(
    Placement placement,
    PlanNode node,
    double readyNanos,
    double workNanos,
    double penalty,
    List<PlanAnnotation> annotations) {

  /**
   * Returns the objective: the mean of the latency and the work at all sites, each at its
   * {@linkplain dev.shunter.model.SiteTraffic#getPrice price}. Latency alone would spend any amount
   * of other queries' capacity to save a microsecond.
   */
  public static double combineCost(double latencyNanos, double workNanos) {
    return (latencyNanos + workNanos) / 2;
  }

  public double getCostNanos() {
    return combineCost(readyNanos, workNanos);
  }
}
