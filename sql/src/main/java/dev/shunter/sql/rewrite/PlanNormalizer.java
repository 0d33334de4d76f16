package dev.shunter.sql.rewrite;

import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.algebra.FixedViewType;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.LazyEvaluation;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.ViewBarriers;
import dev.shunter.sql.lexer.SqlLimit;
import java.util.function.UnaryOperator;

/**
 * Brings a bound plan into the normal form that the planner relies on:
 *
 * <ul>
 *   <li>No input uses columns of another, except through the parameters of an Apply.
 *   <li>Subexpressions without columns are literals or parameters.
 *   <li>Each conjunct that cannot fail is directly above its scan or in the lowest join that has
 *       its columns. One that can fail is above all joins of its block.
 *   <li>Projections are directly below the operator that needs them, or at the top.
 *   <li>A limit is directly above its sort.
 *   <li>Scans list only the columns that are used.
 * </ul>
 *
 * <p>Joins keep the order of the text; their order and placement are the planner's decisions.
 */
public final class PlanNormalizer {
  /** The result of a normalization. */
  public record NormalForms(PlanForms forms, BarrierVerdicts barrierVerdicts) {}

  private final PlanFactory factory;
  private final boolean hasFixedOffset;
  private final boolean hasBarrier;

  /** Whether no other run follows an error, so that nothing may fail on a view's hidden row. */
  private final boolean guardsHiddenRows;

  private PlanNormalizer(
      PlanFactory factory, boolean hasFixedOffset, boolean hasBarrier, boolean guardsHiddenRows) {
    this.factory = factory;
    this.hasFixedOffset = hasFixedOffset;
    this.hasBarrier = hasBarrier;
    this.guardsHiddenRows = guardsHiddenRows;
  }

  /**
   * Returns normalized plans with the output columns of {@code bound}.
   *
   * @param hasFixedOffset whether the session's time zone has the same offset at all times
   * @param isUtc whether that offset is zero
   */
  public static NormalForms normalizePlan(
      PlanNode bound, PlanFactory factory, boolean hasFixedOffset, boolean isUtc) {
    boolean hasQueryBarrier = MistypedValues.needsLateReads(bound, factory);
    PlanNode plan = hasQueryBarrier ? ViewBarriers.addBarrier(bound) : bound;
    plan =
        ConstantHoister.hoistConstants(
            NestedConstants.exposeConstants(plan, factory.getParameters()), factory);
    plan = EqualityLists.combineEqualities(plan, factory.getParameters());
    if (factory.getLaziness() != Laziness.NONE
        && Laziness.JOIN_KEYS.includes(factory.getLaziness())) {
      plan = TotalJoinKeys.holdOtherKeys(plan, factory.getLaziness());
    }
    if (factory.getLaziness().includes(Laziness.OVERFLOWS)) {
      plan = AggregateOverflows.deferOverflows(plan, factory);
      plan = PlanExpressions.mapAll(plan, LazyEvaluation::holdOverflows);
    }
    plan = liftExpressions(new ColumnPruner(false).pruneColumns(plan), factory);
    checkDepth(plan, 1);
    if (!ViewBarriers.containsBarrier(plan)) {
      return new PlanNormalizer(factory, hasFixedOffset, false, false)
          .createForms(plan, BarrierVerdicts.NONE);
    }
    PlanNode unwrapped = PlanExpressions.mapAll(plan, FixedViewType::unwrapComparisons);
    plan = unwrapped.equals(plan) ? plan : liftExpressions(unwrapped, factory);
    // A second run has no side effects, although its deferred constants count as volatile.
    boolean isSecondRun = factory.getLaziness().includes(Laziness.HIDDEN_ROWS);
    boolean canRunAgain = isSecondRun || !PlanProperties.hasSideEffects(plan);
    PlanNormalizer guarding = new PlanNormalizer(factory, hasFixedOffset, true, true);
    BarrierCloser closer =
        new BarrierCloser(
            factory,
            canRunAgain,
            hasQueryBarrier,
            view ->
                guarding.finishPlan(
                    guarding.pushFilters(liftExpressions(view, factory)),
                    new Decorrelator(factory, PlanForms.DEFAULT)));
    plan = closer.closeBarriers(plan);
    if (!factory.getLaziness().mayFollowHiddenError()) {
      ClosedViewSettings.checkPlan(plan, factory.getParameters(), isUtc);
    }
    return isSecondRun || !canRunAgain
        ? guarding.createForms(liftExpressions(plan, factory), closer.getVerdicts())
        : new PlanNormalizer(factory, hasFixedOffset, true, false)
            .createForms(
                liftExpressions(ViewBarriers.removeUnneededBarriers(plan), factory),
                closer.getVerdicts());
  }

  private NormalForms createForms(PlanNode lifted, BarrierVerdicts verdicts) {
    PlanNode plan = pushFilters(lifted);
    UnaryOperator<PlanNode> materializer =
        verdicts.hazards().isEmpty()
            ? UnaryOperator.identity()
            : form -> ClosedViewReads.materializeViews(form, factory.getParameters());
    Decorrelator decorrelator = new Decorrelator(factory, PlanForms.DEFAULT);
    PlanForms forms = PlanForms.createFrom(finishPlan(plan, decorrelator));
    if (Decorrelator.hasIndexSearch(plan)) {
      forms =
          forms.withPlan(
              PlanForms.PER_ROW, finishPlan(plan, new Decorrelator(factory, PlanForms.PER_ROW)));
    }
    // A lazy plan fixes its order of evaluation, and a barrier's proof covers its view as it is.
    if (factory.getLaziness() == Laziness.NONE
        && !hasBarrier
        && !PlanProperties.hasSideEffects(plan)) {
      if (decorrelator.hasCopiedScan()) {
        forms =
            forms.withPlan(
                PlanForms.SHARED_DOMAINS,
                finishPlan(plan, new Decorrelator(factory, PlanForms.SHARED_DOMAINS)));
      }
      forms = addRewrittenForms(addParameterForm(forms, lifted));
    }
    return new NormalForms(forms.mapPlans(form -> materializer.apply(markScans(form))), verdicts);
  }

