package dev.shunter.sql.binder;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Coalesce;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanCopier;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.Predicates;
import dev.shunter.sql.parameter.Constants;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Lowers grouping sets to a union of plain aggregations. If every call can be computed from partial
 * results, the input is aggregated once by all keys, which a backend can do, and each set
 * aggregates that small result again. Otherwise each set aggregates the input itself.
 */
final class GroupingSets {
  /** A call of GROUPING over the keys at {@code keyIndexes}. */
  record Mask(Column output, List<Integer> keyIndexes) {}

  private static final Set<String> SELF_COMBINING =
      Set.of("sum", "min", "max", "bool_and", "bool_or", "every", "bit_and", "bit_or");

  /** More copies of the input would cost more than reading it into Shunter once. */
  private static final int MAXIMUM_INPUT_COPIES = 8;

  private final PlanFactory factory;
  private final Aggregate finest;
  private final List<Mask> masks;
  private final List<Column> keyOutputs;
  private final Map<Column, List<Expression>> directArguments;

  /**
   * Creates the lowering for {@code finest}, which has the keys of all sets.
   *
   * @param directArguments those of each ordered-set aggregate over {@code keyOutputs}, by its
   *     output
   */
  GroupingSets(
      PlanFactory factory,
      Aggregate finest,
      List<Mask> masks,
      List<Column> keyOutputs,
      Map<Column, List<Expression>> directArguments) {
    this.keyOutputs = keyOutputs;
    this.directArguments = directArguments;
    this.factory = factory;
    this.finest = finest;
    this.masks = masks;
  }

  /**
   * Returns a plan with the columns {@code keyOutputs}, the outputs of the calls, and the masks.
   */
  PlanNode lowerSets(List<BitSet> sets) {
    List<Column> columns =
        Nodes.concatenate(keyOutputs, finest.calls().stream().map(AggregateCall::output).toList());
    masks.forEach(mask -> columns.add(mask.output()));
    Function<Function<BitSet, PlanNode>, PlanNode> unionOf =
        branch -> new Union(sets.stream().map(branch).toList(), columns);
    int relationId = factory.createRelationId();
    if (sets.size() > 1 && finest.calls().stream().allMatch(GroupingSets::isDecomposable)) {
      List<AggregateCall> partialCalls =
          finest.calls().stream().flatMap(call -> createPartialCalls(call).stream()).toList();
      PlanNode partial =
          new Aggregate(finest.input(), Nodes.removeDuplicates(finest.keys()), partialCalls);
      return new With(
          relationId,
          partial,
          unionOf.apply(
              set -> combinePartials(set, Nodes.createReference(relationId, partial.columns()))));
    }
    if (sets.size() <= MAXIMUM_INPUT_COPIES && PlanProperties.isRepeatable(finest.input())) {
      return unionOf.apply(set -> aggregateInput(set, finest.input()));
    }
    return new With(
        relationId,
        finest.input(),
        unionOf.apply(
            set ->
                aggregateInput(set, Nodes.createReference(relationId, finest.input().columns()))));
  }

  private static boolean isDecomposable(AggregateCall call) {
    String name = call.function().getName();
    return !call.isDistinct()
        && (name.equals("count")
            || SELF_COMBINING.contains(name)
            || (name.equals("avg") && call.output().type().kind() == TypeKind.NUMERIC));
  }

  private List<AggregateCall> createPartialCalls(AggregateCall call) {
    if (!call.function().getName().equals("avg")) {
      return List.of(
          new AggregateCall(
              factory.copyColumn(call.output()),
              call.function(),
              call.arguments(),
              false,
              call.filter(),
              List.of()));
    }
    return Stream.of("sum", "count")
        .map(name -> factory.createAggregateCall(name, call.arguments().getFirst()))
        .map(
            part ->
                new AggregateCall(
                    part.output(),
                    part.function(),
                    part.arguments(),
                    false,
                    call.filter(),
                    List.of()))
        .toList();
  }

  /** A direct argument sees the keys that {@code set} omits as NULL. */
  private PlanNode aggregateInput(BitSet set, PlanNode input) {
    Map<Column, Expression> keyValues = new HashMap<>();
    for (int index = 0; index < keyOutputs.size(); index++) {
      keyValues.put(keyOutputs.get(index), getKeyValue(set, index));
    }
    List<Assignment> assignments = new ArrayList<>();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : finest.calls()) {
      List<Column> arguments = new ArrayList<>(call.arguments());
      List<Expression> values = directArguments.getOrDefault(call.output(), List.of());
      for (int index = 0; index < values.size(); index++) {
        if (Predicates.usesAny(values.get(index), keyOutputs)) {
          arguments.set(index, factory.copyColumn(arguments.get(index)));
          assignments.add(
              new Assignment(
                  arguments.get(index), Expressions.replaceColumns(values.get(index), keyValues)));
        }
      }
      calls.add(
          new AggregateCall(
              call.output(),
              call.function(),
              arguments,
              call.isDistinct(),
              call.filter(),
              call.ordering()));
    }
    return createBranch(
        set,
        Nodes.addColumns(input, assignments),
        calls,
        Nodes.createReferences(finest.calls().stream().map(AggregateCall::output).toList()));
  }

  private PlanNode combinePartials(BitSet set, PlanNode partial) {
    List<Column> columns = partial.columns();
    Iterator<Column> partials =
        columns.subList(Nodes.removeDuplicates(finest.keys()).size(), columns.size()).iterator();
    List<AggregateCall> calls = new ArrayList<>();
    Function<String, Expression> combineNext =
        name -> {
          calls.add(factory.createAggregateCall(name, partials.next()));
          return new ColumnReference(calls.getLast().output());
        };
    List<Expression> values = new ArrayList<>();
    for (AggregateCall call : finest.calls()) {
      String name = call.function().getName();
      Type type = call.output().type();
      values.add(
          switch (name) {
            case "avg" ->
                factory.createCall(
                    "/",
                    PlanFactory.convertType(combineNext.apply("sum"), type),
                    combineNext.apply("sum"));
            case "count" ->
                new Coalesce(
                    List.of(
                        PlanFactory.convertType(combineNext.apply("sum"), type),
                        Constants.createBigint(0)),
                    type);
            default -> PlanFactory.convertType(combineNext.apply(name), type);
          });
    }
    return createBranch(set, partial, calls, values);
  }

  private Expression getKeyValue(BitSet set, int keyIndex) {
    Column key = finest.keys().get(keyIndex);
    return set.get(keyIndex) ? new ColumnReference(key) : new Literal(null, key.type());
  }

  /** Returns the input of the union for {@code set}, with columns of its own. */
  private PlanNode createBranch(
      BitSet set, PlanNode input, List<AggregateCall> calls, List<Expression> callValues) {
    List<Expression> values = new ArrayList<>();
    for (int index = 0; index < keyOutputs.size(); index++) {
      values.add(getKeyValue(set, index));
    }
    values.addAll(callValues);
    for (Mask mask : masks) {
      long bits = 0;
      for (int keyIndex : mask.keyIndexes()) {
        bits = 2 * bits + (set.get(keyIndex) ? 0 : 1);
      }
      values.add(new Literal(bits, Type.INTEGER));
    }
    List<Column> columns =
        values.stream().map(value -> factory.createColumn("value", value.type())).toList();
    Aggregate aggregate =
        new Aggregate(input, set.stream().mapToObj(finest.keys()::get).distinct().toList(), calls);
    return PlanCopier.copyPlan(Nodes.createProject(aggregate, columns, values), factory);
  }
}
