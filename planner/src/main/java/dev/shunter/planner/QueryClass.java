package dev.shunter.planner;

import dev.shunter.core.concurrent.SingleFlight;
import dev.shunter.core.error.SqlException;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.SiteCosts;
import dev.shunter.planner.Decision.Reason;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Placement;
import dev.shunter.planner.search.Policy;
import dev.shunter.planner.search.Restrictions;
import dev.shunter.planner.search.StallSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's cached plans for a template and a bucket of its parameters. The replicated history
 * says which of them is the incumbent.
 *
 * <p>Thread-safe. A lost update costs at most a repeated search or experiment.
 */
public final class QueryClass {
  private static final long SHORTEST_SEARCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long LONGEST_SEARCH_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Limits the searches while the costs of a backend keep changing. */
  private static final long SHORTEST_SITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long LONGEST_SITE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(120);

  private static final String FIRST_SEARCH_KEY = "first search";

  /** No statement is cheaper than a local run with this much work, so that needs no challenger. */
  private static final long CHEAP_LOCAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private final @Nullable PhysicalPlan localPlan;
  private final long creationNanos;
  private final Consumer<QueryClass> changeListener;
  private final SingleFlight<Object> computations = new SingleFlight<>();
  private final Map<Long, Optional<PhysicalPlan>> measuredPlans = new ConcurrentHashMap<>();
  private final Map<StallSet, Optional<PhysicalPlan>> fallbackPlans = new ConcurrentHashMap<>();

  /** The result of the latest search, in ascending order of predicted cost. */
  private volatile List<PhysicalPlan> candidates = List.of();

  /** The work of the latest local run; infinite if that was abandoned for its cost. */
  private volatile double localWorkNanos;

  private volatile long runCount;
  private volatile long searchNanos;
  private volatile int searchedDriftCount;
  private volatile long searchedSiteHash;
  private volatile long siteIntervalNanos = SHORTEST_SITE_INTERVAL_NANOS;
  private volatile long nextExperimentNanos;

  /**
   * Creates a class without plans.
   *
   * @param localPlan null unless copies cover the class's executions
   * @param changeListener receives this class whenever its retained plans have changed
   */
  QueryClass(@Nullable PhysicalPlan localPlan, long nowNanos, Consumer<QueryClass> changeListener) {
    this.localPlan = localPlan;
    this.changeListener = changeListener;
    creationNanos = nowNanos;
    searchNanos = nowNanos;
    nextExperimentNanos = nowNanos;
    searchedDriftCount = -1;
  }

  /**
   * Returns null if the placement of the incumbent no longer decodes, or does not fit the query.
   */
  @Nullable Decision choosePlan(
      PlanningSubject subject, Coverage coverage, long nowNanos, Executor background) {
    PlanHistory history = subject.findHistory();
    if (coverage == Coverage.COSTLY) {
      localWorkNanos = Double.POSITIVE_INFINITY;
    } else if (history == null && localPlan != null && Double.isFinite(localWorkNanos)) {
      return new Decision(subject, localPlan, Reason.PREDICTED, Double.NaN, this, null);
    }

    PhysicalPlan plan =
        history == null
            ? computations.getOrCompute(
                FIRST_SEARCH_KEY, this::findCheapestPlan, () -> searchFirstPlan(subject))
            : findOrBuildPlan(subject, history.getBestPlan());
    if (plan == null) {
      return null;
    }

    long previousRunCount = runCount;
    runCount = previousRunCount + 1;
    boolean shouldSearch = (previousRunCount > 0 || history != null) && needsChallengers(plan);
    CompletionStage<?> search =
        shouldSearch ? searchIfDue(subject, plan, history, nowNanos, background) : null;
    return history == null
        ? new Decision(subject, plan, Reason.PREDICTED, Double.NaN, this, search)
        : new Decision(subject, plan, Reason.BEST_KNOWN, history.getCostNanos(), this, search);
  }

  public void recordLocalWork(long nanos) {
    localWorkNanos = (double) nanos;
  }

  /** Tests whether searches and experiments could find a better plan than {@code incumbent}. */
  public boolean needsChallengers(PhysicalPlan incumbent) {
    return !incumbent.isLocal() || localWorkNanos > CHEAP_LOCAL_NANOS;
  }

  private PhysicalPlan searchFirstPlan(PlanningSubject subject) {
    PhysicalPlan plan = subject.replan(Policy.LEARNED, Restrictions.NONE);
    candidates = List.of(plan);
    changeListener.accept(this);
    return plan;
  }

  /** Lists the candidates and all measured plans, after building those that are missing. */
  public List<PhysicalPlan> buildKnownPlans(PlanningSubject subject) {
    if (subject.findHistory() instanceof PlanHistory history) {
      history.plans().forEach(record -> findOrBuildPlan(subject, record));
    }
    return listPlans();
  }

  /** Lists the candidates and those measured plans that this node has built. */
  List<PhysicalPlan> listPlans() {
    List<PhysicalPlan> plans = new ArrayList<>(candidates);
    measuredPlans.values().forEach(plan -> plan.ifPresent(plans::add));
    if (localPlan != null) {
      plans.add(localPlan);
    }
    return plans;
  }

  List<PhysicalPlan> listRetainedPlans() {
    List<PhysicalPlan> plans = listPlans();
    fallbackPlans.values().forEach(plan -> plan.ifPresent(plans::add));
    return plans;
  }

