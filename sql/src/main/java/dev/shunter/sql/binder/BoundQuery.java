package dev.shunter.sql.binder;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.type.Type;
import dev.shunter.sql.algebra.Nodes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A bound query whose select list is not projected yet, since its consumer may give types to the
 * outputs that are untyped literals.
 */
public record BoundQuery(PlanNode input, List<String> names, List<Expression> outputs) {
  static BoundQuery createFromPlan(PlanNode plan, List<String> names) {
    return new BoundQuery(plan, names, Nodes.createReferences(plan.columns()));
  }

  /** Returns a plan with a distinct column for each output; an untyped literal becomes text. */
  public PlanNode projectOutputs(BindingContext context) {
    return projectOutputs(QueryOutput.COLUMN, context);
  }

  PlanNode projectOutputs(QueryOutput kind, BindingContext context) {
    return projectValues(
        outputs.stream()
            .map(new Coercer(context)::resolveUnknown)
            .map(value -> kind.markValue(value, context))
            .toList(),
        context);
  }

  /** Returns a plan with a distinct column of the given type for each output. */
  PlanNode projectOutputs(List<Type> types, BindingContext context) {
    return projectValues(new Coercer(context).coerceEach(outputs, types), context);
  }

  private PlanNode projectValues(List<Expression> values, BindingContext context) {
    Set<Column> unused = new HashSet<>(input.columns());
    List<Column> columns = new ArrayList<>();
    for (Expression value : values) {
      columns.add(
          value instanceof ColumnReference(var column) && unused.remove(column)
              ? column
              : context.getFactory().createColumn(names.get(columns.size()), value.type()));
    }
    return Nodes.createProject(input, columns, values);
  }
}
