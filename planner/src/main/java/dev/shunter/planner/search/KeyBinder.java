package dev.shunter.planner.search;

import static dev.shunter.planner.graph.RelationSets.isSubset;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.type.Type;
import dev.shunter.model.Hashes;
import dev.shunter.planner.estimation.ColumnEstimator;
import dev.shunter.planner.estimation.ColumnOrigin;
import dev.shunter.planner.estimation.CountSource;
import dev.shunter.planner.estimation.Quantity;
import dev.shunter.planner.graph.ImpliedFilter;
import dev.shunter.planner.graph.JoinGraph;
import dev.shunter.planner.graph.KeyLink;
import dev.shunter.planner.graph.Operators;
import dev.shunter.planner.graph.Relation;
import dev.shunter.planner.graph.RelationSets;
import dev.shunter.planner.search.SearchState.SharedPart;
import dev.shunter.planner.search.Step.KeyMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the sending side of one block's bind joins. */
final class KeyBinder {
  private static final double UNSELECTIVE_KEY_SHARE = 0.75;

  /** Fewer keys than this cost too little for their range to be worth its extra rows. */
  private static final double MINIMUM_RANGE_KEY_COUNT = 500;

  /** The values in a range per key, beyond which it returns too many rows that match none. */
  private static final double MAXIMUM_RANGE_SPARSENESS = 5;

  /** A foreign key has strays far from the others, which widen its range. */
  private static final double FOREIGN_KEY_RANGE_WIDENING = 8;

  private static final double RANGE_DEVIATION = 1.5;

  /** Up to this many rows per key, a second list of keys costs more than the rows that it saves. */
  private static final double SELECTIVE_KEY_ROW_COUNT = 16;

  /** Every parameter of every tile takes a pass over the rows. */
  private static final double MAXIMUM_TILED_ROW_COUNT = 10_000;

  private final SearchContext context;
  private final JoinGraph graph;
  private final ImpliedFilterBinder filterBinder;
  private final Map<List<Long>, List<ImpliedFilter>> impliedFilters = new HashMap<>();
  private final Map<List<Long>, Optional<KeyLink>> links = new HashMap<>();
  private final Map<List<Long>, Integer> parameterIndexes = new HashMap<>();

  KeyBinder(SearchContext context, JoinGraph graph) {
    this.context = context;
    this.graph = graph;
    filterBinder = new ImpliedFilterBinder(context, graph);
  }

  /**
   * Returns the filters that a bind join between two sets sends besides its link, if it has one.
   */
  List<ImpliedFilter> listImpliedFilters(long sourceSet, long groupSet) {
    return impliedFilters.computeIfAbsent(
        List.of(sourceSet, groupSet),
        _ -> {
          KeyLink link = findLink(sourceSet, groupSet);
          List<ImpliedFilter> filters = ImpliedFilter.listFilters(graph, sourceSet, groupSet);
          if (link == null) {
            return filters;
          }
          filters.removeIf(ImpliedFilter::isEquality);
          for (KeyLink other : KeyLink.listLinks(graph, sourceSet, groupSet)) {
            listColumnFilters(other).stream()
                .filter(filter -> !link.listFilters().contains(filter))
                .forEach(filters::add);
          }
          return filters.stream().filter(filter -> canNarrowLink(filter, link)).distinct().toList();
        });
  }

  /** Omits the tests of computed values, which would keep an index from serving a tile. */
  private static List<ImpliedFilter> listColumnFilters(KeyLink link) {
    return link.listFilters().stream()
        .filter(filter -> filter.condition() instanceof Comparison(_, ColumnReference _, _))
        .toList();
  }

  private boolean canNarrowLink(ImpliedFilter filter, KeyLink link) {
    Expression target = link.targets().get(filter.relationIndex());
    return target == null
        || (filter.isEquality()
            ? context.estimator.getColumns().estimateRowsPerValue(target) > SELECTIVE_KEY_ROW_COUNT
            : !isUnique(target));
  }

  /** Tests whether {@link KeyMode#TILES} could select fewer rows than the other modes. */
  boolean areTilesPromising(Part part, long groupSet) {
    double rowCount = context.getRows(part.node()).getValue();
    return (context.preference.isRandom()
            || (context.preference.isCostBased()
                && rowCount > 1
                && rowCount <= MAXIMUM_TILED_ROW_COUNT))
        && findTiledFilter(part.relationSet(), groupSet) != null;
  }