  /** Returns the plan with the lowest predicted cost, or null before the first search. */
  private @Nullable PhysicalPlan findCheapestPlan() {
    List<PhysicalPlan> plans = candidates;
    return plans.isEmpty() ? null : plans.getFirst();
  }

  /** Returns the plan of a record, or null if its placement is not valid for the query. */
  public @Nullable PhysicalPlan findOrBuildPlan(PlanningSubject subject, PlanRecord record) {
    if (findCandidate(record.planId()) instanceof PhysicalPlan candidate) {
      return candidate;
    }
    return getOrCompute(measuredPlans, record.planId(), () -> subject.rebuildPlan(record));
  }

  /** Returns the best plan without {@code stalls}, or null if there is none. */
  public @Nullable PhysicalPlan findPlanWithout(PlanningSubject subject, StallSet stalls) {
    return getOrCompute(fallbackPlans, stalls, () -> subject.findPlanWithout(stalls));
  }

  private <K> @Nullable PhysicalPlan getOrCompute(
      Map<K, Optional<PhysicalPlan>> plans, K key, Supplier<@Nullable PhysicalPlan> supplier) {
    return computations
        .getOrCompute(
            key,
            () -> plans.get(key),
            () -> {
              Optional<PhysicalPlan> plan = Optional.ofNullable(supplier.get());
              plans.put(key, plan);
              changeListener.accept(this);
              return plan;
            })
        .orElse(null);
  }

  /** Returns this node's executions per nanosecond. */
  public double getRunRate(long nowNanos) {
    return (double) runCount / (nowNanos - creationNanos + SHORTEST_SEARCH_INTERVAL_NANOS);
  }

  public boolean isExperimentDue(long nowNanos) {
    return nowNanos - nextExperimentNanos >= 0;
  }

  public void postponeExperiments(long untilNanos) {
    nextExperimentNanos = untilNanos;
  }

  private @Nullable PhysicalPlan findCandidate(long planId) {
    if (planId == Placement.LOCAL_PLAN_ID) {
      return localPlan;
    }
    for (PhysicalPlan plan : candidates) {
      if (plan.getPlanId() == planId) {
        return plan;
      }
    }
    return null;
  }

  /**
   * Searches after the class's own drift, whenever its age has tripled, and after a change of its
   * backends. Any statement's drift is such a change, so its interval doubles with each search that
   * confirms the cheapest plan.
   */
  private @Nullable CompletionStage<?> searchIfDue(
      PlanningSubject subject,
      PhysicalPlan incumbent,
      @Nullable PlanHistory history,
      long nowNanos,
      Executor background) {
    int driftCount = history == null ? 0 : history.driftCount();
    long idleNanos = nowNanos - searchNanos;
    long intervalNanos =
        Math.clamp(
            2 * (searchNanos - creationNanos),
            SHORTEST_SEARCH_INTERVAL_NANOS,
            LONGEST_SEARCH_INTERVAL_NANOS);
    boolean hasDrifted = driftCount != searchedDriftCount;
    boolean hasSiteChanged =
        idleNanos >= siteIntervalNanos && hashSites(subject, incumbent) != searchedSiteHash;
    if (!hasDrifted && !hasSiteChanged && idleNanos < intervalNanos) {
      return null;
    }
    long confirmedIntervalNanos =
        hasDrifted
            ? SHORTEST_SITE_INTERVAL_NANOS
            : Math.min((hasSiteChanged ? 2 : 1) * siteIntervalNanos, LONGEST_SITE_INTERVAL_NANOS);
    try {
      long seed = Hashes.combine(subject.classKey(), nowNanos);
      CompletionStage<?> search =
          CompletableFuture.runAsync(
              () -> replaceCandidates(subject, seed, confirmedIntervalNanos), background);
      searchNanos = nowNanos;
      searchedDriftCount = driftCount;
      searchedSiteHash = hashSites(subject, incumbent);
      return search;
    } catch (RejectedExecutionException _) {
      // The background search is saturated; a later execution asks again.
      return null;
    }
  }

  private void replaceCandidates(PlanningSubject subject, long seed, long confirmedIntervalNanos) {
    try {
      PhysicalPlan previous = findCheapestPlan();
      candidates = CandidateSearch.searchCandidates(subject, seed);
      siteIntervalNanos =
          previous != null && previous.getPlanId() == candidates.getFirst().getPlanId()
              ? confirmedIntervalNanos
              : SHORTEST_SITE_INTERVAL_NANOS;
      measuredPlans.clear();
      fallbackPlans.clear();
      changeListener.accept(this);
    } catch (SqlException _) {
      // A backend was removed since the query ran, so the class will not be used again.
    }
  }

  /** Hashes the last drift of the plan's backends, and the magnitude of their relative loads. */
  private static long hashSites(PlanningSubject subject, PhysicalPlan plan) {
    Model model = subject.estimation().model();
    long hash = subject.getBackendDriftTime();
    for (String backend : plan.getBackends()) {
      double logLoad = model.getLogLoad(backend) - model.getLogLoad(SiteCosts.CENTRAL);
      hash = Hashes.combine(hash, (long) (logLoad / Math.log(PlanHistory.SLOWDOWN_BOUND)));
    }
    return hash;
  }
}