  private PlanForms addParameterForm(PlanForms forms, PlanNode lifted) {
    PlanNode unguarded = SubqueryParameters.removeGuards(lifted);
    PlanNode plan =
        unguarded.equals(lifted)
            ? forms.getDefaultPlan()
            : finishPlan(pushFilters(unguarded), new Decorrelator(factory, PlanForms.DEFAULT));
    PlanNode bound =
        withNormalization(
                each -> SubqueryParameters.bindSubqueries(each, factory, this::withNormalization))
            .apply(plan);
    return bound.equals(plan) ? forms : forms.withPlan(PlanForms.SUBQUERY_PARAMETERS, bound);
  }

  private PlanForms addRewrittenForms(PlanForms forms) {
    CopyBudget budget = new CopyBudget(forms.getDefaultPlan());
    return forms
        .mapPlans(
            withNormalization(
                plan -> IndicatorFilters.unwrapConditions(plan, factory.getParameters())))
        .mapPlans(withNormalization(plan -> ExtremumJoins.reduceSubqueries(plan, factory)))
        .withRewrite(
            PlanForms.SPLIT_NULL_TESTS,
            withNormalization(new NullAwareAntiJoins(factory, budget)::splitJoins))
        .withRewrite(
            PlanForms.INLINED_TABLES,
            withNormalization(plan -> CommonTableInliner.inlineTables(plan, factory, budget)))
        .withRewrite(
            PlanForms.EXPANDED_DISJUNCTIONS,
            withNormalization(
                plan -> DisjunctionExpander.expandDisjunctions(plan, factory, budget)))
        .mapPlans(
            withNormalization(
                plan -> CommonFilters.addDisjunctions(HavingFilters.deriveFilters(plan))))
        .mapPlans(
            withNormalization(
                plan -> TimeRanges.deriveRanges(plan, factory.getParameters(), hasFixedOffset)))
        .mapPlans(withNormalization(new RangeBounds(factory)::addBounds))
        .withRewrite(
            PlanForms.LIMITED_EXTREMA,
            withNormalization(plan -> ExtremumLimits.limitInputs(plan, factory, budget)));
  }

  /** Extends a rewrite of normalized plans so that its result is normalized too. */
  private UnaryOperator<PlanNode> withNormalization(UnaryOperator<PlanNode> rewrite) {
    return plan -> {
      PlanNode rewritten = rewrite.apply(plan);
      if (rewritten.equals(plan)) {
        return plan;
      }
      PlanNode joins = JoinSimplifier.simplifyJoins(liftExpressions(rewritten, factory));
      return pruneColumns(FilterPushdown.pushFilters(ProjectionLifter.liftProjections(joins)));
    };
  }

  private PlanNode pruneColumns(PlanNode plan) {
    return new ColumnPruner(true).pruneColumns(ConstantHoister.hoistMergedConstants(plan, factory));
  }

  private PlanNode markScans(PlanNode plan) {
    return factory.hasImplicitColumns() || !InferredSchema.containsScanOfAllFields(plan)
        ? plan
        : NamedColumnScans.markScans(plan);
  }

  /** Filters and limits go first, because a domain join copies the left input as it is then. */
  private PlanNode pushFilters(PlanNode lifted) {
    PlanNode plan = FilterPushdown.pushFilters(JoinSimplifier.simplifyJoins(lifted));
    plan = ScalarSubqueryLifter.liftSubqueries(JoinSimplifier.createAntiJoins(plan, factory));
    return LimitPushdown.pushLimits(plan, factory);
  }

  private PlanNode finishPlan(PlanNode filtered, Decorrelator decorrelator) {
    PlanNode plan = decorrelator.decorrelate(filtered);
    plan = liftExpressions(hasBarrier ? plan : SampleInliner.inlineSamples(plan, factory), factory);
    plan =
        CastUnwrapper.unwrapCasts(
            JoinSimplifier.simplifyJoins(plan), factory, hasFixedOffset, hasBarrier);
    plan = guardsHiddenRows ? TableFunctionLifter.liftTableFunctions(plan) : plan;
    plan = FilterPushdown.pushFilters(ProjectionLifter.liftProjections(plan));
    plan = WindowTopN.limitWindows(plan, factory.getParameters());
    plan = pruneColumns(plan);
    return factory.getLaziness() == Laziness.NONE ? plan : LazyEvaluation.fixJoinOrder(plan);
  }

  /** Lifting can combine constants of different blocks into new constant expressions. */
  private static PlanNode liftExpressions(PlanNode plan, PlanFactory factory) {
    return ConstantHoister.hoistMergedConstants(ProjectionLifter.liftProjections(plan), factory);
  }

  private static void checkDepth(PlanNode node, int depth) {
    SqlLimit.NESTING_DEPTH.checkCount(depth);
    Plans.getChildren(node).forEach(child -> checkDepth(child, depth + 1));
  }
}
