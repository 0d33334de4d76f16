package dev.shunter.executor.merge;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.connector.Connector;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.Type;
import dev.shunter.executor.compiler.PlanProperties;
import dev.shunter.executor.merge.LookupMerger.Lookup;
import dev.shunter.executor.merge.LookupMerger.MergedStatement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Merges executions of one look-up fragment. Executions that differ in one key test share an {@code
 * = ANY}; otherwise the conjuncts that differ are repeated in a disjunction.
 */
final class FragmentMerger implements LookupMerger {
  /** Identifies a statement's form; {@code copyCount} is 0 for {@code = ANY}. */
  private record Variant(List<Expression> varyingConjuncts, int copyCount) {}

  private final LookupSplit split;
  private final List<Expression> conjuncts;
  private final int firstFreeIndex;
  private final List<Integer> sharedParameterIndexes;
  private final List<Column> columns;
  private final StatementTimes times = new StatementTimes();
  private final Map<Variant, Optional<PreparedFragment>> variants = new ConcurrentHashMap<>();

  FragmentMerger(PlanNode fragment, LookupSplit split) {
    this.split = split;
    conjuncts = Expressions.splitConjuncts(split.predicate());
    firstFreeIndex = PlanProperties.collectParameterIndexes(fragment).last() + 1;
    PlanNode unfiltered =
        replaceImpliedTests(split.lowerPart().apply(Literal.TRUE), conjuncts, _ -> Literal.TRUE);
    sharedParameterIndexes = List.copyOf(PlanProperties.collectParameterIndexes(unfiltered));
    columns = unfiltered.columns();
  }

  @Override
  public List<Column> mapColumns(PlanNode lowerPart) {
    return columns;
  }

  @Override
  public Collection<Integer> getSharedParameterIndexes() {
    return sharedParameterIndexes;
  }

  @Override
  public StatementTimes getTimes() {
    return times;
  }

  @Override
  public @Nullable MergedStatement mergeLookups(Connector connector, List<Lookup> lookups) {
    List<EvaluationContext> contexts = lookups.stream().map(Lookup::context).toList();
    List<Expression> varying = conjuncts.stream().filter(one -> isVarying(one, contexts)).toList();
    KeyTest keyTest = varying.size() == 1 ? KeyTest.findTest(varying.getFirst()) : null;
    EvaluationContext first = contexts.getFirst();
    List<@Nullable Object> parameters =
        new ArrayList<>(first.parameters().subList(0, firstFreeIndex));
    // Rounding the number of copies up to a power of two bounds the number of distinct statements.
    int copyCount =
        keyTest != null || varying.isEmpty() ? 0 : Integer.highestOneBit(2 * contexts.size() - 1);
    if (keyTest != null) {
      SortedSet<Object> keys = keyTest.createKeySet();
      contexts.forEach(context -> keyTest.addKeys(context, keys));
      parameters.add(List.copyOf(keys));
    }
    for (int copy = 0; copy < copyCount; copy++) {
      parameters.addAll(
          contexts.get(copy % contexts.size()).parameters().subList(0, firstFreeIndex));
    }
    Variant variant = new Variant(varying, copyCount);
    if (variants.size() >= MAXIMUM_VARIANT_COUNT && !variants.containsKey(variant)) {
      return null;
    }
    return variants
        .computeIfAbsent(
            variant, _ -> Optional.ofNullable(connector.prepareFragment(createFragment(variant))))
        .map(prepared -> new MergedStatement(prepared, first.withParameters(parameters), columns))
        .orElse(null);
  }

  private PlanNode createFragment(Variant variant) {
    List<Expression> merged = new ArrayList<>(conjuncts);
    if (merged.removeAll(variant.varyingConjuncts)) {
      merged.addFirst(
          widenCondition(Expressions.combineConjuncts(variant.varyingConjuncts), variant));
    }
    return replaceImpliedTests(
        split.lowerPart().apply(Expressions.combineConjuncts(merged)),
        variant.varyingConjuncts,
        test -> widenCondition(test, variant));
  }

  /** Returns a condition that holds where {@code condition} does for any of the executions. */
  private Expression widenCondition(Expression condition, Variant variant) {
    if (variant.copyCount == 0) {
      KeyTest test = requireNonNull(KeyTest.findTest(condition));
      Parameter keys = new Parameter(firstFreeIndex, Type.createArray(test.getKeyType()));
      return new ArrayComparison(ComparisonOperator.EQUAL, false, test.value(), keys);
    }
    List<Expression> copies = new ArrayList<>();
    for (int copy = 1; copy <= variant.copyCount; copy++) {
      copies.add(shiftParameters(condition, copy * firstFreeIndex));
    }
    return new Or(copies);
  }

  private static PlanNode replaceImpliedTests(
      PlanNode lowerPart, List<Expression> ownConjuncts, UnaryOperator<Expression> replacement) {
    PlanNode result = lowerPart;
    for (Expression conjunct : ownConjuncts) {
      if (KeyTest.findTest(conjunct)
          instanceof KeyTest(Expression.ColumnReference(Column key), Parameter keys, _)) {
        result = new ImpliedKeyTests(keys, replacement).replaceTests(result, key);
      }
    }
    return result;
  }

  private static Expression shiftParameters(Expression expression, int distance) {
    return expression instanceof Parameter(int index, Type type)
        ? new Parameter(index + distance, type)
        : Expressions.mapChildren(expression, child -> shiftParameters(child, distance));
  }

  private static boolean isVarying(Expression conjunct, List<EvaluationContext> contexts) {
    return Expressions.containsMatch(
        conjunct,
        operand ->
            operand instanceof Parameter(int index, _)
                && !contexts.stream()
                    .allMatch(
                        context ->
                            Objects.equals(
                                context.parameters().get(index),
                                contexts.getFirst().parameters().get(index))));
  }
}
