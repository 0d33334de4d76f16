package dev.shunter.sql.binder;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.InferredColumns.InferredColumn;
import dev.shunter.core.inference.InferredTypes;
import dev.shunter.core.plan.Assignment;
import dev.shunter.core.type.Type;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.algebra.FixedViewType;
import dev.shunter.sql.algebra.Nodes;
import dev.shunter.sql.algebra.PlanFactory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives the inferred columns below a view the types that they had at its creation. Any row can
 * widen such a column, so a reader's results would otherwise depend on the rows that the view
 * hides.
 */
public final class FixedColumnTypes {
  private FixedColumnTypes() {}

  /** Tests whether {@code template} reads a column that has widened since a view's creation. */
  public static boolean hasWidenedColumn(QueryTemplate template) {
    for (Table table : template.getTables()) {
      for (View view : template.getViews()) {
        if (view.creation() instanceof View.Creation creation
            && creation.findDependency(table.schema(), table.name())
                instanceof View.Dependency dependency
            && !findFormerTypes(table, dependency).isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  /** {@code source} is the scan of {@code table}, which {@code view} names. */
  static Source restoreTypes(
      BindingContext context, Source source, Table table, View view, View.Dependency dependency) {
    Map<String, Type> typesByName = findFormerTypes(table, dependency);
    if (typesByName.isEmpty()) {
      return source;
    }
    context.recordWidenedColumn();
    if (!context.keepsFixedTypes()) {
      return source;
    }
    List<Column> columns = new ArrayList<>();
    List<Assignment> conversions = new ArrayList<>();
    for (Field field : source.fields()) {
      if (typesByName.get(field.name()) instanceof Type type) {
        columns.add(context.getFactory().createColumn(field.name(), type));
        Expression value = new Expression.ColumnReference(field.column());
        conversions.add(
            new Assignment(columns.getLast(), convertValue(context, value, type, view)));
      } else {
        columns.add(field.column());
      }
    }
    return Source.createRelation(
        table.schema(),
        table.name(),
        Nodes.addColumns(source.plan(), conversions),
        source.fields().stream().map(Field::name).toList(),
        columns);
  }

  private static Map<String, Type> findFormerTypes(Table table, View.Dependency dependency) {
    Map<String, Type> typesByName = new HashMap<>();
    if (dependency.inferredTypes() instanceof Map<String, String> fixedNames
        && InferredSchema.findColumns(table) instanceof InferredColumns inferred) {
      for (InferredColumn column : inferred.columns()) {
        if (fixedNames.get(column.name()) instanceof String fixedName
            && InferredTypes.findFormerType(fixedName, column.typeName()) instanceof Type type) {
          typesByName.put(column.name(), type);
        }
      }
    }
    return typesByName;
  }

  /** The types of a column without values, jsonb and text[], can hold any later value. */
  private static Expression convertValue(
      BindingContext context, Expression value, Type type, View view) {
    if (value.type().equals(type) || type.equals(Type.createArray(Type.TEXT))) {
      return PlanFactory.convertType(value, type);
    }
    return type.equals(Type.JSONB)
        ? context.getFactory().createCall("to_jsonb", value)
        : new Expression.Call(
            new FixedViewType(view.schema() + "." + view.name(), type), List.of(value), type);
  }
}
