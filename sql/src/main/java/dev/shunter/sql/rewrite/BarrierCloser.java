package dev.shunter.sql.rewrite;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.algebra.ViewFilters;
import dev.shunter.sql.parameter.ParameterTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Closes each barrier without a {@link BarrierProof}. The proof is about the plan of a query's last
 * run, since the reader sees no error of an earlier one. See journal/view-barrier-proofs.md.
 */
final class BarrierCloser {
  private final PlanFactory factory;
  private final boolean canRunAgain;
  private final boolean batchesLookups;
  private final UnaryOperator<PlanNode> normalizer;
  private final Set<Column> usedColumns = new HashSet<>();
  private final Set<Column> fallibleColumns = new HashSet<>();
  private final Set<String> filteringBackends = new HashSet<>();
  private final Set<Expression> requiredFilters = new HashSet<>();
  private final List<String> hazards = new ArrayList<>();

  /**
   * @param batchesLookups whether late reads send all keys at once, also with a primary key
   * @param normalizer applies the rewrites that follow this one in the last run
   */
  BarrierCloser(
      PlanFactory factory,
      boolean canRunAgain,
      boolean batchesLookups,
      UnaryOperator<PlanNode> normalizer) {
    this.factory = factory;
    this.canRunAgain = canRunAgain;
    this.batchesLookups = batchesLookups;
    this.normalizer = normalizer;
  }

  PlanNode closeBarriers(PlanNode plan) {
    usedColumns.addAll(plan.columns());
    PlanNode closed = rewriteNode(new ColumnPruner(false).pruneColumns(validateConstants(plan)));
    Laziness laziness = factory.getLaziness();
    if (canRunAgain && !laziness.includes(Laziness.HIDDEN_ROWS)) {
      return closed;
    }
    PlanNode guarded = addInnerBarriers(closed);
    return laziness.includes(Laziness.HIDDEN_VALUES) ? deferReads(guarded) : guarded;
  }

  BarrierVerdicts getVerdicts() {
    return new BarrierVerdicts(
        List.copyOf(hazards),
        Set.copyOf(filteringBackends),
        ViewFilters.createFrom(requiredFilters));
  }

  private PlanNode deferReads(PlanNode plan) {
    Set<Column> lookupKeys = new HashSet<>();
    PlanNode deferred =
        LateColumnReads.deferReads(plan, factory, fallibleColumns, lookupKeys, batchesLookups);
    Plans.visitAll(
        deferred,
        node -> {
          if (node instanceof Filter(Scan _, var predicate)
              && Predicates.usesAny(predicate, lookupKeys)) {
            requiredFilters.addAll(Expressions.splitConjuncts(predicate));
          }
        });
    return deferred;
  }

  /** Makes the errors of a view's constants and patterns precede its first row. */
  private PlanNode validateConstants(PlanNode plan) {
    ParameterTable parameters = factory.getParameters();
    return ViewBarriers.isBarrier(plan)
        ? ViewPatterns.validatePatterns(ConstantHoister.hoistFromArms(plan, parameters), parameters)
        : Plans.mapChildren(plan, this::validateConstants);
  }

  /** Visits each use of a column before its source. A join's right input can use the left one. */
  private PlanNode rewriteNode(PlanNode plan) {
    usedColumns.addAll(PlanExpressions.collectUsedColumns(plan));
    if (plan instanceof Join(var kind, var left, var right, var condition, var mark)) {
      PlanNode newRight = rewriteNode(right);
      return new Join(kind, rewriteNode(left), newRight, condition, mark);
    }
    if (!ViewBarriers.isBarrier(plan)) {
      return Plans.mapChildren(plan, this::rewriteNode);
    }
    List<Column> outputs = plan.columns().stream().filter(usedColumns::contains).toList();
    PlanNode barrier = Plans.mapChildren(plan, this::rewriteNode);
    BarrierProof proof = proveView(Plans.selectColumns(barrier, outputs));
    if (!(proof.findHazard() instanceof String hazard)) {
      filteringBackends.addAll(proof.getFilteringBackends());
      requiredFilters.addAll(proof.getRequiredFilters());
      return barrier;
    }
    if (!factory.getLaziness().mayFollowHiddenError()
        && PlanExpressions.getAll(barrier).stream().anyMatch(this::readsSetting)) {
      throw new ClosedViewException(hazard);
    }
    hazards.add(hazard);
    return ViewBarriers.closeBarrier(barrier);
  }

  private BarrierProof proveView(PlanNode view) {
    PlanNode guarded =
        addInnerBarriers(canRunAgain ? AggregateOverflows.deferOverflows(view, factory) : view);
    Set<Column> lookupKeys = new HashSet<>();
    BarrierProof proof = new BarrierProof(normalizer.apply(guarded), factory, lookupKeys);
    if (!canRunAgain || proof.getFallibleColumns().isEmpty()) {
      return proof;
    }
    fallibleColumns.addAll(proof.getFallibleColumns());
    PlanNode deferred =
        LateColumnReads.deferReads(guarded, factory, fallibleColumns, lookupKeys, batchesLookups);
    return lookupKeys.isEmpty()
        ? proof
        : new BarrierProof(normalizer.apply(deferred), factory, lookupKeys);
  }

  private boolean readsSetting(Expression expression) {
    return Expressions.containsMatch(
        expression,
        node ->
            (node instanceof Call call && call.function().getName().equals("current_setting"))
                || (factory.getParameters().findDerivation(node) instanceof Expression source
                    && readsSetting(source)));
  }

  /**
   * Separates a view's joins and conditions from the groupings, windows, sorts and unions above
   * them. No partial aggregation then sees a hidden row, and their inputs can be read late.
   */
  private static PlanNode addInnerBarriers(PlanNode plan) {
    PlanNode node = Plans.mapChildren(plan, BarrierCloser::addInnerBarriers);
    return ViewBarriers.isBarrier(node)
        ? Plans.mapChildren(node, input -> encloseConditions(input, false))
        : node;
  }

  private static PlanNode encloseConditions(PlanNode node, boolean hasOperatorAbove) {
    return switch (node) {
      case Project _ ->
          Plans.mapChildren(node, input -> encloseConditions(input, hasOperatorAbove));
      case Aggregate _, Window _, Sort _, Union _ ->
          Plans.mapChildren(node, input -> encloseConditions(input, true));
      case With(var relationId, var definition, var body) ->
          new With(relationId, encloseConditions(definition, true), encloseConditions(body, true));
      case Limit _, Reference _, Values _ -> node;
      default -> hasOperatorAbove ? ViewBarriers.addBarrier(node) : node;
    };
  }
}
