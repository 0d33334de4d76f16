package dev.shunter.sql.rewrite;

import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.ViewBarriers;

/**
 * Whether a plan reads a mistyped value in a row that a join or a limit excludes depends on its
 * placement. After such an error, the whole query runs like a view, with {@link LateColumnReads}.
 */
final class MistypedValues {
  private MistypedValues() {}

  static boolean needsLateReads(PlanNode bound, PlanFactory factory) {
    return factory.getLaziness() == Laziness.HIDDEN_VALUES
        && !ViewBarriers.containsBarrier(bound)
        && InferredSchema.mayHoldFractions(bound)
        && containsJoinOrLimit(bound)
        // A scan that is split in two would not search its rows for further fields.
        && !(factory.hasImplicitColumns()
            && InferredSchema.containsScanOfAllFields(new ColumnPruner(false).pruneColumns(bound)));
  }

  private static boolean containsJoinOrLimit(PlanNode plan) {
    return plan instanceof PlanNode.Join
        || plan instanceof PlanNode.Limit
        || Plans.getChildren(plan).stream().anyMatch(MistypedValues::containsJoinOrLimit);
  }
}