  /** Returns the conjunction of the comparisons of the first relation that has several, if any. */
  private @Nullable ImpliedFilter findTiledFilter(long sourceSet, long groupSet) {
    List<ImpliedFilter> filters = new ArrayList<>(listImpliedFilters(sourceSet, groupSet));
    if (filters.isEmpty()) {
      return null;
    }
    if (findLink(sourceSet, groupSet) instanceof KeyLink link) {
      filters.addAll(listColumnFilters(link));
    }
    for (int index : RelationSets.listMembers(groupSet)) {
      List<Expression> comparisons =
          filters.stream()
              .filter(filter -> filter.relationIndex() == index)
              .map(ImpliedFilter::condition)
              .filter(Comparison.class::isInstance)
              .toList();
      if (comparisons.size() > 1) {
        return new ImpliedFilter(index, Expressions.combineConjuncts(comparisons));
      }
    }
    return null;
  }

  /** Returns the link to use between two sets: the most selective, preferably to an index. */
  @Nullable KeyLink findLink(long sourceSet, long groupSet) {
    return links
        .computeIfAbsent(
            List.of(sourceSet, groupSet),
            _ -> {
              List<KeyLink> all = KeyLink.listLinks(graph, sourceSet, groupSet);
              return all.stream()
                  .max(
                      Comparator.comparing(this::hasIndexedTarget)
                          .thenComparingDouble(this::countValues));
            })
        .orElse(null);
  }

  /** Returns the first shared result that already holds a superset of a part's keys, if any. */
  @Nullable SharedPart findEarliestSource(List<SharedPart> sharedParts, Part part, KeyLink link) {
    Set<Column> columns = Expressions.collectColumns(link.source());
    for (SharedPart shared : sharedParts) {
      long sharedSet = shared.part().relationSet();
      // A detached result lacks the NULLs that its join adds, which an expression could turn to
      // keys.
      if (sharedSet != part.relationSet()
          && isSubset(sharedSet, part.relationSet())
          && graph.findDetached(sharedSet) == null
          && shared.part().node().columns().containsAll(columns)) {
        return shared;
      }
    }
    return null;
  }

  /**
   * Tests whether a part is expected to hold nearly all values of a primary key, its own or the
   * target's, so that its keys would restrict nothing.
   */
  boolean isUnselective(Part part, KeyLink link, long groupSet) {
    if (!context.preference.omitsUnselectiveKeys()
        || Long.bitCount(part.relationSet()) > 1
        || !listImpliedFilters(part.relationSet(), groupSet).isEmpty()) {

      return false;
    }
    ColumnEstimator columns = context.estimator.getColumns();
    // A sampled estimate must not make all keys of a table look selective.
    if (graph.getRelations().get(Long.numberOfTrailingZeros(part.relationSet()))
            instanceof Relation(PlanNode.Scan _, var filters, _, _)
        && filters.isEmpty()
        && isUnique(link.source())
        && link.targets().values().stream()
            .allMatch(
                target ->
                    columns.getProbedDistinctCount(link.source())
                        > UNSELECTIVE_KEY_SHARE * columns.getProbedDistinctCount(target))) {
      return true;
    }
    double keyCount =
        Math.min(
            context.getRows(part.node()).getValue(),
            columns.getDistinctCount(link.source()).getValue());
    Stream<Expression> operands =
        Stream.concat(Stream.of(link.source()), link.targets().values().stream());
    return keyCount > UNSELECTIVE_KEY_SHARE * Math.exp(countValues(link))
        && operands.anyMatch(
            operand ->
                isUnique(operand)
                    && keyCount
                        > UNSELECTIVE_KEY_SHARE
                            * columns.getUnfilteredDistinctCount(operand).getValue());
  }

  private boolean isUnique(Expression expression) {
    ColumnOrigin origin = context.estimator.getColumns().findOrigin(expression);
    return origin != null && origin.isUnique();
  }

