package dev.shunter.sql.rewrite;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Aggregate;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Sort;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.PlanNode.Window;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.ColumnMapper;
import dev.shunter.sql.algebra.CommonTables;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.algebra.ViewBarriers;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Removes the columns, calls, joins and sorts that nothing depends on. It adds no projection just
 * to narrow rows: a column that only a filter uses stays in that filter's output.
 */
final class ColumnPruner {
  private final boolean isLastPass;

  /**
   * Only the last pass replaces a join on a primary key, since the replacement hides row counts.
   */
  ColumnPruner(boolean isLastPass) {
    this.isLastPass = isLastPass;
  }

  /** Returns an equivalent plan with the same output columns and row order. */
  PlanNode pruneColumns(PlanNode plan) {
    return pruneExactly(plan, plan.columns(), true);
  }

  private PlanNode pruneExactly(PlanNode plan, List<Column> columns, boolean needsOrder) {
    PlanNode pruned = prune(plan, Set.copyOf(columns), needsOrder);
    if (pruned instanceof Project project
        && !project.columns().equals(columns)
        && !PlanProperties.isVolatile(project)) {
      List<Expression> values =
          Nodes.createReferences(columns).stream()
              .map(each -> Expressions.replaceColumns(each, Nodes.getDefinitions(project)))
              .toList();
      return Nodes.createProject(project.input(), columns, values);
    }
    return Plans.selectColumns(pruned, columns);
  }

  /** Returns a plan that outputs at least those of its columns that are {@code required}. */
  private PlanNode prune(PlanNode node, Set<Column> required, boolean needsOrder) {
    return switch (node) {
      case Scan(var table, var columns, var indexes) -> {
        List<Integer> kept = findKept(columns, required);
        yield new Scan(table, selectAt(columns, kept), selectAt(indexes, kept));
      }
      case Reference(var id, var columns, var indexes) -> {
        List<Integer> kept = findKept(columns, required);
        yield new Reference(id, selectAt(columns, kept), selectAt(indexes, kept));
      }
      case Values(var columns, var rows) -> {
        List<Integer> kept = findKept(columns, required);
        yield new Values(
            selectAt(columns, kept), rows.stream().map(row -> selectAt(row, kept)).toList());
      }
      case Union(var inputs, var columns) -> {
        List<Integer> kept = findKept(columns, required);
        yield new Union(
            inputs.stream()
                .map(input -> pruneExactly(input, selectAt(input.columns(), kept), needsOrder))
                .toList(),
            selectAt(columns, kept));
      }
      case Project(var input, var assignments) -> {
        List<Assignment> kept =
            assignments.stream()
                .filter(
                    each ->
                        required.contains(each.column())
                            || ExpressionProperties.isVolatile(each.expression()))
                .toList();
        yield kept.stream().allMatch(Assignment::isIdentity)
            ? prune(input, required, needsOrder)
            : pruneInput(new Project(input, kept), Set.of(), needsOrder);
      }
      case Aggregate(var input, var keys, var calls) -> {
        var kept = calls.stream().filter(call -> required.contains(call.output())).toList();
        yield keys.isEmpty() && kept.isEmpty()
            ? Nodes.ONE_ROW
            : pruneInput(new Aggregate(input, keys, kept), Set.of(), false);
      }
      case Window(var input, var keys, var ordering, var calls) -> {
        var kept = calls.stream().filter(call -> required.contains(call.output())).toList();
        yield kept.isEmpty()
            ? prune(input, required, needsOrder)
            : pruneInput(new Window(input, keys, ordering, kept), required, ordering.isEmpty());
      }
      case Sort sort ->
          needsOrder ? pruneInput(sort, required, false) : prune(sort.input(), required, false);
      case Limit _ -> pruneInput(node, required, needsOrder || !ViewBarriers.isBarrier(node));
      case Join join -> pruneJoin(join, required);
      case Apply _ -> pruneInput(node, required, false);
      case With with -> pruneWith(with, required, needsOrder);
      case Recursion _ -> Plans.mapChildren(node, this::pruneColumns);
      default -> pruneInput(node, required, needsOrder);
    };
  }

