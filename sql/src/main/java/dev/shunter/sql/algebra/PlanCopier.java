package dev.shunter.sql.algebra;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Apply;
import dev.shunter.core.plan.PlanNode.Expand;
import dev.shunter.core.plan.PlanNode.Generator;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Recursion;
import dev.shunter.core.plan.PlanNode.Reference;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.PlanNode.Union;
import dev.shunter.core.plan.PlanNode.Values;
import dev.shunter.core.plan.PlanNode.With;
import dev.shunter.core.plan.Plans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Copies a plan with new ids for the columns and relations that it defines. */
public final class PlanCopier {
  private final UnaryOperator<Column> columnCopier;
  private final IntSupplier relationIdSupplier;
  private final Map<Column, Column> copies = new HashMap<>();
  private final Map<Column, Expression> references = new HashMap<>();
  private final Map<Integer, Integer> relationIds = new HashMap<>();

  private PlanCopier(UnaryOperator<Column> columnCopier, IntSupplier relationIdSupplier) {
    this.columnCopier = columnCopier;
    this.relationIdSupplier = relationIdSupplier;
  }

  /** Returns a copy whose output columns correspond to those of {@code plan} by position. */
  public static PlanNode copyPlan(PlanNode plan, PlanFactory factory) {
    Plans.visitAll(
        plan,
        node -> {
          factory.countRepeatedNodes(1);
          PlanExpressions.getOwn(node).forEach(factory::repeatExpression);
        });
    PlanCopier copier = new PlanCopier(factory::copyColumn, factory::createRelationId);
    PlanNode copy = copier.copyNode(plan);
    factory.getTypeDependencies().copySources(copier.copies);
    return copy;
  }

  /**
   * Returns a copy for comparisons only, whose negative ids depend on nothing but the structure of
   * {@code plan}.
   */
  public static PlanNode createCanonicalCopy(PlanNode plan) {
    IntSupplier idSupplier = new AtomicInteger()::decrementAndGet;
    return new PlanCopier(
            column -> new Column(idSupplier.getAsInt(), "", column.type()), idSupplier)
        .copyNode(plan);
  }

  private PlanNode copyNode(PlanNode original) {

    if (original instanceof With with) {
      relationIds.put(with.relationId(), relationIdSupplier.getAsInt());
    } else if (original instanceof Recursion recursion) {
      relationIds.put(recursion.relationId(), relationIdSupplier.getAsInt());
    }
    PlanNode node =
        PlanExpressions.replaceOwn(Plans.mapChildren(original, this::copyNode), references);
    return switch (new ColumnMapper(this::copyColumn, this::copyColumn).mapNode(node)) {
      case Scan(var table, var columns, var indexes) ->
          new Scan(table, copyColumns(columns), indexes);
      case Values(var columns, var rows) -> new Values(copyColumns(columns), rows);
      case Project(var input, var assignments) ->
          new Project(
              input,
              assignments.stream()
                  .map(each -> new Assignment(copyColumn(each.column()), each.expression()))
                  .toList());
      case Join(var kind, var left, var right, var condition, var mark) ->
          new Join(kind, left, right, condition, copyMark(mark));
      case Apply(var kind, var left, var right, var correlation, var mark) ->
          new Apply(kind, left, right, correlation, copyMark(mark));
      case Union(var inputs, var columns) -> new Union(inputs, copyColumns(columns));
      case Expand(var input, var generators, var ordinality, var isOuter) ->
          new Expand(
              input,
              generators.stream()
                  .map(
                      each ->
                          new Generator(
                              each.function(), each.arguments(), copyColumns(each.outputs())))
                  .toList(),
              ordinality == null ? null : copyColumn(ordinality),
              isOuter);
      case With(var id, var definition, var body) -> new With(mapRelationId(id), definition, body);
      case Reference(var id, var columns, var indexes) ->
          new Reference(mapRelationId(id), copyColumns(columns), indexes);
      case Recursion(var id, var initial, var step, var isDistinct, var columns) ->
          new Recursion(mapRelationId(id), initial, step, isDistinct, copyColumns(columns));
      case PlanNode other -> other;
    };
  }

  private int mapRelationId(int id) {
    return relationIds.getOrDefault(id, id);
  }

  private @Nullable Mark copyMark(@Nullable Mark mark) {
    return mark == null ? null : new Mark(copyColumn(mark.column()), mark.test());
  }

  private List<Column> copyColumns(List<Column> columns) {
    return columns.stream().map(this::copyColumn).toList();
  }

  private Column copyColumn(Column column) {
    Column copy = copies.computeIfAbsent(column, columnCopier);
    references.put(column, new ColumnReference(copy));
    return copy;
  }
}
