package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;

/** Finds and replaces the references to a common table. */
public final class CommonTables {
  private CommonTables() {}

  public static List<Reference> findReferences(PlanNode plan, int relationId) {
    List<Reference> references = new ArrayList<>();
    Plans.visitAll(
        plan,
        node -> {
          if (node instanceof Reference reference && reference.relationId() == relationId) {
            references.add(reference);
          }
        });
    return references;
  }

  /** Tests whether {@code plan} uses neither an outer column nor a common table. */
  public static boolean isSelfContained(PlanNode plan) {
    return !containsReference(plan, _ -> true)
        && PlanExpressions.collectFreeColumns(plan).isEmpty();
  }

  /** Tests whether {@code plan} reads a relation whose id satisfies {@code isRelevant}. */
  public static boolean containsReference(PlanNode plan, IntPredicate isRelevant) {
    return (plan instanceof Reference reference && isRelevant.test(reference.relationId()))
        || Plans.getChildren(plan).stream().anyMatch(child -> containsReference(child, isRelevant));
  }

  public static PlanNode replaceReferences(
      PlanNode plan, int relationId, Function<Reference, PlanNode> replacer) {
    return plan instanceof Reference reference && reference.relationId() == relationId
        ? replacer.apply(reference)
        : Plans.mapChildren(plan, child -> replaceReferences(child, relationId, replacer));
  }

  /** Evaluates {@code relation} once. {@code bodyBuilder} gets a reference that has its columns. */
  public static PlanNode shareRelation(
      PlanNode relation, PlanFactory factory, UnaryOperator<PlanNode> bodyBuilder) {
    int relationId = factory.createRelationId();
    PlanNode body = bodyBuilder.apply(Nodes.createReference(relationId, relation.columns()));
    return new PlanNode.With(relationId, PlanCopier.copyPlan(relation, factory), body);
  }

  /** Replaces each reference in {@code body} by its own copy of {@code definition}. */
  public static PlanNode inlineDefinition(
      PlanNode body, int relationId, PlanNode definition, PlanFactory factory) {
    return replaceReferences(
        body,
        relationId,
        reference -> {
          PlanNode copy = PlanCopier.copyPlan(definition, factory);
          List<Column> sources =
              reference.columnIndexes().stream().map(copy.columns()::get).toList();
          return Nodes.createProject(copy, reference.columns(), Nodes.createReferences(sources));
        });
  }
}