  /** Prunes the inputs of {@code node} to what it uses itself and what it passes through. */
  private PlanNode pruneInput(PlanNode node, Set<Column> passedThrough, boolean needsOrder) {
    Set<Column> required = findUsedColumns(node, passedThrough);
    return Plans.mapChildren(node, input -> prune(input, required, needsOrder));
  }

  private static Set<Column> findUsedColumns(PlanNode node, Set<Column> passedThrough) {
    Set<Column> used = new HashSet<>(passedThrough);
    used.addAll(PlanExpressions.collectColumns(PlanExpressions.getOwn(node)));
    used.addAll(ColumnMapper.getInputColumns(node));
    return used;
  }

  private PlanNode pruneJoin(Join join, Set<Column> required) {
    List<Column> added =
        join.mark() == null ? join.right().columns() : List.of(join.mark().column());
    if (added.stream().noneMatch(required::contains)
        && PlanProperties.keepsLeftRowsOnce(join)
        && !PlanProperties.isVolatile(join.right())) {
      Set<Table> keyedTables = findKeyedTables(join);
      if (isLastPass || keyedTables.isEmpty()) {
        PlanNode result = prune(join.left(), required, false);
        for (Table table : keyedTables) {
          // A connector verifies a table's key in each statement that scans it, even for no rows.
          result =
              new Join(
                  JoinKind.LEFT,
                  result,
                  new Filter(new Scan(table, List.of(), List.of()), Literal.FALSE),
                  Literal.TRUE);
        }
        return result;
      }
    }
    Set<Column> used = findUsedColumns(join, required);
    PlanNode right = prune(join.right(), used, false);
    used.addAll(PlanExpressions.collectFreeColumns(right));
    return new Join(
        join.kind(), prune(join.left(), used, false), right, join.condition(), join.mark());
  }

  /** Returns the tables on whose primary keys the removal of {@code join} may rely. */
  private static Set<Table> findKeyedTables(Join join) {
    Set<Table> tables = new LinkedHashSet<>();
    if (join.kind() == JoinKind.LEFT) {
      collectKeyedTables(join.right(), tables);
    }
    return tables;
  }

  private static void collectKeyedTables(PlanNode node, Set<Table> tables) {
    if (node instanceof Scan scan && !scan.table().getEnforcedKey().isEmpty()) {
      tables.add(scan.table());
    } else if (!(node instanceof Aggregate)) {
      Plans.getChildren(node).forEach(child -> collectKeyedTables(child, tables));
    }
  }

  private PlanNode pruneWith(With with, Set<Column> required, boolean needsOrder) {
    PlanNode body = prune(with.body(), required, needsOrder);
    List<Reference> references = CommonTables.findReferences(body, with.relationId());
    if (references.isEmpty()) {
      return body;
    }
    List<Integer> kept =
        references.stream()
            .flatMap(reference -> reference.columnIndexes().stream())
            .distinct()
            .sorted()
            .toList();
    PlanNode definition =
        pruneExactly(with.definition(), selectAt(with.definition().columns(), kept), true);
    PlanNode renumbered =
        CommonTables.replaceReferences(
            body,
            with.relationId(),
            reference ->
                new Reference(
                    with.relationId(),
                    reference.columns(),
                    reference.columnIndexes().stream().map(kept::indexOf).toList()));
    // The body is planned for all its columns, and a late read repeats its keys' array in each row.
    List<Column> outputs =
        renumbered.columns().stream()
            .filter(column -> required.contains(column) || column.type().kind() != TypeKind.ARRAY)
            .toList();
    return new With(with.relationId(), definition, Plans.selectColumns(renumbered, outputs));
  }

  private static List<Integer> findKept(List<Column> columns, Set<Column> required) {
    return IntStream.range(0, columns.size())
        .filter(index -> required.contains(columns.get(index)))
        .boxed()
        .toList();
  }

  private static <T> List<T> selectAt(List<T> elements, List<Integer> indexes) {
    return indexes.stream().map(elements::get).toList();
  }
}
