package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.CommonTables;
import dev.shunter.sql.algebra.PlanFactory;

/**
 * Inlines each shared {@code TABLESAMPLE} that a decorrelated plan evaluates only once, so that the
 * keys of a join can reach its scan.
 */
final class SampleInliner {
  private SampleInliner() {}

  static PlanNode inlineSamples(PlanNode plan, PlanFactory factory) {
    PlanNode node = Plans.mapChildren(plan, child -> inlineSamples(child, factory));
    return node instanceof With(var relationId, var definition, var body)
            && isSample(definition)
            && CommonTables.findReferences(body, relationId).size() == 1
            && !containsLoop(body)
        ? CommonTables.inlineDefinition(body, relationId, definition, factory)
        : node;
  }

  private static boolean isSample(PlanNode node) {
    return node instanceof Project project
        ? isSample(project.input())
        : node instanceof Filter(Scan _, Call call)
            && call.function().getName().equals("tablesample");
  }

  private static boolean containsLoop(PlanNode node) {
    return node instanceof Apply
        || node instanceof Recursion
        || Plans.getChildren(node).stream().anyMatch(SampleInliner::containsLoop);
  }
}
