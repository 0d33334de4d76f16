package dev.shunter.sql.rewrite;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.connector.ReadGuarantees.FailingRows;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.expression.Expression.Parameter;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.AggregateCall;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Correlation;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sql.algebra.ColumnMapper;
import dev.shunter.sql.algebra.CommonTables;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanCopier;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanFactory;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.ViewBarriers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the columns that a view only outputs above its barrier. No backend then returns them for a
 * hidden row, so a value that cannot be decoded does not reveal that row.
 *
 * <p>They are looked up by primary key. In a table without one, the view runs on the distinct
 * values of the columns that it uses, since rows that agree in those are equally visible.
 */
final class LateColumnReads {
  /**
   * The columns of a scan that are read for each visible row.
   *
   * @param keyCopies the column of {@code scan} for each column by which it is searched
   * @param presence NULL where an outer join padded the rows of a table without a primary key
   */
  private record Lookup(
      Scan scan, Map<Column, Column> keyCopies, boolean isPadded, @Nullable Column presence) {
    JoinKind getJoinKind() {
      return isPadded ? JoinKind.LEFT : JoinKind.INNER;
    }
  }

  private final PlanFactory factory;
  private final Set<Column> fallibleColumns;
  private final Set<Column> lookupKeys;
  private final boolean batchesLookups;
  private final Set<Column> usedColumns = new HashSet<>();
  private final List<Lookup> lookups = new ArrayList<>();

  private LateColumnReads(
      PlanFactory factory,
      Set<Column> fallibleColumns,
      Set<Column> lookupKeys,
      boolean batchesLookups) {
    this.factory = factory;
    this.fallibleColumns = fallibleColumns;
    this.lookupKeys = lookupKeys;
    this.batchesLookups = batchesLookups;
  }

  /**
   * Reads each of {@code fallibleColumns} above the outermost barrier that it reaches unused.
   *
   * @param lookupKeys receives the columns by which the new scans are searched
   */
  static PlanNode deferReads(
      PlanNode plan,
      PlanFactory factory,
      Set<Column> fallibleColumns,
      Set<Column> lookupKeys,
      boolean batchesLookups) {
    LateColumnReads reads =
        new LateColumnReads(factory, fallibleColumns, lookupKeys, batchesLookups);
    return ViewBarriers.isBarrier(plan) ? reads.rewriteView(plan) : reads.rewriteInputs(plan);
  }

  private PlanNode rewriteInputs(PlanNode plan) {
    return Plans.mapChildren(
        plan, input -> deferReads(input, factory, fallibleColumns, lookupKeys, batchesLookups));
  }

  private PlanNode rewriteView(PlanNode barrier) {
    Plans.visitAll(
        barrier,
        node -> {
          List<Expression> expressions =
              node instanceof Project project
                  ? List.copyOf(Nodes.getDefinitions(project).values())
                  : PlanExpressions.getOwn(node);
          usedColumns.addAll(PlanExpressions.collectColumns(expressions));
          usedColumns.addAll(ColumnMapper.getInputColumns(node));
        });
    PlanNode plan = narrowScans(barrier, false, PlanProperties.isVolatile(barrier));
    if (lookups.isEmpty()) {
      return rewriteInputs(barrier);
    }
    plan = rewriteInputs(plan);
    Set<Column> nonNullColumns = PlanProperties.findNonNullColumns(plan);
    for (Lookup lookup : lookups) {
      plan =
          batchesLookups || lookup.scan().table().getEnforcedKey().isEmpty()
              ? addBatchedLookup(plan, lookup, nonNullColumns)
              : addKeyLookup(plan, lookup);
    }
    return Plans.selectColumns(restoreOrder(plan, barrier), barrier.columns());
  }

  private static PlanNode restoreOrder(PlanNode plan, PlanNode original) {
    return switch (original) {
      case Sort sort -> new Sort(plan, sort.keys());
      case Filter _, Project _, Limit _ ->
          restoreOrder(plan, Plans.getChildren(original).getFirst());
      default -> plan;
    };
  }

