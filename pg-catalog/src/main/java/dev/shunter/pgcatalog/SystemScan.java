package dev.shunter.pgcatalog;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.ExpressionProperties;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.BatchSink;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A scan of a system table or a created one, or a look-up by equalities on its indexed columns. */
record SystemScan(Table table, List<Integer> columnIndexes, List<KeyCondition> conditions)
    implements PreparedFragment {
  /** A cast within one of these sets keeps the value of an OID or a name. */
  private static final List<Set<TypeKind>> KEY_KINDS =
      List.of(
          Set.of(TypeKind.OID, TypeKind.REGCLASS, TypeKind.REGTYPE, TypeKind.BIGINT),
          Set.of(TypeKind.NAME, TypeKind.TEXT));

  /** Requires that a column equals {@code value}, or one of its elements if it is an array. */
  record KeyCondition(String columnName, Expression value) {
    Set<Object> evaluateKeys(EvaluationContext context) {
      Object result = ExpressionCompiler.evaluateConstant(value, context);
      Set<Object> keys = new LinkedHashSet<>();
      if (result instanceof Collection<?> elements) {
        elements.stream().filter(Objects::nonNull).forEach(keys::add);
      } else if (result != null) {
        keys.add(result);
      }
      return keys;
    }
  }

  /** Returns null unless {@code fragment} selects columns of a scan under key conditions. */
  static @Nullable SystemScan translateFragment(PlanNode fragment) {
    PlanNode rows = fragment instanceof PlanNode.Project project ? project.input() : fragment;
    PlanNode leaf = rows instanceof PlanNode.Filter filter ? filter.input() : rows;
    if (!(leaf instanceof PlanNode.Scan scan)) {
      return null;
    }
    List<KeyCondition> conditions = new ArrayList<>();
    if (rows instanceof PlanNode.Filter filter) {
      for (Expression conjunct : Expressions.splitConjuncts(filter.predicate())) {
        KeyCondition condition = translateConjunct(scan, conjunct);
        if (condition == null) {
          return null;
        }
        conditions.add(condition);
      }
    }
    if (!(fragment instanceof PlanNode.Project project)) {
      return new SystemScan(scan.table(), scan.columnIndexes(), conditions);
    }
    List<Integer> columnIndexes = new ArrayList<>();
    for (var assignment : project.assignments()) {
      if (!(assignment.expression() instanceof ColumnReference(Column column))) {
        return null;
      }
      columnIndexes.add(getColumnIndex(scan, column));
    }
    return new SystemScan(scan.table(), columnIndexes, conditions);
  }

  @Override
  public String getNativeText() {
    return conditions.isEmpty()
        ? "scan " + table
        : conditions.stream()
            .map(KeyCondition::columnName)
            .distinct()
            .collect(Collectors.joining(", ", "look up " + table + " by ", ""));
  }

  void writeRows(EvaluationContext context, BatchSink sink) {
    if (table.handle() instanceof Table.Created created) {
      created.scanRows(columnIndexes, context, sink);
      return;
    }
    SessionContext session = SessionContext.getFrom(context);
    CatalogCompleteness.checkScan(session, table, context.parameters());
    Map<String, Set<Object>> keysByColumn = new LinkedHashMap<>();
    for (KeyCondition condition : conditions) {
      Set<Object> keys = condition.evaluateKeys(context);
      Set<Object> earlierKeys = keysByColumn.putIfAbsent(condition.columnName(), keys);
      if (earlierKeys != null) {
        earlierKeys.retainAll(keys);
      }
    }
    ((SystemTable) Objects.requireNonNull(table.handle()))
        .scanRows(session, columnIndexes, keysByColumn, sink);
  }

  private static @Nullable KeyCondition translateConjunct(PlanNode.Scan scan, Expression conjunct) {
    return switch (conjunct) {
      case Comparison(var operator, var left, var right)
          when operator == ComparisonOperator.EQUAL ->
          translateEquality(scan, left, right);
      case ArrayComparison(var operator, boolean isAll, var operand, var array)
          when operator == ComparisonOperator.EQUAL && !isAll ->
          translateEquality(scan, operand, array);
      default -> null;
    };
  }

  private static @Nullable KeyCondition translateEquality(
      PlanNode.Scan scan, Expression operand, Expression value) {
    if (!((operand instanceof Cast cast ? cast.operand() : operand)
            instanceof ColumnReference(Column column))
        || !Expressions.collectColumns(value).isEmpty()
        || ExpressionProperties.isVolatile(value)) {
      return null;
    }
    int columnIndex = getColumnIndex(scan, column);
    List<TypeKind> kinds = List.of(column.type().kind(), operand.type().kind());
    return scan.table().accessPaths().contains(List.of(columnIndex))
            && KEY_KINDS.stream().anyMatch(each -> each.containsAll(kinds))
        ? new KeyCondition(scan.table().columns().get(columnIndex).name(), value)
        : null;
  }

  private static int getColumnIndex(PlanNode.Scan scan, Column column) {
    return scan.columnIndexes().get(scan.columns().indexOf(column));
  }
}
