package dev.shunter.sql.algebra;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What holds for the rows of a plan on any data. */
public final class PlanProperties {
  private static final Set<String> ORDER_SENSITIVE_AGGREGATES =
      Set.of(
          "array_agg",
          "string_agg",
          "json_agg",
          "jsonb_agg",
          "json_object_agg",
          "jsonb_object_agg");

  /** The volatile functions whose calls leave no trace. */
  private static final Set<String> EFFECT_FREE_FUNCTIONS =
      Set.of(
          "random", "tablesample", "gen_random_uuid", "uuidv4", "clock_timestamp", "shunter.force");

  private PlanProperties() {}

  public static boolean hasExactlyOneRow(PlanNode plan) {
    return switch (plan) {
      case Values values -> values.rows().size() == 1;
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case Project _, Sort _, Window _ -> hasExactlyOneRow(Plans.getChildren(plan).getFirst());
      case With with -> hasExactlyOneRow(with.body());
      case Join join -> keepsLeftRowsOnce(join) && hasExactlyOneRow(join.left());
      default -> false;
    };
  }

  /** Tests whether {@code join} outputs every left row exactly once. */
  public static boolean keepsLeftRowsOnce(Join join) {
    return switch (join.kind()) {
      case MARK, SINGLE -> true;
      case LEFT -> matchesAtMostOnce(join.right(), join.condition());
      case INNER -> join.condition().equals(Literal.TRUE) && hasExactlyOneRow(join.right());
      case FULL, SEMI, ANTI -> false;
    };
  }

  /** Tests whether at most one row of {@code input} satisfies a join's {@code condition}. */
  public static boolean matchesAtMostOnce(PlanNode input, Expression condition) {
    return isUnique(input, findFixedColumns(input, condition));
  }

  /** Tests whether no two rows of {@code plan} agree on all of {@code columns}. */
  public static boolean isUnique(PlanNode plan, Set<Column> columns) {
    return switch (plan) {
      case Scan scan -> {
        Set<Integer> missing = new HashSet<>(scan.table().getEnforcedKey());
        for (int index = 0; index < scan.columns().size(); index++) {
          if (columns.contains(scan.columns().get(index))) {
            missing.remove(scan.columnIndexes().get(index));
          }
        }
        yield missing.isEmpty() && !scan.table().getEnforcedKey().isEmpty();
      }
      case Values values -> values.rows().size() <= 1;
      case Aggregate aggregate -> columns.containsAll(aggregate.keys());
      case Filter(var input, var predicate) -> {
        Set<Column> fixed = findFixedColumns(input, predicate);
        fixed.addAll(columns);
        yield isUnique(input, fixed);
      }
      case Limit limit
          when limit.count() instanceof Literal(Long count, _)
              && count <= 1
              && limit.tieKeys().isEmpty() ->
          true;
      case Project _, Sort _, Window _, Limit _ ->
          isUnique(Plans.getChildren(plan).getFirst(), columns);
      case With with -> isUnique(with.body(), columns);
      case Join join ->
          join.kind() != JoinKind.FULL
              && (!Nodes.outputsRight(join.kind())
                  || join.kind() == JoinKind.SINGLE
                  || matchesAtMostOnce(join.right(), join.condition()))
              && isUnique(join.left(), columns);
      default -> false;
    };
  }

  /** Returns the columns of {@code input} that {@code condition} equates with outside values. */
  private static Set<Column> findFixedColumns(PlanNode input, Expression condition) {
    Set<Column> columns = Set.copyOf(input.columns());
    Set<Column> fixed = new HashSet<>();
    for (Expression conjunct : Expressions.splitConjuncts(condition)) {
      Comparison equality = Predicates.orientEquality(conjunct, columns);
      if (equality != null
          && equality.left() instanceof ColumnReference(var column)
          && !ExpressionProperties.isVolatile(equality.right())) {
        fixed.add(column);
      }
    }
    return fixed;
  }

  /** Returns output columns of {@code plan} that are never NULL, in a new mutable set. */
  public static Set<Column> findNonNullColumns(PlanNode plan) {
    Set<Column> columns = new HashSet<>();
    switch (plan) {
      case Scan scan -> {
        for (int index = 0; index < scan.columns().size(); index++) {
          if (!scan.table().columns().get(scan.columnIndexes().get(index)).isNullable()) {
            columns.add(scan.columns().get(index));
          }
        }
      }
      case Filter(var input, var predicate) -> {
        columns.addAll(findNonNullColumns(input));
        columns.addAll(findNullRejectedColumns(predicate));
      }
      case Project(var input, var assignments) -> {
        Set<Column> inputColumns = findNonNullColumns(input);
        assignments.stream()
            .filter(assignment -> Predicates.isNeverNull(assignment.expression(), inputColumns))
            .map(Assignment::column)
            .forEach(columns::add);
      }
      case Join join when join.kind() != JoinKind.FULL -> {
        columns.addAll(findNonNullColumns(join.left()));
        if (join.kind() == JoinKind.INNER) {
          columns.addAll(findNonNullColumns(join.right()));
          columns.addAll(findNullRejectedColumns(join.condition()));
        }
      }
      case Aggregate(var input, _, var calls) -> {
        columns.addAll(findNonNullColumns(input));
        calls.stream().filter(Nodes::isCount).map(AggregateCall::output).forEach(columns::add);
      }
      case Sort _, Limit _, Window _, Expand _, With _ ->
          columns.addAll(findNonNullColumns(Plans.getChildren(plan).getLast()));
      default -> {}
    }
    columns.retainAll(Set.copyOf(plan.columns()));
    return columns;
  }