  /**
   * Narrows the scans whose rows reach the output of {@code node}.
   *
   * @param countsRows whether an operator above can tell equal rows from one
   */
  private PlanNode narrowScans(PlanNode node, boolean isPadded, boolean countsRows) {
    return switch (node) {
      case Scan scan when PlanProperties.isRepeatable(scan) ->
          narrowScan(scan, isPadded, countsRows);
      case Filter _, Sort _, Limit _, Window _, Expand _ -> {
        boolean isCounting =
            node instanceof Window || (node instanceof Limit && !ViewBarriers.isBarrier(node));
        yield Plans.mapChildren(
            node, input -> narrowScans(input, isPadded, countsRows || isCounting));
      }
      case Project(var input, var assignments) ->
          Nodes.addColumns(
              narrowScans(input, isPadded, countsRows),
              assignments.stream().filter(each -> !each.isIdentity()).toList());
      case Join(var kind, var left, var right, var condition, var mark) ->
          new Join(
              kind,
              narrowScans(left, isPadded || kind == JoinKind.FULL, countsRows),
              Nodes.outputsRight(kind)
                  ? narrowScans(
                      right,
                      isPadded || kind != JoinKind.INNER,
                      countsRows || kind == JoinKind.SINGLE)
                  : right,
              condition,
              mark);
      default -> node;
    };
  }

  private PlanNode narrowScan(Scan scan, boolean isPadded, boolean countsRows) {
    Table table = scan.table();
    List<Integer> primaryKey = table.getEnforcedKey();
    Map<Integer, Column> early = new LinkedHashMap<>();
    Map<Integer, Column> late = new LinkedHashMap<>();
    for (int position = 0; position < scan.columns().size(); position++) {
      Column column = scan.columns().get(position);
      int index = scan.columnIndexes().get(position);
      // Without a primary key, every early column becomes a key of the look-up.
      boolean isLate =
          !usedColumns.contains(column)
              && !primaryKey.contains(index)
              && (primaryKey.isEmpty() || fallibleColumns.contains(column));
      (isLate ? late : early).put(index, column);
    }
    if (Collections.disjoint(fallibleColumns, late.values())
        || (primaryKey.isEmpty() && (countsRows || !areExactKeys(early.values())))) {
      return scan;
    }
    Map<Column, Column> keyCopies = new LinkedHashMap<>();
    for (int index : primaryKey.isEmpty() ? List.copyOf(early.keySet()) : primaryKey) {
      TableColumn column = table.columns().get(index);
      Column key =
          early.computeIfAbsent(index, _ -> factory.createColumn(column.name(), column.type()));
      Column copy = factory.copyColumn(key);
      keyCopies.put(key, copy);
      lookupKeys.add(copy);
      late.put(index, copy);
    }
    PlanNode narrowed = createScan(table, early);
    Column presence = null;
    if (primaryKey.isEmpty()) {
      narrowed = new Aggregate(narrowed, narrowed.columns(), List.of());
      if (isPadded) {
        presence = factory.createColumn("is_present", Type.BOOLEAN);
        narrowed = Nodes.addColumns(narrowed, List.of(new Assignment(presence, Literal.TRUE)));
      }
    }
    lookups.add(new Lookup(createScan(table, late), keyCopies, isPadded, presence));
    return narrowed;
  }

  private static boolean areExactKeys(Collection<Column> columns) {
    return !columns.isEmpty()
        && columns.stream()
            .map(Column::type)
            .allMatch(
                type ->
                    Types.isOrderable(type)
                        && type.components().isEmpty()
                        && !Types.hasSeveralSpellings(type));
  }

  private static Scan createScan(Table table, Map<Integer, Column> columnsByIndex) {
    return new Scan(
        table, List.copyOf(columnsByIndex.values()), List.copyOf(columnsByIndex.keySet()));
  }

  private PlanNode addKeyLookup(PlanNode visibleRows, Lookup lookup) {
    List<Correlation> correlation = new ArrayList<>();
    List<Expression> conjuncts = new ArrayList<>();
    lookup
        .keyCopies()
        .forEach(
            (key, copy) ->
                conjuncts.add(
                    new Comparison(
                        ComparisonOperator.EQUAL,
                        new ColumnReference(copy),
                        addCorrelation(key, correlation))));
    return createApply(lookup.getJoinKind(), visibleRows, lookup, conjuncts, correlation);
  }

