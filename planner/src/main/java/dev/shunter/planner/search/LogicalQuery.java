package dev.shunter.planner.search;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.sql.algebra.ViewFilters;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The input of the search.
 *
 * @param perRowPlan an equivalent plan that evaluates subqueries for each outer row, or null
 * @param parameterCount the first parameter index that the plan does not use
 * @param columnCount the first column id that the plan does not use
 * @param filteringBackends the backends that must get none of a reader's filters after a rejection
 */
public record LogicalQuery(
    PlanNode plan,
    @Nullable PlanNode perRowPlan,
    int parameterCount,
    int columnCount,
    List<Table> tables,
    Set<String> filteringBackends,
    ViewFilters viewFilters) {
  public LogicalQuery(PlanNode plan, int parameterCount, int columnCount, List<Table> tables) {
    this(plan, null, parameterCount, columnCount, tables, Set.of(), ViewFilters.NONE);
  }

  /** Returns the query that has only one of the two plans. */
  LogicalQuery selectForm(boolean isPerRow) {
    return new LogicalQuery(
        isPerRow ? Objects.requireNonNull(perRowPlan) : plan,
        null,
        parameterCount,
        columnCount,
        tables,
        filteringBackends,
        viewFilters);
  }
}
