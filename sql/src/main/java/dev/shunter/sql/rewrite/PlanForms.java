package dev.shunter.sql.rewrite;

import dev.shunter.core.plan.PlanNode;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Equivalent normalized plans with the same output columns, among which the planner chooses by
 * cost.
 *
 * @param plans keyed by form number, which is the sum of the flags of the plan's rewrites. Stored
 *     placements contain these numbers, so a flag never changes its meaning.
 */
public record PlanForms(SortedMap<Integer, PlanNode> plans) {
  public static final int DEFAULT = 0;

  /** A subquery searches an index for each outer row. */
  public static final int PER_ROW = 1;

  /** Each reference to a common table has its own copy of the definition. */
  public static final int INLINED_TABLES = 2;

  /** An OR over several tables is a UNION ALL of joins. */
  public static final int EXPANDED_DISJUNCTIONS = 4;

  /** Each input of a UNION ALL is partially aggregated. */
  public static final int AGGREGATED_BRANCHES = 8;

  /** NOT IN over nullable columns is an anti join and tests for NULLs. */
  public static final int SPLIT_NULL_TESTS = 16;

  /** A domain join takes its values from the outer rows, instead of reading their tables again. */
  public static final int SHARED_DOMAINS = 32;

  /** A {@code min} or {@code max} aggregates only the first row of its order. */
  public static final int LIMITED_EXTREMA = 64;

  /** Scalar subqueries run first, and their values are parameters of the remaining query. */
  public static final int SUBQUERY_PARAMETERS = 128;

  public static PlanForms createFrom(PlanNode plan) {
    return new PlanForms(new TreeMap<>(Map.of(DEFAULT, plan)));
  }

  public PlanNode getDefaultPlan() {
    return Objects.requireNonNull(plans.get(DEFAULT));
  }

  public PlanForms withPlan(int formNumber, PlanNode plan) {
    SortedMap<Integer, PlanNode> extended = new TreeMap<>(plans);
    extended.put(formNumber, plan);
    return new PlanForms(extended);
  }

  /** Adds a form with {@code flag} for each plan that {@code rewrite} changes. */
  public PlanForms withRewrite(int flag, UnaryOperator<PlanNode> rewrite) {
    PlanForms extended = this;
    for (Map.Entry<Integer, PlanNode> form : plans.entrySet()) {
      PlanNode rewritten = rewrite.apply(form.getValue());
      if (!rewritten.equals(form.getValue())) {
        extended = extended.withPlan(form.getKey() | flag, rewritten);
      }
    }
    return extended;
  }

  public PlanForms mapPlans(UnaryOperator<PlanNode> mapper) {
    SortedMap<Integer, PlanNode> mapped = new TreeMap<>(plans);
    mapped.replaceAll((_, plan) -> mapper.apply(plan));
    return new PlanForms(mapped);
  }
}
