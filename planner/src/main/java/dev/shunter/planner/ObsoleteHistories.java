package dev.shunter.planner;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.model.Model;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.SiteCosts;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Policy;
import dev.shunter.planner.search.Restrictions;
import java.time.Duration;

/**
 * Finds the idle query classes whose incumbent a backend's drift has made slow. A class that is in
 * use detects that by its own runs. Thread-safe.
 */
final class ObsoleteHistories {
  private static final long IDLE_MILLIS = Duration.ofSeconds(30).toMillis();
  private static final int MAXIMUM_VERDICT_COUNT = 32_768;

  /**
   * A cheaper class, such as one that copies serve, does not repay a search on the query's path.
   */
  private static final double MINIMUM_LOG_COST = Math.log(25e6);

  private record VerdictKey(long classKey, long historyTime, long backendDriftTime) {}

  private final Cache<VerdictKey, Boolean> verdicts =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAXIMUM_VERDICT_COUNT).build();

  /** Returns {@code subject} in the first successor of its class whose history is not obsolete. */
  PlanningSubject skipObsoleteClasses(PlanningSubject subject) {
    PlanHistory history = subject.findHistory();
    if (history == null
        || history.getUsualLogCost() < MINIMUM_LOG_COST
        || subject.estimation().model().time() - history.updateTime() < IDLE_MILLIS
        || subject.getBackendDriftTime() <= history.updateTime()) {
      return subject;
    }
    var key =
        new VerdictKey(subject.classKey(), history.updateTime(), subject.getBackendDriftTime());
    Boolean isObsolete = verdicts.getIfPresent(key);
    if (isObsolete == null) {
      isObsolete = hasSlowIncumbent(subject, history);
      verdicts.put(key, isObsolete);
    }
    return isObsolete ? skipObsoleteClasses(subject.withSuccessorClass()) : subject;
  }

  /**
   * Tests whether the incumbent is now predicted at {@link PlanHistory#DRIFT_RATIO} times its
   * measured cost, and the search prefers a plan that was measured, or else is predicted, to cost
   * far less.
   */
  private static boolean hasSlowIncumbent(PlanningSubject subject, PlanHistory history) {
    EstimationContext estimation = subject.estimation();
    PlanningSubject unloaded =
        subject.withEstimationContext(
            new EstimationContext(
                removeLoadAndDrift(estimation.model()),
                estimation.parameters(),
                estimation.hasher()));
    PhysicalPlan incumbent = unloaded.rebuildPlan(history.getBestPlan());
    if (incumbent == null
        || incumbent.getCostNanos()
            < PlanHistory.DRIFT_RATIO * Math.exp(history.getBestPlan().logCost())) {
      return false;
    }
    PhysicalPlan cheapest = unloaded.replan(Policy.LEARNED, Restrictions.NONE);
    double alternativeNanos =
        history.findPlan(cheapest.getPlanId()) instanceof PlanRecord record
            ? Math.exp(record.logCost())
            : cheapest.getCostNanos();
    return cheapest.getPlanId() != incumbent.getPlanId()
        && PlanHistory.TOLERATED_RATIO * alternativeNanos < incumbent.getCostNanos();
  }

  /**
   * Without a drift time, old summaries are fully trusted. A measured statement's prediction then
   * rises only if the trainer has rescaled its summary, or another class has measured it anew.
   */
  private static Model removeLoadAndDrift(Model model) {
    ModelDelta delta = ModelDelta.createEmpty();
    model
        .sites()
        .forEach(
            (key, site) ->
                delta
                    .sites()
                    .put(
                        key,
                        new SiteCosts(
                            site.name(),
                            site.unitNanos(),
                            site.logDeviations(),
                            0,
                            site.traffic(),
                            0,
                            site.updateTime())));
    return model.applyDelta(delta);
  }
}
