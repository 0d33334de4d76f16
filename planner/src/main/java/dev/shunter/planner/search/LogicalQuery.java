package dev.shunter.planner.search;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.planner.graph.UnionAggregation;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.algebra.ViewFilters;
import dev.shunter.sql.rewrite.PlanForms;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The input of the search.
 *
 * @param parameterCount the first parameter index that the plan does not use
 * @param columnCount the first column id that the plan does not use
 * @param filteringBackends the backends that must get none of a reader's filters after a rejection
 */
public record LogicalQuery(
    PlanForms forms,
    int parameterCount,
    int columnCount,
    List<Table> tables,
    Set<String> filteringBackends,
    ViewFilters viewFilters) {
  public LogicalQuery(PlanNode plan, int parameterCount, int columnCount, List<Table> tables) {
    this(
        PlanForms.createFrom(plan),
        parameterCount,
        columnCount,
        tables,
        Set.of(),
        ViewFilters.NONE);
  }

  public static LogicalQuery createFrom(QueryTemplate template) {
    AtomicInteger columnCount = new AtomicInteger(template.getColumnCount());
    PlanForms forms =
        template
            .getForms()
            .withRewrite(
                PlanForms.AGGREGATED_BRANCHES,
                new UnionAggregation(columnCount::getAndIncrement)::splitAggregates);
    return new LogicalQuery(
        forms,
        template.getParameterCount(),
        columnCount.get(),
        template.getTables(),
        template.getBarrierVerdicts().filteringBackends(),
        template.getBarrierVerdicts().viewFilters());
  }

  public PlanNode plan() {
    return forms.getDefaultPlan();
  }

  /** Returns the query whose only plan is that of the form {@code formNumber}. */
  LogicalQuery selectForm(int formNumber) {
    return new LogicalQuery(
        PlanForms.createFrom(Objects.requireNonNull(forms.plans().get(formNumber))),
        parameterCount,
        columnCount,
        tables,
        filteringBackends,
        viewFilters);
  }
}