  /** Without an index, each scan reads the rows of many visible values of one key. */
  private PlanNode addBatchedLookup(
      PlanNode visibleRows, Lookup lookup, Set<Column> nonNullColumns) {
    List<Expression> condition = new ArrayList<>();
    lookup
        .keyCopies()
        .forEach(
            (key, copy) ->
                condition.add(
                    new Comparison(
                        nonNullColumns.contains(key)
                            ? ComparisonOperator.EQUAL
                            : ComparisonOperator.NOT_DISTINCT,
                        new ColumnReference(key),
                        new ColumnReference(copy))));
    if (lookup.presence() instanceof Column presence) {
      condition.add(new ColumnReference(presence));
    }
    return CommonTables.shareRelation(
        visibleRows,
        factory,
        reference ->
            new Join(
                lookup.getJoinKind(),
                reference,
                readCandidates(reference, lookup, nonNullColumns),
                Expressions.combineConjuncts(condition)));
  }

  private PlanNode readCandidates(PlanNode visibleRows, Lookup lookup, Set<Column> nonNullColumns) {
    PlanNode input = PlanCopier.copyPlan(visibleRows, factory);
    if (lookup.presence() instanceof Column presence) {
      // The NULL keys of a padded row are those of no visible row.
      Column copy = input.columns().get(visibleRows.columns().indexOf(presence));
      input = Nodes.addFilter(input, List.of(new ColumnReference(copy)));
    }
    List<Assignment> nullTests = new ArrayList<>();
    List<AggregateCall> calls = new ArrayList<>();
    List<Correlation> correlation = new ArrayList<>();
    List<Expression> conjuncts = new ArrayList<>();
    List<Column> groupingKeys = new ArrayList<>();
    for (Map.Entry<Column, Column> entry : lookup.keyCopies().entrySet()) {
      Column key = input.columns().get(visibleRows.columns().indexOf(entry.getKey()));
      Expression stored = new ColumnReference(entry.getValue());
      groupingKeys.add(key);
      calls.add(factory.createAggregateCall("array_agg", key));
      Expression test =
          new ArrayComparison(
              ComparisonOperator.EQUAL,
              false,
              stored,
              addCorrelation(calls.getLast().output(), correlation));
      if (!nonNullColumns.contains(entry.getKey())) {
        Column isNull = factory.createColumn("is_null", Type.BOOLEAN);
        nullTests.add(new Assignment(isNull, new IsNull(new ColumnReference(key))));
        calls.add(factory.createAggregateCall("bool_or", isNull));
        test =
            new Or(
                List.of(
                    test,
                    new And(
                        List.of(
                            new IsNull(stored),
                            addCorrelation(calls.getLast().output(), correlation)))));
      }
      conjuncts.add(test);
    }
    List<Column> keys = calls.stream().map(call -> call.arguments().getFirst()).toList();
    PlanNode distinctKeys = new Aggregate(Nodes.addColumns(input, nullTests), keys, List.of());
    if (batchesLookups) {
      // The excluded rows are no secret, and a scan for each group could be one for each row.
      groupingKeys.clear();
    } else {
      // Only one key may vary within a scan: arrays of two would also match hidden combinations.
      groupingKeys.remove(
          groupingKeys.stream()
              .filter(key -> !key.type().equals(Type.BOOLEAN))
              .findFirst()
              .orElse(groupingKeys.getFirst()));
    }
    return createApply(
        JoinKind.INNER,
        new Aggregate(distinctKeys, groupingKeys, calls),
        lookup,
        conjuncts,
        correlation);
  }

  /**
   * The planner cannot turn an Apply into a join that reads the whole table. The barrier keeps the
   * reader's expressions from the rows that {@code conjuncts} reject.
   */
  private static PlanNode createApply(
      JoinKind kind,
      PlanNode left,
      Lookup lookup,
      List<Expression> conjuncts,
      List<Correlation> correlation) {
    PlanNode barrier = ViewBarriers.addBarrier(Nodes.addFilter(lookup.scan(), conjuncts));
    PlanNode right =
        canFailOnRejectedRows(lookup.scan()) ? ViewBarriers.closeBarrier(barrier) : barrier;
    return new Apply(kind, left, right, correlation, null);
  }

  private static boolean canFailOnRejectedRows(Scan scan) {
    return !(ReadGuarantees.findFor(scan.table()) instanceof ReadGuarantees guarantees)
        || scan.columnIndexes().stream()
            .map(scan.table().columns()::get)
            .anyMatch(column -> guarantees.getFailingRows(column) == FailingRows.ANY);
  }

  private Parameter addCorrelation(Column column, List<Correlation> correlation) {
    Parameter value = factory.getParameters().createCorrelation(column.type());
    correlation.add(new Correlation(column, value.index()));
    return value;
  }
}
