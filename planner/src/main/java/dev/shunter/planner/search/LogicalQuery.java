package dev.shunter.planner.search;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.plan.PlanNode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The input of the search.
 *
 * @param perRowPlan an equivalent plan that evaluates subqueries for each outer row, or null
 * @param parameterCount the first parameter index that the plan does not use
 * @param columnCount the first column id that the plan does not use
 */
public record LogicalQuery(
    PlanNode plan,
    @Nullable PlanNode perRowPlan,
    int parameterCount,
    int columnCount,
    List<Table> tables) {
  public LogicalQuery(PlanNode plan, int parameterCount, int columnCount, List<Table> tables) {
    this(plan, null, parameterCount, columnCount, tables);
  }

  /** Returns the query that has only one of the two plans. */
  LogicalQuery selectForm(boolean isPerRow) {
    return new LogicalQuery(
        isPerRow ? Objects.requireNonNull(perRowPlan) : plan, parameterCount, columnCount, tables);
  }
}