  /** Tests whether a part's keys are many, and are expected to fill much of a narrow range. */
  boolean isRangePromising(Part part, KeyLink link) {
    double keyCount = context.getRows(part.node()).getValue();
    ColumnEstimator columns = context.estimator.getColumns();
    return hasRange(link)
        && (context.preference.isRandom()
            || (keyCount >= MINIMUM_RANGE_KEY_COUNT
                && columns.hasNarrowRange(link.source())
                && columns.getDistinctCount(link.source()).getValue()
                    < MAXIMUM_RANGE_SPARSENESS * keyCount));
  }

  private static boolean hasRange(KeyLink link) {
    return link.source() instanceof ColumnReference && ColumnOrigin.isOrdinal(link.source().type());
  }

  /** Adds the key filters of a step to its draft, and returns whether all were possible. */
  boolean bindKeys(StepDraft draft) {
    long boundSet = 0;
    for (int index = 0; index < draft.parts.size(); index++) {
      long partSet = draft.parts.get(index).relationSet();
      if ((partSet & draft.step.keySourceSet()) != 0 && bindPart(draft, index)) {
        boundSet |= partSet;
      }
    }
    return boundSet == draft.step.keySourceSet();
  }

  private boolean bindPart(StepDraft draft, int partIndex) {
    Part part = draft.parts.get(partIndex);
    KeyMode mode = draft.step.keyMode();
    KeyLink link = findLink(part.relationSet(), draft.step.groupSet());
    List<ImpliedFilter> filters = listImpliedFilters(part.relationSet(), draft.step.groupSet());
    ImpliedFilter tiled =
        mode == KeyMode.TILES ? findTiledFilter(part.relationSet(), draft.step.groupSet()) : null;
    boolean isPossible =
        switch (mode) {
          case LATEST, EARLIEST -> link != null;
          case RANGE -> link == null ? !filters.isEmpty() : hasRange(link);
          case TILES -> tiled != null;
          case CHUNKS -> false;
        };
    if (!isPossible) {
      return false;
    }
    SharedPart earliest =
        link != null && mode == KeyMode.EARLIEST
            ? findEarliestSource(draft.sharedParts, part, link)
            : null;
    SharedPart shared = earliest == null ? sharePart(draft, partIndex) : earliest;
    if (link != null && mode == KeyMode.RANGE) {
      addRange(draft, shared, link);
    } else if (link != null) {
      addKeys(draft, shared, part, link);
    }
    List<Expression> tiledComparisons =
        tiled == null ? List.of() : Expressions.splitConjuncts(tiled.condition());
    if (tiled != null) {
      ImpliedFilter last = new ImpliedFilter(tiled.relationIndex(), tiledComparisons.getLast());
      Expression keyTest =
          link != null && link.listFilters().contains(last) ? last.condition() : null;
      draft
          .getKeyFilters(tiled.relationIndex())
          .required()
          .add(filterBinder.bindTiles(draft, tiled, keyTest, shared));
    }
    for (ImpliedFilter filter : filters) {
      if (!tiledComparisons.contains(filter.condition())
          && filter.canBindFrom(shared.part().node().columns())) {
        Expression bound = filterBinder.bindFilter(filter, shared);
        KeyFilters keyFilters = draft.getKeyFilters(filter.relationIndex());
        (link == null && tiled == null ? keyFilters.required() : keyFilters.optional()).add(bound);
        if (filter.isEquality()) {
          draft.keyParameters.add(context.estimator.findKeyParameter(bound));
        }
      }
    }
    return true;
  }

  private void addKeys(StepDraft draft, SharedPart shared, Part part, KeyLink link) {
    Part source = shared.part();
    int parameterIndex = getParameterIndex(draft, part.relationSet(), source.relationSet());
    ColumnEstimator columns = context.estimator.getColumns();
    long shape =
        Hashes.combine(
            context.estimator.estimateRows(source.node()).shape(), columns.getShape(link.source()));
    Quantity count =
        context.trackCount(
            new CountSource.KeyCount(parameterIndex),
            Quantity.getMinimum(
                    context.getRows(source.node()), columns.getDistinctCount(link.source()))
                .freezeFactors(),
            shape,
            draft.annotations);
    context.estimator.addKeys(parameterIndex, count, link.source());
    context.keysByParameter.put(
        parameterIndex,
        new SearchContext.Keys(
            graph,
            part.relationSet(),
            filterBinder.selectKeys(shared, link.source()),
            count,
            source.readyNanos()));
    Parameter keys =
        new Parameter(parameterIndex, Type.createArray(link.source().type().withoutModifiers()));
    addFilters(
        draft,
        link,
        keys,
        target -> new ArrayComparison(ComparisonOperator.EQUAL, false, target, keys));
  }

