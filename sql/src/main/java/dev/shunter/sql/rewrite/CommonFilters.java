package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.CommonTables;
import dev.shunter.sql.algebra.InexactKeys;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Moves the conjuncts by which all references filter a shared relation to its definition. */
final class CommonFilters {
  private final With with;

  private CommonFilters(With with) {
    this.with = with;
  }

  /** Expects the filters of the body of {@code with} to be pushed down. */
  static With moveToDefinition(With with) {
    return new CommonFilters(with).moveConjuncts();
  }

  private With moveConjuncts() {
    Set<Expression> common = findCommonConjuncts();
    if (common.isEmpty() || PlanProperties.isVolatile(with.definition())) {
      return with;
    }
    common.removeIf(new InexactKeys(with.definition())::areDistinguishedBy);
    return new With(
        with.relationId(),
        Nodes.addFilter(with.definition(), common),
        removeConjuncts(with.body(), common));
  }

  /** Restricts each shared relation to the rows that at least one of its references accepts. */
  static PlanNode addDisjunctions(PlanNode plan) {
    PlanNode node = Plans.mapChildren(plan, CommonFilters::addDisjunctions);
    if (!(node instanceof With with)) {
      return node;
    }
    List<Set<Expression>> conjunctSets = new CommonFilters(with).listConjunctSets();
    if (conjunctSets.isEmpty() || !PlanProperties.isSafe(with.definition())) {
      return node;
    }
    InexactKeys inexactKeys = new InexactKeys(with.definition());
    conjunctSets.forEach(conjuncts -> conjuncts.removeIf(inexactKeys::areDistinguishedBy));
    if (conjunctSets.stream().anyMatch(Set::isEmpty)) {
      return node;
    }
    Expression disjunction =
        Predicates.combineDisjuncts(
            conjunctSets.stream().map(Expressions::combineConjuncts).toList());
    return new With(
        with.relationId(), Nodes.addFilter(with.definition(), List.of(disjunction)), with.body());
  }

  private Set<Expression> findCommonConjuncts() {
    List<Set<Expression>> conjunctSets = listConjunctSets();
    Set<Expression> common =
        new LinkedHashSet<>(conjunctSets.isEmpty() ? Set.of() : conjunctSets.getFirst());
    conjunctSets.forEach(common::retainAll);
    return common;
  }

  /**
   * Returns each reference's conjuncts over the definition's columns, or none if one is unfiltered.
   */
  private List<Set<Expression>> listConjunctSets() {
    List<Set<Expression>> conjunctSets = new ArrayList<>();
    List<Apply> applies = new ArrayList<>();
    Plans.visitAll(
        with.body(),
        node -> {
          if (node instanceof Apply apply) {
            applies.add(apply);
          } else if (node instanceof Filter(Reference reference, var predicate)
              && reference.relationId() == with.relationId()) {
            Set<Expression> conjuncts = new LinkedHashSet<>();
            for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
              if (ExpressionProperties.isSafe(conjunct)
                  && Predicates.usesOnly(conjunct, Set.copyOf(reference.columns()))) {
                conjuncts.add(restateConjunct(conjunct, reference));
              }
            }
            conjunctSets.add(conjuncts);
          }
        });
    // A conjunct below an Apply can use a parameter that has no value in the definition.
    if (conjunctSets.isEmpty()
        || !applies.isEmpty()
        || conjunctSets.size()
            < CommonTables.findReferences(with.body(), with.relationId()).size()) {
      return List.of();
    }
    return conjunctSets;
  }

  private PlanNode removeConjuncts(PlanNode node, Set<Expression> common) {
    return node instanceof Filter(Reference reference, var predicate)
            && reference.relationId() == with.relationId()
        ? Nodes.addFilter(
            reference,
            Expressions.splitConjuncts(predicate).stream()
                .filter(each -> !common.contains(restateConjunct(each, reference)))
                .toList())
        : Plans.mapChildren(node, child -> removeConjuncts(child, common));
  }

  /** Restates a conjunct on {@code reference} over the columns of the definition. */
  private Expression restateConjunct(Expression conjunct, Reference reference) {
    List<Column> sources =
        reference.columnIndexes().stream().map(with.definition().columns()::get).toList();
    return Expressions.replaceColumns(conjunct, Nodes.pairColumns(reference.columns(), sources));
  }
}
