package dev.shunter.engine.execution;

import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.engine.retry.RetryCause;
import dev.shunter.executor.memory.QueryMemoryException;
import dev.shunter.planner.search.LogicalQuery;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.PlanAnnotation.Statement;
import dev.shunter.planner.search.PushdownLevel;
import dev.shunter.planner.search.Restrictions;
import dev.shunter.planner.search.StallSet;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.RejectedFilterException;
import java.time.ZoneId;

/** What the later plans of an attempt must avoid, after the errors of its earlier ones. */
final class AttemptRestrictions {
  private final LogicalQuery query;
  private final ZoneId timeZone;
  private Restrictions restrictions = Restrictions.NONE;
  private boolean hasDroppedViewFilters;

  AttemptRestrictions(LogicalQuery query, ZoneId timeZone) {
    this.query = query;
    this.timeZone = timeZone;
  }

  Restrictions getCurrent() {
    return restrictions;
  }

  void setStalls(StallSet stalls) {
    restrictions = restrictions.withStalls(stalls);
  }

  /** Returns false if {@code backend} has lost a snapshot before. */
  boolean addUnstableBackend(String backend) {
    if (restrictions.unstableBackends().contains(backend)) {
      return false;
    }
    restrictions = restrictions.withUnstableBackend(backend);
    return true;
  }

  /** Excludes the part of {@code plan} that may have raised {@code error}, or throws. */
  RetryCause avoidError(SqlException error, PhysicalPlan plan) {
    if (error instanceof PushdownRejectedException rejection) {
      if (restrictions.getPushdownLevel(rejection.getBackend()) == PushdownLevel.SCANS) {
        throw rejection;
      }
      restrictions = lowerPushdownLevel(rejection.getBackend(), plan);
      return new RetryCause.RejectedPushdown(rejection.getBackend());
    }
    if (hasDroppedViewFilters && Laziness.mayDependOnRow(error.getState())) {
      // The row may be one that the view's filter hides.
      throw new RejectedFilterException();
    }
    Restrictions avoiding = restrictPlans(error, plan);
    if (avoiding.equals(restrictions)) {
      throw error;
    }
    restrictions = avoiding;
    return new RetryCause.FailedOperator();
  }

  private Restrictions restrictPlans(SqlException error, PhysicalPlan plan) {
    boolean hasLoop = !plan.getBatchedFragmentIds().isEmpty();
    if (error instanceof QueryMemoryException) {
      // Neither the tied rows of a loop nor the inputs of a statement can spill.
      if (hasLoop && restrictions.allowsReductions()) {
        return restrictions.withoutReductions();
      }
      boolean sendsRows =
          plan.getStatements().stream()
              .map(Statement::remote)
              .anyMatch(
                  remote ->
                      !remote.tables().isEmpty()
                          || remote.keySets().stream().anyMatch(keys -> !keys.isScalar()));
      return sendsRows ? restrictions.withoutSentRows() : restrictions;
    }
    // A partial aggregate or a loop's sort key can overflow on rows that a later join removes.
    return error.getState().canDependOnValue() && (hasLoop || plan.hasPartialAggregation())
        ? restrictions.withoutReductions()
        : restrictions;
  }

  private Restrictions lowerPushdownLevel(String backend, PhysicalPlan plan) {
    PushdownLevel level =
        restrictions.withRejection(backend, plan, timeZone).getPushdownLevel(backend);
    if (level != PushdownLevel.SCANS && query.filteringBackends().contains(backend)) {
      level = PushdownLevel.VIEW_FILTERS;
    }
    if (level == PushdownLevel.VIEW_FILTERS && query.viewFilters().isEmpty()) {
      level = PushdownLevel.SCANS;
    }
    hasDroppedViewFilters |= level == PushdownLevel.SCANS && !query.viewFilters().isEmpty();
    return restrictions.withPushdownLevel(backend, level);
  }
}