  /**
   * Restricts the targets to the range of the keys, which is estimated as all its values would be.
   */
  private void addRange(StepDraft draft, SharedPart shared, KeyLink link) {
    Part source = shared.part();
    ColumnEstimator columns = context.estimator.getColumns();
    long shape =
        Hashes.combine(
            columns.getShape(link.source()),
            columns.getFilterShape(link.source()),
            KeyMode.RANGE.ordinal());
    Quantity valueCount =
        columns
            .getDistinctCount(link.source())
            .freezeFactors()
            .multiply(
                Quantity.createConstant(isUnique(link.source()) ? 1 : FOREIGN_KEY_RANGE_WIDENING))
            .multiply(Quantity.createFactor(context.estimation, shape, RANGE_DEVIATION));
    for (boolean isLower : new boolean[] {true, false}) {
      Parameter bound =
          new Parameter(
              getParameterIndex(draft, source.relationSet(), isLower ? -1 : -2),
              link.source().type().withoutModifiers());

      context.estimator.addKeys(bound.index(), isLower ? valueCount : null, link.source());
      context.keysByParameter.put(
          bound.index(),
          new SearchContext.Keys(
              graph,
              source.relationSet(),
              filterBinder.selectExtreme(filterBinder.selectKeys(shared, link.source()), isLower),
              null,
              source.readyNanos()));
      ComparisonOperator operator =
          isLower ? ComparisonOperator.GREATER_OR_EQUAL : ComparisonOperator.LESS_OR_EQUAL;
      addFilters(draft, link, bound, target -> new Comparison(operator, target, bound));
    }
  }

  /**
   * Equal steps of different states share an index, so that their nested plans can be reused.
   *
   * @param variant tells apart the parameters between the same sets
   */
  private int getParameterIndex(StepDraft draft, long sourceSet, long variant) {
    return parameterIndexes.computeIfAbsent(
        List.of(sourceSet, variant, draft.step.groupSet()), _ -> context.allocateParameterIndex());
  }

  private static void addFilters(
      StepDraft draft, KeyLink link, Parameter parameter, UnaryOperator<Expression> filter) {
    draft.keyParameters.add(parameter.index());
    link.targets()
        .forEach(
            (relationIndex, target) ->
                draft.getKeyFilters(relationIndex).required().add(filter.apply(target)));
  }

  /** Makes a part a shared result, and replaces it in the draft by a reference. */
  private SharedPart sharePart(StepDraft draft, int partIndex) {
    Part part = draft.parts.get(partIndex);
    for (SharedPart shared : draft.sharedParts) {
      if (shared.part().relationSet() == part.relationSet()) {
        return shared;
      }
    }
    Set<Column> needed = draft.collectNeededColumns(graph, part.relationSet());
    PlanNode definition = Operators.retainColumns(part.node(), needed);
    SharedPart shared =
        new SharedPart(
            context.allocateRelationId(),
            new Part(part.relationSet(), definition, part.readyNanos()));
    draft.sharedParts.add(shared);
    Reference reference = shared.createReference(definition.columns());
    context.estimator.assignEstimate(reference, context.estimator.estimateRows(part.node()));
    draft.parts.set(partIndex, new Part(part.relationSet(), reference, part.readyNanos()));
    return shared;
  }

  private double countValues(KeyLink link) {
    return link.targets().values().stream()
        .mapToDouble(
            target -> context.estimator.getColumns().getDistinctCount(target).getLogValue())
        .max()
        .orElse(0);
  }

  private boolean hasIndexedTarget(KeyLink link) {
    for (Expression target : link.targets().values()) {
      ColumnOrigin origin = context.estimator.getColumns().findOrigin(target);
      if (origin != null && origin.isIndexed()) {
        return true;
      }
    }
    return false;
  }
}
