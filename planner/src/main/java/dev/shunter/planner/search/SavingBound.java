package dev.shunter.planner.search;

import dev.shunter.planner.estimation.CostPredictor;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.estimation.Work;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * An optimistic estimate of what other plans could save against one incumbent. Work that both plans
 * do cancels out, however uncertain its cost is.
 */
public final class SavingBound {
  /** A smaller saving would not promote a plan. */
  private static final double MINIMUM_SAVED_SHARE = 0.2;

  /** A plan's further work may cost this many deviations less than predicted. */
  private static final double OPTIMISTIC_DEVIATION_COUNT = 2;

  /**
   * Time beyond this multiple of the additive cost has a cause that any other statement may avoid.
   */
  private static final double EXPLAINED_RATIO = 2;

  /** One work feature in a site, or the unexplained time of one statement shape. */
  private record Component(String site, long featureOrShape) {}

  private final CostPredictor predictor;
  private final PhysicalPlan incumbent;
  private final Predicate<String> mayReadCopies;
  private final Map<Component, Double> incumbentNanos;
  private final double unexplainedNanos;

  /**
   * @param measuredNanos the incumbent's measured latency, or 0
   * @param mayReadCopies tests whether table copies could replace the statements in a backend
   */
  public SavingBound(
      EstimationContext estimation,
      PhysicalPlan incumbent,
      double measuredNanos,
      Predicate<String> mayReadCopies) {
    predictor = new CostPredictor(estimation);
    this.incumbent = incumbent;
    this.mayReadCopies = mayReadCopies;
    incumbentNanos = splitTime(incumbent);
    unexplainedNanos = Math.max(0, measuredNanos - EXPLAINED_RATIO * incumbent.getLatencyNanos());
  }

  /** Tests whether {@code plan} could be cheap enough to replace the incumbent. */
  public boolean canWin(PhysicalPlan plan) {
    Map<Component, Double> differences = splitTime(plan);
    incumbentNanos.forEach((component, nanos) -> differences.merge(component, -nanos, Double::sum));
    double savedNanos = unexplainedNanos;
    for (Map.Entry<Component, Double> difference : differences.entrySet()) {
      double nanos = difference.getValue();
      savedNanos -=
          nanos < 0 ? nanos : nanos * getOptimisticShare(plan, difference.getKey().site());
    }
    double totalNanos = incumbentNanos.values().stream().mapToDouble(Double::doubleValue).sum();
    return savedNanos > MINIMUM_SAVED_SHARE * totalNanos
        || plan.getCostNanos() < (1 - MINIMUM_SAVED_SHARE / 2) * incumbent.getCostNanos();
  }

  private double getOptimisticShare(PhysicalPlan plan, String site) {
    double logDeviation =
        plan.getStatements().stream()
            .filter(statement -> statement.work().site().equals(site))
            .mapToDouble(statement -> statement.time().logDeviation())
            .max()
            .orElse(Math.log(EXPLAINED_RATIO));
    return plan.getBackends().contains(site) && mayReadCopies.test(site)
        ? 0
        : Math.exp(-OPTIMISTIC_DEVIATION_COUNT * logDeviation);
  }

  private Map<Component, Double> splitTime(PhysicalPlan plan) {
    Map<Component, Double> components = new HashMap<>();
    Work central = plan.getCentralWork();
    addFeatures(components, central, predictor.predictFeatureNanos(central), 1);
    for (Statement statement : plan.getStatements()) {
      Work work = statement.work();
      double[] featureNanos = predictor.predictFeatureNanos(work);
      double additiveNanos = Arrays.stream(featureNanos).sum();
      double nanos = Math.min(statement.nanos(), statement.time().median());
      double ratio = Math.min(EXPLAINED_RATIO, nanos / additiveNanos);
      addFeatures(components, work, featureNanos, ratio);
      // A repeated statement is annotated once, so its repetitions can be all of the plan's time.
      components.merge(
          new Component(work.site(), work.shape()),
          (statement.isRepeated() ? plan.getLatencyNanos() : nanos) - ratio * additiveNanos,
          Double::sum);
    }
    return components;
  }

  private static void addFeatures(
      Map<Component, Double> components, Work work, double[] featureNanos, double ratio) {
    for (int index = 0; index < featureNanos.length; index++) {
      components.merge(new Component(work.site(), index), ratio * featureNanos[index], Double::sum);
    }
  }
}
