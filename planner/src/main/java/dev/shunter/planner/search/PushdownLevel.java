package dev.shunter.planner.search;

import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.Predicates;

/**
 * How much the running query may still push to a backend, from most to least. Each fragment that
 * the backend rejects lowers the level; see journal/rejected-fragments.md.
 */
public enum PushdownLevel {
  ALL,
  /** Every operator, but no expression that may read the session's time zone. */
  ZONE_INDEPENDENT,
  /** Statements over one table, with its filters and the keys of bind joins. */
  FILTERS_AND_KEYS,
  /** Of those filters, only the comparisons that compute nothing. */
  COMPARISONS_AND_KEYS,
  COMPARISONS,
  /** Only {@link LogicalQuery#viewFilters}. */
  VIEW_FILTERS,
  /** Bare scans, which no backend rejects. */
  SCANS;

  /** Tests whether a statement may have more than one scan and its filter. */
  boolean allowsOperators() {
    return compareTo(ZONE_INDEPENDENT) <= 0;
  }

  boolean allowsKeys() {
    return compareTo(COMPARISONS_AND_KEYS) <= 0;
  }

  boolean allowsExpression(Expression expression) {
    return switch (this) {
      case ALL, FILTERS_AND_KEYS -> true;
      case ZONE_INDEPENDENT -> !mayReadTimeZone(expression);
      case COMPARISONS_AND_KEYS, COMPARISONS -> Predicates.isPlainComparison(expression);
      case VIEW_FILTERS, SCANS -> false;
    };
  }

  boolean allowsFragment(PlanNode fragment) {
    return this != ZONE_INDEPENDENT || !mayReadTimeZone(fragment);
  }

  /** Returns the level to retry at, after a fragment was rejected at this one. */
  PushdownLevel getNextLevel(boolean mayBeTimeZoneRejection) {
    return this == ALL && !mayBeTimeZoneRejection ? FILTERS_AND_KEYS : values()[ordinal() + 1];
  }

  static boolean mayReadTimeZone(PlanNode fragment) {
    return PlanExpressions.getAll(fragment).stream().anyMatch(PushdownLevel::mayReadTimeZone);
  }

  private static boolean mayReadTimeZone(Expression expression) {
    return Expressions.containsMatch(
        expression,
        part ->
            (part instanceof Call || part instanceof Cast)
                && (isTimestamptz(part)
                    || Expressions.getChildren(part).stream()
                        .anyMatch(PushdownLevel::isTimestamptz)));
  }

  private static boolean isTimestamptz(Expression expression) {
    return expression.type().kind() == TypeKind.TIMESTAMPTZ;
  }
}