  /** Returns the columns that are not NULL wherever {@code predicate} is true. */
  public static List<Column> findNullRejectedColumns(Expression predicate) {
    return Expressions.collectColumns(predicate).stream()
        .filter(column -> Predicates.rejectsNulls(predicate, Set.of(column)))
        .toList();
  }

  public static boolean isVolatile(PlanNode plan) {
    return PlanExpressions.getAll(plan).stream().anyMatch(ExpressionProperties::isVolatile)
        || NativeQuery.containsQuery(plan);
  }

  /**
   * Tests whether a failed execution of {@code plan} can have changed anything, as set_config does.
   */
  public static boolean hasSideEffects(PlanNode plan) {
    return PlanExpressions.getAll(plan).stream()
        .anyMatch(expression -> Expressions.containsMatch(expression, PlanProperties::isCommand));
  }

  /** As {@link #hasSideEffects}, but a deferred constant of a lazy plan does not count. */
  public static boolean callsCommand(PlanNode plan) {
    return PlanExpressions.getAll(plan).stream()
        .anyMatch(
            expression ->
                Expressions.containsMatch(
                    expression, node -> isCommand(node) && !LazyEvaluation.isDeferred(node)));
  }

  /** Tests whether {@code plan} reads a backend's view, which can call a volatile function. */
  public static boolean readsComputedRows(PlanNode plan) {
    return plan instanceof Scan
        ? !isRepeatable(plan)
        : Plans.getChildren(plan).stream().anyMatch(PlanProperties::readsComputedRows);
  }

  private static boolean isCommand(Expression node) {
    return node instanceof Expression.Call call
        && call.function().getVolatility() == Volatility.VOLATILE
        && !EFFECT_FREE_FUNCTIONS.contains(call.function().getName());
  }

  /**
   * Tests whether two copies of {@code plan} give identical rows, wherever each of them runs. Any
   * other plan must be shared, not copied.
   */
  public static boolean isRepeatable(PlanNode plan) {
    boolean isNodeRepeatable =
        switch (plan) {
          case Limit _, Window _, Recursion _ -> false;
          case Scan scan ->
              scan.table().handle() instanceof Table.Stored stored
                  && stored.isStored()
                  && canReadAgain(scan);
          // A group's key or extremum is the first of several equal values that arrives.
          case Aggregate aggregate ->
              hasOneSpelling(aggregate.keys())
                  && aggregate.calls().stream().allMatch(PlanProperties::isRepeatableCall);
          default ->
              PlanExpressions.getOwn(plan).stream().noneMatch(ExpressionProperties::isVolatile);
        };
    return isNodeRepeatable
        && Plans.getChildren(plan).stream().allMatch(PlanProperties::isRepeatable);
  }

  /**
   * Tests whether the backends allow a query to evaluate {@code plan} more than once. The results
   * may still differ, unless it {@link #isRepeatable}.
   */
  public static boolean canReadAgain(PlanNode plan) {
    return (plan instanceof Scan scan && scan.table().handle() instanceof Table.Stored stored)
        ? stored.canReadAgain()
        : Plans.getChildren(plan).stream().allMatch(PlanProperties::canReadAgain);
  }

  /** Tests whether no part of {@code plan} is volatile or fails on ordinary values. */
  public static boolean isSafe(PlanNode plan) {
    return !(plan instanceof Join join && join.kind() == JoinKind.SINGLE)
        && !(plan instanceof PlanNode.Apply || plan instanceof PlanNode.Expand)
        && PlanExpressions.getOwn(plan).stream().allMatch(ExpressionProperties::isSafe)
        && Plans.getChildren(plan).stream().allMatch(PlanProperties::isSafe);
  }

  /**
   * Tests whether differently filtered copies of {@code plan} give the same rows and errors as one.
   */
  public static boolean canCopyAndFilter(PlanNode plan) {
    return isRepeatable(plan) && isSafe(plan);
  }

  private static boolean isRepeatableCall(AggregateCall call) {
    String name = call.function().getName();
    boolean isExactSum =
        (name.equals("sum") || name.equals("avg"))
            && !call.isDistinct()
            && call.output().type().kind() == TypeKind.NUMERIC;
    return isExactSum
        || name.equals("count")
        || (!isOrderSensitive(call)
            && !name.equals("any_value")
            && hasOneSpelling(List.of(call.output()))
            && hasOneSpelling(call.arguments())
            && hasOneSpelling(Nodes.getKeyColumns(call.ordering())));
  }

  private static boolean hasOneSpelling(List<Column> columns) {
    return columns.stream().noneMatch(column -> Types.hasSeveralSpellings(column.type()));
  }

  /** Tests whether the result of {@code call} shows the order of its input rows. */
  public static boolean isOrderSensitive(AggregateCall call) {
    return isOrderSensitive(call.function().getName());
  }

  public static boolean isOrderSensitive(String aggregateName) {
    return ORDER_SENSITIVE_AGGREGATES.contains(aggregateName);
  }

  /**
   * Returns, for each index of {@code scan} that includes {@code key} after scanned columns only,
   * those columns.
   */
  public static List<Set<Column>> listIndexPrefixes(Scan scan, Column key) {
    List<Set<Column>> prefixes = new ArrayList<>();
    for (List<Integer> path :
        Nodes.concatenate(scan.table().accessPaths(), List.of(scan.table().primaryKey()))) {
      List<Column> columns =
          path.stream()
              .takeWhile(scan.columnIndexes()::contains)
              .map(index -> scan.columns().get(scan.columnIndexes().indexOf(index)))
              .toList();
      if (columns.contains(key)) {
        prefixes.add(Set.copyOf(columns.subList(0, columns.indexOf(key))));
      }
    }
    return prefixes;
  }
}
