package dev.shunter.sql.rewrite;

import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.CommonTables;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;

/**
 * Replaces the references to shared relations by copies, so that each copy gets its own filters and
 * keys, and can join other tables in its backend.
 */
final class CommonTableInliner {
  private CommonTableInliner() {}

  static PlanNode inlineTables(PlanNode plan, PlanFactory factory, CopyBudget budget) {
    PlanNode node = Plans.mapChildren(plan, child -> inlineTables(child, factory, budget));
    return node instanceof With(var relationId, var definition, var body)
            && PlanProperties.canCopyAndFilter(definition)
            && budget.tryReserve(definition, CommonTables.findReferences(body, relationId).size())
        ? CommonTables.inlineDefinition(body, relationId, definition, factory)
        : node;
  }
}
