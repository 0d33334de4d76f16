package dev.shunter.planner;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.model.Hashes;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.PlanRecord;
import dev.shunter.model.SiteCosts;
import dev.shunter.planner.estimation.EstimationContext;
import dev.shunter.planner.search.LogicalQuery;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Placement;
import dev.shunter.planner.search.PlanSearch;
import dev.shunter.planner.search.Policy;
import dev.shunter.planner.search.Preference;
import dev.shunter.planner.search.Restrictions;
import dev.shunter.planner.search.SavingBound;
import dev.shunter.planner.search.StallSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One execution's template and parameters, classified under one model. */
public record PlanningSubject(
    LogicalQuery query,
    long templateId,
    long classKey,
    EstimationContext estimation,
    Function<String, Connector> connectors) {

  public PlanSearch createSearch(Restrictions restrictions) {
    return new PlanSearch(query, classKey, estimation, connectors, restrictions);
  }

  /** Searches afresh, as for a running query whose plan has failed or has met far more rows. */
  public PhysicalPlan replan(Policy policy, Restrictions restrictions) {
    boolean isSeeded = policy.kind() == Policy.Kind.RANDOM && policy.candidateNumber() > 0;
    long seed =
        isSeeded
            ? Hashes.combine(templateId, policy.candidateNumber())
            : ThreadLocalRandom.current().nextLong();
    return createSearch(restrictions).findBestPlan(new Preference(policy.kind(), seed));
  }

  /** Searches for a plan without the given kinds of statement, or returns null if there is none. */
  public @Nullable PhysicalPlan findPlanWithout(StallSet stalls) {
    PhysicalPlan plan = replan(Policy.LEARNED, Restrictions.NONE.withStalls(stalls));
    return stalls.matchesAnyStatement(plan) ? null : plan;
  }

  /** Lists the measured plans of the class and those of lowest predicted cost, for EXPLAIN. */
  public List<PhysicalPlan> listAlternatives() {
    return CandidateSearch.searchCandidates(this, classKey);
  }

  /**
   * Tests whether {@code plan} could be so much cheaper than {@code incumbent} as to replace it.
   */
  public boolean canReplace(PhysicalPlan incumbent, PhysicalPlan plan) {
    // The model does not predict the parts of a local plan.
    return incumbent.isLocal()
        || plan.isLocal()
        || new SavingBound(estimation, incumbent, findHistory() != null, this::mayReadCopies)
            .canWin(plan);
  }

  /** The store is likely to hold all rows of a table up to this size. */
  private static final int SMALL_TABLE_ROW_COUNT = 100_000;

  /** Tests whether all the query's tables in {@code backend} can be copied. */
  private boolean mayReadCopies(String backend) {
    return query.tables().stream()
        .filter(table -> table.backend().equals(backend))
        .allMatch(
            table ->
                connectors.apply(backend).findCopySource() instanceof CopySource source
                    && source.mayCopyTable(table)
                    && estimation.findRowCount(table) <= SMALL_TABLE_ROW_COUNT);
  }

  public @Nullable PlanHistory findHistory() {
    return estimation.model().histories().find(classKey);
  }

  /** Returns the model time at which a backend of the query last changed its speed, or 0. */
  public long getBackendDriftTime() {
    long driftTime = 0;
    for (Table table : query.tables()) {
      SiteCosts site = estimation.model().sites().find(Hashes.hashText(table.backend()));
      driftTime = site == null ? driftTime : Math.max(driftTime, site.driftTime());
    }
    return driftTime;
  }

  /** Returns null if the stored placement does not decode, or is not valid for the query. */
  @Nullable PhysicalPlan rebuildPlan(PlanRecord record) {
    Placement placement = Placement.decodeRecipe(record.placement());
    return placement == null ? null : createSearch(Restrictions.NONE).buildPlan(placement);
  }

  /** Returns the subject in the class that replaces one whose incumbent cannot be rebuilt. */
  PlanningSubject withSuccessorClass() {
    return new PlanningSubject(
        query, templateId, Hashes.combine(classKey, templateId), estimation, connectors);
  }

  /**
   * Returns the subject in the class of the executions that copies cover. It has its own history,
   * so that the best-known plan with statements remains for all others.
   */
  PlanningSubject withCoveredClass() {
    long coveredKey = Hashes.combine(classKey, Placement.LOCAL_PLAN_ID);
    return new PlanningSubject(query, templateId, coveredKey, estimation, connectors);
  }

  public PlanningSubject withEstimationContext(EstimationContext newEstimationContext) {
    return new PlanningSubject(query, templateId, classKey, newEstimationContext, connectors);
  }

  public PlanningSubject withQuery(LogicalQuery newQuery) {
    return new PlanningSubject(newQuery, templateId, classKey, estimation, connectors);
  }
}
